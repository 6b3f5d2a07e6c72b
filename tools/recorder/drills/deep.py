"""Drills in a flood so deep that 95% of all pressures alarm, on three small shards.

Each storage node hears about two alarming readings a second, so they share batches, and an answer for the whole levee has thousands of rows.
"""

import json
import os
import random
import urllib.parse

from common import Json, millis, now, stamp
from drills.kit import drill, strike
from judging.queries import decoded
from recording.clients import verify
from recording.resumer import Resumer
from recording.run import Run

DEEP = """extends: storm
layout: {subregions: 9, sensors: 130}
deployment: {shard_size: 3, backhaul: cellular}
values:
  floods:
    - {subregions: 0-8, at: 20s, rise: 20s, share: 0.95}
"""
FORMATS = ("json", "csv", "arrow")
SETTLED = 25000  # A window that ends so long ago is behind every watermark.


def fetch(r: Run, n: int, route: str, query: Json, compressed: bool = False) -> Json:
    """Records a reply for the judge, and returns it decoded. It returns nothing if there was no answer."""
    entry = r.call(n, route + "?" + urllib.parse.urlencode(query), compressed=compressed)
    entry["t"] = "arrow" if query.get("format") == "arrow" else "get"
    r.put(**entry)
    if entry.get("status") != 200:
        return {}
    a = decoded(entry)
    if compressed and len(a.get("readings", [])) > 5000:
        r.expect("P470", "a large answer is compressed", entry.get("compressed"), entry["path"])
    return a


def rows_by_part(a: Json) -> dict[int, list[tuple[int, int, float]]]:
    """The time, sensor and value of each row, for the parts that the answer vouches for."""
    rows: dict[int, list[tuple[int, int, float]]] = {p["subregion"]: [] for p in a.get("subregions", []) if p["label"] != "unavailable"}
    for x in a.get("readings", []):
        rows.get(x["subregion"], []).append((millis(x["time"]), x["sensor"], x["value"]))
    return rows


def compare_formats(r: Run, n: int, rng: random.Random, window: Json) -> None:
    """Asks in another form between two plain queries. A part whose rows have not changed meanwhile must have them in that form too."""
    bounds: list[Json] = [{}, {"above": 80}, {"above": round(rng.uniform(80, 110), 1)}]
    query = dict(window, **rng.choice(bounds))
    format, compressed = rng.choice(FORMATS), rng.random() < 0.7
    before = rows_by_part(fetch(r, n, "/v1/readings", query))
    other = rows_by_part(fetch(r, n, "/v1/readings", dict(query, format=format), compressed))
    after = rows_by_part(fetch(r, n, "/v1/readings", query, True))
    for part, rows in other.items():
        if part in before and before[part] == after.get(part):
            text = "control %d, part %d, %s as %s: %s" % (n, part, query, format, set(rows) ^ set(before[part]))
            r.expect("P470", "every form has the plain query's rows", rows == before[part], text)


def compare_summaries(r: Run, n: int, rng: random.Random, window: Json) -> None:
    """The same for a series and the latest readings, which are worked out from running sums."""
    before = rows_by_part(fetch(r, n, "/v1/readings", window))
    series = fetch(r, n, "/v1/series", dict(window, step=rng.choice(["30s", "45s", "1m"])), True)
    latest = fetch(r, n, "/v1/latest", dict(kind="pressure", to=window["to"]), True)
    after = rows_by_part(fetch(r, n, "/v1/readings", window))
    steady = {part: rows for part, rows in before.items() if rows == after.get(part)}
    for p in series.get("subregions", []):
        for step in p["steps"] if p["subregion"] in steady else ():
            first, last = millis(step["from"]), millis(step["to"])
            if step["label"] == "unavailable" or first < millis(window["from"]) or last > millis(window["to"]):
                continue
            values = [value for t, _, value in steady[p["subregion"]] if first < t <= last]
            same = (step["count"], step["lowest"], step["highest"]) == (len(values), min(values, default=None), max(values, default=None))
            same = same and (not values or abs(step["mean"] - sum(values) / len(values)) < 0.011)
            r.expect("P471", "a step has the plain query's figures", same, "control %d, part %d: %s, but %s" % (n, p["subregion"], step, values))
    vouched = {p["subregion"] for p in latest.get("subregions", []) if p["label"] != "unavailable"}
    if len(steady) == len(vouched) == r.subregions:
        newest = {sensor: (t, value) for t, sensor, value in sorted(row for rows in steady.values() for row in rows)}
        listed = {x["sensor"]: x for x in latest["sensors"] + latest["silent"]}
        # A newer reading that was only witnessed shows as its band.
        wrong = [
            (sensor, row, x)
            for sensor, row in newest.items()
            if not (x := listed.get(sensor)) or (millis(x["time"]) <= row[0] if "band" in x else (millis(x["time"]), x["value"]) != row)
        ]
        r.expect("P471", "the latest readings are the plain query's newest rows", not wrong, "control %d, %s: %s" % (n, window, wrong[:2]))


def comparer(r: Run) -> None:
    rng = random.Random("%d/deep" % r.seed)
    while not r.over.wait(rng.uniform(0.5, 2)):
        n, end = rng.choice(list(r.ports)), now() - SETTLED - rng.randrange(30000)
        window = {"kind": "pressure", "from": stamp(end - rng.randrange(60000, 400000)), "to": stamp(end)}
        rng.choice([compare_formats, compare_summaries])(r, n, rng, window)
        fetch(r, n, "/v1/latest", dict(kind="pressure", by=rng.choice(["place", "sensor"])), True)
        fetch(r, n, "/v1/readings", dict(kind="pressure", above=80, last="10m", format=rng.choice(FORMATS)), True)


def work_nearby(r: Run, n: int, subregion: int) -> None:
    """Lists a subregion's alarms and adds a note about it, while a shard that is not beside its own does not answer."""
    listed = r.get(n, "/v1/alarms", subregions=subregion)
    body = json.loads(listed["body"]) if listed.get("status") == 200 else {}
    flooded = any(a["kind"] == "danger" and not a["closed"] and subregion in a["subregions"] for a in body.get("alarms", []))
    r.expect("P473", "a local list has its flood in spite of a far fault", flooded and not body.get("unreachable"), listed.get("body", "")[-300:])
    noted = r.post("/v1/notes", n, tries=1, subregions=str(subregion))
    r.expect("P473", "a local note is confirmed in spite of a far fault", noted.get("status") == 200, noted)


@drill(DEEP)
def deep_control(r: Run) -> None:
    """In a deep flood, a replica is killed, paused, wiped and cut off. A whole shard hangs, so that receipts are late, and another loses both disks."""
    r.at(60)
    r.spawn(comparer, r)
    for who, what, seconds in (("control 2", "kill", 10), ("control 3", "pause", 10), ("control 0", "wipe", 5), ("control 4", "cut", 12)):
        strike(r, who, what, seconds)
        r.whole()
        r.sleep(8)
    r.fault("pause control 4", "pause control 5")
    r.sleep(10)
    work_nearby(r, 0, 0)
    r.sleep(25)
    r.fault("resume control 4", "resume control 5")
    r.whole()
    r.sleep(25)
    r.fault("wipe control 2", "wipe control 3", "restart control 2", "restart control 3")
    r.whole()
    r.sleep(20)
    r.finish()


@drill(DEEP)
def deep_storage(r: Run) -> None:
    """In a deep flood, nodes stall, die and lose disks just after they have told sensors to wait. Then three neighbours are cut off as a replica dies."""
    r.at(60)
    r.spawn(comparer, r)
    strike(r, "storage 2", "pause", 7)
    strike(r, "storage 6", "kill", 12)
    r.whole()
    for what in ("kill", "wipe"):
        r.fault("pause control 2", "pause control 3")
        r.sleep(8)
        r.fault(what + " storage 4", "resume control 2", "resume control 3")
        r.sleep(5)
        r.fault("restart storage 4")
        r.whole()
        r.sleep(15)
    r.fault("cut storage 5-7 --from backhaul")
    r.sleep(45)
    r.fault("heal storage 5-7")
    strike(r, "control 4", "kill", 8)
    r.whole()
    r.sleep(30)
    r.finish()


def keep(r: Run, n: int, subregions: str, served: Json) -> tuple[str, Json]:
    """Hands an answer's ticket back in a note. Returns the id under which it is kept, with the answer."""
    noted = r.post("/v1/notes", n, subregions=subregions, ticket=served["keepable"]["ticket"])
    r.expect("P474", "any process takes a ticket", noted.get("status") == 200, noted.get("body") or noted.get("error"))
    return json.loads(noted.get("body", "{}")).get("kept", ""), served


def expect_kept(r: Run, n: int, id: str, served: Json) -> None:
    reply = r.call(n, "/v1/kept/" + id, timeout=15)
    file = json.loads(reply["body"]) if reply.get("status") == 200 else {}
    differing = [k for k in ("label", "watermark", "from", "to", "readings", "gaps", "pending") if file.get(k) != served[k]]
    r.expect("P474", "the answer that is kept is the one that was served", not differing, "control %d, %s differs in %s" % (n, id, differing))
    status, said = verify(r, os.path.join(r.folder, "kept.json"), reply.get("body", ""), r.dir + "/public.json")
    r.expect("P474", "it verifies", status == 0, said)


@drill(DEEP)
def deep_polling(r: Run) -> None:
    """In a deep flood, two programs poll for what is new while backlogs come and disks are lost. Tickets outlive the disks of those who issued them."""
    r.at(50)
    r.say("may-miss")  # Outages and lost disks follow. Each `missed` must still have one of them as its cause.
    Resumer(r, 0, dict(kind="pressure", above=80, last="30s"), stay=0)
    Resumer(r, 3, dict(kind="pressure", above=80, last="30s", subregions="2-6"), stay=0, step=5)
    kept = []
    for storage, control, what in ((4, 2, "wipe"), (6, 5, "pause"), (2, 0, "kill")):
        r.fault("cut storage %d --from backhaul" % storage)
        r.sleep(35)
        subregions = "%d-%d" % (storage - 1, storage + 1)
        served = r.read(control, "/v1/readings", kind="pressure", above=80, last="2m", subregions=subregions, keepable="true")
        r.fault("heal storage %d" % storage)
        strike(r, "control %d" % control, what, 8)
        r.whole()
        r.sleep(10)
        kept.append(keep(r, (control + 2) % len(r.ports), subregions, served))
    r.sleep(10)
    r.fault("wipe control 2", "wipe control 3", "restart control 2", "restart control 3")
    r.whole()
    r.sleep(15)
    for n in list(r.ports):
        for id, served in kept:
            expect_kept(r, n, id, served)
    r.finish()
