"""Streams that resume."""

import pathlib
import re
import subprocess
import sys

from common import now, stamp
from drills.kit import drill, rows_in, scenario, strike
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
    (program,) = re.findall(r"```python\n(import http.*?)```", (pathlib.Path(__file__).parents[3] / "docs/api.md").read_text(), re.DOTALL)
    with open(pathlib.Path(r.folder, "followed.txt"), "w") as out:
        command = [sys.executable, r.write("follow.py", program), r.token, *r.ports.values()]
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
