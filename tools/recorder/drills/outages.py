"""Drills in which many nodes, or the control site, are out at once."""

import json
import os

from common import now, stamp
from drills.kit import drill, scenario, strike
from recording.run import Run


@drill(scenario(subregions=12, flood="3-8", deployment="{backhaul: storm-cellular}"))
def tower(r: Run) -> None:
    """Five neighbours lose a narrow backhaul for minutes of a flood, and later their power. Leaders fail as they catch up."""
    r.at(20)
    r.fault("cut storage 4-8 --from backhaul")
    r.sleep(int(os.environ.get("LEVEE_OUTAGE", 200)))
    r.fault("heal storage 4-8")
    r.sleep(3)
    strike(r, "control 0", "kill", 7)
    strike(r, "control 1", "pause", 7)
    r.whole()
    r.fault("power-loss storage 3-7")
    r.sleep(70)
    r.fault("restart storage 3-7")
    r.sleep(2)
    strike(r, "control 1", "wipe", 3)
    r.finish(60)


def lists_again(r: Run, replica: int) -> None:
    """Waits until a replica lists its alarms and actions again, and a little longer."""
    for _ in range(120):
        if r.call(replica, "/v1/actions").get("status") == 200:
            break
        r.sleep(0.5)
    r.sleep(20)


@drill(scenario(subregions=12, flood="3-8", deployment="{backhaul: cellular}"))
def records(r: Run) -> None:
    """While a tower is out, each control replica in turn loses its disk, and has recovered before the other does."""
    r.at(25)
    r.fault("snapshot control 0", "snapshot control 1")
    r.at(100)
    r.fault("cut storage 3-8 --from backhaul")
    r.sleep(35)
    for what, n in [("wipe", 0), ("wipe", 1), ("rollback", 0), ("kill", 1), ("rollback", 1)]:
        for subregion in (5, 6):
            r.post("/v1/notes", subregions=str(subregion))
        strike(r, f"control {n}", what, 2)
        lists_again(r, n)
    r.fault("heal storage 3-8")
    r.whole()
    r.fault("wipe control 0", "wipe control 1", "restart control 0", "restart control 1")
    r.finish()


@drill("""extends: storm
layout: {subregions: 8, sensors: 100}
deployment: {backhaul: cellular}
values:
  floods:
    - {subregions: 1-2, at: 40s, rise: 5s, for: 50s, share: 0.6}
    - {subregions: 6, at: 260s, rise: 5s, share: 0.5}
""")
def site(r: Run) -> None:
    """A flood passes while the control site is down. Later the radio and the sensors fail, and a danger is cleared while it lasts."""
    r.acking = False
    r.at(30)
    r.fault("kill control 0", "pause control 1")
    r.at(200)
    r.fault("wipe control 0", "restart control 0")
    r.sleep(4)
    strike(r, "control 0", "kill", 1)
    r.fault("resume control 1")
    r.whole()
    r.at(310)
    for n in (0, 1):
        r.fault(f"kill control {1 - n}")
        r.sleep(2)
        for a in json.loads(r.call(n, "/v1/alarms")["body"])["alarms"]:
            if a["kind"] == "danger" and 6 in a["subregions"] and not a["closed"]:
                r.post(f"/v1/alarms/{a['id']}/clear", n)
        r.sleep(8)
        r.fault(f"restart control {1 - n}")
        r.sleep(20)
    strike(r, "radio 0", "kill", 20)
    r.sleep(15)
    strike(r, "sensors 0", "kill", 20)
    r.finish(45)


@drill(scenario(subregions=10, flood="2-7", protocol="{seal_after: 1m}", deployment="{shard_size: 5, backhaul: cellular}"))
def outages(r: Run) -> None:
    """Outages of most nodes. In each, one replica fails and recovers, and then its twin fails."""
    r.at(30)
    r.fault(*[f"snapshot control {n}" for n in range(4)], "kill sensor 495", "kill sensor 503")
    for turn in range(5):
        r.sleep(15)
        for sensor in (495, 503):
            r.post(f"/v1/sensors/{sensor}/{['retire', 'enroll'][turn % 2]}")
        first, last = r.rng.randrange(3), r.rng.randrange(6, 10)
        word = r.rng.choice(["cut", "power-loss", "pause"])
        r.fault(f"{word} storage {first}-{last}" + " --from backhaul" * (word == "cut"))
        r.sleep(15)
        n = r.rng.randrange(4)
        strike(r, f"control {n}", r.rng.choice(["wipe", "rollback"]), 1)
        r.sleep(25)
        strike(r, f"control {n ^ 1}", r.rng.choice(["kill", "pause", "cut"]), 20)
        r.fault({"cut": "heal", "pause": "resume"}.get(word, "restart") + f" storage {first}-{last}")
        r.whole()
    r.finish(45)


@drill(scenario(subregions=9, flood="2-6", deployment="{backhaul: storm-cellular}"))
def long_outage(r: Run) -> None:
    """Five neighbours lose a narrow backhaul for eight minutes of a flood, and nothing else fails."""
    r.at(20)
    r.fault("cut storage 2-6 --from backhaul")
    r.sleep(int(os.environ.get("LEVEE_OUTAGE", 480)))
    r.fault("heal storage 2-6")
    began = now()
    for c in r.ports:
        back = r.until(lambda: r.read(c, "/v1/overview", kind="pressure", above=80, last="10m").get("label", "unavailable") != "unavailable", 60)
        r.expect("P40", "answers are available again within 24 s", back and now() - began <= 24000, "control %d after %d ms" % (c, now() - began))
    r.finish(20)


@drill(scenario(subregions=6, sensors=80, flood="2-3").replace("extends: storm", "extends: calm"))
def held_back(r: Run) -> None:
    """The control site is out, then a node, and then one that is cut off loses its disk. The sensors reboot meanwhile, and get six minutes to send what they have kept."""
    r.at(20)
    r.fault("kill control 0", "kill control 1")
    r.sleep(25)
    r.fault("restart subregion 2")
    r.sleep(10)
    r.fault("kill sensors 0", "restart sensors 0")
    r.fault("restart control 0", "restart control 1", "kill storage 1", "cut storage 4 --from backhaul")
    r.sleep(35)
    r.fault("restart storage 1", "wipe storage 4", "heal storage 4", "restart storage 4")
    until = now()
    window = {"from": stamp(r.began), "to": stamp(until)}
    r.until(lambda: all(r.read(0, "/v1/overview", kind=kind, **window).get("label") == "complete" for kind in ("pressure", "moisture")), 360)
    r.say("drained", until=until)
    r.finish(15)


@drill(scenario(subregions=5, sensors=60, flood="1-2"))
def lost_confirmation(r: Run) -> None:
    """Two replicas confirm a note while storage is out. One then loses its disk while the other is down."""
    r.at(35)
    r.fault("cut storage 0-4 --from backhaul")
    r.sleep(10)
    r.post("/v1/notes", 0, subregions="2")
    r.fault("kill control 0", "wipe control 1", "heal storage 0-4", "restart control 1")
    r.sleep(40)
    r.fault("restart control 0")
    r.finish()
