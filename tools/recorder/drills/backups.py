"""Drills in which a network is backed up and restored."""

import json
import os
import pathlib
import shutil

from common import millis, now, stamp
from drills.kit import TINY, drill, in_force, refuse_store, restore, rows_in, salvage, scenario, strike, wipe_controls
from recording.run import Run


@drill(scenario(subregions=8, flood="2-5", deployment="{backhaul: cellular}"))
def backup(r: Run) -> None:
    """A backup begins the moment that a replica returns which has missed readings, notes and a revocation. It is then restored."""
    r.at(50)
    name, _ = r.add_token()
    r.fault("cut control 0")
    r.sleep(30)
    r.post(f"/v1/tokens/{name}/revoke", 1)
    for subregion in range(8):
        r.post("/v1/notes", 1, subregions=str(subregion))
    r.fault("heal control 0")
    restore(r)
    r.finish(45)


@drill((TINY % "").replace("subregions: 5", "subregions: 10") + "deployment: {shard_size: 5}\n")
def daily_backups(r: Run) -> None:
    """The first of three backups is damaged, and the last is made while a shard is dead. It is restored after the others are deleted."""
    first, second, last = (pathlib.Path(r.folder, "backups", name) for name in ("sunday", "monday", "tuesday"))
    contents = lambda folder: json.loads((folder / "backup.json").read_text())
    r.at(50)
    r.levee(f"backup {first}")
    for piece in sorted(first.glob("shard-*/*.piece"))[::2]:
        piece.write_bytes(b"rot")
    r.say("backup")
    r.levee(f"backup {second}")
    r.expect("P160", "a backup shares what is whole in the last", any(piece.stat().st_nlink > 1 for piece in second.glob("shard-*/*")), r.said)
    date = contents(second)["began"]
    r.sleep(45)
    window = {"from": stamp(now() - 40000), "to": stamp(now() - 20000)}
    confirmed = rows_in(r, 0, "0-4", window)
    r.levee("note 'after the second backup' --subregions 0")
    r.fault("kill control 2", "kill control 3")
    status = r.levee(f"backup {last}", may_refuse=True)
    r.say("saved", subregions=list(range(5)))
    r.expect("P160", "a dead shard keeps its store and its date, and the command says so", status == 3 and f"5-9 are only as of {date}" in r.said, r.said)
    r.fault("restart control 2", "restart control 3")
    shutil.rmtree(first)
    shutil.rmtree(second)
    r.sleep(15)
    r.operating = False
    r.down()
    r.dir = os.path.join(r.folder, "restored")
    status = r.levee(f"restore {last}", may_refuse=True)
    if status != 3 or date not in r.said:
        raise RuntimeError(f"the restore ended with {status}: {r.said}")
    r.say("restored")
    r.up()
    r.operating = True
    r.whole()
    for c in r.ports:
        noted = any(x["comment"] == "after the second backup" for x in r.read(c, "/v1/actions").get("actions", []))
        r.expect("P160", "the other shards are saved", confirmed and noted and rows_in(r, c, "0-4", window) == confirmed, f"control {c}")
        labels = [x["label"] for x in r.read(c, "/v1/overview", kind="pressure", **window).get("subregions", [])]
        r.expect("P160", "each shard is answered for up to its own date", [x == "complete" for x in labels] == [True] * 5 + [False] * 5, labels)
    r.finish(45)


@drill(TINY % ", spares: 0")
def survivor(r: Run) -> None:
    """After the backup, spares are added and the retention is cut by mistake. One storage node outlives that network, and is imported."""
    r.at(70)
    r.pin(kind="pressure", from_=stamp(r.began), to=stamp(r.began + 40000))
    r.say("backup")
    r.levee("backup " + os.path.join(r.folder, "backup"))
    r.levee("grow --spares 2")
    added = r.until(lambda: r.read(0, "/v1/settings"), 20)["growth"][-1]
    r.until(lambda: now() > millis(added["from"]), 90)
    for sensor in range(added["first_sensor"], added["last_sensor"] + 1):
        r.post(f"/v1/sensors/{sensor}/enroll")
    r.sleep(30)
    r.say("shortened", to=60000)
    r.levee("settings set retention=1m --yes")
    r.sleep(70)
    window = {"from": stamp(now() - 40000), "to": stamp(now() - 8000)}
    confirmed = rows_in(r, 0, 1, window)
    r.operating = False
    r.down()
    lost, r.dir = r.dir, os.path.join(r.folder, "restored")
    r.levee("restore " + os.path.join(r.folder, "backup"))
    r.say("restored")
    r.up()
    r.operating = True
    r.whole(60)
    for who in ("storage 1", "control 1"):
        refuse_store(r, lost, who)
    left = salvage(r, lost + "/storage/1")
    r.expect("P91", "only the added sensors' readings go to the CSV file", left and min(x[0] for x in left) >= added["first_sensor"], sorted(left)[:3])
    r.sleep(30)
    in_force(r, retention="840h", spares=0)
    strike(r, "storage 3", "kill", 10)
    r.whole(40)
    wipe_controls(r)
    for c in r.ports:
        lacking = lambda: confirmed - left - rows_in(r, c, 1, window)
        back = r.until(lambda: not lacking(), 60)
        r.expect("P91", "a survivor's readings are back, or in the CSV file", confirmed and back, f"control {c} lacks {len(lacking())} of {len(confirmed)}")
    r.finish(limit=40)
