"""Drills of alarms about the network itself, and of what must not hold a reading up."""

import collections
import ctypes
import glob
import os
import select
import shutil

from common import now
from drills.kit import TINY, drill, scenario, strike
from recording.run import Run

IN_ACCESS = 1


def alarmed(r: Run, kind: str, words: str) -> bool:
    return all(any(a["kind"] == kind and not a["closed"] and words in a["reason"] for a in r.read(n, "/v1/alarms").get("alarms", [])) for n in r.ports)


def notice_reads(*files: str) -> int:
    """Returns a descriptor that becomes readable once any process has read one of the files."""
    libc = ctypes.CDLL(None, use_errno=True)
    reads = int(libc.inotify_init1(os.O_CLOEXEC))
    for file in files:
        if libc.inotify_add_watch(reads, file.encode(), IN_ACCESS) < 0:
            raise OSError(ctypes.get_errno(), "cannot watch " + file)
    return reads


@drill((TINY % "").replace("period: 10s", "period: 10s, retention: 3m"))
def signs(r: Run) -> None:
    """Stores are damaged, and then the sensors stop, so that no time is agreed. Meanwhile no process may read what the field has recorded."""
    r.at(25)
    reads = notice_reads(r.dir + "/truth/sensors-0.jsonl", r.dir + "/truth/radio-0.jsonl")
    for role, n in (("storage", 2), ("control", 0), ("control", 1)):
        strike(r, f"{role} {n}", "corrupt --harm remove --file MANIFEST-*", 0)
        r.whole()
        damage = f"damaged store of {role} {n}"
        r.expect("P98", "a damaged store opens a disk alarm", r.until(lambda: alarmed(r, "disk", damage), 40), damage)
        for folder in glob.glob(f"{r.dir}/{role}/{n}/data.damaged-*"):
            shutil.rmtree(folder)
        r.expect("P98", "removing a damaged store ends its alarm", r.until(lambda: not alarmed(r, "disk", damage), 90), damage)
    r.fault("kill sensors 0")
    r.at(180)
    r.expect("P98", "data that is kept opens a clock alarm", r.until(lambda: alarmed(r, "clock", "being kept"), 90))
    r.expect("P104", "no process reads the field's truth", not select.select([reads], [], [], 0)[0])
    r.fault("restart sensors 0")  # A writer that starts looks for a torn line in its own file.
    r.expect("drill", "a read of the truth is noticed", select.select([reads], [], [], 10)[0])
    r.finish(40)


@drill(
    scenario(
        subregions=8,
        sensors=60,
        flood="1-6",
        deployment="{backhaul: cellular}",
        more="""attackers:
  - {kind: swamp, subregions: 0, at: 40s}
  - {kind: swamp, subregions: 3, at: 40s}
  - {kind: swamp, subregions: 7, at: 40s}
  - {kind: spoof-reports, subregions: 1, at: 40s}
  - {kind: invent-digests, subregions: 4, at: 40s}
  - {kind: spoil-aggregates, subregions: 5, at: 40s}
""",
    )
)
def swamped(r: Run) -> None:
    """Three captured nodes and many sensors send junk at once, also while a replica starts on an empty disk."""
    r.at(60)
    for turn in range(2):
        out: collections.Counter[int] = collections.Counter()
        for _ in range(50):
            parts = r.read(turn, "/v1/overview", kind="pressure", last="1m").get("subregions")
            out.update([p["subregion"] for p in parts if p["label"] == "unavailable"] if parts else range(r.subregions))
            r.sleep(1)
        r.expect("P102", "junk keeps no honest subregion unavailable", all(times <= 13 for n, times in out.items() if n not in (0, 3, 7)), out)
        if not turn:
            strike(r, "control 1", "wipe", 0)
            r.sleep(30)
    r.finish(limit=20)


@drill(
    scenario(subregions=8, flood="2-5", deployment="{backhaul: {round_trip: 210ms, jitter: 100ms, loss: 0.01, mbits: 0.25}}").replace(
        "share: 0.35", "share: 0.8"
    )
)
def backlog(r: Run) -> None:
    """Four nodes return over narrow links, with minutes of a flood to send."""
    r.at(30)
    r.fault("cut storage 2-5 --from backhaul")
    r.sleep(170)
    r.fault("heal storage 2-5")
    since = now()
    r.whole(180)
    r.say("backlog", since=since, subregions=[2, 3, 4, 5])
    r.finish()
