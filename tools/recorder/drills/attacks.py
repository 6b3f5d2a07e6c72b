"""Drills with captured nodes and greedy clients."""

import collections

from common import now
from drills.kit import drill, open_alarms, scenario, strike, wipe_controls
from recording.run import Run


@drill(
    scenario(
        subregions=12,
        flood="0-11",
        protocol="{seal_after: 1m}",
        deployment="{shard_size: 6, backhaul: cellular}",
        more="""attackers:
  - {kind: hide, subregions: 1, at: 50s}
  - {kind: alter-rows, subregions: 5, at: 70s}
  - {kind: drop-before-ack, subregions: 9, at: 60s}
  - {kind: drop-alarming, subregions: 3, at: 40s}
  - {kind: spoof-receipts, subregions: 7, at: 40s}
  - {kind: invent-digests, subregions: 11, at: 40s}
""",
    )
)
def attacks(r: Run) -> None:
    """Captured nodes and sensors, while replicas fail and lose their disks."""
    r.at(30)
    r.fault(*[f"snapshot control {n}" for n in range(4)])
    r.at(100)
    for turn in range(12):
        n = turn % 4
        r.fault(f"kill control {n ^ 1}")
        strike(r, f"control {n}", r.rng.choice(["wipe", "rollback", "kill", "pause", "cut"]), 3)
        r.sleep(14)
        r.fault(f"restart control {n ^ 1}")
        r.sleep(8)
    r.finish(limit=20)


def challenges(r: Run) -> float:
    lines = [line for n in r.ports for line in r.call(n, "/metrics").get("body", "").splitlines()]
    return sum(float(line.split()[-1]) for line in lines if line.startswith("levee_challenges_total"))


@drill(
    scenario(
        subregions=7,
        flood="1-5",
        deployment="{backhaul: cellular}",
        more="""attackers:
  - {kind: swamp, subregions: 2, at: 40s}
""",
    )
)
def crowd(r: Run) -> None:
    """A captured node swamps its neighbours. Sensors die, and a crowd of viewers asks about the gaps."""
    r.at(50)
    r.fault("kill subregion 5 --share 0.3")
    r.at(100)
    since, before, statuses = now(), challenges(r), []

    def ask() -> None:
        while now() < since + 25000:
            statuses.append(r.call(0, "/v1/proof?kind=pressure&gaps=all&last=10m", token=r.viewer, timeout=15).get("status"))
            r.sleep(0.2)

    for _ in range(100):
        r.spawn(ask)
    r.sleep(25)
    r.say("crowd", since=since, refused=sum(status in (429, 503) for status in statuses))
    # Each of a subregion's three holders may be challenged once in 4 s.
    made, most = challenges(r) - before, 3 * r.subregions * ((now() - since) / 4000 + 1)
    r.expect("P83", "a crowd causes no challenges", made <= most, "%d, against %d" % (made, most))
    r.sleep(15)
    out: collections.Counter[int] = collections.Counter()
    for _ in range(60):
        out.update(p["subregion"] for p in r.read(1, "/v1/overview", kind="pressure", last="1m").get("subregions", []) if p["label"] == "unavailable")
        r.sleep(1)
    r.expect("P82", "a captured node keeps no neighbour unavailable", all(times <= 13 for n, times in out.items() if n != 2), out)
    r.finish(limit=20)


@drill(scenario(subregions=8, flood="1-6", protocol="{seal_after: 1m}", more="attackers: [{kind: collude, subregions: 6, at: 50s}]\n"))
def beyond(r: Run) -> None:
    """More fails than the promises allow: a primary colludes with both backups, and sealed history is lost on every disk."""
    r.say("beyond", promises=["P1", "P2", "P5", "P6", "P7", "P10", "P11", "P12", "P24", "P26", "P37", "P72", "drill"])
    r.at(270)
    r.say("sealed-and-lost")
    for n in (1, 2, 3):
        r.fault(f"wipe storage {n}")
    wipe_controls(r)
    r.fault("restart storage 1-3")
    r.sleep(20)
    r.expect("P37", "lost history raises a disk alarm", r.until(lambda: open_alarms(r, "disk", 2), 90), "subregion 2")
    r.finish(limit=20)
