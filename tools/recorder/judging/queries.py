"""The rules for a drill's queries together: that they are answered, and that the past stays as it was."""

import base64
import json
import struct

from common import INF, Json
from judging.answer import answer, summary
from judging.arrow import from_arrow
from judging.query import Query, from_csv
from judging.record import CONTROLS, LOST_TIME, Record
from judging.truth import ms, within


def answers(rec: Record) -> None:
    for e in sorted(
        (e for e in rec.entries if e["t"] in ("get", "arrow") and e["path"].startswith(("/v1/readings", "/v1/proof", "/v1/overview", "/v1/series"))),
        key=lambda e: e["r"],
    ):
        if "levee-label" not in e.get("head", {}):
            rec.counts["queries without an answer"] += 1
            unanswered(rec, e)
            continue
        rec.counts["answers"] += 1
        q = Query(e["path"])
        if q.route in ("/v1/overview", "/v1/series"):
            summary(rec, e, q, json.loads(e["body"]))
        elif e["t"] == "arrow":
            arrow(rec, e, q)
        elif q.p.get("format") == "csv":
            a = from_csv(e["body"])
            rec.must("P20", "CSV ends with `end`", a["ended"], rec.at(e))
            answer(rec, e, q, a)
        else:
            answer(rec, e, q, json.loads(e["body"]))
        if e["s"] > rec.settled and rec.retention == INF and "from" in q.p and ms(q.p["from"]) < rec.start and "to" not in q.p:
            back = e["head"]["levee-label"] != "unavailable" or rec.truth.captured
            rec.must("P31", "labels return", back or only_before_growth(rec, q, e) or only_in_lost_time(rec, q, e), rec.at(e))
    complete_windows(rec)


def complete_windows(rec: Record) -> None:
    for (question, n), history in rec.pinned.items():
        completes = sorted((h for h in history if h[1]["label"] == "complete" and not h[1]["retired"]), key=lambda h: h[0]["r"])
        for e, p, rows, listed in history:
            # A restore undoes what was first complete after the backup began, unless the backup had to hold the whole window.
            done = next((h for h in completes if not rec.forgotten(h[0]["r"], e["s"]) or rec.backed_up(question)), None)
            if not done or e["s"] <= done[0]["r"] or p["label"] == "unavailable":
                continue
            gained, same = [g for g in listed if not charged_more_widely(rec, e, g)], rows == done[2]
            rec.must(
                "P75" if rec.changes else "P35",
                "a window that was complete stays as it was",
                same and (p["label"] == "complete" or p["label"] == "suspect" and rec.attacked(n) or listed and not gained),
                lambda: (
                    "%s: part %d is %s with %d rows, %s; control %d had it complete with %d at %s"
                    % (rec.at(e), n, p["label"], len(rows), gained[:1], done[0]["c"], len(done[2]), rec.clock(done[0]["r"]))
                ),
            )


def charged_more_widely(rec: Record, e: Json, gap: Json) -> bool:
    """Whether a replica has to list a slot in further subregions, since it cannot tell where the sensor was."""
    sensor, first = gap["sensor"], ms(gap["from"])
    true = rec.truth.read.get((sensor, first))
    if not true or true[2] == gap["subregion"]:
        return False
    # It cannot read the log of the place where the reading was taken, or has yet to, over a narrow link.
    refilling = rec.said["slow-refill"] and rec.touched(rec.server(e["c"]), e["s"] - 60000, e["r"], ("wipe",))
    return rec.touched("storage %d" % true[2], e["s"] - 60000, e["r"]) or bool(refilling) and not vouches_for(e, true[2])


def decoded(e: Json) -> Json:
    if e["t"] == "arrow":
        return from_arrow(base64.b64decode(e["body"]))
    return from_csv(e["body"]) if Query(e["path"]).p.get("format") == "csv" else dict(json.loads(e["body"]))


def vouches_for(e: Json, n: int) -> bool:
    """Whether a reply has a part for a subregion that is not unavailable, so that its replica has read that log."""
    return any(p["subregion"] == n and p["label"] != "unavailable" for p in decoded(e)["subregions"])


def only_in_lost_time(rec: Record, q: Query, e: Json) -> bool:
    """Whether only parts or steps that reach between a backup and its restore are unavailable, as P140 demands. Such a part must say so, and have no gap."""
    a = decoded(e)
    parts = [p for p in a["subregions"] if p["label"] == "unavailable"]
    if q.route == "/v1/series":
        steps = [step for p in parts for step in p["steps"] if step["label"] == "unavailable"]
        return bool(steps) and all(rec.in_lost_time(step) for step in steps)
    whole = lambda p: LOST_TIME in p["reason"] and not p["silent"] and p["witnessed_only"] == p["out_of_range"]
    return bool(parts) and rec.in_lost_time(a) and all(map(whole, parts))


def only_before_growth(rec: Record, q: Query, e: Json) -> bool:
    """Whether a series is unavailable only in steps that end before an added subregion's first reading, as P15 demands."""
    if q.route != "/v1/series":
        return False
    steps = [(p["subregion"], ms(step["to"])) for p in json.loads(e["body"])["subregions"] for step in p["steps"] if step["label"] == "unavailable"]
    return bool(steps) and all(n >= rec.first_subregions and not within(rec.truth.taken[q.kind, n], 0, end) for n, end in steps)


def arrow(rec: Record, e: Json, q: Query) -> None:
    rec.counts["answers in Arrow"] += 1
    try:
        a = from_arrow(base64.b64decode(e["body"]))
    except (struct.error, ValueError, LookupError) as error:
        rec.must("P20", "Arrow can be read", False, "%s: %r" % (rec.at(e), error))
        return
    rec.must("P20", "Arrow ends with `end`", a["ended"], rec.at(e))
    rec.must("P20", "Arrow's columns say what its JSON says", not a["at_odds"], lambda: "%s: %s" % (rec.at(e), a["at_odds"][0]))
    answer(rec, e, q, a)


def leans_on_starved_shard(rec: Record, e: Json) -> bool:
    """Whether every replica was slow in over a quarter of a query's shards."""
    q = Query(e["path"])
    asked = [n for n in q.subregions or range(rec.first_subregions) if q.km is None or q.km[0] < (n + 1) * rec.length and n * rec.length <= q.km[1]]
    firsts = {n // rec.shard_size * rec.shard_size for n in asked}
    starved = [n for n in firsts if all(rec.touched("control %d" % c, e["s"] - 10000, e["r"], ("slow",)) for c in rec.replicas(n))]
    return 4 * len(starved) > len(firsts)


def unanswered(rec: Record, e: Json) -> None:
    rec.must("P84", "a fair query is no server error", e.get("status") not in (500, 502), lambda: "%s: %s" % (rec.at(e), e["body"][:200]))
    if "has not been checked" in e.get("body", "") and rec.any_touched("storage", e["s"] - 5000, e["r"]):
        return  # It has started in an outage, and openapi.yaml (ClockStatus) says that it then answers no queries.
    if "no gateway can take" in e.get("body", "") and all(rec.touched(who, e["s"] - 3000, e["r"]) for who in rec.gateways):
        shards = {n // rec.shard_size for n in Query(e["path"]).subregions or range(rec.first_subregions)}
        rec.must(
            "P620",
            "with no gateway, a query of a server's own shard is answered",
            len(shards) > 1 or e["c"] not in rec.replicas(min(shards) * rec.shard_size),
            rec.at(e),
        )
        return
    if rec.has_nobody_to_ask(e):
        return
    if "urn:levee:overload" in e.get("body", "") and leans_on_starved_shard(rec, e):
        return
    if (
        e.get("status") not in (400, 404)
        and e["s"] > rec.start + 30000
        and not rec.changing(e["s"], e["r"])
        and "/proof" not in e["path"]
        and not rec.touched(rec.server(e["c"]), e["s"] - 30000, e["r"] + 500)
    ):
        rec.must("P18", "a sound replica answers", False, "%s: %s %s" % (rec.at(e), e.get("status") or e.get("error"), e.get("body", "")[:250].strip()))


def availability(rec: Record) -> None:
    """A part whose own node and replica are sound must not stay unavailable for 10 s for the sake of one other process."""
    since: dict[tuple[int, int], int] = {}
    for e in rec.entries:
        if e["t"] != "get" or not e["path"].startswith("/v1/readings?") or "levee-label" not in e.get("head", {}) or "csv" in e["path"]:
            continue
        a, sent = json.loads(e["body"]), e["s"]
        if not rec.start + 5000 < min(ms(a["to"]), ms(a["watermark"])) - 30000 > ms(a["from"]) - 1:
            continue
        for p in a["subregions"]:
            n, key = p["subregion"], (e["c"], p["subregion"])
            near = [m for m in range(n - 2, n + 3) if rec.touched("storage %d" % m, sent - 30000, e["r"])]
            sound = (
                "storage %d" % n not in rec.truth.captured
                and ms(a["from"]) > e["r"] - rec.retention + 5000
                and "expired" not in p.get("reason", "")
                and not (LOST_TIME in p.get("reason", "") and rec.in_lost_time(a))
                and not rec.any_touched(("radio", "sensors"), sent - 30000, e["r"])
                and n < rec.first_subregions
                and n not in near
                and len(near) < 2
                and not rec.changing(sent - 15000, e["r"])
                and sum(rec.touched("control %d" % c, sent - 30000, e["r"]) for c in range(CONTROLS)) < 2
                and not rec.touched(rec.server(e["c"]), sent - 30000, e["r"])
            )
            if p["label"] != "unavailable" or not sound:
                since.pop(key, None)
            if sound:
                rec.must(
                    "P17",
                    "a sound subregion is answered",
                    p["label"] != "unavailable" or sent - since.setdefault(key, sent) < 10000,
                    lambda: "%s: part %d since %s: %s" % (rec.at(e), n, rec.clock(since[key]), p["reason"]),
                )
