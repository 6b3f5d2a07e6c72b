"""The queries that clients send."""

import random

from common import Json, now, stamp
from recording.api import Api

BAD_QUERIES = [
    "kind=pressure&last=1m&nonsense=1",
    "kind=pressure&last=1m&last=2m",
    "last=1m",
    "kind=wind&last=1m",
    "kind=pressure&last=1m&above=80&below=80",
    "kind=pressure&last=1m&above=80&below=80.1",
    "kind=pressure&last=1m&min=80.01&max=80.09",
    "kind=pressure&last=1m&min=90&max=80",
    "kind=pressure&last=1m&above=NaN",
    "kind=pressure&last=1m&above=Inf",
    "kind=pressure&last=1m&above=1e9",
    "kind=pressure&last=1m&below=-1e9",
    "kind=pressure&last=-1m",
    "kind=pressure&last=0s",
    "kind=pressure&last=1m&subregions=9999",
    "kind=pressure&last=1m&subregions=5-2",
    "kind=pressure&last=1m&km=3-1",
    "kind=pressure&last=1m&sensors=99999999",
    "kind=pressure&from=2030-01-02T00:00:00Z&to=2030-01-01T00:00:00Z",
    "kind=pressure&last=1m&from=2020-01-01T00:00:00Z",
    "kind=pressure&last=99999999d",
    "kind=pressure&last=1m&gaps=none",
    "kind=pressure&last=1m&format=xml",
]


def draw(r: Api, rng: random.Random) -> Json:
    q: Json = dict(kind="pressure" if rng.random() < 0.75 else "moisture")
    middle = rng.uniform(60, 100) if q["kind"] == "pressure" else rng.uniform(25, 50)
    edge = rng.choice([round(middle, 1), round(middle, 2), 5 * round(middle / 5), 80 if q["kind"] == "pressure" else 45])
    shape = rng.random()
    if shape < 0.5:
        q[rng.choice(["above", "above", "min"])] = edge
    elif shape < 0.7:
        q[rng.choice(["above", "min"])], q[rng.choice(["below", "max"])] = edge, round(edge + rng.uniform(0.3, 12), 1)
    elif shape < 0.8:
        q[rng.choice(["below", "max"])] = round(edge / 2, 1)
    if shape >= 0.8 or rng.random() < 0.6:
        first = rng.randrange(r.subregions)
        last = min(r.subregions - 1, first + rng.randrange(2 if shape >= 0.8 else 6))
        q["subregions"] = "%d-%d" % (first, last) if rng.random() < 0.8 else "%d,%d" % (first, rng.randrange(r.subregions))
    age = max(2000, now() - r.began)
    shape = rng.random()
    if shape < 0.45:
        q["last"] = "%dms" % int(min(age + 20000, rng.choice([rng.uniform(500, 30000), rng.uniform(20000, 200000), rng.uniform(0, 700000)])) + 1)
    else:
        begin = r.began + int(rng.uniform(-15000, age))
        q["from"] = stamp(begin)
        if shape < 0.9:
            q["to"] = stamp(begin + int(rng.choice([rng.uniform(1, 5000), rng.uniform(5000, 90000), rng.uniform(0, 400000)])) + 1)
    if rng.random() < 0.25:
        q["gaps"] = "all"
    if rng.random() < 0.06:
        first = rng.randrange(250)
        q["sensors"] = "%d-%d" % (first, first + rng.randrange(60))
        q.pop("subregions", None)
    elif rng.random() < 0.06:
        km = rng.uniform(0, r.subregions * 0.4)
        q["km"] = "%.3f-%.3f" % (km, km + rng.uniform(0.01, 0.4))
        q.pop("subregions", None)
    if rng.random() < 0.05:
        q["require"] = "complete"
    return q
