"""The rules for one answer: its label, watermark, rows, gaps and counts."""

import collections
import re
from typing import Any

from common import INF, Json, duration
from judging.growth import added_part
from judging.query import Query
from judging.record import LAG, LOST_TIME, RANK, Record
from judging.sums import choices, fits
from judging.truth import Slot, ms, within


def head(rec: Record, e: Json, q: Query, a: Json, asked: int | None = None) -> dict[int, Json]:
    """The label, watermark and window of any answer. Returns its parts by subregion."""
    sent, got, here = e["s"], e["r"], lambda text="": "%s: %s" % (rec.at(e), text)
    parts = {p["subregion"]: p for p in a["subregions"]}
    rec.must("P1", "one of four labels", a.get("label") in RANK, here)
    rec.must("P5", "states a watermark", a.get("watermark"), here)
    rec.must("P6", "the worst of its parts", RANK[a["label"]] == max([RANK[p["label"]] for p in parts.values()] or [RANK[a["label"]]]), here)
    if "head" in e:
        rec.must("P6", "headers equal the body", (e["head"].get("levee-label"), e["head"].get("levee-watermark")) == (a["label"], a["watermark"]), here)
        rec.must("P22", "no-store", e["head"].get("cache-control") == "no-store", here)
        rec.must("P22", "require=complete", e["status"] == 503 or (e["status"] == 409) == ("require" in q.p and a["label"] != "complete"), here)
    if not (q.sensors or q.km):
        rec.must("P10", "has the parts asked for", set(parts) == q.subregions if q.subregions else set(parts) >= set(range(rec.first_subregions)), here)
    slack = 2000 + rec.trip if rec.any_touched("control", sent - 5000, got, ("skew-clock",)) else 5
    promise, mark = "P27" if slack > 5 else "P26", ms(a["watermark"])
    if any(p["label"] != "unavailable" for p in parts.values()):
        rec.must(
            promise, "watermark within lag", sent - LAG - slack <= mark <= got + slack, lambda: here("%s with watermark %s" % (a["label"], rec.clock(mark)))
        )
        if "last" in q.p and q.route != "/v1/series":
            end = asked or ms(a["to"])
            rec.must(
                "P27" if slack > 5 else "P10",
                "a `last` window ends now",
                sent - slack <= end <= got + slack and ms(a["from"]) <= end - duration(q.p["last"]) + 1,
                lambda: here("%s for %s to %s, received %s" % (a["label"], rec.clock(ms(a["from"])), rec.clock(end), rec.clock(got))),
            )
    if "from" in q.p and q.route != "/v1/series":
        rec.must("P10", "window as asked", a["from"] == q.p["from"] and a["to"] == q.p.get("to", a["to"]), here)
    for n, p in parts.items():
        out = rec.surely_out(n, sent, got)
        if out:
            rec.must(
                "P4",
                "unavailable while out" + " (radio)" * (out.flags.get("--from") == "radio"),
                p["label"] == "unavailable",
                lambda: here("part %d is %s, %d ms after %s %s" % (n, p["label"], sent - out.began, out.what, out.flags)),
            )
        rec.must("P13", "no suspect without an attacker", p["label"] != "suspect" or rec.attacked(n), lambda: here("part %d: %s" % (n, p.get("reason"))))
        if rec.proven.get(n, INF) + 15000 < sent and ms(a["to"]) > rec.proven[n] and sent < rec.first_clear:
            rec.must("P25", "a proven cheat's subregion is suspect", RANK[p["label"]] >= 2, lambda: here("part %d is %s" % (n, p["label"])))
        if n >= rec.first_subregions:
            added_part(rec, e, a, p, bool(asked))
        for window, label in [(step, step["label"]) for step in p["steps"]] if q.route == "/v1/series" else [(a, p["label"])]:
            if sent > rec.restored > ms(window["from"]) and min(ms(window["to"]), mark) > rec.saved_until(n):
                text = lambda: here("part %d, up to %d ms after the backup" % (n, min(ms(window["to"]), mark) - rec.saved_until(n)))
                rec.must("P140", "nothing is complete between a backup and its restore", label != "complete", text)
        if LOST_TIME in p.get("reason", ""):
            rec.must("P78", "only the time between a backup and its restore is called so", sent > rec.restored and rec.in_lost_time(a), lambda: here(p))
        if q.route == "/v1/series" or p.get("implied"):
            continue
        if q.route == "/v1/proof":
            rec.must(
                "P74",
                "no proof of history that is expired or unread",
                not re.search("expired data|not yet read all the sealed", p.get("reason", "")),
                lambda: here(p),
            )
        if "expired" in p.get("reason", "") or "retention" in p.get("reason", ""):
            rec.must("P38", "nothing expires early", max(ms(a["from"]), rec.start) < got + slack - rec.retention_at(got), lambda: here(p))
        rec.must("P7", "has a reason", p["label"] == "complete" or p.get("reason"), here)
        rec.must("P12", "counts add up", p["expected"] == p["delivered"] + p["witnessed_only"] + p["silent"], lambda: here(p))
        if ms(a["to"]) < rec.start or ms(a["from"]) >= mark:
            rec.must("P15", "no slot to speak for", p["label"] == "unavailable", lambda: here(p))
    return parts


def holds(band: list[float | None] | None, value: float) -> bool:
    low, high = band or (None, None)
    return (low is None or low < value) and (high is None or value <= high)


def in_place(rec: Record, key: Slot, row: Json) -> bool:
    """Whether a row has its true km. Where the truth has none, it must lie in its subregion."""
    _, value, n, km = rec.truth.read[key]
    if key in rec.truth.unplaced or row["value"] != value:
        return bool(n * rec.length - 0.003 < row["km"] < (n + 1) * rec.length + 0.003)
    return bool(abs(km - row["km"]) < 0.003)


def answer(rec: Record, e: Json, q: Query, a: Json, asked: int | None = None) -> None:
    parts, truth = head(rec, e, q, a, asked), rec.truth
    sent, got, here = e["s"], e["r"], lambda text="": "%s: %s" % (rec.at(e), text)
    after, upto, mark = ms(a["from"]), ms(a["to"]), ms(a["watermark"])
    rows: set[Slot] = set()
    versions: set[tuple[Slot, float]] = set()
    row_counts: collections.Counter[int] = collections.Counter()
    gaps: dict[tuple[int, int], list[tuple[int, int]]] = collections.defaultdict(list)
    listed: dict[int, list[Json]] = collections.defaultdict(list)
    order = []
    for r in a["readings"]:
        t = ms(r["time"])
        key = r["sensor"], t
        true = truth.read.get(key)
        if not (true and truth.produced(key, q.kind, r["value"], r["subregion"]) and in_place(rec, key, r)):
            rec.must("P2", "a row was produced", False, here("%s, truly %s" % (r, true)))
        if not (
            after < t <= upto
            and q.holds(r["value"])
            and r["subregion"] in parts
            and (key, r["value"]) not in versions
            and (q.sensors is None or key[0] in q.sensors)
            and (q.km is None or q.km[0] - 0.002 <= r["km"] <= q.km[1] + 0.002)
        ):
            rec.must("P10", "a row fits the query, once", False, here(r))
        if key[0] in rec.orders and rec.ignores(key[0], t, sent):
            rec.must("P63", "a revoked sensor is ignored", rec.forgotten(t, sent), here(r))
        versions.add((key, r["value"]))
        order.append((r["subregion"], t))
        row_counts[r["subregion"]] += t <= mark
        if key in truth.invented and r["value"] == truth.invented[key]:
            rec.second_shown.setdefault(key, got)
            continue  # It does not stand in for the true version.
        rows.add(key)
        if got < rec.shown.get(key, INF):
            rec.shown[key] = got
        rec.shown_at.setdefault((e["c"], key), got)
    rec.applied["P2"] += len(rows)
    rec.must("P10", "rows in order", asked or order == sorted(order), here)
    for g in a["gaps"] + a["pending"]:
        first, last = ms(g.get("from") or g["time"]), ms(g.get("to") or g["time"])
        rec.must("P10", "a gap fits the query", after < first <= last <= upto and g["subregion"] in parts, lambda: here(g))
        if "cause" in g:
            rec.must("P5", "no gap after the watermark", last <= mark, lambda: here("%s, watermark %s" % (g, a["watermark"])))
            if not g.get("out_of_range") and not rec.any_touched("control", sent - 5000, got, ("skew-clock",)):
                rec.must("P26", "moving the watermark adds no gap", last <= got - LAG + 5, lambda: here("%s, %d ms old" % (g, got - last)))
            rec.must("P3", "a gap has a cause", g["cause"] in ("lost-in-transit", "withheld", "undetermined"), lambda: here(g))
            rec.must("P14", "only a captured node withholds", g["cause"] != "withheld" or "storage %d" % g["subregion"] in truth.captured, lambda: here(g))
            if g["cause"] == "withheld" and got < rec.settled - 15000:
                rec.withheld.add(g["subregion"])
            if g["cause"] == "lost-in-transit":
                # A challenge comes after 12 s, so the cause may be out of date only for a reading that arrived later than that.
                acked = truth.acked.get((g["sensor"], first), INF)
                rec.must(
                    "P3",
                    "lost-in-transit is not said of a reading that arrived at once",
                    acked > first + 10000 or rec.forgotten(acked, sent) or not holds(g.get("band"), truth.read[g["sensor"], first][1]),
                    lambda: here("part is %s, acknowledged after %d ms: %s" % (parts[g["subregion"]]["label"], acked - first, g)),
                )
            gaps[g["sensor"], g["subregion"]].append((first, last))
            if not g.get("out_of_range"):
                listed[g["subregion"]].append(g)
        elif g["subregion"] in parts and parts[g["subregion"]]["label"] != "unavailable":
            rec.must("P5", "what is pending has a band, and is after the watermark", "band" in g and first > mark, lambda: here(g))
        elif not rec.any_touched("control", sent - 5000, got, ("skew-clock",)):
            rec.must("P5", "nothing is pending for longer than the lag", "band" in g and first > min(mark, sent - LAG - 5), lambda: here(g))
        if "band" in g:
            true = truth.read.get((g["sensor"], first))
            meant = [v for v in truth.versions((g["sensor"], first)) if holds(g["band"], v)]
            rec.must(
                "P11",
                "a band is true",
                true and meant and true[2] == g["subregion"],
                lambda: here("%s, truly %s" % (g, true)),
            )
            if g.get("out_of_range") and true:
                rec.must("P11", "out of range is true", not any(map(q.holds, meant or [true[1]])), lambda: here(g))

    def is_gap(sensor: int, subregion: int, t: int) -> bool:
        return any(first <= t <= last for first, last in gaps.get((sensor, subregion), ()))

    if "totals" in a and not any(p.get("implied") for p in parts.values()):
        # A part counts each version of a slot, and `totals` the slot. A query with no filter lists all that it counts.
        doubled = [key for key in truth.invented if after < key[1] <= min(upto, mark) and truth.read[key][0] == q.kind and truth.read[key][2] in parts]
        both = sum(key in rows and (key, truth.invented[key]) in versions for key in doubled)
        most = both if q.unbounded and not (q.sensors or q.km) else len(doubled)
        rec.must(
            "P12",
            "totals",
            both <= sum(p["delivered"] for p in parts.values()) - a["totals"]["delivered"] <= most
            and a["totals"]["silent"] <= sum(p["silent"] for p in parts.values()),
            lambda: here(a["totals"]),
        )
    if not q.subregions and a["label"] != "unavailable":
        for (kind, n), taken in truth.taken.items():
            if kind == q.kind and n not in parts:
                rec.must(
                    "P8",
                    "a query of everywhere leaves out only parts with nothing",
                    not any(q.holds(v) and q.wants(s, km) for t, s, v, km in within(taken, after, min(upto, mark))),
                    lambda: here("part %d" % n),
                )
    for n, p in parts.items():
        label = p["label"]
        rec.counts["parts " + label] += 1
        if label == "unavailable":
            if not asked:
                kept_while_unavailable(rec, e, q, n, within(truth.taken.get((q.kind, n), []), after, upto), rows)
            continue
        rec.must(
            "P7",
            "label fits gaps",
            (label == "complete") == (not listed[n]) or label == "suspect",
            lambda: here("part %d is %s with %d gaps" % (n, label, len(listed[n]))),
        )
        if not p.get("implied"):
            # This covers what the truth cannot: a band that reaches into the range while its value does not, and `gaps=all`.
            owed = p["witnessed_only"] - (0 if q.p.get("gaps") == "all" else p["out_of_range"])
            banded = sum(g["subregion"] == n and "band" in g for g in a["gaps"])
            rec.must("P3", "a witnessed reading that is counted is listed", banded >= owed, lambda: here("part %d lists %d of %d" % (n, banded, owed)))
        no_stale_gaps(rec, e, p, listed[n])
        taken, excuses = within(truth.taken.get((q.kind, n), []), after, min(upto, mark)), 0
        rec.applied["P1"] += label == "complete"
        rec.applied["P8"] += 1
        for t, sensor, value, km in taken:
            key = sensor, t
            if key in truth.invented:
                second = (key, truth.invented[key]) in versions
                two_versions(rec, e, q, p, key, key in rows, second, is_gap(sensor, n, t))
                # Levee need not have heard the true one. A receipt shows that it has, unless that can be for the other.
                if min(rec.shown.get(key, INF), INF if key in rec.second_rows else truth.acked.get(key, INF)) >= sent:
                    continue
            if key in rows:
                continue
            excuse = sensor in rec.orders and rec.excused(sensor, t, sent)
            excuses += bool(excuse)
            if not (q.holds(value) and q.wants(sensor, km)) or excuse in ("revoke", "spare"):
                continue
            acked = truth.acked.get(key, INF)
            what = lambda: here(
                "part %d is %s without sensor %d at %s = %s (acknowledged %s, watermark %s)"
                % (n, label, sensor, rec.clock(t), value, rec.clock(acked), rec.clock(mark))
            )
            if label == "complete" and truth.stored(key) < sent:
                rec.must("P1", "a stored reading is in a complete answer", False, what)
            elif rec.binding:
                rec.must(
                    "P37" if rec.said["sealed-and-lost"] and sent > rec.said["sealed-and-lost"][0]["s"] > t + 150000 else "P24",
                    "a reading that is hidden or lost is a gap",
                    is_gap(sensor, n, t),
                    what,
                )
            elif acked < sent and not rec.forgotten(acked, sent) and not rec.locked_out(key, sent):
                rec.must("P78" if sent > rec.restored else "P4", "an acknowledged reading survives", False, what)
            elif label == "complete" and rec.shown.get(key, INF) < sent:
                rec.must("P1", "a row that was shown is in a complete answer", False, what)
            elif not excuse:
                rec.must("P3" if key in truth.witnessed else "P8", "a missing reading is a gap", is_gap(sensor, n, t), what)
        rec.applied["P4"] += 1
        for t, sensor, _, km in () if rec.binding else within(truth.taken.get((q.kind, n), []), max(after, mark), asked or upto):
            key, acked = (sensor, t), truth.acked.get((sensor, t), INF)
            # A receipt may be for either of two versions, and the truth has no km for the invented one.
            if acked < sent and all(map(q.holds, truth.versions(key))) and q.wants(sensor, km) and not (q.km and key in truth.invented):
                kept = any((key, v) in versions for v in truth.versions(key)) or rec.forgotten(acked, sent) or rec.locked_out(key, sent)
                rec.must("P4", "what was acknowledged since the watermark is a row", kept, lambda: here("sensor %d at %s" % (sensor, rec.clock(t))))
        for t, sensor in within(rec.untaken.get((q.kind, n), []), after, min(upto, mark)):
            if q.sensors is not None and sensor not in q.sensors:
                continue
            if not (sensor in rec.orders and rec.excused(sensor, t, sent)):
                rec.must(
                    "P52" if any(o[0] == "enroll" for o in rec.orders.get(sensor, ())) else "P51" if sensor in rec.orders else "P9",
                    "a slot with no reading is a gap",
                    is_gap(sensor, n, t),
                    lambda: here("part %d is %s, and does not list sensor %d at %s" % (n, label, sensor, rec.clock(t))),
                )
            elif not p.get("implied") and rec.excused(sensor, t, sent) != "spare":
                rec.must(
                    "P51", "an excuse is counted", p["retired"] or is_gap(sensor, n, t), lambda: here("part %d, sensor %d at %s" % (n, sensor, rec.clock(t)))
                )
        if not (q.sensors or q.km or p.get("implied")):
            heard, twice = p["delivered"] + p["witnessed_only"], sum((sensor, t) in truth.invented for t, sensor, _, _ in taken)
            rec.must("P12", "counts are true", heard - twice <= len(taken) <= p["expected"] + excuses, lambda: here("%s, but %d were taken" % (p, len(taken))))
            if q.unbounded:
                rec.must("P12", "delivered are the rows", p["delivered"] == row_counts[n], lambda: here("%s, with %d rows" % (p, row_counts[n])))
    if "to" in q.p and not asked and upto <= mark:
        question = tuple(sorted((k, v) for k, v in q.p.items() if k != "format"))
        for n, p in parts.items():
            rec.pinned[question, n].append((e, p, frozenset((r["sensor"], r["time"]) for r in a["readings"] if r["subregion"] == n), listed[n]))


def no_stale_gaps(rec: Record, e: Json, p: Json, gaps: list[Json]) -> None:
    """A part that is vouched for lists no slot whose reading it had stored before, whether or not its value is in range."""
    truth, sent = rec.truth, e["s"]
    if truth.captured or rec.binding or not gaps:
        return
    slots = ((g["sensor"], t) for g in gaps if g["sensor"] not in rec.orders for t in range(ms(g["from"]), ms(g["to"]) + 1, rec.period))
    stored = (key for key in slots if truth.acked.get(key, INF) < sent and truth.read[key][2] == p["subregion"])
    stale = [(sensor, rec.clock(t)) for sensor, t in stored if not rec.forgotten(truth.acked[sensor, t], sent)]
    rec.must("P4", "a stored reading is no gap", not stale, lambda: "%s: part %d lists %s" % (rec.at(e), p["subregion"], stale[:3]))


def two_versions(rec: Record, e: Json, q: Query, p: Json, key: Slot, true: bool, second: bool, gap: bool) -> None:
    """A slot for which a captured sensor has vouched twice. The flags say which versions are rows of the answer, and whether the slot is a gap."""
    truth = rec.truth
    what = lambda: "%s: part %d is %s, sensor %d at %s" % (rec.at(e), p["subregion"], p["label"], key[0], rec.clock(key[1]))
    if true and second:
        rec.must("P81", "two versions make a part suspect", p["label"] == "suspect", what)
    if q.km or not q.wants(key[0], 0):
        return
    if q.holds(truth.invented[key]) and rec.second_shown.get(key, INF) < e["s"]:
        rec.must("P1", "a second version that was shown stays", second, what)
    # Levee may have heard either version, and only the invented one of a sensor that keeps its reading back.
    if all(map(q.holds, [truth.invented[key]] if key in truth.attacked else truth.versions(key))):
        rec.must("P81", "a lying sensor's slot is a row or a gap", true or second or gap, what)
    if all(map(q.holds, truth.versions(key))) and truth.acked.get(key, INF) < e["s"]:
        rec.must("P4", "a slot with a receipt has a row, in one version or the other", true or second, what)


def summary(rec: Record, e: Json, q: Query, a: Json) -> None:
    """An overview or a series: counts and extremes, held against the truth where they claim to be whole."""
    parts, mark = head(rec, e, q, a), ms(a["watermark"])
    for n, p in parts.items():
        if q.route == "/v1/overview":
            if p["label"] == "complete" and not (q.sensors or q.km):
                slots = choices(rec, q, e["s"], n, ms(a["from"]), ms(a["to"]), mark)
                rec.must("P21", "an overview is true", fits(slots, p["readings"], p), lambda: "%s: %s, of %d slots" % (rec.at(e), p, len(slots)))
            continue
        for step in p["steps"]:
            rec.must("P21", "a series ends at the watermark", ms(step["to"]) <= mark or step["label"] == "unavailable", rec.at(e))
            if rec.surely_out(n, e["s"], e["r"]):
                rec.must("P4", "a step is unavailable while out", step["label"] == "unavailable", rec.at(e))
            if step["label"] == "complete":
                slots = choices(rec, Query("?kind=" + q.kind), e["s"], n, ms(step["from"]), ms(step["to"]), ms(step["to"]))
                text = lambda: "%s: part %d, %s, of %d slots" % (rec.at(e), n, step, len(slots))
                rec.must("P21", "a complete step is true", fits(slots, step["count"], step), text)
                for t, sensor in within(rec.untaken.get((q.kind, n), []), ms(step["from"]), ms(step["to"])):
                    excuse = sensor in rec.orders and rec.excused(sensor, t, e["s"])
                    rec.must("P21", "a complete step has no silent slot", excuse, text)
                    if excuse in ("retire", "revoke"):
                        rec.must("P133", "a series counts its retired sensors", p.get("retired"), text)


def kept_while_unavailable(rec: Record, e: Json, q: Query, n: int, taken: list[Any], rows: set[Slot]) -> None:
    """A replica that has had no fault since it showed a row still shows it while the row's storage node is out."""
    if rec.sharded or e.get("status") != 200 or not rec.surely_out(n, e["s"], e["r"]) or rec.retention_at(e["r"]) < INF:
        return
    calm = max(
        [f.ended + 30000 for f in rec.faults.get(rec.server(e["c"]), ()) if f.given <= e["r"]] + [r + 30000 for s, r in rec.changes if s <= e["r"]],
        default=0,
    )
    lacking = [
        (s, rec.clock(t))
        for t, s, v, km in taken
        if (s, t) not in rows and q.holds(v) and q.wants(s, km) and calm < rec.shown_at.get((e["c"], (s, t)), INF) < e["s"]
    ]
    rec.must("P16", "an unavailable part keeps its rows", not lacking, lambda: "%s: part %d lacks %s" % (rec.at(e), n, lacking[:3]))
