"""The rules for peaks."""

import json

from common import INF, Json
from judging.query import Query
from judging.record import Record
from judging.truth import ms, within


def peaks(rec: Record) -> None:
    for e in rec.of("get"):
        if e["path"].startswith("/v1/peaks?") and e.get("status") == 200:
            rec.counts["answers about peaks"] += 1
            answer = json.loads(e["body"])
            for p in answer["places"]:
                place(rec, e, answer, p)


def place(rec: Record, e: Json, answer: Json, p: Json) -> None:
    kind, n, peak = Query(e["path"]).kind, p["subregion"], p["peak"]
    here = lambda text: "%s: part %d is %s with %s and %s, %s" % (rec.at(e), n, p["label"], peak, str(p["hidden"])[:200], text)
    after, upto = ms(answer["from"]), ms(answer["to"])
    if peak:
        true = after < ms(peak["time"]) <= upto and rec.truth.produced((peak["sensor"], ms(peak["time"])), kind, peak["value"], n)
        rec.must("P810", "a peak is a reading of its window", true, lambda: here("which nobody took"))
    if rec.surely_out(n, e["s"], e["r"]):
        rec.must("P810", "a peak is unavailable while its node is out", p["label"] == "unavailable", lambda: here("though its node is out"))
    highest, hidden = peak["value"] if peak else -INF, p["hidden"]
    for t, sensor, value, _ in within(rec.truth.taken.get((kind, n), []), after, upto):
        if value > highest and sensor not in rec.orders:
            what = lambda: here("but sensor %d read %s at %s" % (sensor, value, rec.clock(t)))
            stored = rec.truth.acked.get((sensor, t), INF) < min(e["s"], rec.backup)
            rec.must("P810", "no stored reading is above the peak", not stored or p["label"] == "unavailable", what)
            rec.must("P811", "a higher reading is allowed for", hidden and (hidden["at_most"] is None or value <= hidden["at_most"]), what)
