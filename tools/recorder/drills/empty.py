"""Drills in which a control process with an empty disk copies its twin's."""

import pathlib

from drills.kit import drill, scenario, strike, wipe_controls
from recording.run import Run


def copies(r: Run, n: int) -> int:
    return pathlib.Path(r.dir, "control", str(n), "log").read_text().count("copied a replica's store")


@drill(scenario(subregions=8, flood="2-5", protocol="{seal_after: 1m}", deployment="{backhaul: cellular}"))
def twin(r: Run) -> None:
    """Each replica is refilled from the other, also while storage is out. Then the twin is frozen, dies, has an old disk, or is empty too."""
    r.at(40)
    r.fault("snapshot control 0")
    r.at(130)
    for n in (1, 0):
        had = copies(r, n)
        strike(r, f"control {n}", "wipe", 1)
        r.expect("P170", "an empty replica copies its twin, and is whole within a minute", r.whole(60) and copies(r, n) > had, n)
        r.sleep(10)
    r.fault("cut storage 2-5 --from backhaul")
    r.sleep(10)
    strike(r, "control 1", "wipe", 1)
    r.sleep(20)
    r.fault("heal storage 2-5")
    r.whole()
    r.fault("wipe control 1", "pause control 0", "restart control 1")
    r.sleep(15)
    r.fault("resume control 0")
    r.whole()
    r.fault("wipe control 1", "restart control 1", "kill control 0")
    r.sleep(15)
    r.fault("restart control 0")
    r.whole()
    r.fault("wipe control 1")
    strike(r, "control 0", "rollback", 1)
    r.sleep(5)
    r.fault("restart control 1")
    r.whole()
    wipe_controls(r)
    r.finish()
