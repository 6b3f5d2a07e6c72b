"""The rules for streams."""

import collections
import json
from typing import Any

from common import INF, Json
from judging.answer import answer
from judging.query import Query
from judging.record import Record
from judging.truth import ms, within


def streams(rec: Record) -> None:
    events = collections.defaultdict(list)
    for e in rec.of("event"):
        events[e["id"]].append(e)
    for s in rec.of("stream"):
        if events[s["id"]]:
            rec.counts["streams"] += 1
            stream(rec, s, events[s["id"]])
    rec.stream_lives = [
        (s, max(e["arrived" if "arrived" in e else "r"] for e in events[s["id"]])) for s in rec.of("stream") if s.get("name") and events[s["id"]]
    ]


def stream(rec: Record, s: Json, events: list[Json]) -> None:
    q, lists = Query(s["path"]), ("readings", "gaps", "pending")
    rec.must("P43", "begins with an answer", events[0]["event"] == "answer", rec.at(s))
    state: dict[str, dict[Any, Json]] = {k: {} for k in lists}
    sent_rows, missed, vouched, first_from = set(), [], {}, 0

    def name(x: Json) -> tuple[Any, ...]:
        return x["sensor"], x["subregion"], x.get("time") or x["from"], x.get("to"), x.get("value"), str(x.get("band"))

    for e in events:
        body = json.loads(e["body"])
        here = "control %d at %s, %s" % (s["c"], rec.clock(e["r"]), s["path"])
        if e["event"] == "answer":
            state = {k: {name(x): x for x in body[k]} for k in lists}
            everywhere, first_from = [p["subregion"] for p in body["subregions"]], ms(body["from"])
            answer(rec, dict(s=s["s"], r=e["r"], c=s["c"], path=s["path"]), q, body)
        elif e["event"] == "change":
            for k in lists:
                for x in body["gone"][k]:
                    rec.must("P43", "gone names what stood", state[k].pop(name(x), None), "%s: %s" % (here, x))
                for x in body[k]:
                    rec.must("P43", "nothing is added twice", name(x) not in state[k], "%s: %s" % (here, x))
                    state[k][name(x)] = x
        elif e["event"] == "label":
            rec.counts["stream labels"] += 1
            asked, parts = ms(body["asked"]), body["subregions"]
            wrong = rec.any_touched("control", e["r"] - 10000, e["r"], ("skew-clock",))
            rec.must("P442", "a label's watermark is no later than `asked`", ms(body["watermark"]) <= asked, here)
            if q.p.get("parts") != "all":
                named = {p["subregion"] for p in parts}
                parts = parts + [dict(subregion=n, label="complete", implied=True) for n in everywhere if n not in named]
            # With a wrong clock `asked` is not true time, and the client can only go by the label's 2 s of life.
            sent = max(s["s"], e["r"] - 2000 if wrong else asked)
            before = sum(map(len, rec.breaches.values()))
            answer(rec, dict(s=sent, r=e["r"], c=s["c"], path=s["path"]), q, dict(body, subregions=parts, **{k: list(state[k].values()) for k in lists}), asked)
            rec.applied["P42"] += 1
            rec.counts["stream labels that broke a promise"] += sum(map(len, rec.breaches.values())) > before
            if "missed" in body:
                missed.append((body["missed"]["subregions"], ms(body["missed"]["from"]), ms(body["missed"]["to"])))
            for p in parts:
                if p["label"] != "unavailable":
                    vouched[p["subregion"]] = (sent, ms(body["from"]))
        for x in body.get("readings", []) + body.get("late", {}).get("readings", []):
            key = x["sensor"], ms(x["time"])
            sent_rows.add(key)
            rec.must("P43", "a pushed row is authentic", rec.truth.produced(key, q.kind, x["value"], x["subregion"]), lambda: "%s: %s" % (here, x))
    for n, (when, passed) in vouched.items():
        for t, sensor, value, _ in within(rec.truth.taken.get((q.kind, n), []), first_from, passed):
            acked = rec.truth.acked.get((sensor, t), INF)
            if (
                q.holds(value)
                and acked < when - 5000
                and not rec.excused(sensor, t, when)
                and not rec.forgotten(acked, when)
                and not rec.locked_out((sensor, t))
            ):
                rec.must(
                    "P45",
                    "a late reading is sent, or is in `missed`",
                    (sensor, t) in sent_rows or any(n in m[0] and m[1] <= t <= m[2] for m in missed),
                    lambda: "%s: sensor %d in %d at %s = %s, acknowledged %s" % (rec.at(s), sensor, n, rec.clock(t), value, rec.clock(acked)),
                )


def pace(rec: Record) -> None:
    """The usual time between labels is half a second. A single long wait may be the recorder's own."""
    labels = collections.defaultdict(list)
    for e in rec.of("event"):
        if e["event"] == "label":
            labels[e["id"]].append(e["r"])
    for s in rec.of("stream"):
        times = labels[s["id"]]
        waits = sorted(b - a for a, b in zip(times, times[1:]) if not rec.any_touched(("control", "storage"), a - 5000, b))
        if len(waits) >= 40:
            rec.must("P44", "a label comes twice a second", waits[len(waits) // 2] <= 600, "%s: every %d ms" % (rec.at(s), waits[len(waits) // 2]))


def fresh(rec: Record) -> None:
    """While a backlog is read, half of the new alarming readings are shown within 3 s, and nine tenths within 10 s. The rest may be the radio's losses."""
    for said in rec.said["backlog"]:
        shown: dict[Any, int] = {}
        for e in rec.of("event"):
            body = json.loads(e["body"]) if e["r"] > said["since"] else {}
            for x in body.get("readings", []) + body.get("pending", []):
                shown.setdefault((x["sensor"], ms(x["time"])), e["r"])
        taken = [x for n in said["subregions"] for x in within(rec.truth.taken["pressure", n], said["since"] + 5000, said["s"])]
        waits = sorted(shown.get((sensor, t), INF) - t for t, sensor, value, _ in taken if value > 80)
        if rec.must("drill", "the backlog lasts long enough to judge", len(waits) >= 20, "%d readings" % len(waits)):
            half, most = waits[len(waits) // 2], waits[len(waits) * 9 // 10]
            rec.must("P103", "a fresh alarming reading passes the backlog", half <= 3000 and most <= 10000, "half in %s ms, nine tenths in %s" % (half, most))
