"""The drills. Each is a scenario and a function that strikes the running network.

Unless a drill says so, no log ever loses two of its copies at once, so no acknowledged reading may be lost.
"""

from drills import (
    attacks,
    backups,
    captured,
    changes,
    clocks,
    copies,
    history,
    incidents,
    known,
    liars,
    loggers,
    machines,
    orders,
    outages,
    processes,
    releases,
    revoked,
    screens,
    signs,
    split,
    upgrade,
    upkeep,
)
from drills.kit import DRILLS

__all__ = [
    "DRILLS",
    "attacks",
    "backups",
    "captured",
    "changes",
    "clocks",
    "copies",
    "history",
    "incidents",
    "known",
    "liars",
    "loggers",
    "machines",
    "orders",
    "outages",
    "processes",
    "releases",
    "revoked",
    "screens",
    "signs",
    "split",
    "upgrade",
    "upkeep",
]
