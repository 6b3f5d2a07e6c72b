"""A drill of lists that come in pages."""

import collections
import json
import urllib.parse

from common import Json
from drills.kit import drill, scenario, strike
from recording.run import Run


def walk(r: Run, name: str, replicas: list[int]) -> None:
    """Reads a list two entries at a time, each page at any replica, and holds the pages against the whole lists from before and after."""

    def ask(replica: int, **query: object) -> Json:
        reply = r.call(replica, "/v1/%s?%s" % (name, urllib.parse.urlencode(query)))
        r.expect("P231", "any replica gives the next page", reply.get("status") == 200, reply)
        return dict(json.loads(reply["body"]))

    def entries(body: Json) -> list[tuple[str, bool]]:
        """What tells each entry from the others, and whether it is an open alarm."""
        if name == "alarms":
            return [("%s %s" % (a["id"], a["closed"]), not a["closed"]) for a in body[name]]
        return [(json.dumps(a, sort_keys=True), False) for a in body[name]]

    wholes = [set(entries(ask(n))) for n in replicas]
    read = [ask(r.rng.choice(replicas), limit=2)]
    while "more" in read[-1] and len(read) < 500:
        read.append(ask(r.rng.choice(replicas), limit=2, before=read[-1]["more"]["before"]))
    steady = set.intersection(*wholes, *(set(entries(ask(n))) for n in replicas))
    seen = collections.Counter(entry for page in read for entry in entries(page))
    wrong = {key: seen[key, is_open] for key, is_open in steady if seen[key, is_open] != (len(read) if is_open else 1)}
    r.expect("P231", "each page has the open alarms, and one page has each other entry", not wrong, "%d pages of %s: %s" % (len(read), name, wrong))
    r.expect("P231", "a long list has several pages, and a last one", len(read) > 1 and "more" not in read[-1], "%d pages of %s" % (len(read), name))


@drill(scenario(subregions=8, sensors=60, flood="2-5", deployment="{shard_size: 4}"))
def pages(r: Run) -> None:
    """Both lists are read in pages while the operator works: on a sound network, with a site dead, and after that site has lost its disks."""

    def both(*replicas: int) -> None:
        for name in ("alarms", "actions") * 3:
            walk(r, name, list(replicas))
            r.sleep(1)

    r.at(35)
    for node in (0, 6, 3):
        strike(r, "storage %d" % node, "kill", 12)
        r.whole()
    r.acking = False
    r.sleep(15)
    both(0, 1, 2, 3)
    r.fault("wipe control 0", "wipe control 2")
    r.sleep(8)
    both(1, 3)
    r.fault("restart control 0", "restart control 2")
    r.whole()
    both(0, 1, 2, 3)
    r.finish()
