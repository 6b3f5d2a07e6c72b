"""Drills of the faults behind the manual's known issues. Each names what it must break for as long as its issue stands."""

from drills.kit import drill, scenario, strike
from recording.run import Run

SMALL = scenario(subregions=5, sensors=60, flood="1-2")
ONE_SOURCE = "replicas that start from one wrong source of time go by it"


@drill(scenario(subregions=5, sensors=60, flood="1-2", deployment="{replicas: 1}"))
def known_lone_replica(r: Run) -> None:
    """The only replica hears one node and no sensor, and that node's clock leaps ahead."""
    issue = "a lone replica goes by the clock of the one node that it hears"
    r.known_issue(issue, "P18", "a sound replica answers", "the clock of control 0 is wrong")
    r.at(45)
    r.fault("kill radio 0", "cut storage 0-1 --from backhaul", "cut storage 3-4 --from backhaul")
    r.sleep(20)
    strike(r, "storage 2", "skew-clock --offset 1h", 40)
    r.fault("heal storage 0-4", "restart radio 0")
    r.finish(60)


@drill(SMALL)
def known_slow_boot(r: Run) -> None:
    """After an outage every server starts with the same slow clock, and hears no sensor at first."""
    r.known_issue(ONE_SOURCE, "P27", "an action is dated when it was given")
    r.at(45)
    r.fault("power-loss cluster")
    r.sleep(70)
    servers = ["storage 0-4", "control 0", "control 1"]
    r.fault(*[f"skew-clock {who} --offset -50s" for who in servers], "restart cluster", "kill radio 0")
    r.sleep(20)
    r.fault("restart radio 0")
    r.sleep(20)
    r.fault(*["heal " + who for who in servers])
    r.finish(60)


@drill(SMALL)
def known_one_source(r: Run) -> None:
    """Both replicas start from one wrong source of time while storage is out, and are given a note."""
    r.known_issue(ONE_SOURCE, "P27", "an action is dated when it was given")
    r.at(45)
    r.fault("cut storage 0-4 --from backhaul", "kill control 0", "kill control 1")
    r.fault(*[line for c in (0, 1) for line in (f"skew-clock control {c} --offset 1h", f"restart control {c}")])
    r.sleep(25)
    r.post("/v1/notes")
    r.fault("heal storage 0-4", "heal control 0", "heal control 1")
    r.finish(60)
