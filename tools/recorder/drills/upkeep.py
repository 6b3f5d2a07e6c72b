"""Drills in which operators change the network while it fails."""

from common import now
from drills.kit import CUTS, drill, restore, scenario, strike, wipe_controls
from drills.machines import apply, keeping
from recording.run import Run

REPAIR = {"cut": "heal", "slow": "heal", "pause": "resume"}


@drill(scenario(subregions=8, sensors=70, flood="2-5", protocol="{seal_after: 1m}", deployment="{shard_size: 4, backhaul: cellular}"))
def rekeys(r: Run) -> None:
    """Nodes are rekeyed, and sensors revoked, while a neighbour and a replica are out. The rekeyed node then gets an empty disk."""
    r.at(35)
    r.fault(*[f"snapshot control {n}" for n in range(4)])
    while now() - r.began < 300000:
        n, control = r.rng.randrange(1, 7), r.rng.randrange(4)
        out = [
            (f"storage {n + r.rng.choice([-1, 1])}", r.rng.choice(["kill", "pause"] + CUTS[:3] + CUTS[9:12])),
            (f"control {control}", r.rng.choice(["kill", "pause", "cut"])),
        ]
        for who, what in out:
            word, _, flags = what.partition(" ")
            r.fault(f"{word} {who} {flags}")
        r.sleep(r.rng.uniform(0, 10))
        refused = r.levee(f"rekey storage {n}", may_refuse=True)
        r.sleep(r.rng.uniform(0, 8))
        for who, what in r.rng.sample(out, 2):
            r.fault(REPAIR.get(what.split()[0], "restart") + " " + who)
        r.whole()
        if refused:
            r.levee(f"rekey storage {n}")
            r.whole()
        strike(r, r.rng.choice([f"storage {n}", f"control {control}"]), "wipe", 1)
        r.whole()
    r.fault(*[f"{what} control {n}" for what in ("wipe", "restart") for n in range(4)])
    r.finish()


@drill(scenario(subregions=6, sensors=70, flood="2-3", protocol="{seal_after: 1m}", deployment="{backhaul: cellular}"), machines=True)
def moves(r: Run) -> None:
    """Storage machines are swapped again and again, by commands that are first killed, while a replica fails."""
    r.at(40)
    for turn in range(8):
        old = r.rng.choice([name for name, line in r.hosts.items() if "storage" in line])
        hosts = {name: line for name, line in r.hosts.items() if name != old} | {f"new-{turn}": r.address(21 + turn) + " storage"}
        line = "hosts apply " + r.hosts_file(hosts)
        r.levee(line, may_refuse=True)
        r.switch_on(f"new-{turn}")
        r.hosts = r.hosts | hosts
        r.sleep(2)
        with keeping(r, {f"storage/{n}" for n in range(r.subregions)}):
            r.levee(line, kill_after=r.rng.uniform(0.05, 1.2), may_refuse=True)
            strike(r, f"control {turn % 2}", r.rng.choice(["kill", "pause", "wipe"]), r.rng.uniform(1, 8))
            status = apply(r, hosts)
        r.expect("P77", "a machine can be swapped", status == 0, status)
        r.halt(old)
        r.whole()
    wipe_controls(r)
    r.finish()


@drill(scenario(subregions=7, sensors=70, flood="1-5", protocol="{seal_after: 1m}", deployment="{backhaul: storm-cellular}"))
def overlap(r: Run) -> None:
    """Stranded sensors return while the field, storage and replicas fail in overlapping ways. A backup is then restored."""
    r.at(30)
    while now() - r.began < 300000:
        n, m = r.rng.randrange(1, 6), r.rng.randrange(1, 6)
        r.fault(f"strand subregion {n} --share 0.08")
        r.sleep(r.rng.uniform(20, 60))
        what = r.rng.choice(["kill", "pause", "wipe", "slow"] + CUTS)
        word, _, flags = what.partition(" ")
        r.fault(f"{word} storage {m} {flags}", f"heal subregion {n} --share 0.08")
        for _ in range(4):
            strike(r, f"control {r.rng.randrange(2)}", r.rng.choice(["kill", "pause", "slow"] + CUTS[:3]), r.rng.uniform(0.2, 4))
            r.sleep(r.rng.uniform(0, 3))
        strike(r, "radio 0", r.rng.choice(["kill", "pause"]), r.rng.uniform(0, 4))
        r.fault(REPAIR.get(word, "restart") + f" storage {m}")
        r.whole()
    r.sleep(20)
    restore(r)
    r.finish(45)
