"""What drills are made of."""

import os
from collections.abc import Callable
from typing import NamedTuple

from common import Json
from recording.run import Run

Script = Callable[[Run], None]


class Drill(NamedTuple):
    scenario: str
    script: Script
    machines: bool  # Whether it runs on many.
    release: str  # The variable that names the program which it begins with.
    files: dict[str, str]  # They lie beside the scenario.
    history: Script | None  # What happens before the clients begin. It leaves the network stopped.


DRILLS: dict[str, Drill] = {}
CUTS = [f"cut --from {links} --direction {way}" for links in ("all", "control", "backup", "backhaul", "radio") for way in ("both", "in", "out")]


# Few sensors that report often, for drills that need many readings soon.
TINY = """extends: calm
layout: {subregions: 5, sensors: 20, length: 100, width: 30%s}
mobility: {roam: 10}
protocol: {period: 10s, transmit_budget: 0.2}
"""


def scenario(subregions: int = 10, sensors: int = 100, flood: str = "2-7", protocol: str = "{}", deployment: str = "{}", more: str = "") -> str:
    return f"""extends: storm
layout: {{subregions: {subregions}, sensors: {sensors}}}
protocol: {protocol}
deployment: {deployment}
values:
  floods:
    - {{subregions: {flood}, at: 30s, rise: 40s, share: 0.35}}
{more}"""


def drill(
    text: str, machines: bool = False, release: str = "LEVEE_BIN", files: dict[str, str] | None = None, history: Script | None = None
) -> Callable[[Script], Script]:
    """Registers a script, with the scenario of its network, which runs on one machine or on many."""

    def register(function: Script) -> Script:
        DRILLS[function.__name__.replace("_", "-")] = Drill(text, function, machines, release, files or {}, history)
        return function

    return register


def strike(r: Run, who: str, what: str, seconds: float) -> None:
    """Gives one fault, waits, and repairs it."""
    word, _, flags = what.partition(" ")
    r.fault(f"{word} {who} {flags}")
    r.sleep(seconds)
    if word == "pause":
        r.fault("resume " + who)
    elif word in ("cut", "slow", "skew-clock", "fill-disk"):
        r.fault("heal " + who)
    if word in ("kill", "wipe", "rollback", "corrupt", "power-loss", "fill-disk"):
        r.fault("restart " + who)


def restore(r: Run) -> None:
    """Takes a backup, stops the network a little later, and starts the backup in its place."""
    r.say("backup")
    r.levee("backup " + os.path.join(r.folder, "backup"))
    r.sleep(15)
    r.operating = False
    r.down()
    r.dir = os.path.join(r.folder, "restored")
    if r.levee("restore " + os.path.join(r.folder, "backup")):
        raise RuntimeError("nothing was restored, and `levee up` would make a new network of the default size")
    r.say("restored")
    r.up()
    r.operating = True
    r.whole()
    r.sleep(20)
    strike(r, "storage 1", "kill", 10)  # An alarm, for the webhook.


def open_alarms(r: Run, kind: str, subregion: int, replica: int = 0) -> list[Json]:
    return [a for a in r.read(replica, "/v1/alarms").get("alarms", []) if a["kind"] == kind and not a["closed"] and subregion in a["subregions"]]


def in_force(r: Run, **wanted: object) -> None:
    """Expects every replica to have these settings soon."""
    for n in list(r.ports):
        held = r.until(lambda: wanted.items() <= r.read(n, "/v1/settings").items(), 30)
        r.expect("P90", "a change that succeeded is in force", held, "control %d should have %s, and has %s" % (n, wanted, r.read(n, "/v1/settings")))


def wipe_controls(r: Run) -> None:
    r.fault("wipe control 0", "wipe control 1", "restart control 0", "restart control 1")


def sensors_in(r: Run, replica: int, state: str) -> set[int]:
    return {s["sensor"] for s in r.read(replica, "/v1/sensors", state=state).get("sensors", [])}


def stays(r: Run, holds: Callable[[int], object], seconds: float) -> bool:
    """Whether something holds at every replica, at every look for so long."""
    return not r.until(lambda: not all(map(holds, list(r.ports))), seconds)
