"""The rules for when a process answers, and for what it says of its own fitness."""

import bisect
import json

from common import Json
from judging.record import CONTROLS, Record


def confined(rec: Record, e: Json) -> bool:
    return any(x["since"] < e["r"] and e["s"] < x["s"] for x in rec.said["confined"])


def stands_back(rec: Record, e: Json) -> bool:
    """While a drill keeps it short of CPU a replica may say so, if another of its shard was ready at the nearest look. Otherwise a proxy has none left."""
    if "short of CPU" not in e.get("body", "") or not confined(rec, e):
        return False
    twins = {c for n in range(rec.first_subregions) if e["c"] in rec.replicas(n) for c in rec.replicas(n)} - {e["c"]}
    looks = ([x for x in rec.of("get") if x["path"] == "/readyz" and x["c"] == c] for c in twins)
    return any(min(mine, key=lambda x: abs(x["r"] - e["r"])).get("status") == 200 for mine in looks if mine)


def readiness(rec: Record) -> None:
    """A process that refuses every query for seconds on both sides of a 200 from /readyz was not fit. One that has long had no fault near it is."""
    for c in sorted({e["c"] for e in rec.of("get")}):
        mine = [e for e in rec.of("get") if e["c"] == c]
        asked = sorted((e["s"], e.get("status") == 503) for e in mine if e["path"].startswith("/v1/readings") and e.get("status") != 400)
        for e in mine:
            if e["path"] != "/readyz":
                continue
            around = [refused for _, refused in asked[bisect.bisect(asked, (e["s"] - 3000,)) : bisect.bisect(asked, (e["r"] + 3000,))]]
            if e.get("status") == 200:
                rec.must("P41", "ready only while it answers", len(around) < 10 or not all(around), rec.at(e))
            elif (
                e["s"] > rec.start + 30000
                and not stands_back(rec, e)
                and not rec.has_nobody_to_ask(e)
                and not rec.changing(e["s"] - 15000, e["r"])
                and not rec.any_touched((rec.server(c), "storage"), e["s"] - 30000, e["r"] + 500)
            ):
                rec.must("P41", "a sound process is ready", False, "%s: %s" % (rec.at(e), e.get("body") or e.get("error")))


def degraded(rec: Record) -> None:
    """A status that has no mark calls no node down that has long been well."""
    for e, status in rec.lists("/v1/status"):
        cut = any(f.what == "cut" and f.began + 5000 < e["s"] and e["r"] < f.ending for f in rec.faults.get(rec.server(e["c"]), ()))
        others = any(rec.touched("control %d" % c, e["s"] - 30000, e["r"]) for c in range(CONTROLS) if c != e["c"])
        if cut and not others and not rec.changing(e["s"] - 15000, e["r"]):
            down = [x["subregion"] for x in status["nodes"] if x["state"] == "down" and not rec.touched("storage %d" % x["subregion"], e["s"] - 30000, e["r"])]
            rec.must("P89", "a cut-off replica marks its status", not down, "%s calls storage %s down" % (rec.at(e), down))


def changes(rec: Record) -> None:
    """While settings change in a healthy network with several replicas, some replica gives a part that is not unavailable every few seconds."""
    commands = [e for e in rec.of("command") if e["line"].startswith(("settings set", "grow --spares", "grow --subregions"))]
    for command in commands:
        began, ended = command["s"], command["r"] + 5000
        if rec.sharded or rec.any_touched(("control", "storage"), began - 30000, ended) or began < rec.start + 25000:
            continue
        answered = sorted(
            e["r"]
            for e in rec.of("get")
            if began < e["r"] < ended
            and e.get("status") in (200, 409)
            and e["path"].startswith("/v1/readings")
            and "csv" not in e["path"]
            and any(p["label"] != "unavailable" for p in json.loads(e["body"])["subregions"])
        )
        longest = max(b - a for a, b in zip([began] + answered, answered + [ended]))
        rec.must("P76", "queries go on during a change", longest < 5000, "at %s, %s: none for %d ms" % (rec.clock(began), command["line"], longest))


def overload(rec: Record) -> None:
    """The recorder's own queries use the built-in operator's token, which goes first."""
    for said in rec.said["crowd"]:
        for e in rec.of("get"):
            if said["since"] < e["s"] < said["s"] and e["path"].startswith("/v1/readings") and said["refused"]:
                rec.must(
                    "P23",
                    "the operator is not refused on account of others",
                    e.get("status") not in (None, 429, 503),
                    "%s: %s" % (rec.at(e), (e.get("error") or e["body"])[:200]),
                )


def slow_links(rec: Record) -> None:
    """A sound replica calls no node down that has had no fault of late, however full its link is."""
    for e, status in rec.lists("/v1/status") if rec.trip or rec.said["backlog"] else ():
        if e["s"] > rec.start + 30000 and not rec.any_touched("control", e["s"] - 30000, e["r"] + 500) and not rec.changing(e["s"] - 15000, e["r"]):
            for x in status["nodes"]:
                who = "storage %d" % x["subregion"]
                if who not in rec.truth.captured and not rec.touched(who, e["s"] - 15000, e["r"] + 500):
                    rec.must("P103", "a slow link is not a dead node", x["state"] != "down", lambda: "%s: %s" % (rec.at(e), x))
