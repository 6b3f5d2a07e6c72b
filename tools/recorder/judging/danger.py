"""The rules for danger alarms."""

import collections
import functools
import json

from common import INF, Json, duration
from judging.record import STOPS, Record
from judging.truth import within


def met(rec: Record, rule: Json, n: int, t: int, acked_by: float) -> bool:
    """Whether the readings that were acknowledged by some time meet a rule at t, with a margin."""
    heard = [
        v for when, s, v, _ in within(rec.truth.taken.get(("pressure", n), []), t - duration(rule["over"]), t) if rec.truth.acked.get((s, when), INF) < acked_by
    ]
    everything = len(within(rec.truth.taken.get(("pressure", n), []), t - duration(rule["over"]), t))
    beyond = sum(v > rule["above"] for v in heard)
    return beyond >= rule.get("count", 1) + 3 and beyond >= 1.15 * rule.get("share", 0) * everything


def owed(rec: Record, rule: Json, n: int, sent: int) -> bool:
    """Whether a list that was asked for once the drill had settled must show a danger: by the rule for the end, or that for 10 s."""
    tick = sent // 2000 * 2000
    return met(rec, rule, n, tick - 10000, tick - 8000) or any(met(rec, rule, n, t, rec.settled - 10000) for t in moments(rec))


def moments(rec: Record) -> range:
    return range(rec.start, int(min(rec.backup, rec.settled - 10000)), 10000)


def danger(rec: Record) -> None:
    """A rule that is met has an alarm soon, and for as long as it is met."""
    rule_sets = [(e["s"], [r for r in body["rules"] if "within" not in r and "above" in r]) for e, body in rec.lists("/v1/rules")]
    first_change = min([e["s"] for e in rec.of("post") if e["path"] == "/v1/rules/apply"], default=INF)
    # A drill's own rules differ only in name, so the last stand for all once they have had 20 s to spread.
    rules, level = lambda t: rule_sets[0][1] if t < first_change - 5000 else rule_sets[-1][1] if t > first_change + 20000 else [], {"warning": 1, "action": 2}
    subregions = sorted({n for _, n in rec.truth.taken})
    standing = functools.lru_cache(None)(lambda n, t, by: max([level[r["level"]] for r in rules(t) if met(rec, r, n, t, by)], default=0))
    clears = [p for p in rec.of("post") if p["path"].endswith("/clear")]
    dangers: dict[int, dict[int, object]] = collections.defaultdict(dict)
    for e, body in rec.lists("/v1/alarms"):
        alarms, c, sent = body["alarms"], e["c"], e["s"]
        opened = [a for a in alarms if not a["closed"]]
        calm = not rec.any_touched("control", sent - 30000, e["r"]) and not rec.changing(sent - 15000, e["r"])
        for n in subregions:
            now = max([level[a["level"]] for a in opened if a["kind"] == "danger" and n in a["subregions"]], default=0)
            tick = sent // 2000 * 2000
            truly = min(standing(n, tick, INF), standing(n, tick - 2000, INF))
            if any(p["s"] < e["r"] and sent < p["r"] + 10000 for p in clears):
                truly = 0  # A cleared alarm has 10 s in which to open again.
            if truly and dangers[c].get(n) and sent < rec.restored:
                rec.must("P47", "danger stays open while its rule is met", now > 0, lambda: "%s: subregion %d has no open danger alarm" % (rec.at(e), n))
            if truly and calm and not any(rec.touched("storage %d" % m, sent - 60000, e["r"]) for m in (n - 1, n, n + 1)):
                due = min(truly, standing(n, tick - 10000, tick - 8000))
                rec.must("P46", "danger is shown within 10 s", now >= due, lambda: "%s: subregion %d has level %d, not %d" % (rec.at(e), n, now, due))
            dangers[c][n] = truly and (now or dangers[c].get(n))
        if sent > rec.settled:
            for n in subregions:
                gravest = max(standing(n, t, rec.settled - 10000) for t in moments(rec))
                got = max(
                    [level.get(h["level"], 0) for a in alarms if a["kind"] == "danger" and n in a["affected"] for h in a.get("history", []) + [a]], default=0
                )
                rec.must("P46", "all danger has an alarm in the end", got >= gravest, "%s: subregion %d" % (rec.at(e), n))
                if got:
                    rec.must("P48", "danger is real", sum(v > 80 for _, _, v, _ in rec.truth.taken["pressure", n]) >= 5, "%s: subregion %d" % (rec.at(e), n))


def carried(rec: Record) -> None:
    """While any node is connected, a flood where the nodes are out raises an alarm. A list that is marked as degraded counts too."""
    subregions = sorted({n for _, n in rec.truth.taken})
    for e in rec.of("get"):
        sent = e["s"]
        if (
            e["path"] != "/v1/alarms"
            or e.get("status") != 200
            or rec.any_touched("control", sent - 120000, e["r"])
            or sent > rec.first_clear
            or all(rec.touched("storage %d" % m, sent - 120000, e["r"], STOPS + ("cut", "pause")) for m in subregions)
        ):
            continue
        for n in subregions:
            if rec.surely_out(n, sent - 120000, e["r"]):
                taken = within(rec.truth.taken["pressure", n], sent - 200000, sent - 80000)
                if 4 * sum(v > 80 for _, _, v, _ in taken) > len(taken) > 100:
                    rec.must(
                        "P56",
                        "a flood alarms during an outage",
                        any(a["kind"] == "danger" and not a["closed"] and n in a["subregions"] for a in json.loads(e["body"])["alarms"]),
                        lambda: "%s: subregion %d" % (rec.at(e), n),
                    )
