"""Drills in which processes and disks fail."""

from common import now
from drills.kit import CUTS, drill, scenario, strike, wipe_controls
from recording.run import Run


@drill(scenario())
def storage(r: Run) -> None:
    """Every fault of a storage node, one at a time."""
    r.at(25)
    for n in range(10):
        r.fault(f"snapshot storage {n}")
    faults = CUTS + [
        "kill",
        "pause",
        "wipe",
        "rollback",
        "power-loss",
        "fill-disk",
        "slow",
        "skew-clock --offset 40d",
        "skew-clock --offset -5h",
        "corrupt --harm flip --file *.log",
        "corrupt --harm truncate",
        "corrupt --harm remove --file MANIFEST-*",
        "rollback",
        "wipe",
    ]
    r.rng.shuffle(faults)
    for what in faults:
        strike(r, f"storage {r.rng.randrange(10)}", what, r.rng.uniform(6, 12))
        r.whole()
    r.finish()


@drill(scenario(deployment="{backhaul: cellular}"))
def leaders(r: Run) -> None:
    """Every fault of each control replica in turn, so of whichever leads, often with a storage node. Then both lose their disks."""
    r.at(25)
    r.fault("snapshot control 0", "snapshot control 1")
    faults = (
        ["kill", "pause", "wipe", "rollback", "fill-disk", "slow", "corrupt --harm flip --file *.log", "corrupt --harm tear"]
        + [f"cut --direction {way}" for way in ("both", "in", "out")]
        + ["cut --from backhaul", "kill", "pause", "wipe", "rollback"]
    )
    r.rng.shuffle(faults)
    for i, what in enumerate(faults):
        node = f"storage {r.rng.randrange(2, 8)}"
        word = r.rng.choice(["kill", "wipe", None])
        if word:
            r.fault(f"{word} {node}")
        r.receiver.status = 503 if i % 5 == 2 else 200
        strike(r, f"control {i % 2}", what, r.rng.uniform(6, 11))
        if word:
            r.fault("restart " + node)
        r.whole()
    r.receiver.status = 200
    r.fault("wipe control 0", "wipe control 1")
    r.sleep(8)
    r.fault("restart control 0", "restart control 1")
    r.whole()
    r.sleep(10)
    r.fault("power-loss cluster")
    r.sleep(35)
    r.fault("restart cluster")
    r.finish(45)


@drill(scenario(subregions=9, flood="1-7", protocol="{seal_after: 1m}", deployment="{shard_size: 5, replicas: 2, backhaul: cellular}"))
def mixed(r: Run) -> None:
    """Random faults of control processes and runs of storage nodes at once, on two shards that seal."""
    r.at(30)
    r.fault(*[f"snapshot control {n}" for n in range(4)])
    while now() - r.began < 360000:
        first = r.rng.randrange(9)
        nodes = f"storage {first}-{min(8, first + r.rng.randrange(4))}"
        what = r.rng.choice(["kill", "pause", "power-loss"] + CUTS[:3] + CUTS[9:])
        word, _, flags = what.partition(" ")
        r.fault(f"{word} {nodes} {flags}")
        r.sleep(r.rng.uniform(0, 6))
        for _ in range(2):
            strike(r, f"control {r.rng.randrange(4)}", r.rng.choice(["kill", "pause", "cut", "cut --direction in", "cut --direction out"]), r.rng.uniform(1, 8))
        r.fault({"cut": "heal ", "pause": "resume "}.get(word, "restart ") + nodes)
        r.whole()
        strike(r, f"control {r.rng.randrange(4)}", r.rng.choice(["wipe", "rollback"]), 1)
        r.whole()
    r.finish()


@drill(scenario(subregions=8, flood="3-4", protocol="{seal_after: 1m}", deployment="{backhaul: storm-cellular}"))
def rolling(r: Run) -> None:
    """Every disk is replaced in turn, the moment that the status shows three copies, and then both control disks at once."""
    r.at(200)
    for _ in range(2):
        for n in range(8):
            strike(r, f"storage {n}", "wipe", 0)
            r.sleep(1)
            r.whole()
        r.fault("wipe control 0", "wipe control 1", "restart control 0", "restart control 1")
        r.whole()
    r.finish()


@drill(scenario(subregions=8, flood="2-5", protocol="{seal_after: 1m}"))
def damage(r: Run) -> None:
    """Every harm to every class of file, on a control process whose twin then fails, and on a storage node."""
    r.at(40)
    harms = [
        f"corrupt --harm {harm} --file {file}" for harm in ("remove", "empty", "tear", "truncate", "flip", "blank") for file in ("MANIFEST-*", "*.log", "*.sst")
    ]
    r.rng.shuffle(harms)
    r.fault("restart control 0", "restart control 1", "restart storage 0-7")
    r.whole()
    for i, what in enumerate(harms):
        control, twin, node = f"control {i % 2}", f"control {1 - i % 2}", f"storage {i % 8}"
        r.fault("restart " + control, "restart " + node)  # A start writes tables.
        r.whole()
        strike(r, node, what, 0)
        strike(r, control, what, 0)
        strike(r, twin, "kill", 6)
        r.whole()
    r.finish()


@drill(scenario(subregions=12, sensors=40, flood="3-8", deployment="{replicas: 3, backhaul: satellite}"))
def flapping(r: Run) -> None:
    """Faults of a second or less, in quick succession, on a sparse levee with three replicas. The webhook's receiver is down throughout."""
    r.at(30)
    r.receiver.status = 500
    r.known_issue("an alarm that came and went untold is only closed once every disk is lost", "P69", "a story begins with opened", ": ['closed'")
    while now() - r.began < 300000:
        first = r.rng.randrange(12)
        who = r.rng.choice([f"control {r.rng.randrange(3)}", f"storage {first}-{min(11, first + r.rng.randrange(3))}"])
        strike(r, who, r.rng.choice(["kill", "pause", "power-loss"] + CUTS[:3]), r.rng.choice([0, 0.1, 0.5, 1, 2, 7]))
        r.sleep(r.rng.uniform(0, 4))
    r.whole()
    r.sleep(10)
    r.fault(*[f"{what} control {n}" for what in ("wipe", "restart") for n in range(3)])
    r.receiver.status = 200
    r.finish(90)


@drill(scenario(subregions=8, flood="2-5", deployment="{shard_size: 4}"))
def partitions(r: Run) -> None:
    """Each shard in turn has no replica, or only one that is cut off or on an old disk, while orders, rules and tokens change."""
    r.at(30)
    r.fault(*[f"snapshot control {n}" for n in range(4)], "kill sensor 395", "kill sensor 403")
    for turn in range(8):
        a, b = [(0, 1), (3, 2), (1, 0), (2, 3)][turn % 4]
        first = ["kill", "pause", "cut", "rollback", "cut --from backhaul", "wipe", "cut --direction in", "cut --direction out"][turn]
        word, _, flags = first.partition(" ")
        r.fault(f"{word} control {a} {flags}")
        r.sleep(3)
        for sensor in (395, 403):
            r.post(f"/v1/sensors/{sensor}/{['retire', 'enroll'][turn % 2]}", b)
        r.post("/v1/rules/apply", b, rules=[dict(name=f"wet {turn}", above=80, share=0.1, count=15, level="action")])
        r.sleep(8)
        r.fault(f"kill control {b}", {"cut": "heal", "pause": "resume"}.get(word, "restart") + f" control {a}")
        r.sleep(22)
        r.fault(f"restart control {b}")
        r.whole()
    r.finish()


@drill(scenario(subregions=6, flood="2-3"))
def restarts(r: Run) -> None:
    """Twenty starts give a log more chains than one message names. Its holders restart, a replica is cut off, and both control disks are lost."""
    r.at(25)
    r.fault("kill sensor 590")
    for order in ("retire", "enroll") * 10:
        r.fault("restart control 0", "restart storage 1")
        r.until(lambda: r.post("/v1/sensors/590/" + order, 0, tries=1).get("status") == 200, 20)
        r.sleep(1)
    r.whole(60)
    r.operating = False  # A new record would make the holders name the log again.
    r.sleep(30)
    strike(r, "control 1", "cut --from backhaul", 20)
    r.fault("restart storage 0-5")
    r.whole(40)
    r.sleep(10)
    wipe_controls(r)
    r.finish(limit=60)


@drill(scenario(subregions=5, sensors=20, flood="1-2").replace("share: 0.35", "share: 0.8"))
def sparse_cut(r: Run) -> None:
    """In a sparse network, a node is cut from only its radio. The brief gives that no longer to show than any other cut."""
    r.at(45)
    r.fault("cut storage 2 --from radio")
    r.sleep(5)
    part = r.read(0, "/v1/overview", kind="pressure", last="1m", subregions=2)
    r.expect("P4", "a cut from only the radio shows in a sparse network too", part.get("label") == "unavailable", part.get("label"))
    r.fault("heal storage 2")
    r.finish(60)
