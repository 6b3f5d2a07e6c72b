"""Streams that resume."""

import concurrent.futures
import pathlib
import subprocess
import sys

from common import now, stamp
from drills.kit import drill, rows_in, scenario, strike
from recording.forks import Trunk, try_forks
from recording.resumer import Resumer
from recording.run import Run

THREE_SHARDS = scenario(subregions=9, sensors=80, flood="1-7", deployment="{shard_size: 3}")
ALARMING = dict(kind="pressure", above="80", last="25s")


def readers(r: Run) -> list[Resumer]:
    """They stay, or move on every few seconds, or come back to the same replica."""
    return [
        *(Resumer(r, n, ALARMING) for n in (0, 2, 5)),
        Resumer(r, 0, ALARMING, stay=0),
        Resumer(r, 1, dict(kind="pressure", last="21s", subregions="2-6"), stay=7),
        Resumer(r, 2, dict(kind="moisture", last="33s", subregions="3-5"), stay=11, step=0),
    ]


def away(r: Run, some: list[Resumer], seconds: float, *faults: str) -> None:
    for reader in some:
        reader.away.set()
    r.sleep(1)
    r.fault(*faults)
    r.sleep(seconds)
    for reader in some:
        reader.away.clear()


def manuals_reader(r: Run) -> "subprocess.Popen[bytes]":
    program = pathlib.Path(__file__).parents[3] / "examples/follow.py"
    with open(pathlib.Path(r.folder, "followed.txt"), "w") as out:
        command = [sys.executable, str(program), r.token, *r.ports.values()]
        return subprocess.Popen(command, stdout=out, stderr=subprocess.DEVNULL)


@drill(THREE_SHARDS)
def resume(r: Run) -> None:
    """With dead sensors throughout, backlogs arrive while readers are away and replicas die, hang and are cut off. Nothing may be `missed`."""
    r.at(25)
    r.fault("kill subregion 4 --share 0.04")
    everyone, program, began = readers(r), manuals_reader(r), now()
    try:
        r.at(50)
        r.fault(*[f"strand subregion {n} --share 0.1" for n in (1, 3, 5, 7)])
        r.at(120)
        away(r, everyone[1:], 35, "heal subregion 1", "heal subregion 3", "kill control 0", "kill control 4")
        r.fault("restart control 0", "restart control 4")
        r.whole()
        r.fault("heal subregion 5")
        strike(r, "control 2", "power-loss", 20)
        r.whole()
        r.fault("heal subregion 7")
        strike(r, "control 5", "pause", 15)
        r.whole()
        strike(r, "control 1", "cut", 30)
        r.finish(20)
    finally:
        program.kill()
        program.wait()
    lines = [line.split() for line in pathlib.Path(r.folder, "followed.txt").read_text().splitlines()]
    owed = rows_in(r, 0, "0-8", {"from": stamp(began), "to": stamp(now() - 60000), "above": "80"})
    lacking = owed - {(int(words[1]), words[0], float(words[2])) for words in lines if words[0] != "MISSED"}
    r.expect("P281", "the manual's reader prints every alarming reading", len(owed) > 100 and not lacking, f"of {len(owed)}: {sorted(lacking)[:5]}")


@drill(THREE_SHARDS)
def resume_blind(r: Run) -> None:
    """Backlogs arrive in breaks after which replicas have old or empty disks, a shard is dead, or storage was out."""
    r.at(25)
    r.say("may-miss")
    everyone = readers(r)
    r.fault("snapshot control 1", "kill subregion 4 --share 0.04")
    r.at(50)
    r.fault(*[f"strand subregion {n} --share 0.1" for n in (1, 3, 7)])
    r.at(110)
    away(r, everyone[::2], 25, "heal subregion 1", "heal subregion 3", "rollback control 1", "wipe control 2")
    r.fault("restart control 1", "restart control 2")
    r.whole()
    r.fault("kill control 0", "kill control 3")
    r.sleep(10)
    r.fault("restart control 0", "restart control 3")
    r.whole()
    away(r, everyone[1::2], 25, "heal subregion 7")
    r.fault("kill control 4", "kill control 5")
    r.sleep(30)
    r.fault("restart control 4", "restart control 5")
    r.whole()
    r.fault("cut storage 3-5 --from backhaul")
    r.sleep(40)
    away(r, everyone[::2], 30, "heal storage 3-5")
    r.finish(20)


TWO_SHARDS = scenario(subregions=8, sensors=80, flood="0-7", deployment="{shard_size: 4}").replace("at: 30s, rise: 40s", "at: 1s, rise: 10s")
# These still bind while no server's clock is right.
WITH_ANY_CLOCK = ["P1", "P2", "P5", "P6", "P7", "P11", "P12", "P13", "P14", "P281", "P282", "drill"]


def servers(r: Run) -> list[str]:
    return ["storage 0-7", *[f"control {n}" for n in r.ports]]


def trunks_and_backlog(r: Run) -> list[Trunk]:
    """Leaves sensors of every subregion with readings that will come late."""
    r.at(10)
    r.fault(*[f"strand subregion {n} --share 0.15" for n in range(8)])
    r.at(25)
    trunks = [Trunk(r, n) for n in (0, 1, 3)]
    r.at(65)
    return trunks


def heal_in_turn(r: Run, subregions: range, seconds: float) -> None:
    for n in subregions:
        r.fault(f"heal subregion {n}")
        r.sleep(seconds)


def end_with_forks(r: Run, trunks: list[Trunk]) -> None:
    r.whole()
    try_forks(r, trunks)
    r.finish(20)


@drill(TWO_SHARDS)
def resume_narrow(r: Run) -> None:
    """Backlogs arrive while a site is narrow."""
    trunks = trunks_and_backlog(r)
    r.fault("degrade site 0 --mbits 0.2")
    heal_in_turn(r, range(0, 8, 2), 8)
    r.fault("heal site 0", "degrade site 1 --mbits 1")
    heal_in_turn(r, range(1, 8, 2), 8)
    r.fault("heal site 1")
    end_with_forks(r, trunks)


@drill(TWO_SHARDS)
def resume_split(r: Run) -> None:
    """Digests are carried out of an outage, and backlogs arrive, while the replicas are apart."""
    trunks = trunks_and_backlog(r)
    r.fault("cut storage 1-5 --from backhaul", "cut control 0 --from backhaul", "cut control 2")
    heal_in_turn(r, range(8), 5)
    try_forks(r, trunks[1:], since=now() - 30000)
    r.fault("heal storage 1-5")
    r.sleep(12)
    r.fault("cut control 0", "heal control 2")
    r.sleep(20)
    r.fault("heal control 0")
    end_with_forks(r, trunks)


def fast_while_deaf(r: Run, restart: bool) -> None:
    r.say("beyond", promises=WITH_ANY_CLOCK)
    trunks, everybody = trunks_and_backlog(r), servers(r)
    r.fault("pause radio 0")
    r.sleep(5)
    r.fault(*["power-loss " + who for who in everybody if restart], *[f"skew-clock {who} --offset 60s" for who in everybody])
    with concurrent.futures.ThreadPoolExecutor(len(everybody)) as pool:
        list(pool.map(r.fault, ["restart " + who for who in everybody if restart]))
    r.sleep(25)
    r.fault(*["heal " + who for who in everybody], "resume radio 0")
    heal_in_turn(r, range(8), 4)
    r.sleep(35)
    end_with_forks(r, trunks)


@drill(TWO_SHARDS)
def resume_fast_boot(r: Run) -> None:
    """All servers start with one fast clock while no sensor is heard. A backlog arrives once they are put right."""
    fast_while_deaf(r, restart=True)


@drill(TWO_SHARDS)
def resume_fast_step(r: Run) -> None:
    """All servers step ahead together while no sensor is heard. A backlog arrives once they are put right."""
    fast_while_deaf(r, restart=False)
