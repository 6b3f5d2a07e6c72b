"""Faults that are aimed at whichever control process leads a storage node."""

from drills.kit import drill, strike, wipe_controls
from recording.run import Run

SMALL = """extends: storm
layout: {subregions: %d, sensors: 60, length: 150}
protocol: {period: 15s, seal_after: %s}
deployment: %s
"""
SEEPAGE = "values: {seepage: [{subregions: all, share: 0.3}]}\n"
MIXED = "{shard_size: 2, backhaul: [{subregions: 1, name: satellite}, {subregions: 2-3, name: storm-cellular}, {subregions: 4, name: satellite}]}"


def roles(r: Run, node: int, shard: int = 0) -> tuple[str, str]:
    """Returns the node's leader and its follower. Only the leader audits it, and each process's status counts its own inquiries."""
    replicas = (2 * shard, 2 * shard + 1)

    def asked(n: int) -> int:
        return sum(x["inquiries"] for x in r.read(n, "/v1/status").get("nodes", []) if x["subregion"] == node)

    before = {n: asked(n) for n in replicas}
    leader = (r.until(lambda: [n for n in replicas if asked(n) > before[n]], 6) or replicas)[0]
    return f"control {leader}", f"control {sum(replicas) - leader}"


def lose_disks(r: Run, how: str, *processes: str) -> None:
    r.fault(*[f"{how} {who}" for who in processes], *[f"restart {who}" for who in processes])
    r.whole()


def pause_over(r: Run, control: str, node: str, what: str) -> None:
    """Has a storage node fail while a control process is paused. That wakes before the node is back."""
    r.fault("pause " + control)
    r.sleep(2)
    r.fault(f"{what} {node}")
    r.sleep(3)
    r.fault("resume " + control)
    r.sleep(4)
    r.fault(("resume " if what == "pause" else "restart ") + node)
    r.whole()


@drill(SMALL % (5, "4h", "{backhaul: cellular}") + SEEPAGE)
def leader_faults(r: Run) -> None:
    """The leader fails in every way, also while storage nodes fail or come back with old disks."""
    r.at(30)
    r.fault("snapshot control 0", "snapshot control 1", "snapshot storage 2")
    pause_over(r, roles(r, 2)[0], "storage 2", "kill")
    pause_over(r, roles(r, 2)[1], "storage 1", "pause")
    leader = roles(r, 2)[0]
    r.fault("cut " + leader)
    strike(r, "storage 3", "cut --from backhaul --direction out", 6)
    r.fault("heal " + leader)
    for what in ("kill", "cut --direction out", "cut --direction in", "slow"):
        r.whole()
        strike(r, roles(r, 2)[0], what, 6)
    r.whole()
    lose_disks(r, "rollback", "storage 2", roles(r, 2)[0])
    lose_disks(r, "wipe", "storage 3", roles(r, 1)[0])
    for role, seconds in ((0, 0.3), (1, 0.3), (0, 0.6)):
        strike(r, roles(r, 2)[role], "pause", seconds)
    leader = roles(r, 2)[0]
    r.fault("kill " + leader)
    r.sleep(2)
    r.post("/v1/sensors/130/revoke")
    lose_disks(r, "rollback", leader)
    r.fault("wipe storage 2", "restart storage 2")
    wipe_controls(r)
    r.finish(50)


@drill(SMALL % (5, "4h", "{backhaul: satellite}") + SEEPAGE)
def leader_faults_satellite(r: Run) -> None:
    """The same over a satellite."""
    leader_faults(r)


@drill(SMALL % (6, "1m", MIXED) + SEEPAGE)
def border_leaders(r: Run) -> None:
    """Leaders fail on each side of two shard borders, where slow and quick backhauls meet, while history is sealed."""
    r.at(30)
    r.fault("snapshot storage 2", "snapshot control 2", "snapshot control 3")
    pause_over(r, roles(r, 1)[0], "storage 2", "kill")
    pause_over(r, roles(r, 3, 1)[1], "storage 3", "pause")
    for node, what in ((2, "kill"), (2, "cut --direction out"), (4, "cut --direction in")):
        strike(r, roles(r, node, node // 2)[0], what, 6)
        r.whole()
    lose_disks(r, "rollback", "storage 2", "control 2", "control 3")
    r.fault("pause control 1")
    strike(r, "control 0", "pause", 12)
    r.sleep(3)
    r.fault("resume control 1")
    r.whole()
    strike(r, "storage 1-4", "cut --from backhaul", 15)
    lose_disks(r, "wipe", roles(r, 2, 1)[0])
    lose_disks(r, "wipe", "storage 4", roles(r, 3, 1)[0])
    r.finish(50)


@drill(
    SMALL % (10, "4h", "{shard_size: 5, backhaul: [{subregions: 0-4, name: satellite}, {subregions: 5-9, name: storm-cellular}]}")
    + "values: {floods: [{subregions: 1, at: 65s, for: 35s, rise: 5s, share: 0.6}, {subregions: 8, at: 65s, for: 35s, rise: 5s, share: 0.6}]}\n"
)
def late_leaders(r: Run) -> None:
    """Two floods are over for minutes before anyone can know, one under a dead shard and one under a lost tower. Leaders fail as the backlogs come."""
    r.at(30)
    r.fault("kill control 0", "kill control 1", "cut storage 6-9 --from backhaul")
    r.sleep(190)
    r.fault("restart control 0", "restart control 1", "heal storage 6-9")
    strike(r, roles(r, 5, 1)[0], "power-loss", 1)
    r.sleep(8)
    strike(r, "control 0", "power-loss", 1)
    r.whole()
    r.sleep(60)
    lose_disks(r, "wipe", roles(r, 8, 1)[0])
    r.finish(60)


@drill(
    SMALL % (5, "1m", "{shard_size: 4, backhaul: cellular}")
    + SEEPAGE
    + "attackers: [{kind: hide, subregions: 4, at: 20s}, {kind: spoof-reports, subregions: 1, at: 20s}]\n"
)
def captured_growth(r: Run) -> None:
    """Nodes at the old end of the levee are captured while it grows. Then a tower is out, and a leader loses its disk."""
    r.at(30)
    r.fault("snapshot storage 3", "cut storage 2-3 --from backhaul")
    r.levee("grow --subregions 9 --spares 5", may_refuse=True)
    r.fault("heal storage 2-3")
    r.sleep(10)
    r.levee("grow --subregions 9 --spares 5")
    r.sleep(70)
    for order in ("579/enroll", "582/enroll", "330/revoke"):
        r.post("/v1/sensors/" + order)
    strike(r, "storage 3-6", "cut --from backhaul", 40)
    r.sleep(15)  # The captured node lacks a copy until it is rekeyed.
    strike(r, "storage 3", "rollback", 0)
    r.sleep(15)
    r.levee("rekey storage 5")
    r.levee("rekey storage 4")
    r.whole()
    lose_disks(r, "wipe", roles(r, 5, 1)[0])
    lose_disks(r, "wipe", "storage 5")
    r.finish(60)
