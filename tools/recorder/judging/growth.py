"""The rules for a part whose subregion was added to the network."""

import functools

from common import Json
from judging.record import Record
from judging.truth import ms


@functools.lru_cache(1)
def first_growth(rec: Record) -> float:
    return float(min((e["s"] for e in rec.of("command") if e["line"].startswith("grow")), default=0))


@functools.lru_cache(1)
def beginnings(rec: Record) -> dict[int, int]:
    """When each added subregion began, by the last settings that name it."""
    return {n: ms(g["from"]) for _, settings in rec.lists("/v1/settings") for g in settings.get("growth") or () for n in g["subregions"] or ()}


def added_part(rec: Record, e: Json, a: Json, p: Json, streamed: bool) -> None:
    began = beginnings(rec).get(p["subregion"], 0)
    if e["s"] < rec.restored < began:  # The lost network may have added it earlier.
        began = 0
    text = lambda: "%s: %s, which began at %s" % (rec.at(e), p, rec.clock(began))
    for window in p.get("steps", [dict(p, to=a["to"])]):
        if ms(window["to"]) < max(began, first_growth(rec) - 2000):
            rec.must("P15", "an added subregion vouches for no earlier time", window["label"] == "unavailable", text)
    if ms(a["from"]) + 1 < began and p["label"] != "unavailable" and not streamed:
        rec.must("P15", "an added subregion says when it began", "started" in p and ms(p["started"]) == began, text)
