"""The rules for what `levee query --watch` prints."""

import bisect
import collections
import re

from common import INF, Json, span
from judging.record import STOPS, Record
from judging.truth import ms, within

ROW = re.compile(r"(?:reading|late) +(\S+) +subregion (\d+) +sensor (\d+) +(-?[\d.]+) kPa$")
GAP = re.compile(r"gap +(\S+) .*subregion \d+ +sensor (\d+) ")
MISSED = re.compile(r"MISSED: .* --subregions (\S+) --from (\S+) --to (\S+)")
PATIENCE = 3000  # A label's 2 s of life, and a second for the line to be read.


def watches(rec: Record) -> None:
    printed = collections.defaultdict(list)
    for e in rec.of("printed"):
        printed[e["id"]].append(e)
    for watch in rec.of("watch"):
        lines = printed[watch["id"]]
        rec.counts["lines of --watch"] += len(lines)
        if labels := [e for e in lines if e["line"].startswith(("label", "NO ANSWER"))]:
            ended = next((e["r"] for e in rec.of("watch-end") if e["id"] == watch["id"]), lines[-1]["r"])
            label(rec, watch, labels, ended)
            entries(rec, watch, lines, labels, ended)


def label(rec: Record, watch: Json, labels: list[Json], ended: int) -> None:
    """The last label that was printed stands, until the next or until it is taken back."""
    controls = {e["c"] for e in rec.of("get")}
    for e, until in zip(labels, [e["r"] for e in labels[1:]] + [ended]):
        if e["line"].startswith("NO ANSWER"):
            rec.must("P99", "--watch goes on after the repair", not e["r"] < rec.settled - 10000 < rec.settled < until, "since " + rec.clock(e["r"]))
            continue
        for t in range(e["r"], until, 250):
            here = lambda: "--last %d ms at %s has shown since %s: %s" % (watch["last"], rec.clock(t), rec.clock(e["r"]), e["line"])
            dead = all(any(f.what in STOPS + ("pause",) and f.began + PATIENCE < t < f.ending for f in rec.faults.get("control %d" % c, ())) for c in controls)
            rec.must("P99", "--watch says when it has no label", not dead, here)
            if any(rec.surely_out(n, t - PATIENCE - 2 * rec.trip, t) for n in range(rec.first_subregions)):
                rec.must("P99", "--watch prints a change of label", "unavailable" in e["line"], here)


def entries(rec: Record, watch: Json, lines: list[Json], labels: list[Json], ended: int) -> None:
    rows, missed, gaps = set(), [], collections.defaultdict(list)
    for e in lines:
        if row := ROW.match(e["line"]):
            rows.add(key := (int(row[3]), ms(row[1])))
            rec.must("P99", "a printed reading is authentic", rec.truth.produced(key, "pressure", float(row[4]), int(row[2])), e["line"])
        elif gap := GAP.match(e["line"]):
            gaps[int(gap[2])].append(ms(gap[1]))
        elif window := MISSED.match(e["line"]):
            missed.append((span(window[1]), ms(window[2]), ms(window[3])))
    # A label that is not unavailable speaks for every subregion, so all that was stored by then is owed.
    vouching = [e["r"] for e in labels if e["line"].startswith("label") and "unavailable" not in e["line"]]
    if not vouching:
        return
    for n in sorted({n for _, n in rec.truth.taken}):
        told = lambda t: any(n in where and after < t <= upto for where, after, upto in missed)
        for t, sensor, value, _ in within(rec.truth.taken.get(("pressure", n), []), vouching[0], vouching[-1] - watch["last"] - 5000):
            acked = rec.truth.acked.get((sensor, t), INF)
            if (
                value > 80
                and acked < vouching[-1] - 5000
                and not rec.excused(sensor, t, ended)
                and not rec.forgotten(acked, ended)
                and not rec.locked_out((sensor, t))
            ):
                rec.must(
                    "P99",
                    "a reading is printed, or is in MISSED",
                    (sensor, t) in rows or told(t),
                    lambda: "--last %d ms: sensor %d in %d at %s = %s, acknowledged %s" % (watch["last"], sensor, n, rec.clock(t), value, rec.clock(acked)),
                )
        for t, sensor in within(rec.untaken.get(("pressure", n), []), vouching[0], vouching[-1] - watch["last"] - 5000) if watch["last"] > 30000 else ():
            times = rec.truth.by_sensor[sensor]
            i = bisect.bisect(times, t)
            # A run of silence is printed once. It begins after the last reading that arrived at once, and ends before the next that was taken.
            since = max([u for u in times[:i] if rec.truth.acked.get((sensor, u), INF) < u + 10000], default=0)
            if sensor not in rec.orders:
                rec.must(
                    "P99",
                    "a silence is printed, or is in MISSED",
                    told(t) or any(since < first < min(times[i:], default=INF) for first in gaps[sensor]),
                    lambda: "sensor %d in %d at %s" % (sensor, n, rec.clock(t)),
                )
