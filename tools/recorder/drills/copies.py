"""Drills of what a receipt and a count of copies are worth."""

import glob

from drills.kit import drill, scenario, strike, wipe_controls
from recording.run import Run


@drill(scenario(subregions=6, sensors=60, flood="1-4", deployment="{backhaul: storm-cellular}"))
def last_copy(r: Run) -> None:
    """Every third node misses readings. The moment that the status shows three copies again, all the other disks are lost."""
    r.say("beyond", promises=["P1", "P2", "P5", "P6", "P7", "P10", "P11", "P12", "P13", "P14", "P24", "P26", "P30", "P31", "P72", "P93", "drill"])
    r.at(25)
    r.fault(*[f"snapshot storage {n}" for n in range(6)])
    faults = ["cut --from backhaul", "rollback", "wipe", "pause", "kill", "cut --from backup --direction in"]
    r.rng.shuffle(faults)
    for turn, what in enumerate(faults):
        kept = (turn % 3, turn % 3 + 3)
        word, _, flags = what.partition(" ")
        r.fault(*[f"{word} storage {n} {flags}" for n in kept])
        r.sleep(25)
        r.fault(*[{"cut": "heal", "pause": "resume"}.get(word, "restart") + f" storage {n}" for n in kept])
        if not r.whole():
            break
        r.say("counted")
        lost = ["control 0", "control 1"] + [f"storage {n}" for n in range(6) if n not in kept]
        r.fault(*["wipe " + who for who in lost])
        r.say("one-copy")
        r.fault(*["restart " + who for who in lost])
        r.whole()
    r.finish()


@drill(scenario(subregions=6, sensors=80, flood="1-4"))
def disks(r: Run) -> None:
    """Disks are slow, full at a first start, and damaged twice running. A node keeps restarting, and one is cut off and then loses its disk."""
    r.at(35)
    for nodes in ((2,), (2, 4)):
        r.fault(*[f"slow storage {n} --cpu 1 --delay 1500ms" for n in nodes])
        r.sleep(20)
        r.fault(*[f"heal storage {n}" for n in nodes])
        r.whole()
    for role, n in (("storage", 1), ("control", 0)):
        who = f"{role} {n}"
        for empty in (False, True):
            r.fault("fill-disk " + who)
            if empty:
                r.fault("wipe " + who)
                r.levee("fault restart " + who, may_refuse=True)
            r.sleep(8)
            if role == "storage":
                stopped = r.read(1, "/v1/status")["nodes"][n]["state"] == "down"
            else:
                stopped = "error" in r.call(n, "/healthz")
            r.expect("P34", "a full disk stops the process", stopped, who)
            r.fault("heal " + who, "restart " + who)
            r.whole()
        aside = f"{r.dir}/{role}/{n}/data.damaged-*"
        r.expect("P34", "a full disk is not taken for damage", not glob.glob(aside), who)
        for times in (1, 2):
            strike(r, who, "corrupt --harm remove --file MANIFEST-*", 0)
            r.expect("P34", "a damaged store is rebuilt by itself", r.whole(60), who)
            r.expect("P34", "a damaged store is set aside", len(glob.glob(aside)) == times, glob.glob(aside))
    for _ in range(40):
        r.fault("restart storage 4")
        r.sleep(0.4)
    r.whole(60)
    r.fault("cut storage 3 --from backhaul")
    r.sleep(45)
    r.fault("wipe storage 3", "heal storage 3", "restart storage 3")
    r.finish(60)
    r.sleep(30)  # The alarm for storage 4 closes two minutes after its last restart.


@drill(scenario(subregions=12, sensors=40, flood="0-11").replace("sensors: 40", "sensors: 40, length: 200"))
def bystanders(r: Run) -> None:
    """Every third node is dead, so each of the others has one backup left. Both control disks are then replaced, again and again."""
    r.at(30)
    dead = (1, 4, 7, 10)
    r.fault(*[f"kill storage {n}" for n in dead])
    r.sleep(30)
    for _ in range(4):
        wipe_controls(r)
        r.sleep(35)
        for c in r.ports:
            parts = r.read(c, "/v1/overview", kind="pressure", last="1m").get("subregions", [])
            out = [p for p in parts if p["label"] == "unavailable" and p["subregion"] not in dead]
            r.expect("P32", "a subregion with a primary and a backup comes back from storage", parts and not out, f"control {c}: {out}")
    r.fault(*[f"restart storage {n}" for n in dead])
    r.finish()
