"""The rules for fixed instruments. They go by the posts that the drill's loggers sent, and by which of those were confirmed."""

import collections
import json

from common import INF, Json, duration
from judging.record import Record
from judging.truth import ms

# For each instrument and time: the value that was sent, and when each post of it was sent and confirmed.
Posted = dict[str, dict[int, tuple[float | None, list[tuple[int, float]]]]]


def read_posts(rec: Record) -> Posted:
    posted: Posted = collections.defaultdict(dict)
    for e in rec.of("gauge-post"):
        confirmed = e.get("status") == 200
        rec.counts["posts confirmed" if confirmed else "posts not confirmed"] += 1
        rec.must("P861", "a sound post is no server error", e.get("status") not in (500, 502), lambda: "%s: %s" % (rec.at(e), e["body"]))
        for x in e["sent"]:
            posted[x["n"]].setdefault(x["t"] * 1000, (x["v"], []))[1].append((e["s"], e["r"] if confirmed else INF))
    return posted


def instruments(rec: Record) -> None:
    posted = read_posts(rec)
    for e in rec.of("get"):
        if e["path"].startswith("/v1/instruments/readings?") and e.get("status") == 200:
            answer = json.loads(e["body"])
            for part in answer["instruments"]:
                rec.counts["instrument parts " + part["label"]] += 1
                instrument(rec, e, answer, part, posted)


def instrument(rec: Record, e: Json, answer: Json, part: Json, posted: Posted) -> None:
    here = lambda text: "%s: %s is %s, %s" % (rec.at(e), part["name"], part["label"], text)
    after, upto, sent = ms(answer["from"]), ms(answer["to"]), posted[part["name"]]
    rows = {ms(x["time"]): x["value"] for x in part["readings"]}
    strange = [t for t, value in rows.items() if not (after < t <= upto and t in sent and sent[t][0] == value and sent[t][1][0][0] <= e["r"])]
    rec.must("P860", "a reading was posted, and comes once", not strange and len(rows) == len(part["readings"]), lambda: here(strange[:3]))
    if part["label"] == "unavailable":
        rec.must("P862", "an unavailable instrument has no gaps", not part["gaps"], lambda: here(part["gaps"][:3]))
        return
    step = duration(part["interval"])
    causes = {t: g["cause"] for g in part["gaps"] for t in range(ms(g["from"]), ms(g["to"]) + 1, step)}
    for t, (value, posts) in sent.items():
        confirmed = min((at for _, at in posts if not rec.forgotten(at, e["r"])), default=INF)
        if after < t <= upto and confirmed < e["s"]:
            shown = causes.get(t) == "no-value" if value is None else t in rows
            rec.must("P860", "a confirmed post is in every later answer", shown, lambda: here("without %d, confirmed at %s" % (t, rec.clock(confirmed))))
    slots = {t for t in range(ms(part["from"]), min(upto, ms(part["watermark"])) + 1, step) if t > after}
    holes = slots - set(rows)
    counted = (part["due"], part["missing"]) == (len(slots), len(holes))
    rec.must("P862", "just the slots without a value are gaps", set(causes) == holes and counted, lambda: here(sorted(set(causes) ^ holes)[:3]))
    rec.must("P862", "the label fits the gaps", part["label"] == ("gaps-explained" if holes else "complete"), lambda: here("%d holes" % len(holes)))
