"""A drill of the newest readings and the worst places."""

import json
import random
import subprocess

from common import Json, now, stamp
from drills.kit import drill, sensors_in, strike
from recording.run import Run

# Subregion 6 is wet at one end throughout, and subregion 7 loses sensors. Neither rises or falls.
SCENARIO = """extends: storm
layout: {subregions: 8, sensors: 100}
deployment: {shard_size: 4}
values:
  floods:
    - {subregions: 2-4, at: 60s, rise: 120s, share: 0.8}
  boils:
    - {km: 3.1, width: 120, lift: 50}
"""


def asker(r: Run, n: int) -> None:
    rng = random.Random("%d/%d/latest" % (r.seed, n))
    while not r.over.wait(rng.uniform(0.05, 0.6)):
        first = rng.randrange(8)
        some: Json = dict(top=rng.randrange(1, 9), by="place", subregions="%d-%d" % (first, rng.randrange(first, 8)), to=stamp(now() - rng.randrange(60000)))
        r.get(n, "/v1/latest", kind=rng.choice(["pressure", "moisture"]), **{k: v for k, v in some.items() if rng.random() < 0.35})


def command(r: Run, *flags: str) -> Json:
    done = subprocess.run([r.binary, "latest", "pressure", *flags, "--json", "--dir", r.dir], capture_output=True, text=True, check=False)
    a: Json = json.loads(done.stdout or "{}")
    status = {"complete": 0, "gaps-explained": 3, "suspect": 4, "unavailable": 5}.get(a.get("label", ""))
    r.expect("P260", "the command's status is its label's", done.returncode == status, done.stderr)
    return a


def same_as_a_query(r: Run, n: int, age: int) -> None:
    window = {"from": stamp(now() - age - 60000), "to": stamp(now() - age)}
    latest, answer = (r.read(n, path, kind="pressure", **window) for path in ("/v1/latest", "/v1/readings"))
    differing = [k for k in ("label", "gaps", "totals", "from", "to") if k not in latest or latest[k] != answer.get(k)]
    r.expect("P263", "the label and gaps are a query's", not differing, "control %d differs in %s" % (n, differing))


@drill(SCENARIO)
def worst(r: Run) -> None:
    """A flood crosses the shards' border, while sensors die, a site fails, a node's backlog drains, a shard is out, and sensors are retired and revoked."""
    for n in r.ports:
        r.spawn(asker, r, n)
    r.say("still water", subregions=[6, 7])
    r.at(80)
    r.fault("kill subregion 7 --share 0.3")
    r.at(110)
    r.fault("kill control 0", "kill control 2")
    r.at(180)
    a = command(r, "--by", "place")
    rising = {p["subregion"] for p in a.get("places", []) if p["direction"] == "rising"}
    r.expect("P262", "a flood is rising, with a site out", rising == {2, 3, 4}, a.get("places"))
    a = command(r, "--top", "1")
    r.expect("P261", "`--top` shows that sensors are silent", len(a.get("silent", [])) == 1 and a["census"]["silent"] > 5, a.get("census"))
    r.fault("restart control 0", "restart control 2")
    r.whole()
    r.post("/v1/sensors/%d/retire" % min(s for s in sensors_in(r, 0, "silent") if s % 2))
    r.post("/v1/sensors/%d/revoke" % a["sensors"][0]["sensor"])
    strike(r, "storage 3", "kill", 80)
    r.whole()
    r.sleep(20)
    r.fault("kill control 2", "kill control 3")
    r.sleep(10)
    r.fault("restart control 2", "restart control 3")
    r.whole()
    r.sleep(30)
    for n in r.ports:
        same_as_a_query(r, n, now() - r.began - 170000)
    r.finish()
