"""The rules for receipts and copies, and for what is there in the end after disks, power or links were lost."""

import json
from collections.abc import Iterator
from typing import NamedTuple

from common import INF, Json, duration
from judging.query import Query
from judging.record import STOPS, Record
from judging.truth import Slot, ms

SPREAD = 6000  # storage.md: a new batch gets 3 to 6 s to reach each holder.


class Whole(NamedTuple):
    """A replica's answer for all readings of one kind, once the drill has settled."""

    entry: Json
    kind: str
    rows: set[Slot]
    gaps: list[Json]


def wholes(rec: Record) -> Iterator[Whole]:
    for e in rec.of("get") if rec.retention_at(rec.settled) == INF and not rec.said["shortened"] else ():
        if e["s"] >= rec.settled and e["path"].startswith("/v1/readings?") and e.get("status") == 200:
            q = Query(e["path"])
            if set(q.p) == {"kind", "gaps", "from"} and ms(q.p["from"]) == rec.start - 1:
                a = json.loads(e["body"])
                yield Whole(e, q.kind, {(r["sensor"], ms(r["time"])) for r in a["readings"]}, a["gaps"])


def owed(rec: Record, whole: Whole, promise: str, rule: str, slots: list[Slot]) -> None:
    slots = [key for key in slots if rec.truth.read.get(key, ("",))[0] == whole.kind and rec.excused(*key, whole.entry["s"]) != "revoke"]
    lacking = [(sensor, rec.truth.read[sensor, t][2], rec.clock(t)) for sensor, t in slots if (sensor, t) not in whole.rows]
    if slots:
        rec.must(promise, rule, not lacking, lambda: "%s lacks %d of %d, such as %s" % (rec.at(whole.entry), len(lacking), len(slots), lacking[:4]))


def last_loss_of_controls(rec: Record) -> float | None:
    """When the first disk went, the last time that every control process was without one."""
    wipes = [[f for f in rec.faults.get("control %d" % c, ()) if f.what == "wipe"] for c in {e["c"] for e in rec.of("get")}]
    times = []
    for last in (f for mine in wipes for f in mine):
        together = [[f.given for f in mine if f.given <= last.given <= f.ending] for mine in wipes]
        if all(together):
            times.append(min(map(min, together)))
    return max(times, default=None)


def readings(rec: Record) -> None:
    acked = rec.truth.acked
    kept = lambda before: [key for key, at in acked.items() if at < before and not rec.forgotten(at, rec.settled) and not rec.locked_out(key)]
    seen = [key for key, at in rec.shown.items() if key[0] in rec.orders and not rec.forgotten(at, rec.settled)]
    loss = last_loss_of_controls(rec)
    blackouts = [e for e in rec.of("command") if e["line"].split() == ["fault", "power-loss", "cluster"]]
    for whole in wholes(rec):
        if loss:
            owed(rec, whole, "P32", "readings come back from storage", kept(loss))
        for e in blackouts:
            owed(rec, whole, "P33", "readings outlast a power cut", kept(e["s"]))
            blackout(rec, whole, e["r"], min(f.ending for f in rec.faults["storage 0"] if f.given == e["s"]))
        if rec.restored < INF:
            owed(rec, whole, "P78", "a restore has all that was acknowledged before the backup", kept(rec.backup))
        if rekeys := [e["s"] for e in rec.of("command") if e["line"].startswith("rekey")]:
            owed(rec, whole, "P66", "a rekey loses no reading", kept(max(rekeys)))
        for sensor, orders in rec.orders.items():
            for _, at, confirmed in (o for o in orders if o[0] == "revoke" and o[2] < INF and not rec.forgotten(o[2], rec.settled)):
                owed(rec, whole, "P63", "a revocation keeps what was logged before", [key for key in kept(at) if key[0] == sensor])
                owed(rec, whole, "P123", "a revoked sensor's row that was shown stays", [key for key in seen if key[0] == sensor])
                later = [rec.clock(t) for s, t in whole.rows if s == sensor and t > confirmed + 1000]
                rec.must("P63", "a revoked sensor is ignored in the end", not later, "%s: sensor %d at %s" % (rec.at(whole.entry), sensor, later))
        last_copies(rec, whole)
        held_back(rec, whole)
        if not rec.binding:
            attacked(rec, whole)


def blackout(rec: Record, whole: Whole, began: float, ended: float) -> None:
    silent = {g["sensor"] for g in whole.gaps if "band" not in g and ms(g["from"]) < ended and ms(g["to"]) > began}
    for sensor, times in rec.truth.by_sensor.items():
        due = began + (times[0] - began) % rec.period
        if times[0] < began < due < ended and rec.truth.read[sensor, times[0]][0] == whole.kind and sensor not in rec.orders:
            rec.must("P33", "a power cut is silent gaps", sensor in silent, lambda: "%s: sensor %d at %s" % (rec.at(whole.entry), sensor, rec.clock(due)))


def last_copies(rec: Record, whole: Whole) -> None:
    """After the status showed three copies, a drill left only one."""
    risks = [(counted["s"] - SPREAD, lost["s"] + 1000) for counted, lost in zip(rec.said["counted"], rec.said["one-copy"])]
    if risks:
        safe = lambda at: at < risks[-1][0] and not any(began <= at <= ended for began, ended in risks)
        owed(rec, whole, "P93", "three copies means each holder has every acknowledged reading", [key for key, at in rec.truth.acked.items() if safe(at)])
        owed(rec, whole, "P30", "a row that was shown is on all three holders", [key for key, at in rec.shown.items() if safe(at)])


def held_back(rec: Record, whole: Whole) -> None:
    """The manual gives no time for a sensor's backlog, so this takes a drill that waits for it."""
    for said in rec.said["drained"]:
        owed(rec, whole, "P39", "readings from an outage arrive afterwards", [key for key in rec.truth.read if key[1] <= said["until"]])


def attacked(rec: Record, whole: Whole) -> None:
    banded = {(g["sensor"], ms(g["from"])) for g in whole.gaps if "band" in g}
    for key, by in rec.truth.attacked.items():
        kind, value, n, _ = rec.truth.read.get(key, ("", 0, 0, 0))
        if kind == whole.kind == "pressure" and value > 80 and key[1] < rec.settled - 20000:
            rec.must(
                "P81",
                "an attacked alarming reading is a row or a gap with its band",
                key in whole.rows or key in banded,
                lambda: "%s: sensor %d in %d at %s, attacked by %s" % (rec.at(whole.entry), key[0], n, rec.clock(key[1]), by),
            )


def kept_back(rec: Record) -> None:
    """While a `hide` node is unavailable for batches that no replica took, every alarming row that was shown before that outage still is."""
    for said in rec.said["kept-back"]:
        rows = {(sensor, ms(time)) for sensor, time in said["rows"]}
        due = [(s, t) for t, s, value, _ in rec.truth.taken["pressure", said["subregion"]] if value > 80 and rec.shown.get((s, t), INF) < said["outage"]]
        lacking = [(s, rec.clock(t)) for s, t in due if (s, t) not in rows]
        text = "control %d at %s lacks %d of %d, such as %s" % (said["c"], rec.clock(said["asked"]), len(lacking), len(due), lacking[:4])
        rec.must("P81", "a node that keeps batches back takes no row away", due and not lacking, text)


def records(rec: Record) -> None:
    """Alarms that were listed, and notes that were confirmed, before every control disk was lost or the network was backed up."""
    for promise, when in (("P32", last_loss_of_controls(rec)), ("P78", rec.backup if rec.restored < INF else None)):
        if not when:
            continue
        before = lambda t: t < when and not rec.forgotten(t, rec.settled)
        shown = {a["id"] for e, body in rec.lists("/v1/alarms") if before(e["r"]) and before(e["r"] + 2000) for a in body["alarms"]}
        notes = {e["sent"]["request_id"] for e in rec.of("post") if e["path"] == "/v1/notes" and e.get("status") == 200 and before(e["r"])}
        for e, body in rec.lists("/v1/alarms"):
            if e["s"] > rec.settled:
                lacking = shown - {name for a in body["alarms"] for name in [a["id"], *a.get("includes", [])]}
                rec.must(promise, "alarms come back", not lacking, "%s lacks %s" % (rec.at(e), lacking))
        for e, body in rec.lists("/v1/actions"):
            if e["s"] > rec.settled:
                lacking = notes - {x.get("request_id") for x in body["actions"]}
                rec.must(promise, "the operator log comes back", not lacking, "%s lacks %s" % (rec.at(e), lacking))


def receipts(rec: Record) -> None:
    """A receipt comes no sooner than the primary and one backup can have synced the reading."""

    def synced(node: int, t: int) -> float:
        soonest: float = t
        for f in rec.faults.get("storage %d" % node, ()):
            if f.began < t < f.ending and f.what in (*STOPS, "pause"):
                soonest = max(soonest, f.ending)
            elif f.began < t < f.ending and f.what == "slow" and "--delay" in f.flags:
                soonest = max(soonest, min(f.ending, t + duration(f.flags["--delay"])))
        return soonest

    for key, at in rec.truth.acked.items() if not rec.changes else ():
        if key in rec.truth.read:
            n = rec.truth.read[key][2]
            first = min(max(0, n - 1), rec.first_subregions - 3)
            soonest = max(synced(n, key[1]), min(synced(m, key[1]) for m in range(first, first + 3) if m != n))
            if soonest > key[1]:
                rec.must(
                    "P30",
                    "a receipt waits for two syncs",
                    at >= soonest,
                    lambda: "sensor %d in %d at %s, acknowledged %s, before %s" % (key[0], n, rec.clock(key[1]), rec.clock(at), rec.clock(soonest)),
                )
