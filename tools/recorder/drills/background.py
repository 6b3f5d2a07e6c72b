"""Background work, and a disk that does not keep up."""

import re

from drills.kit import drill, strike
from recording.run import Run

BUSY = """extends: storm
layout: {subregions: 8, sensors: 200}
protocol: {period: 10s, seal_after: 1m, transmit_budget: 0.2}
values:
  floods:
    - {subregions: 2-5, at: 40s, for: 60s, rise: 10s, share: 0.35}
"""


def long_turns(r: Run, replica: int) -> dict[str, float]:
    """Counts the turns at the lock that have lasted over a second, by cause."""
    metrics = r.call(replica, "/metrics").get("body", "")
    up_to = {(cause, le): float(n) for cause, le, n in re.findall(r'levee_lock_held_seconds_bucket\{cause="(\w+)",le="(.+?)"\} (\S+)', metrics)}
    return {cause: n - up_to[cause, "1"] for (cause, le), n in up_to.items() if le == "+Inf"}


@drill(BUSY)
def backlog_on_a_frozen_disk(r: Run) -> None:
    """The only replica judges a flooded outage's backlog and seals, while each sync takes 20 s. It must confirm nothing early, and then loses power."""
    r.at(30)
    r.fault("cut storage 2-5 --from backhaul")
    r.at(160)
    r.operating = False
    r.sleep(5)
    r.fault("kill control 1", "slow control 0 --delay 20s", "heal storage 2-5")
    r.sleep(5)
    note = r.post("/v1/notes", 0, tries=1)
    r.expect("P171", "nothing is confirmed before it is on the disk", note.get("status") != 200, note)
    r.sleep(120)
    turns = long_turns(r, 0)
    r.expect("P171", "neither background work nor the disk holds the lock for a second", bool(turns) and not any(turns.values()), turns)
    r.fault("power-loss control 0", "heal control 0", "restart control 0", "restart control 1")
    r.whole()
    r.operating = True
    strike(r, "control 1", "kill", 10)
    r.finish()
