"""Whether the figures of an overview's part or a series' step can be those of the true readings."""

from common import INF, Json
from judging.query import Query
from judging.record import Record
from judging.truth import within

Choice = tuple[float, ...]  # The rows that one slot gives.


def choices(rec: Record, q: Query, sent: int, n: int, after: int, upto: int, mark: int) -> list[set[Choice]]:
    """What each slot of a `complete` window may give, by the rules for an answer's rows."""
    truth, slots = rec.truth, []
    for t, sensor, value, _ in within(truth.taken.get((q.kind, n), []), after, upto):
        key = sensor, t
        may: list[Choice] = [(value,)]
        if key in truth.invented:
            # Two versions make a part suspect, so it has one, and none but that can have been shown or be owed for a receipt.
            true_owed = min(rec.shown.get(key, INF), INF if key in rec.second_rows else truth.acked.get(key, INF)) < sent
            second_owed = rec.second_shown.get(key, INF) < sent
            may = [(v,) for v, other_owed in ((value, second_owed), (truth.invented[key], true_owed)) if not other_owed]
            if t > mark:
                may = [(value,), (truth.invented[key],), (value, truth.invented[key])]
        if t > mark or sensor in rec.orders and rec.excused(sensor, t, sent):
            may.append(())
        slots.append({tuple(filter(q.holds, rows)) for rows in may})
    return slots


def fits(slots: list[set[Choice]], count: int, figures: Json) -> bool:
    """Whether one choice for each slot gives this count, `lowest` and `highest`, and the `mean` if there is one."""
    low, high = figures["lowest"], figures["highest"]
    if not count or low is None or high is None:
        return not count and low is None and high is None and all(() in slot for slot in slots)
    # For each count, and whether it has each extreme: the sums in tenths above `low`, as bits.
    sums = {(0, False, False): 1}
    for slot in sorted(slots, key=len):
        before, sums = sums, {}
        for rows in (rows for rows in slot if all(low <= v <= high for v in rows)):
            shift = sum(round(10 * (v - low)) for v in rows) if "mean" in figures else 0
            for (k, has_low, has_high), bits in before.items():
                state = k + len(rows), has_low or low in rows, has_high or high in rows
                sums[state] = sums.get(state, 0) | bits << shift
    bits = sums.get((count, True, True), 0)
    if "mean" not in figures:
        return bool(bits)
    middle = round(10 * count * (figures["mean"] - low))
    return any(bits >> total & 1 and abs(low + total / 10 / count - figures["mean"]) < 0.011 for total in range(max(0, middle - count), middle + count + 1))
