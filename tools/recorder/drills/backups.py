"""Drills in which a network is backed up and restored."""

import os
import shutil

from common import millis, now, stamp
from drills.kit import TINY, drill, in_force, restore, scenario, strike, wipe_controls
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


@drill(TINY % ", spares: 0")
def survivor(r: Run) -> None:
    """After the backup, spares are added and the retention is cut by mistake. One storage node outlives that network, and joins the restored one."""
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
    r.operating = False
    r.down()
    lost, r.dir = r.dir, os.path.join(r.folder, "restored")
    r.levee("restore " + os.path.join(r.folder, "backup"))
    shutil.rmtree(r.dir + "/storage/1")
    shutil.copytree(lost + "/storage/1", r.dir + "/storage/1")
    r.say("restored")
    r.up()
    r.operating = True
    r.whole(60)
    r.sleep(30)
    in_force(r, retention="840h", spares=0)
    strike(r, "storage 3", "kill", 10)
    r.whole(40)
    wipe_controls(r)
    r.finish(limit=40)
