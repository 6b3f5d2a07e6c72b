"""Drills in which readings come late, are sealed, or expire."""

from common import now, stamp
from drills.kit import drill, in_force, scenario, strike
from drills.segments import alter_segments
from recording.run import Run


def alter(r: Run, n: int) -> None:
    r.fault(f"kill storage {n}")
    segments = alter_segments(f"{r.dir}/storage/{n}/data")
    r.expect("drill", "a segment is altered", segments > 0, f"storage {n}")
    r.say("altered", storage=n, segments=segments)


@drill(scenario(subregions=8, flood="3-4", protocol="{seal_after: 1m}", deployment="{backhaul: cellular}"))
def sealing(r: Run) -> None:
    """History is sealed after a minute. Readings come late, segments are altered on one holder, and both control disks are lost."""
    r.at(30)
    r.fault("strand subregion 6 --share 0.08", "snapshot control 1", "snapshot storage 6")
    r.at(140)
    r.fault("restart storage 1")
    r.at(190)
    r.fault("heal subregion 6 --share 0.08")
    alter(r, 1)
    r.fault("restart storage 1")
    r.at(280)
    r.fault("restart storage 5")
    r.at(330)
    alter(r, 5)
    r.fault("wipe control 0", "wipe control 1", "restart storage 5", "restart control 0", "restart control 1")
    r.whole()
    r.at(470)
    strike(r, "storage 6", "rollback", 2)
    r.whole()
    r.fault("kill control 0")
    strike(r, "control 1", "rollback", 1)
    r.sleep(15)
    r.fault("restart control 0")
    r.whole()
    r.fault("wipe control 0", "wipe control 1", "restart control 0", "restart control 1")
    r.finish()


@drill(scenario(subregions=8, flood="2-5", protocol="{seal_after: 1m}"))
def late(r: Run) -> None:
    """Stranded sensors return with old readings while a replica that holds streams is cut off or paused."""
    for i, what in enumerate(["cut", "pause"]):
        r.at(20 + 170 * i)
        r.fault("strand subregion 4 --share 0.06")
        r.sleep(125)
        r.fault(f"{what} control {i}", "heal subregion 4 --share 0.06")
        r.sleep(25)
        r.fault(f"{'heal' if what == 'cut' else 'resume'} control {i}")
    r.finish()


@drill(scenario(subregions=8, flood="2-5", protocol="{retention: 3m, seal_after: 1m}", deployment="{backhaul: cellular}"))
def expiry(r: Run) -> None:
    """Readings expire after three minutes, while clocks are wrong and disks are old or empty. Then the retention is lengthened."""
    r.at(30)
    r.fault("snapshot control 0", "snapshot storage 3", "kill sensor 301", "kill sensor 303")
    r.post("/v1/sensors/301/retire")
    r.post("/v1/sensors/303/retire")
    r.at(100)
    r.post("/v1/sensors/303/enroll")
    r.fault("skew-clock storage 0-7 --offset 100s", "skew-clock control 1 --offset 100s")
    r.at(190)
    r.fault("heal storage 0-7", "heal control 1")
    r.at(300)
    r.fault("kill control 1")
    strike(r, "control 0", "rollback", 1)
    r.sleep(15)
    r.fault("restart control 1")
    r.whole()
    strike(r, "storage 3", "rollback", 1)
    r.whole()
    r.levee("settings set retention=60d")
    r.sleep(15)
    r.fault("wipe control 0", "wipe control 1", "restart control 0", "restart control 1")
    r.finish(45)


@drill(scenario(subregions=5, flood="2-3", protocol="{retention: 3m}"))
def retention(r: Run) -> None:
    """The retention is lengthened while a replica is paused, which wakes after the old one has run out."""
    r.at(45)
    r.fault("pause control 1")
    r.spawn(lambda: r.levee("settings set retention=60d", may_refuse=True))
    lengthened = r.until(lambda: r.read(0, "/v1/settings").get("retention") == "1440h", 60)
    window = {"from": stamp(now()), "to": stamp(now() + 30000)}
    r.sleep(260)
    r.fault("kill control 0", "resume control 1")
    r.sleep(15)
    r.fault("restart control 0")
    r.whole()
    r.levee("settings set retention=60d")
    in_force(r, retention="1440h")
    r.whole()
    for n in r.ports if lengthened else ():
        parts = r.until(lambda: r.read(n, "/v1/readings", kind="pressure", **window), 20)["subregions"]
        r.expect("P38", "a longer retention binds a replica that missed it", not any("expired" in p.get("reason", "") for p in parts), parts[0])
    r.finish()
