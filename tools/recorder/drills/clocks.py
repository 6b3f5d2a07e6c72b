"""Drills with wrong clocks."""

from drills.kit import drill, scenario, wipe_controls
from recording.run import Run


@drill(scenario(subregions=8, flood="2-5", protocol="{seal_after: 1m}", deployment="{backhaul: cellular}"))
def clocks(r: Run) -> None:
    """A wrong clock on a control process and a storage node together, also as the process starts."""
    r.at(45)
    for i, offset in enumerate(["5s", "-8s", "40d", "-5h", "3s", "-90s", "87600h", "12s", "-20s", "2500ms"]):
        control, node = f"control {i % 2}", f"storage {r.rng.randrange(8)}"
        r.fault(f"skew-clock {node} --offset {offset}", f"skew-clock {control} --offset {offset}")
        r.sleep(7)
        then = ["restart", None, "wipe", "restart"][i % 4]
        if then:
            r.fault(f"{then} {control}")
        if then == "wipe":
            r.fault("restart " + control)
        r.sleep(r.rng.uniform(10, 14))
        r.fault("heal " + control, "heal " + node)
        r.whole()
        r.sleep(6)
    r.finish()


@drill(scenario(subregions=8, flood="2-5"))
def clock_in_outage(r: Run) -> None:
    """One wrong clock, on a control process that starts while the whole backhaul is out, and is given orders."""
    r.at(35)
    dead = [301, 303, 305]
    r.fault(*[f"kill sensor {s}" for s in dead])
    r.post("/v1/sensors/301/retire")
    r.post("/v1/sensors/303/retire")
    for offset in ("-5h", "40d"):
        r.sleep(40)
        r.fault("cut storage 0-7 --from backhaul")
        r.sleep(5)
        r.fault(f"skew-clock control 0 --offset {offset}", "restart control 0")
        r.sleep(25)
        r.post("/v1/notes", 0)
        r.post("/v1/sensors/305/retire", 0, tries=1)
        r.post("/v1/sensors/301/enroll", 0, tries=1)
        r.sleep(10)
        r.fault("heal storage 0-7")
        r.sleep(10)
        r.fault("heal control 0")
        r.whole()
        r.sleep(5)
        for s in dead:
            r.post(f"/v1/sensors/{s}/enroll")
    r.finish(60)


@drill(scenario(subregions=8, flood="2-5"))
def clocks_in_outage(r: Run) -> None:
    """A control process starts with a wrong clock while most nodes are out, and the first that it hears shares its error."""
    r.at(100)
    for offset, then, twin in [
        ("-60s", "restart", False),
        ("-8s", "restart", True),
        ("-90s", "wipe", False),
        ("5s", "restart", True),
        ("40d", "restart", False),
    ]:
        r.fault("cut storage 0-2 --from backhaul", "cut storage 4-7 --from backhaul", f"skew-clock storage 3 --offset {offset}")
        r.fault(
            *([] if twin else ["kill control 1"]), "kill control 0", f"skew-clock control 0 --offset {offset}", *(["wipe control 0"] if then == "wipe" else [])
        )
        r.sleep(4)
        r.fault("restart control 0")
        r.sleep(12)
        r.fault("heal storage 4")
        r.sleep(18)
        r.fault("heal storage 0-7")
        r.sleep(5)
        r.fault("heal control 0", *([] if twin else ["restart control 1"]))
        r.whole()
        r.sleep(10)
    r.finish()


@drill("""extends: storm
layout: {subregions: 8, sensors: 100}
values: {floods: [{subregions: 1-2, at: 100s, rise: 10s, share: 0.5}]}
""")
def lone_clock(r: Run) -> None:
    """An outage leaves one node connected, and its clock is the one that is wrong. A flood then begins nearby."""
    r.at(30)
    r.fault("skew-clock storage 4 --offset -1h")
    r.at(45)
    r.fault("cut storage 0-3 --from backhaul", "cut storage 5-7 --from backhaul")
    r.at(330)
    r.fault("heal storage 0-7")
    r.finish()


@drill("""extends: storm
layout: {subregions: 8, sensors: 100, districts: [{name: West, subregions: 0-3}, {name: East, subregions: 4-7}]}
values: {floods: [{subregions: 1, at: 50s, rise: 5s, share: 0.5}, {subregions: 6, at: 170s, rise: 5s, share: 0.5}]}
""")
def clock_alone(r: Run) -> None:
    """A flood begins while one replica is dead and the other's clock is wrong. Each flood has its own district, so neither post is paced."""
    for at, offset in [(40, "-5h"), (160, "40d")]:
        r.at(at)
        r.fault("kill control 1", f"skew-clock control 0 --offset {offset}")
        r.sleep(80)
        r.say("paged", since=r.began + at * 1000)
        r.fault("heal control 0", "restart control 1")
    r.finish()


@drill(scenario(subregions=6, flood="2-3").replace("at: 30s", "at: 100s"))
def suspended(r: Run) -> None:
    """A control machine sleeps with its clock while a flood begins and sensors drown. Later the other does, and wakes in an outage."""
    r.at(70)
    r.fault("pause control 0", "kill subregion 5 --share 0.4")
    r.say("drowned", subregion=5)
    r.sleep(100)
    r.fault("skew-clock control 0 --offset -100s", "resume control 0")
    r.sleep(35)
    r.fault("heal control 0")
    r.whole()
    r.sleep(10)
    r.fault("pause control 1")
    r.sleep(50)
    r.fault("cut storage 0-3 --from backhaul")
    r.sleep(10)
    r.fault("skew-clock control 1 --offset -60s", "resume control 1")
    r.sleep(30)
    r.fault("heal storage 0-3", "heal control 1")
    r.finish()


@drill(scenario(subregions=6, sensors=80, flood="1-4", protocol="{seal_after: 1m}", deployment="{backhaul: cellular}"))
def storage_clocks(r: Run) -> None:
    """One storage clock after another is wrong or stands still, also across a start. Then one hides a pause, and a cut of the radio."""
    r.at(35)
    errors = ["--offset 3s", "--offset -8s", "--offset 40d", "--offset -5h", "--offset 87600h", "--offset -87600h", "--stop 20s", "--stop 3500ms"]
    r.rng.shuffle(errors)
    for turn, error in enumerate(errors):
        node = f"storage {turn % 6}"
        r.fault(f"skew-clock {node} {error}")
        r.sleep(22)
        if turn % 3 == 2:
            r.fault("restart " + node)
            r.whole()
        r.fault("heal " + node)
        r.sleep(8)
    for node, error in (("storage 1", "--offset -10s"), ("storage 4", "--stop 20s")):
        r.fault("pause " + node, f"cut {node} --from radio", f"skew-clock {node} {error}")
        r.sleep(10)
        r.fault("resume " + node)
        r.sleep(10)
        r.fault("heal " + node)
        r.whole()
    r.finish()


@drill(scenario(subregions=6, sensors=80, flood="1-4", protocol="{seal_after: 1m}"))
def stopped_clocks(r: Run) -> None:
    """A control clock stands still, for moments and for long, with the process running or asleep."""
    r.at(45)
    for turn, (seconds, asleep) in enumerate([(3.8, False), (3.8, True), (25, False), (25, True), (7, True), (7, False)]):
        control = f"control {turn % 2}"
        r.fault(*["pause " + control] * asleep, f"skew-clock {control} --stop {seconds}s")
        r.sleep(seconds)
        r.fault(*["resume " + control] * asleep)
        r.sleep(15)
        r.fault("heal " + control)
        r.whole()
        r.sleep(8)
    r.finish()


@drill(scenario(subregions=6, sensors=80, flood="1-4", protocol="{seal_after: 1m}"))
def slow_boot(r: Run) -> None:
    """Every server boots with one slow clock, which is more than the promises allow. That must still delete nothing, even of what is then sealed."""
    r.say("beyond", promises=["P1", "P2", "P5", "P6", "P7", "P11", "P12", "P13", "P14", "P24", "P31", "P32", "P33", "P38", "P57", "P72", "drill"])
    r.at(150)
    r.fault("power-loss cluster", "skew-clock storage 0-5 --offset -1h", "skew-clock control 0 --offset -1h", "skew-clock control 1 --offset -1h")
    r.fault("restart cluster")
    r.sleep(10)
    r.fault("heal storage 0-5", "heal control 0", "heal control 1")
    r.whole()
    r.sleep(130)
    wipe_controls(r)
    r.finish()


@drill(scenario(subregions=5, sensors=60, flood="1-2"))
def steps_back(r: Run) -> None:
    """A control clock that is a little ahead is put right in two quick steps."""
    r.at(45)
    for control in ("control 0", "control 1"):
        for offset in ("3200ms", "1600ms"):
            r.fault(f"skew-clock {control} --offset {offset}")
            r.sleep(0.8)
        r.fault("heal " + control)
        r.sleep(30)
    r.finish()
