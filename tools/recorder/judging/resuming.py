"""The rules for readers that resume. Each of their connections is also held to the rules for streams."""

import collections
import json

from common import INF, TRUNK_WINDOW, Json, duration
from judging.query import Query
from judging.record import LAG, STOPS, Record
from judging.truth import Slot, ms, within

REPEATED = 120000  # A drill keeps two replicas apart for up to 40 s, and one that restarts reads the last 30 s again.
RECOVERY = 30000  # What the other rules give a process after a fault.


def resuming(rec: Record) -> None:
    events, readers = collections.defaultdict(list), collections.defaultdict(list)
    for e in rec.of("event"):
        events[e["id"]].append(e)
    for c in rec.of("resume"):
        rec.must("P280", "any replica takes an id", c["status"] != 400, rec.at(c))
        if events[c["id"]]:
            readers[c["reader"]].append((c, events[c["id"]]))
            rec.counts["streams that resumed"] += 1
    for connections in readers.values():
        reader(rec, connections)
    for e in rec.of("missed"):
        has_a_cause(rec, e["c"], TRUNK_WINDOW, e["s"], e["r"], e["missed"])


def has_a_cause(rec: Record, control: int, window: int, since: float, told: int, missed: Json) -> None:
    """Judges a `missed` that came to a reader whose label before was at `since`.

    A new disk or a dead shard can cost all its past. An outage costs only the windows that ended in it, and only near it.
    """
    lately = lambda who: [f for f in rec.faults.get(who, ()) if f.given <= told and since <= f.ended + RECOVERY]
    for n in missed["subregions"]:
        shard = [lately("control %d" % c) for c in rec.replicas(n)]
        blind = any(f.what == "wipe" for faults in shard for f in faults) or all(any(f.what in STOPS for f in faults) for faults in shard)
        outages = [f for who in ["radio 0", *("storage %d" % m for m in range(n - 1, n + 2))] for f in lately(who)]
        outages += [f for faults in [lately("control %d" % control), *shard] for f in faults if f.what in ("cut", "degrade")]
        out = any(f.given - max(LAG, window) - rec.radio_grace <= ms(missed["from"]) for f in outages)
        text = "control %d at %s: %d, from %s to %s" % (control, rec.clock(told), n, rec.clock(ms(missed["from"])), rec.clock(ms(missed["to"])))
        rec.must("P282", "`missed` has only what a fault accounts for", blind or out, text)


def reader(rec: Record, connections: list[tuple[Json, list[Json]]]) -> None:
    q = Query(connections[0][0]["path"])
    # Until then, every shard has had a replica with its own disk, and no storage node has been out.
    sure = min([e["s"] for e in rec.said["may-miss"]], default=INF)
    sent: dict[Slot, int] = {}
    missed, gaps, vouched, first_from, left = [], collections.defaultdict(list), {}, 0, 0
    for c, events in connections:
        broke, parts = left, [p["subregion"] for p in json.loads(events[0]["body"])["subregions"]]
        for e in events:
            body = json.loads(e["body"])
            late = body.get("late", {})
            for x in body.get("readings", []) + late.get("readings", []):
                sent.setdefault((x["sensor"], ms(x["time"])), e["r"])
            for x in late.get("readings", []):
                had = sent[x["sensor"], ms(x["time"])]
                rec.counts["late readings of resumed streams, " + ("new" if had == e["r"] else "repeated")] += 1
                if e["r"] < sure:
                    rec.must("P283", "what was sent long before a break is not repeated", had > broke - REPEATED, lambda: "%s: %s" % (rec.at(c), x))
            for x in body.get("gaps", []) + late.get("gaps", []):
                gaps[x["sensor"]].append((ms(x["from"]), ms(x["to"])))
            if e["event"] != "label":
                continue
            rec.must("P280", "a label has an id of at most 512 characters", 0 < len(e["event_id"] or "") <= 512, rec.at(c))
            first_from = first_from or ms(body["from"])
            if "missed" in body:
                has_a_cause(rec, c["c"], duration(q.p["last"]), left or c["s"], e["r"], body["missed"])
                missed.append((body["missed"]["subregions"], ms(body["missed"]["from"]), ms(body["missed"]["to"])))
            rec.must("P282", "a replica that can tell sends no `missed`", e["r"] > sure or "missed" not in body, "%s: %s" % (rec.at(c), body.get("missed")))
            if body.get("resuming"):  # A label has 2 s of life.
                rec.must("P443", "`resuming` lasts at most 10 s", e["r"] - events[0]["r"] <= 12000, "%s: at %s" % (rec.at(c), rec.clock(e["r"])))
            else:
                left, out = e["r"], {p["subregion"] for p in body["subregions"] if p["label"] == "unavailable"}
                vouched.update({n: (ms(body["asked"]), ms(body["from"])) for n in parts if n not in out})
    for n, (asked, passed) in vouched.items():
        told = lambda t: any(n in where and after < t <= upto for where, after, upto in missed)
        here = lambda sensor, t: "%s: sensor %d in %d at %s" % (connections[0][0]["reader"] + " " + rec.at(connections[0][0]), sensor, n, rec.clock(t))
        for t, sensor, value, _ in within(rec.truth.taken.get((q.kind, n), []), first_from, passed):
            if q.holds(value) and rec.truth.acked.get((sensor, t), INF) < asked - 5000:
                rec.must("P281", "a reading is sent across breaks, or is in `missed`", (sensor, t) in sent or told(t), lambda: here(sensor, t))
        for t, sensor in within(rec.untaken.get((q.kind, n), []), first_from, passed):
            if sensor not in rec.orders:
                rec.must("P281", "a silence is sent across breaks, or is in `missed`", told(t) or any(a <= t <= b for a, b in gaps[sensor]), here(sensor, t))
