"""What drills are made of."""

import csv
import json
import os
import pathlib
import shutil
import subprocess
from collections.abc import Callable, Iterable
from typing import NamedTuple

from common import Json
from recording.network import MACHINES
from recording.run import Run

Script = Callable[[Run], None]


class Drill(NamedTuple):
    scenario: str
    script: Script
    machines: dict[str, str]  # The roles of each, if it runs on many.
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


def four_shards(*floods: tuple[str, int], layout: str = "") -> str:
    """The least network that has standbys and gateways. Each flood has its subregions, and the second at which it begins."""
    lines = "".join(f"    - {{subregions: {where}, at: {at}s, rise: 10s, share: 0.8}}\n" for where, at in floods)
    return f"extends: calm\nlayout: {{subregions: 12, sensors: 40, length: 100{layout}}}\nmobility: {{roam: 80}}\ndeployment: {{shard_size: 3}}\nvalues:\n  floods:\n{lines}"


def drill(
    text: str, machines: bool = False, release: str = "LEVEE_BIN", files: dict[str, str] | None = None, history: Script | None = None, spare: bool = False
) -> Callable[[Script], Script]:
    """Registers a script, with the scenario of its network, which runs on one machine or on many. A `spare` one has the standbys and gateways."""
    hosts = MACHINES | ({"spare": "standby,gateway"} if spare else {}) if machines else {}

    def register(function: Script) -> Script:
        DRILLS[function.__name__.replace("_", "-")] = Drill(text, function, hosts, release, files or {}, history)
        return function

    return register


def strike(r: Run, who: str, what: str, seconds: float) -> None:
    """Gives one fault, waits, and repairs it."""
    word, _, flags = what.partition(" ")
    r.fault(f"{word} {who} {flags}")
    r.sleep(seconds)
    if word == "pause":
        r.fault("resume " + who)
    elif word in ("cut", "slow", "degrade", "skew-clock", "fill-disk"):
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


Row = tuple[int, str, float]


def rows_in(r: Run, replica: int, subregions: object, window: dict[str, str]) -> set[Row]:
    """Returns the sensor, time and value of each pressure reading in a window."""
    return {(x["sensor"], x["time"], x["value"]) for x in r.read(replica, "/v1/readings", kind="pressure", subregions=subregions, **window).get("readings", [])}


def salvage(r: Run, folder: str) -> set[Row]:
    """Salvages a lost network's folder and imports it twice, by the runbook. Returns the readings that went to the CSV file."""
    file = os.path.join(r.folder, "survivor.salvage")
    look = lambda: {path: path.stat().st_mtime_ns for path in pathlib.Path(folder).rglob("*")}
    before = look()
    status = subprocess.run([r.binary, "salvage", folder, "--out", file], stdout=subprocess.DEVNULL, check=False).returncode
    r.expect("P148", "salvage reads a store and changes nothing", status == 0 and look() == before, status)
    r.levee(f"import {file} --yes")
    r.levee(f"import {file} --yes")
    r.expect("P148", "an import that is repeated brings nothing more", "Imported 0 readings" in r.said, r.said)
    if not os.path.exists(file + ".csv"):
        return set()
    with open(file + ".csv", newline="") as left:
        return {(int(x["sensor"]), x["time"], float(x["value"])) for x in csv.DictReader(left)}


def refuse_store(r: Run, lost: str, who: str) -> None:
    """Puts only a lost network's store in a process's folder, where it must be neither opened nor deleted. The process then starts empty."""
    store = "/" + who.replace(" ", "/") + "/data"
    r.fault("wipe " + who)
    shutil.copytree(lost + store, r.dir + store)
    for fault in ("restart", "wipe"):
        refused = subprocess.run([r.binary, "fault", fault, *who.split(), "--dir", r.dir], capture_output=True, text=True, check=False)
        kept = sorted(os.listdir(r.dir + store)) == sorted(os.listdir(lost + store))
        r.expect("P148", "a lost network's store is neither opened nor deleted", kept and "levee salvage" in refused.stderr, f"{fault} {who}: {refused.stderr}")
    shutil.rmtree(r.dir + store)
    r.fault("restart " + who)
    r.whole(60)


def open_alarms(r: Run, kind: str, subregion: int, replica: int = 0) -> list[Json]:
    return [a for a in r.read(replica, "/v1/alarms").get("alarms", []) if a["kind"] == kind and not a["closed"] and subregion in a["subregions"]]


def dangers(r: Run, subregion: int, server: int) -> list[Json]:
    """The open dangers of one subregion, which a server lists without a gateway."""
    alarms = r.read(server, "/v1/alarms", subregions=subregion).get("alarms", [])
    return [a for a in alarms if a["kind"] == "danger" and not a["closed"] and subregion in a["subregions"]]


def posted(r: Run, alarm: Json) -> bool:
    return any(n["event"] == "opened" and n["alarm"]["id"] in [alarm["id"], *alarm.get("includes", [])] for n in r.receiver.notices)


def acknowledge(r: Run, alarm: Json, server: int, token: str | None = None) -> Json:
    return r.post(f"/v1/alarms/{alarm['id']}/ack", server, token, shown={k: alarm[k] for k in ("raised", "affected", "asks") if k in alarm})


def new_token(r: Run, server: int, name: str, **fields: object) -> str:
    return str(json.loads(r.post("/v1/tokens/add", server, None, 3, name=name, **fields)["body"])["token"])


def takers(r: Run, token: str, servers: Iterable[int]) -> list[int]:
    """The servers that answer a query with this token."""
    return [n for n in servers if r.call(n, "/v1/overview?kind=pressure&last=20s", token=token).get("status") == 200]


def in_force(r: Run, **wanted: object) -> None:
    """Expects every replica to have these settings soon."""
    for n in list(r.ports):
        held = r.until(lambda: wanted.items() <= r.read(n, "/v1/settings").items(), 30)
        r.expect("P90", "a change that succeeded is in force", held, "control %d should have %s, and has %s" % (n, wanted, r.read(n, "/v1/settings")))


def expect_an_orphan(r: Run) -> None:
    """For a drill in which a replica announces its own isolation, and never comes back with that disk."""
    issue = "an alarm that only a lost disk had is ended only by a list"
    r.known_issue(issue, "P113", "an announced alarm that is no longer listed has had its own end", "cannot reach most of its storage nodes")


def wipe_controls(r: Run) -> None:
    r.fault("wipe control 0", "wipe control 1", "restart control 0", "restart control 1")


def sensors_in(r: Run, replica: int, state: str) -> set[int]:
    return {s["sensor"] for s in r.read(replica, "/v1/sensors", state=state).get("sensors", [])}


def stays(r: Run, holds: Callable[[int], object], seconds: float) -> bool:
    """Whether something holds at every replica, at every look for so long."""
    return not r.until(lambda: not all(map(holds, list(r.ports))), seconds)
