"""Drills in which the network grows, or its settings change."""

import concurrent.futures
import json
import os
import pathlib
import shutil

from common import now, stamp
from drills.kit import TINY, drill, in_force, restore, scenario, strike
from recording.run import Run


@drill(scenario(subregions=8, flood="4-7"))
def grow_killed(r: Run) -> None:
    """`levee grow --subregions` is killed partway, and given again two minutes later."""
    r.at(40)
    r.levee("grow --subregions 11", kill_on="Revision")
    for _ in range(12):
        r.sleep(12)
        r.pin(kind="pressure", above=80, subregions="6-7", from_=stamp(now() - 30000), to=stamp(now() - 6000))
    r.levee("grow --subregions 11")
    r.sleep(60)
    strike(r, "storage 8", "wipe", 5)
    r.whole()
    r.levee("grow --replicas 3", kill_after=2)
    r.sleep(8)
    r.levee("grow --replicas 3")
    r.levee("settings set retention=60d seal_after=8h", kill_after=2)
    r.sleep(5)
    r.levee("settings set retention=60d seal_after=8h")
    r.finish()


def plan_files(r: Run, other: dict[str, bytes] | None = None) -> dict[str, bytes]:
    """Returns the plan that all processes of one machine share, and puts another in its place. An old disk has an old plan too."""
    files = {name: pathlib.Path(r.dir, name) for name in ("network.json", "network.json.sha256", "revisions.json")}
    before = {name: file.read_bytes() if file.exists() else b"[]" for name, file in files.items()}
    for name, text in (other or {}).items():
        files[name].touch(0o600)
        files[name].write_bytes(text)
    return before


@drill(scenario(subregions=8, flood="2-5", deployment="{backhaul: cellular}"))
def grow_spares(r: Run) -> None:
    """Spares are added and enrolled. A replica then starts on a disk from before that, with its twin dead, and first hears two nodes that missed it."""
    r.at(25)
    r.fault("snapshot control 0", "snapshot control 1", "snapshot storage 0", "snapshot storage 7")
    old_plan = plan_files(r)
    r.levee("grow --spares 8")
    growth = json.loads(r.call(0, "/v1/settings")["body"])["growth"][-1]
    added = range(growth["first_sensor"], growth["last_sensor"] + 1)
    r.sleep(45)
    r.levee("sensors enroll " + " ".join(map(str, added)))
    r.fault(*[f"restart sensor {sensor}" for sensor in added])
    r.sleep(70)
    for turn in range(6):
        old, twin = turn % 2, 1 - turn % 2
        r.fault(f"kill control {twin}", f"rollback control {old}", "rollback storage 0", "rollback storage 7")
        new_plan = plan_files(r, old_plan)
        r.fault(*["cut storage 1-6 --from backhaul"] * (turn > 0), "restart storage 0", "restart storage 7", f"restart control {old}")
        r.sleep([0.5, 3, 20, 8, 1, 12][turn])
        plan_files(r, new_plan)
        r.hammer(10, old, kind="pressure", subregions="3-4", last="100s")
        r.fault("heal storage 1-6")
        r.sleep(15)
        r.fault(f"restart control {twin}")
        r.whole()
        r.sleep(8)
    r.finish()


@drill(scenario(subregions=8, flood="5-7", protocol="{seal_after: 1m}", deployment="{shard_size: 4, backhaul: cellular}"))
def grow_faults(r: Run) -> None:
    """The network grows by one subregion, which is a new shard, and then by more, while processes fail. Then it is restored."""
    r.at(30)
    r.fault(*[f"snapshot control {n}" for n in range(4)], "cut storage 6-7 --from backhaul")
    r.levee("grow --subregions 9", kill_after=2)
    strike(r, "control 2", "kill", 20)
    r.levee("grow --subregions 9")
    r.sleep(50)
    r.fault("heal storage 6-7")
    r.whole()
    r.fault("kill control 3")
    strike(r, "control 2", "rollback", 1)
    r.sleep(15)
    r.fault("restart control 3")
    r.whole()
    r.levee("grow --subregions 11 --spares 5")
    r.sleep(75)
    for n in (7, 8, 9):
        strike(r, f"storage {n}", "wipe", 3)
        r.whole()
    r.levee("grow --replicas 1")
    r.sleep(10)
    r.levee("grow --replicas 2")
    r.whole()
    restore(r)
    r.finish(45)


@drill(TINY % "")
def two_operators(r: Run) -> None:
    """Two copies of the authority change the plan at once. One may be refused, and then succeeds when it is given again."""
    r.at(35)
    second = os.path.join(r.folder, "second")
    shutil.copytree(r.dir, second, ignore=shutil.ignore_patterns("data", "log", "lock", "truth"))
    refused = r.levee("settings set retention=1m", may_refuse=True)
    r.expect("P76", "a shorter retention asks first", refused and r.read(0, "/v1/settings").get("retention") == "840h")
    for turn in range(3):
        wanted = {"retention": "%dh" % (1440 + turn), "seal_after": "%dh" % (8 + turn)}
        lines = {"settings set %s=%s" % pair: dir for pair, dir in zip(wanted.items(), (r.dir, second))}
        with concurrent.futures.ThreadPoolExecutor() as pool:
            statuses = list(pool.map(lambda line: r.levee(line, dir=lines[line], may_refuse=True), lines))
        for line, status in zip(lines, statuses):
            if status:
                r.levee(line, dir=lines[line])
        r.sleep(8)
        in_force(r, **wanted)

    def grow() -> None:
        r.add_token()
        r.levee("grow --spares 5")

    if r.levee("settings set retention=30d", dir=second, before_yes=grow, may_refuse=True):
        r.levee("settings set retention=30d --yes", dir=second)
    r.sleep(10)
    for n in (0, 1):
        strike(r, f"control {n}", "kill", 1)
        r.whole(30)
    in_force(r, retention="720h", spares=5)
    r.finish(limit=30)


@drill(scenario(subregions=9, sensors=60, flood="2-3", deployment="{replicas: 3}"))
def fewer_replicas(r: Run) -> None:
    """Retirements are confirmed on two control disks in an outage. Those two replicas are then taken away, and added again."""
    r.at(35)
    r.fault("kill sensor 530", "kill sensor 531", "kill control 0", "cut storage 6-8 --from backhaul")
    r.sleep(8)
    for n, sensor in ((1, 530), (2, 531)):
        r.post(f"/v1/sensors/{sensor}/retire", n)
    r.fault("pause control 1", "pause control 2", "restart control 0")
    r.sleep(20)
    refused = r.levee("grow --replicas 1", may_refuse=True)
    r.fault("heal storage 6-8")
    for n in (1, 2):
        if r.levee(f"fault resume control {n}", may_refuse=True):
            r.caused(f"resume control {n}", now())  # It has been removed, which ends the pause too.
    r.whole(60)
    if refused:
        r.levee("grow --replicas 1")
    in_force(r, replicas=1)
    r.sleep(20)
    r.levee("grow --replicas 3")
    in_force(r, replicas=3)
    r.finish(limit=60)


@drill(scenario(subregions=6, flood="2-3"))
def grow_killed_early(r: Run) -> None:
    """`levee grow` is killed at once, and then a little later in its work. A setting is changed by somebody who does not know of that."""
    r.at(40)
    for seconds in (0.15, r.rng.uniform(0.5, 4)):
        r.levee("grow --subregions 7", kill_after=seconds)
        for _ in range(9):
            r.sleep(12)
            r.pin(kind="pressure", above=80, subregions="4-5", from_=stamp(now() - 30000), to=stamp(now() - 6000))
    r.levee("settings set seal_after=8h", may_refuse=True)
    r.levee("grow --subregions 7")
    r.levee("settings set seal_after=8h")
    in_force(r, subregions=7, seal_after="8h")
    r.sleep(70)
    r.finish()
