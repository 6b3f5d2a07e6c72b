"""Drills of a backup in other circumstances than planned: without its recovery key, and in a thief's hands."""

import csv
import json
import os
import pathlib
import shutil
import subprocess

from common import Json, millis, now, stamp
from drills.instruments import PACKING, begin, pin_machines, replace_root, wipe_every_control
from drills.kit import drill, in_force, new_token, rows_in, scenario, strike, takers
from recording.gauges import Gauges, Reading
from recording.run import Run


def aside(r: Run, *args: str) -> tuple[int | None, str]:
    """Runs a command that is no part of the network's story, so it excuses nothing. One that takes 90 s has no status."""
    try:
        done = subprocess.run([r.binary, *args], stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=90, check=False)
    except subprocess.TimeoutExpired:
        return None, "it did not end"
    return done.returncode, (done.stdout + done.stderr)[-600:]


def table(file: pathlib.Path) -> list[Json]:
    with file.open(newline="") as f:
        return list(csv.DictReader(f))


def as_readings(rows: list[Json]) -> set[Reading]:
    return {(x["instrument"], millis(x["time"]), float(x["value"]) if x["value"] else None) for x in rows}


def values(readings: set[Reading]) -> set[Reading]:
    return {x for x in readings if x[2] is not None}


def give_to_a_new_network(r: Run, gauges: Gauges, folder: pathlib.Path, salvaged: set[Reading]) -> None:
    fresh, scene = os.path.join(r.folder, "fresh"), r.write("fresh.yaml", "extends: calm\nlayout: {subregions: 6, sensors: 40}\n")
    r.launch("fresh", scene, "--dir", fresh, "--listen", "127.0.0.1:%d" % (r.port + 16))
    r.until(lambda: aside(r, "status", "--dir", fresh)[0] == 0, 60)
    for command, file in [("apply", folder / "instruments.yaml"), *(("post", file) for file in sorted(folder.glob("readings-*.csv")))]:
        status, said = aside(r, "instruments", command, str(file), "--dir", fresh)
        r.expect("P483", "a new network takes the salvaged instruments", status == 0, f"{file.name}: {said}")
    query = [r.binary, "instruments", "query", *gauges.next, "--from", stamp(gauges.first - 1), "--json", "--dir", fresh]
    parts = json.loads(subprocess.run(query, capture_output=True, text=True, check=False).stdout)["instruments"]
    answered: set[Reading] = {(p["name"], millis(x["time"]), x["value"]) for p in parts for x in p["readings"]}
    r.expect("P483", "the new network has just those readings", answered == values(salvaged), list(answered ^ values(salvaged))[:3])
    r.halt("fresh")


@drill(scenario(subregions=6, sensors=60, flood="1-4", protocol=PACKING, deployment="{shard_size: 3}"))
def gauges_salvaged(r: Run) -> None:
    """A backup is taken from new control disks while loggers post, with some posts packed and some not. It is read without its key."""
    gauges = begin(r, 0.5)
    r.at(130)
    wipe_every_control(r)
    r.whole()
    r.sleep(15)
    backup, file = os.path.join(r.folder, "backup"), pathlib.Path(r.folder, "readings.csv")
    shown = rows_in(r, 0, "0-5", {"from": stamp(r.began - 1), "to": stamp(now())})
    confirmed = set(gauges.confirmed)
    r.levee("backup " + backup)
    status, said = aside(r, "salvage", backup, "--csv", str(file))
    r.expect("P483", "a backup is read without its key", status == 0, said)
    rows = {(int(x["sensor"]), x["time"], float(x["value"])) for x in table(file)}
    r.expect("P483", "a salvage has every row that was shown before the backup", shown and shown <= rows, list(shown - rows)[:3])
    folder = file.with_suffix(".csv.instruments")
    salvaged = as_readings([x for part in folder.glob("readings-*.csv") for x in table(part)])
    r.expect("P483", "a salvage has every post that was confirmed before the backup", confirmed and confirmed <= salvaged, list(confirmed - salvaged)[:3])
    r.expect("P483", "a salvage has nothing that was not posted", not (strange := salvaged - set(gauges.sent)), list(strange)[:3])
    give_to_a_new_network(r, gauges, folder, salvaged)
    r.finish(20)
    gauges.ask_everything()


def gives_no_orders(r: Run, stolen: str, tokens: list[str], when: str) -> None:
    """Each command of the thief must end with an error, and leave no trace in the operator log."""
    for line in (
        "tokens rotate operator",
        "tokens add mallory-again --role operator",
        "settings set retention=1m --yes",
        "rekey storage 2",
        "sensors revoke 7",
        "note mallory-again",
        "backup " + os.path.join(r.folder, r.unique("loot")),
    ):
        status, said = aside(r, *line.split(), "--dir", stolen)
        r.expect("P790", "a former root's command fails", status in (1, 3), f"{when}, {line}: {status}, {said}")
    for token in tokens:
        r.expect("P790", "no server takes a former token", not (found := takers(r, token, r.servers())), f"{when}: {found}")
    for n in r.servers():
        actions = r.read(n, "/v1/actions").get("actions", [])
        traces = [x for x in actions if x["what"] in ("rotate-token", "rekey", "revoke") or "mallory-again" in json.dumps(x)]
        r.expect("P790", "a former root changes nothing", actions and not traces, f"{when}, at server {n}: {traces}")
    in_force(r, retention="1440h")


@drill(scenario(subregions=6, sensors=60, flood="1-4", protocol=PACKING), machines=True)
def former_root(r: Run) -> None:
    """A restored backup rules the network until the root is replaced. It is tried again then, and once every control disk and a node's is an older one."""
    master, backup, stolen = pin_machines(r), os.path.join(r.folder, "backup"), os.path.join(r.folder, "stolen")
    r.at(110)
    r.levee("backup " + backup)
    r.levee(f"restore {backup} --authority-only --recovery-key {r.dir}/recovery.key", dir=stolen)
    r.levee("settings set retention=60d", dir=stolen)
    in_force(r, retention="1440h")
    tokens = [r.token, r.viewer, new_token(r, 0, "mallory", role="operator")]
    r.fault("snapshot control 0", "snapshot control 1", "snapshot storage 2")
    replace_root(r, "--master-key " + master, 0, "storage 0-5", "control 0-1")
    r.whole()
    gives_no_orders(r, shutil.copytree(stolen, stolen + "-first"), tokens, "after the new root")
    strike(r, "storage 2", "rollback", 1)
    r.whole()
    r.fault("rollback control 0", "rollback control 1", "restart control 0", "restart control 1")
    for token in tokens:
        r.expect("P790", "no server takes a former token", not r.until(lambda: takers(r, token, r.servers()), 3), "as the older disks start")
    r.whole()
    gives_no_orders(r, stolen, tokens, "on older disks")
    r.finish()
