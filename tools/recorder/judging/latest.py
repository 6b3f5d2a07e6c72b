"""The rules for `/v1/latest`: each sensor's newest reading, the silent ones, and the places. They come with their doctors."""

import bisect
import collections
import json
import statistics
from collections.abc import Callable

from common import INF, Json, stamp
from judging.answer import head, holds
from judging.doctor import Doctor, Spoiled, doctor, edited, replies
from judging.query import Query
from judging.record import Record
from judging.truth import Slot, ms, within


def latest(rec: Record) -> None:
    still, trends = {n for said in rec.said["still water"] for n in said["subregions"]}, collections.Counter[str]()
    for e in rec.of("get"):
        if e["path"].startswith("/v1/latest?") and "levee-label" in e.get("head", {}):
            q, a = Query(e["path"]), json.loads(e["body"])
            rec.counts["latest readings"] += 1
            parts = head(rec, e, q, a)
            owed = newest(rec, q, a, e["s"], {n for n, p in parts.items() if p["label"] != "unavailable"})
            census(rec, e, q, a, owed)
            (places if q.p.get("by") == "place" else sensors)(rec, e, q, a, owed)
            trends.update(p["direction"] for p in a["places"] if p["subregion"] in still)
    if trends:  # Noise alone passes a rate's margin now and then.
        rec.must("P262", "still water has no trend", trends["rising"] + trends["falling"] <= 0.01 * trends.total(), str(trends))


def newest(rec: Record, q: Query, a: Json, sent: int, vouched: set[int]) -> dict[int, tuple[int, bool]]:
    """By sensor, the time of its newest reading that the reply must know of, and whether it has taken none since."""
    found = {}
    for sensor, times in rec.truth.by_sensor.items():
        taken = times[: bisect.bisect_right(times, ms(a["to"]))] if times and rec.truth.read[sensor, times[0]][0] == q.kind else []
        known = (t for t in reversed(taken) if rec.truth.acked.get((sensor, t), INF) < sent and rec.truth.read[sensor, t][2] in vouched)
        if sensor not in rec.orders and (t := next(known, None)):
            found[sensor] = t, t == taken[-1]
    return found


def overdue(rec: Record, a: Json) -> int:
    """A sensor that has not been heard after this time is silent."""
    return int(min(ms(a["to"]), ms(a["watermark"])) - rec.period)


def census(rec: Record, e: Json, q: Query, a: Json, owed: dict[int, tuple[int, bool]]) -> None:
    dead = collections.Counter(rec.truth.read[sensor, t][2] for sensor, (t, last) in owed.items() if last and t <= overdue(rec, a))
    for p in a["subregions"]:
        rec.must("P261", "every dead sensor is counted", p["census"]["silent"] >= dead[p["subregion"]], lambda: "%s: %s, with %s dead" % (rec.at(e), p, dead))
    text = lambda: "%s: %s is %s" % (rec.at(e), a["census"], a["label"])
    rec.must("P261", "the census adds up", all(n == sum(p["census"][k] for p in a["subregions"]) for k, n in a["census"].items()), text)
    if not q.subregions and overdue(rec, a) > rec.start:
        roster = len({sensor for (kind, _), taken in rec.truth.taken.items() if kind == q.kind for _, sensor, _, _ in within(taken, 0, rec.start + rec.period)})
        counted = sum(a["census"].values()) - a["census"]["over"]
        rec.must("P260", "each sensor is counted once", counted == roster or counted < roster and a["label"] == "unavailable", text)
        rec.must("P261", "nothing is complete with a silent sensor", a["label"] != "complete" or not a["census"]["silent"], text)


def rank(r: Json) -> float:
    if "band" in r:
        return INF if r["band"][1] is None else float(r["band"][1])
    return -INF if r["value"] is None else float(r["value"])


def is_true(rec: Record, q: Query, key: Slot, r: Json) -> bool:
    kind, value, subregion, km = rec.truth.read.get(key, ("", 0, 0, 0))
    if "delivered" in r and r["delivered"]["value"] not in rec.truth.versions((key[0], ms(r["delivered"]["time"]))):
        return False
    if "km" in r and abs(r["km"] - km) > 0.018:  # A band has a km only if its sensor has walked 15 m at most.
        return False
    measured = holds(r["band"], value) and r["value"] is None if "band" in r else r["value"] == value and abs(r["km"] - km) < 0.003
    return measured and (kind, subregion) == (q.kind, r["subregion"])


def sensors(rec: Record, e: Json, q: Query, a: Json, owed: dict[int, tuple[int, bool]]) -> None:
    here = lambda text="": "%s: %s" % (rec.at(e), text)
    lists, listed = {"reporting": a["sensors"], "silent": a["silent"]}, collections.Counter(r["sensor"] for r in a["sensors"] + a["silent"])
    for state, rows in lists.items():
        rec.must("P260", "highest first", rows == sorted(rows, key=lambda r: (-rank(r), r["sensor"])), here)
        rec.must("P261", "a list is cut only by `top`", len(rows) == min(float(q.p.get("top", INF)), a["census"][state]), lambda: here(a["census"]))
        for r in rows:
            sensor, t, text = r["sensor"], ms(r["time"]) if r["time"] else 0, lambda: here(r)
            rec.must("P260", "listed once", listed[sensor] == 1, text)
            rec.must("P260", "a true reading and age", not t or is_true(rec, q, (sensor, t), r) and round(1000 * r["age_seconds"]) == ms(a["to"]) - t, text)
            rec.must("P260", "no acknowledged reading is newer", t >= owed.get(sensor, (0, False))[0], text)
            rec.must("P261", "silent if overdue", r["state"] == state and (state == "silent") == (t <= overdue(rec, a)), text)
            for what, at, confirmed in rec.orders.get(sensor, ()):
                out = what == "revoke" and at < ms(a["to"]) or what == "retire" and t < at < overdue(rec, a)
                rec.must("P261", "retired and revoked sensors are left out", not out or confirmed + 15000 > e["s"], text)
    for sensor, (t, last) in owed.items():
        if last and sensor not in listed:
            rows, value = lists["silent" if t <= overdue(rec, a) else "reporting"], rec.truth.read[sensor, t][1]
            outranked = len(rows) == float(q.p.get("top", INF)) and value <= rank(rows[-1])
            rec.must("P260", "no sensor is lacking", outranked, lambda: here("sensor %d read %s at %s" % (sensor, value, rec.clock(t))))


def level(p: Json) -> float:
    blind = not p["census"]["reporting"] or p["census"]["silent"] + p["census"].get("unlocated", 0) > p["census"]["reporting"]
    return float(max([x for x in (p["mean"], p["silent_mean"] if blind or p.get("place_unknown") else None) if x is not None], default=-INF))


def places(rec: Record, e: Json, q: Query, a: Json, owed: dict[int, tuple[int, bool]]) -> None:
    here = lambda text="": "%s: %s" % (rec.at(e), text)
    rec.must("P262", "worst first", a["places"] and a["places"] == sorted(a["places"], key=lambda p: -level(p)), here)
    for part in a["subregions"] if "top" not in q.p else ():
        n = part["subregion"]
        own = [p for p in a["places"] if p["subregion"] == n and not p.get("place_unknown")]
        whole = abs(sum(p["km"]["to"] - p["km"]["from"] for p in own) - rec.length) < 0.002 and all(p["label"] == part["label"] for p in own)
        rec.must("P262", "places cover their subregion, with its label", whole, lambda: here(own))
        if a["label"] == "complete" and not q.subregions and ms(a["to"]) <= ms(a["watermark"]) and not a["census"]["revoked"]:
            values = [v for _, _, v, _ in within(rec.truth.taken[q.kind, n], ms(a["to"]) - rec.period, ms(a["to"]))]
            total = sum(p["mean"] * p["census"]["reporting"] for p in own if p["mean"] is not None)
            rec.must("P262", "complete means are true", abs(total - sum(values)) <= 0.051 * len(values), lambda: here("%s, truly %s" % (own, values)))
    for p in a["places"]:
        if p.get("silent_boil"):
            rec.must("P262", "worst first", p["census"]["silent"] and p["silent_mean"] > max(a["limits"]["high"], p["mean"] or -INF), lambda: here(p))
        if p["direction"] in ("rising", "falling"):
            taken = within(rec.truth.taken[q.kind, p["subregion"]], ms(p["rate"]["from"]) - 1, ms(p["rate"]["to"]))
            inside = [(t, v) for t, _, v, km in taken if p["km"]["from"] - 0.001 <= km <= p["km"]["to"] + 0.001]
            slope = statistics.linear_regression([t - rec.start for t, _ in inside], [v for _, v in inside]).slope
            rec.must("P262", "a trend is the water's", (slope > 0) == (p["direction"] == "rising"), lambda: here(p))
        if p["direction"] != "unclear":
            rec.must("P262", "a trend is of the present", ms(p["rate"]["to"]) > overdue(rec, a), lambda: here(p))


def spoils(promise: str, needs: str, suits: Callable[[Record, Json], bool] = lambda c, a: True) -> Callable[[Callable[[Record, Json], object]], Doctor]:
    """Makes a doctor of an edit to the last reply that has a list in full, for the whole levee."""

    def register(edit: Callable[[Record, Json], object]) -> Doctor:
        def spoil(c: Record) -> Spoiled:
            for e, a in replies(c, "/v1/latest"):
                if a[needs] and a["label"] != "unavailable" and not {"top", "subregions"} & set(Query(e["path"]).p) and suits(c, a):
                    edit(c, a)
                    return [edited(e, a)]
            return None

        spoil.__name__ = edit.__name__
        return doctor(promise, latest)(spoil)

    return register


@spoils("P260", "sensors")
def a_backlog_replaces_newer_readings(c: Record, a: Json) -> None:
    for r in a["sensors"]:
        if true := c.truth.read.get((r["sensor"], t := ms(r["time"]) - c.period)):
            r.update(time=stamp(t), age_seconds=(ms(a["to"]) - t) / 1000, value=true[1], subregion=true[2], km=true[3])
    a["sensors"].sort(key=lambda r: (-rank(r), r["sensor"]))


@spoils("P260", "sensors")
def a_sensor_is_listed_twice(_: Record, a: Json) -> None:
    a["sensors"].insert(0, a["sensors"][0])


def hide_the_silent(a: Json) -> None:
    a["silent"] = []
    for counted in [a, *a["subregions"]]:
        counted["census"]["silent"] = 0


def lists_a_dead_sensor(c: Record, a: Json) -> bool:
    """One that is only unheard has taken a reading since, so the truth does not show that it must be silent."""
    return any(r["time"] and not any(ms(r["time"]) < t <= ms(a["to"]) for t in c.truth.by_sensor[r["sensor"]]) for r in a["silent"])


@spoils("P260", "silent")
def silent_sensors_are_left_uncounted(_: Record, a: Json) -> None:
    hide_the_silent(a)


@spoils("P261", "silent", lists_a_dead_sensor)
def dead_sensors_are_hidden(_: Record, a: Json) -> None:
    hide_the_silent(a)


@spoils("P262", "places")
def a_place_is_lacking(_: Record, a: Json) -> None:
    del a["places"][0]
