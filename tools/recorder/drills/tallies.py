"""Lists of alarms and actions with eight shards, while a process of the first fails."""

import concurrent.futures
import json

from drills.kit import drill, open_alarms
from recording.run import Run

EIGHT_SHARDS = """extends: calm
layout: {subregions: 16, sensors: 40, length: 100}
mobility: {roam: 40}
deployment: {shard_size: 2}
values:
  floods:
    - {subregions: 9-12, at: 60s, rise: 40s, share: 0.8}
"""


def listed(r: Run, replica: int, kind: str) -> set[str] | None:
    """Returns the ids in a list, unless it failed or has a mark."""
    reply = r.get(replica, "/v1/" + kind)
    if reply.get("status") != 200 or "levee-degraded" in reply["head"] or (body := json.loads(reply["body"])).get("unreachable"):
        return None
    return {name for x in body[kind] for name in [x.get("id"), x.get("request_id"), *x.get("includes", [])] if name}


def note(r: Run, replica: int, subregion: int) -> set[str]:
    reply = r.post("/v1/notes", replica, subregions=str(subregion))
    r.expect("P366", "a note is confirmed while a far process is out", reply.get("status") == 200, reply)
    return {reply["sent"]["request_id"]} if reply.get("status") == 200 else set()


def everywhere(r: Run, kind: str, owed: set[str], why: str) -> None:
    """Asks six processes of other shards at once, each until a list of its own has no mark."""

    def first_whole(n: int) -> None:
        found = r.until(lambda: None if (names := listed(r, n, kind)) is None else [names], 15)
        r.expect("P366", "lists are whole while one far process is out", found, f"{why}: the {kind} of control {n}")
        if found:
            r.expect("P365", "a whole list has what another shard had before", owed <= found[0], f"{why}: control {n} lacks {owed - found[0]}")

    with concurrent.futures.ThreadPoolExecutor(6) as pool:
        list(pool.map(first_whole, (2, 3, 4, 7, 8, 13)))


@drill(EIGHT_SHARDS)
def tallies(r: Run) -> None:
    """A process fails in each way while its own shard and the farthest get notes. The last note of each fault is first asked for as it returns."""
    r.at(45)
    for fault, repair in (
        ("pause control 0", "resume control 0"),
        ("cut control 0", "heal control 0"),
        ("slow control 0 --delay 20s", "heal control 0"),
        ("kill control 0", "restart control 0"),
        ("skew-clock control 1 --offset 100s", "heal control 1"),
        ("cut control 1 --from backhaul", "heal control 1"),
        ("wipe control 1", "restart control 1"),
    ):
        twin = 1 - int(fault.split()[2])
        r.fault(fault)
        far, near = note(r, 14, 15), note(r, twin, 0)
        everywhere(r, "actions", far | near, fault)
        r.sleep(6)
        r.listing = False
        r.sleep(2)
        everywhere(r, "actions", near | note(r, twin, 1), "well after " + fault)
        owed = note(r, twin, 0)
        r.fault(repair)
        everywhere(r, "actions", owed, "at the end of " + fault)
        r.listing = True
        r.whole()
        r.sleep(8)
    for subregion, witnesses in ((0, [1]), (15, [14, 15])):
        r.fault(f"kill storage {subregion}", "pause control 0")
        told = lambda: set.intersection(*({a["id"] for a in open_alarms(r, "node-down", subregion, n)} for n in witnesses))
        owed = r.until(told, 20)
        r.expect("P49", "node-down opens while a far process hangs", owed, subregion)
        r.fault(f"restart storage {subregion}", "resume control 0")
        everywhere(r, "alarms", owed, f"storage {subregion}")
        r.whole()
        r.sleep(12)
    r.finish()
