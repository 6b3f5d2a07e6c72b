"""The rules for what one failure must leave alone."""

import json
import re
from collections.abc import Iterator

from common import Json
from judging.record import CONTROLS, Record
from judging.truth import ms

PATIENCE = 10000  # As for P17.
NOTICED = 6000  # A process is down after 5 s of silence.


def parts(rec: Record) -> Iterator[tuple[Json, Json]]:
    """The parts of answers whose windows lie where a sound network can speak for them."""
    for e in rec.of("get"):
        if e["path"].startswith("/v1/readings?") and "levee-label" in e.get("head", {}) and "csv" not in e["path"] and e["s"] > rec.start + 30000:
            a = json.loads(e["body"])
            if max(rec.start, ms(a["from"])) + 5000 < min(ms(a["to"]), ms(a["watermark"])) and ms(a["from"]) > e["r"] - rec.retention_at(e["r"]) + 5000:
                if not rec.changing(e["s"] - 15000, e["r"]) and not rec.any_touched(("radio", "sensors"), e["s"] - 30000, e["r"]):
                    yield from ((e, p) for p in a["subregions"] if p["subregion"] < rec.first_subregions and not rec.attacked(p["subregion"]))


def failures(rec: Record) -> None:
    since: dict[tuple[str, int, int], int] = {}

    def answered(promise: str, rule: str, applies: object, e: Json, p: Json, patience: int) -> None:
        key = promise, e["c"], p["subregion"]
        if not applies or p["label"] != "unavailable":
            since.pop(key, None)
        if applies:
            rec.counts["parts held to " + promise] += 1
            holds = p["label"] != "unavailable" or e["s"] - since.setdefault(key, e["s"]) < patience
            rec.must(promise, rule, holds, lambda: "%s: part %d since %s: %s" % (rec.at(e), p["subregion"], rec.clock(since[key]), p["reason"]))

    for e, p in parts(rec):
        n, sent, got = p["subregion"], e["s"], e["r"]
        lately = lambda who: [f for f in rec.faults.get(who, ()) if f.given <= got and f.ended >= sent - 30000]
        own, theirs = lately(rec.server(e["c"])), [lately("control %d" % c) for c in rec.replicas(n)]
        nodes = [f for m in range(n - 2, n + 3) for f in lately("storage %d" % m)]
        cut = own and all(f.what == "cut" and f.flags.get("--from") == "backhaul" for f in own)
        answered("P18", "a replica that is cut from storage answers through the other", cut and not nodes and not all(theirs), e, p, PATIENCE)
        if n in (dead := dead_shards(rec, sent, got)) and not standby_may_serve(rec, n, sent, got):
            rec.must("P19", "a shard with no replica is unavailable", p["label"] == "unavailable", lambda: "%s: %s" % (rec.at(e), p))
        answered("P19", "other shards are answered", dead and not own and not nodes and not any(theirs), e, p, PATIENCE)
        skewed = lately("storage %d" % n) and all(f.what == "skew-clock" for f in nodes)
        alone = skewed and sum(rec.touched(who, sent, got) for who in rec.faults if who.startswith("storage")) <= 1
        answered("P29", "a storage clock costs only a moment", alone and not rec.any_touched("control", sent - 30000, got), e, p, 3000)
    for e in rec.of("get"):
        if e["path"] in ("/v1/alarms", "/v1/actions") and e.get("status") == 200 and (dead := dead_shards(rec, e["s"], e["r"])):
            named = json.loads(e["body"]).get("unreachable", [])
            rec.must("P19", "a list names the subregions of a shard with no replica", dead <= set(named), "%s names %s" % (rec.at(e), named))


def poor_site(rec: Record, after: int, until: int) -> list[int]:
    """The control processes of a site that was degraded or starved throughout, if no other has had a fault of late."""
    struck = [c for c in range(CONTROLS) if rec.touched("control %d" % c, after - 30000, until)]
    poor = lambda c: all(
        f.what in ("degrade", "slow") and f.began <= after and until < f.ending
        for f in rec.faults["control %d" % c]
        if f.given <= until and f.ended >= after - 30000
    )
    return struck if len({c % rec.shard_replicas for c in struck}) == 1 and all(map(poor, struck)) else []


def poor_sites(rec: Record) -> None:
    """A poor site costs the other nothing, and the alarm names it and no sound storage node."""
    near = lambda n, after, until: any(rec.touched("storage %d" % m, after - 30000, until) for m in range(n - 2, n + 3))
    for e, p in parts(rec):
        if (poor := poor_site(rec, e["s"] - 5000, e["r"])) and e["c"] not in poor and not near(p["subregion"], e["s"], e["r"]):
            rec.must("P190", "a sound site answers beside a poor one", p["label"] != "unavailable", lambda: "%s: %s" % (rec.at(e), p))
    for e, body in rec.lists("/v1/alarms"):
        for a in body["alarms"]:
            if a["kind"] == "node-down" and (poor := poor_site(rec, raised := ms(a["raised"]), raised)):
                fair = any(near(n, raised, raised) for n in a["affected"]) or any("Control process %d " % c in a["reason"] for c in poor)
                rec.must("P191", "a poor site blames no sound node", fair, lambda: "%s: %s" % (rec.at(e), a))
        poor = poor_site(rec, e["s"] - 20000, e["r"])
        for c in poor if e["c"] not in poor else ():
            if rec.touched("control %d" % c, e["s"], e["r"], ("degrade",)):
                named = any(a["kind"] == "control-down" and not a["closed"] and "control %d" % c in a["processes"] for a in body["alarms"])
                rec.must("P191", "an alarm names a site that is behind a poor link", named, lambda: "%s: control %d" % (rec.at(e), c))


def dead_shards(rec: Record, sent: int, got: int) -> set[int]:
    """The subregions whose replicas were all stopped throughout a request."""
    stopped = lambda c: rec.stopped("control %d" % c, sent, got)
    return {n for n in range(rec.first_subregions) if all(map(stopped, rec.replicas(n)))} if rec.sharded and not rec.changes else set()


def standby_may_serve(rec: Record, subregion: int, sent: int, got: int) -> bool:
    """A standby wakes about 10 s after its replicas were lost, so not in the first 3."""
    standby = rec.standby(subregion)
    lost_earlier = all(rec.touched("control %d" % c, sent - 60000, got - 3000) for c in rec.replicas(subregion))
    return standby is not None and lost_earlier and not rec.stopped("control %d" % standby, sent, got)


def doubts(rec: Record) -> None:
    """A list names what it cannot have compared, and no proxy is sent on for a shard that no replica can reach."""
    for e in rec.of("get") if not rec.changes else ():
        sent, got = e["s"], e["r"]
        if e["path"] in ("/v1/alarms", "/v1/actions") and e.get("status") == 200:
            out = lambda role, n: rec.stopped("%s %d" % (role, n), sent - NOTICED, got)
            due = {n for n in range(rec.first_subregions) if out("storage", n) + (away := sum(out("control", c) for c in rec.replicas(n))) > 1 and away}
            if due:
                named = json.loads(e["body"]).get("unreachable", [])
                rec.must("P115", "a list names a subregion with a replica and its node out", due <= set(named), lambda: "%s names %s" % (rec.at(e), named))
        elif e["path"].startswith("/v1/readings?") and "levee-label" in e.get("head", {}) and (dead := dead_shards(rec, sent - NOTICED, got)):
            theirs = {"control %d" % c for n in dead for c in rec.replicas(n)}
            if not any(rec.touched(who, sent - 30000, got) for who in rec.faults if who not in theirs):
                rec.must("P117", "a shard with no replica sends no proxy on", e["status"] != 503, lambda: rec.at(e))


def marks_end(rec: Record) -> None:
    """The rules for whole lists pass over a marked one, so no mark may outlast the repair. A captured node need never be repaired."""
    for e in rec.of("get"):
        if e["path"] in ("/v1/alarms", "/v1/actions") and e["s"] > rec.settled and e.get("status") == 200 and not rec.any_touched("control", e["s"], e["r"]):
            named = [n for n in json.loads(e["body"]).get("unreachable", []) if not rec.attacked(n)]
            mark = named or e["head"].get("levee-degraded")
            rec.must("P115", "lists have no mark after the repair", not mark, lambda: "%s: %s" % (rec.at(e), mark))


def blame(rec: Record) -> None:
    """Alarms blame neither a sound disk nor living sensors, and a block has one open alarm of a kind."""
    dead: dict[int, int] = {}
    for (_, n), slots in rec.untaken.items():
        if slots:
            dead[n] = min(dead.get(n, slots[0][0]), slots[0][0])
    apart: dict[tuple[int, str, str], int] = {}
    for e, body in rec.lists("/v1/alarms"):
        for a in body["alarms"]:
            here = lambda: "%s: %s %s" % (rec.at(e), a["id"], a["reason"])
            for who in re.findall(r"damaged stores? of (\w+ \d+)", a["reason"]):
                rec.must("P34", "only a store that was harmed is called damaged", rec.touched(who, 0, e["r"], ("corrupt",)), here)
            if (
                a["kind"] == "silence"
                and "stopped reporting" in a["reason"]
                and not rec.changes
                and not rec.jammed(a, e["r"])
                and not rec.any_touched(("sensor", "subregion"), 0, e["r"], ("strand",))
            ):
                rec.must(
                    "P97",
                    "sensors that are called stopped have stopped",
                    any(dead.get(m, e["r"]) < e["r"] for n in a["affected"] for m in (n - 1, n, n + 1)),
                    here,
                )
        if rec.said["drowned"] and not rec.truth.captured:
            accused = [a["reason"] for a in body["alarms"] if a["kind"] == "misbehaviour"]
            rec.must("P97", "water is not an attacker", not accused, lambda: "%s: %s" % (rec.at(e), accused))
        # An id ends with a time in seconds, after its kind and block. Those of earlier releases end with a small count.
        opened = [a for a in body["alarms"] if not a["closed"] and int(a["id"].rpartition("-")[2]) > 10**9]
        for a in opened:
            rec.must("P53", "an alarm lies in one shard", len({rec.replicas(n) for n in a["affected"]}) <= 1, lambda: "%s: %s" % (rec.at(e), a))
        for a, b in ((a, b) for a in opened for b in opened if a["id"] < b["id"]):
            near = a["id"].rpartition("-")[0] == b["id"].rpartition("-")[0]
            rec.must(
                "P53",
                "a block's troubles of one kind are one alarm",
                not near or e["s"] - apart.setdefault((e["c"], a["id"], b["id"]), e["s"]) < 2000,
                lambda: "%s: %s in %s, and %s in %s" % (rec.at(e), a["id"], a["subregions"], b["id"], b["subregions"]),
            )
