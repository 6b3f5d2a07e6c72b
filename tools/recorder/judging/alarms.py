"""The rules for all alarms: that they are true, are raised and are kept."""

import collections
import json

from common import INF, Json, duration
from judging.record import CONTROLS, LAG, STOPS, Record
from judging.truth import ms


def kept(rec: Record) -> None:
    """No process forgets an alarm, or what an operator did about it."""
    on_alarms = [p for p in rec.of("post") if p["path"].startswith("/v1/alarms/") and p.get("status") == 200]
    known: dict[int, dict[str, tuple[int, Json]]] = collections.defaultdict(dict)
    for e, body in rec.lists("/v1/alarms"):
        alarms, c, sent = body["alarms"], e["c"], e["s"]
        names = {name for a in alarms for name in [a["id"]] + a.get("includes", [])}
        lost = [(name, a) for name, (when, a) in known[c].items() if name not in names and when < sent and not rec.forgotten(when, sent)]
        # An alarm that is only on the disk of the process that raised it is lost with that disk.
        lost = [
            (name, a) for name, a in lost if not rec.touched("control %d" % c, known[c][name][0], known[c][name][0] + 2000, ("wipe", "rollback", "corrupt"))
        ]
        rec.must(
            "P55",
            "a process forgets no alarm",
            not lost,
            lambda: "%s lacks %s, which it showed at %s; it has %s" % (rec.at(e), [x[0] for x in lost], rec.clock(known[c][lost[0][0]][0]), sorted(names)),
        )
        for p in on_alarms:
            a: Json = next((a for a in alarms if p["path"].split("/")[3] in [a["id"]] + a.get("includes", [])), {})
            if a and p["r"] + 15000 < sent and not rec.forgotten(p["r"], sent):
                if p["path"].endswith("/ack"):
                    rec.must(
                        "P57",
                        "an acknowledgement is kept",
                        a["acknowledgements"],
                        lambda: "%s: %s, confirmed at %s" % (rec.at(e), p["path"], rec.clock(p["r"])),
                    )
                else:
                    rec.must(
                        "P55",
                        "a clear is not undone",
                        a["closed"] or ms(a["raised"]) > p["s"] - 3000,
                        lambda: "%s: %s, confirmed at %s" % (rec.at(e), p["path"], rec.clock(p["r"])),
                    )
        for a in alarms:
            known[c].setdefault(a["id"], (e["r"], a))
        if sent > rec.settled:
            rec.final = alarms


def ids(rec: Record) -> None:
    """An alarm cannot have opened after its id was first seen, in any list or post."""
    seen = [(e, a) for e in rec.of("get") if e["path"] == "/v1/alarms" and e.get("status") == 200 for a in json.loads(e["body"])["alarms"]]
    seen += [(e, json.loads(e["body"])["alarm"]) for e in rec.of("hook")]
    first: dict[str, int] = {}
    for e, a in sorted(seen, key=lambda x: x[0]["r"]):
        since = first.setdefault(a["id"], e["r"])
        text = lambda: "%s was seen at %s, and at %s had opened at %s" % (a["id"], rec.clock(since), rec.clock(e["r"]), rec.clock(ms(a["opened"])))
        rec.must("P105", "an id is not used again", ms(a["opened"]) <= since + 3000, text)


def real(rec: Record) -> None:
    """What an alarm says is true."""
    on_alarms = [p for p in rec.of("post") if p["path"].startswith("/v1/alarms/") and p.get("status") == 200]
    for e, body in rec.lists("/v1/alarms"):
        sent = e["s"]
        for a in body["alarms"]:
            times = [ms(a[k]) for k in ("opened", "raised", "closed") if a[k]]
            rec.must(
                "P27",
                "an alarm is not dated in the future",
                max(times) <= e["r"] + 3000,
                lambda: "%s: %s %s" % (rec.at(e), a["id"], [rec.clock(t) for t in times]),
            )
            if a.get("late") and a["closed"]:
                rec.must("P47", "a late alarm stays open until it is acknowledged", a["acknowledgements"] or on_alarms, lambda: "%s: %s" % (rec.at(e), a["id"]))
            if a["kind"] == "silence" and "stopped reporting" in a["reason"] and not rec.jammed(a, e["r"]):
                rec.must(
                    "P48",
                    "sensors are not called stopped for an outage",
                    any(who.startswith(("sensor", "subregion", "radio")) for who in rec.faults) or rec.changes or rec.touched("storage 31", rec.start, sent),
                    lambda: "%s: %s %s" % (rec.at(e), a["id"], a["reason"]),
                )
            rec.must("P14", "no honest node is proven", set(a["proven"]) <= set(rec.truth.captured), lambda: "%s: %s" % (rec.at(e), a))
            rec.must(
                "P80",
                "no misbehaviour alarm without an attacker",
                a["kind"] != "misbehaviour" or all(map(rec.attacked, a["affected"])),
                lambda: "%s: %s %s" % (rec.at(e), a["id"], a["reason"]),
            )
            if a.get("peak") and not a["peak"].get("by_band"):
                true = rec.truth.read.get((a["peak"]["sensor"], ms(a["peak"]["time"])))
                rec.must("P48", "a peak is a true reading", true and true[1] == a["peak"]["value"], lambda: "%s: %s" % (rec.at(e), a["peak"]))


def faltered(rec: Record, a: Json, sent: float) -> bool:
    """Whether each node of an alarm was restarted ten times in ten minutes, and last within two minutes and 5 s (detection.md)."""

    def lately(n: int) -> bool:
        times = sorted(f.ended for f in rec.faults.get("storage %d" % n, ()) if f.what == "restart" and f.given < sent)
        return len(times) >= 10 and times[-1] - times[-10] <= 600000 and sent < times[-1] + 125000

    return a["kind"] == "node-down" and "keeps failing for a moment" in a["reason"] and bool(a["subregions"]) and all(map(lately, a["subregions"]))


def processes(rec: Record) -> None:
    """A process that is out, or has a wrong clock, has an alarm until its repair."""
    last = [body for path in ("/v1/alarms", "/v1/alarms?last=1m") for e, body in rec.lists(path) if e["s"] > rec.settled]
    closed = {a["id"] for body in last for a in body["alarms"] if a["closed"]}
    subregions = sorted({n for _, n in rec.truth.taken})
    for e, body in rec.lists("/v1/alarms"):
        alarms, c, sent = body["alarms"], e["c"], e["s"]
        opened = [a for a in alarms if not a["closed"]]
        calm = not rec.any_touched("control", sent - 30000, e["r"]) and not rec.changing(sent - 15000, e["r"])
        for n in subregions:
            out = rec.surely_out(n, sent - 12000, e["r"])
            if out and calm and out.flags.get("--from") != "radio":
                rec.must(
                    "P49", "node-down opens", any(a["kind"] == "node-down" and n in a["subregions"] for a in opened), lambda: "%s: storage %d" % (rec.at(e), n)
                )
        for who, faults in rec.faults.items():
            for f in faults:
                if (
                    who.startswith("control")
                    and who != "control %d" % c
                    and f.began + 10000 < sent
                    and e["r"] < f.ending
                    and not rec.touched("control %d" % c, sent - 20000, e["r"])
                ):
                    kind = (
                        "control-down"
                        if f.what in STOPS + ("pause",)
                        else "clock"
                        if f.what == "skew-clock" and abs(duration(f.flags.get("--offset") or f.flags["--stop"])) > 4000
                        else None
                    )
                    # A clock cannot be judged by a process that has just started, while its machine sleeps, or where storage is out or mostly wrong too.
                    if kind == "clock" and (
                        rec.touched(who, f.given, e["r"], ("restart",))
                        or ("--stop" in f.flags and rec.touched(who, sent - 10000, e["r"], ("pause",)))
                        or rec.any_touched("storage", f.given, e["r"], ("cut",))
                        or 2 * sum(rec.touched("storage %d" % m, f.given, e["r"], ("skew-clock",)) for m in subregions) > len(subregions)
                    ):
                        continue
                    if kind:
                        fresh = (
                            sum(rec.touched("control %d" % m, sent - 25000, e["r"]) for m in range(CONTROLS)) > 1
                            or rec.changing(sent - 10000, e["r"])
                            or 2 * sum(rec.touched("storage %d" % m, sent - 25000, e["r"]) for m in subregions) > len(subregions)
                        )
                        rec.must(
                            "P49" if kind != "clock" else "P28",
                            kind + " opens" + " (just after its twin's own start or cut)" * fresh,
                            any(a["kind"] == kind and who in a["processes"] for a in opened),
                            lambda: "%s: %s" % (rec.at(e), who),
                        )
        for a in alarms:
            for who in a["processes"] if a["kind"] == "control-down" and a["closed"] and ms(a["closed"]) > sent - 3000 else ():
                rec.must(
                    "P49",
                    "control-down closes only when the process is back",
                    not any(f.what in STOPS and f.began + 6000 < ms(a["closed"]) < f.ending for f in rec.faults.get(who, ())),
                    lambda: "%s: %s, %s" % (rec.at(e), a["id"], who),
                )
        if sent > rec.settled:
            stuck = [
                (a["id"], a["reason"])
                for a in opened
                if a["kind"] in ("node-down", "control-down", "clock")
                and not (a["subregions"] and all("storage %d" % n in rec.truth.captured for n in a["subregions"]))
                and not (faltered(rec, a, sent) and a["id"] in closed)
            ]
            rec.must("P49", "closes after the repair", not stuck, lambda: "%s: %s" % (rec.at(e), stuck))


def caused(rec: Record) -> None:
    """Sensors that a drill has drowned, segments that it has altered, and nodes that have withheld a reading have an alarm in the end."""
    for e, body in rec.lists("/v1/alarms"):
        alarms = body["alarms"]
        if e["s"] > rec.settled:
            for said in rec.said["drowned"]:
                rec.must(
                    "P50",
                    "drowned sensors raise an alarm",
                    any(
                        a["kind"] == "silence"
                        and said["subregion"] in a["affected"]
                        and not a["closed"]
                        and ms(a["opened"]) < said["s"] + 2 * rec.period + LAG + 3000
                        for a in alarms
                    ),
                    rec.at(e),
                )
            for n in rec.withheld:
                proven = any(a["kind"] == "misbehaviour" and "storage %d" % n in a["proven"] for a in alarms)
                rec.must("P98", "a proven cheat has an alarm", proven, "%s: storage %d" % (rec.at(e), n))
            for said in rec.said["altered"]:
                if said["segments"]:
                    rec.must(
                        "P36",
                        "an altered segment raises an alarm",
                        any(a["kind"] == "disk" and said["storage"] in a["affected"] for a in alarms),
                        "%s: storage %d" % (rec.at(e), said["storage"]),
                    )


def windows(rec: Record) -> None:
    """A list of the last minute has every alarm that is open."""
    opened = {}
    for e in rec.entries:
        if e["t"] != "get" or not e["path"].startswith("/v1/alarms") or e.get("status") != 200:
            continue
        body = json.loads(e["body"])
        if "?" not in e["path"]:
            opened[e["c"]] = (e["s"], [a["id"] for a in body["alarms"] if not a["closed"]])
        elif (
            e["path"].endswith("?last=1m")
            and e["c"] in opened
            and e["r"] - opened[e["c"]][0] < 2000
            and not body.get("unreachable")
            and not rec.any_touched("control", e["s"] - 3000, e["r"], STOPS)
        ):
            names = {name for a in body["alarms"] for name in [a["id"]] + a.get("includes", [])}
            rec.must(
                "P27",
                "the last minute's alarms include the open ones",
                names >= set(opened[e["c"]][1]),
                lambda: "%s lacks %s" % (rec.at(e), set(opened[e["c"]][1]) - names),
            )


def recent(rec: Record) -> None:
    """A list of the last minute has the closed alarms and the actions of that minute, if the same process has just listed them."""
    listed: dict[tuple[int, str], tuple[int, dict[str, int]]] = {}
    confirmed = {p["sent"]["request_id"]: p["r"] for p in rec.of("post") if p.get("status") == 200}
    for e in rec.of("get"):
        route, _, window = e["path"].partition("?")
        if route not in ("/v1/alarms", "/v1/actions") or window not in ("", "last=1m"):
            continue
        if e.get("status") != 200 or (body := json.loads(e["body"])).get("unreachable"):
            continue
        names = {name for a in body.get("alarms", []) for name in [a["id"], *a.get("includes", [])]} | {x.get("request_id") for x in body.get("actions", [])}
        if not window:
            dates = {a["id"]: ms(a["closed"]) for a in body.get("alarms", []) if a["closed"]}
            notes = {x["request_id"]: ms(x["at"]) for x in body.get("actions", []) if x["what"] == "note" and "request_id" in x}
            # A gateway may get each list from another replica, which need not have a note until that is confirmed.
            listed[e["c"], route] = e["s"], dates | {name: at for name, at in notes.items() if not rec.gateways or confirmed.get(name, INF) < e["r"]}
        elif (before := listed.get((e["c"], route))) and e["r"] - before[0] < 2000 and not rec.any_touched("control", e["s"] - 3000, e["r"], STOPS):
            lacking = [name for name, at in before[1].items() if e["r"] - 45000 < at < e["s"] and name not in names]
            rec.must("P27", "the last minute's list has what happened in it", not lacking, lambda: "%s lacks %s" % (rec.at(e), lacking))


def acknowledgements(rec: Record) -> None:
    """An alarm counts as acknowledged only if somebody was shown every subregion where it stands."""
    given = {p["sent"]["request_id"]: p["sent"].get("shown") for p in rec.of("post")}
    for e, body in rec.lists("/v1/alarms"):
        for a in body["alarms"]:
            if a["acknowledged"] and not a["closed"]:
                shown = [given.get(ack.get("request_id")) for ack in a["acknowledgements"]]
                if all(shown):
                    seen = {n for s in shown if s for n in s["affected"]}
                    rec.must(
                        "P54",
                        "an acknowledgement covers only what was shown",
                        set(a["subregions"]) <= seen,
                        lambda: "%s: %s is acknowledged in %s, but %s were shown" % (rec.at(e), a["id"], a["subregions"], sorted(seen)),
                    )


def cells(rec: Record) -> None:
    """A danger counts as acknowledged only if somebody was shown each of its cells at that level and step, or a graver one."""
    replies = [e for e in rec.of("get") if e["path"].partition("?")[0] == "/v1/alarms" and e.get("status") == 200]
    runs_by_asks: dict[str, list[Json]] = collections.defaultdict(list)
    for a in (a for e in replies for a in json.loads(e["body"])["alarms"] if "asks" in a):
        runs_by_asks[a["asks"]] += [run for run in a.get("cells", ()) if run not in runs_by_asks[a["asks"]]]
    asks_of = {p["sent"]["request_id"]: p["sent"].get("shown", {}).get("asks", "") for p in rec.of("post")}
    rank = lambda run: (run.get("level") == "action", run["step"])
    for e, body in rec.lists("/v1/alarms"):
        for a in (a for a in body["alarms"] if a["kind"] == "danger" and a["acknowledged"] and not a["closed"]):
            shown = [runs_by_asks[asks_of.get(ack.get("request_id"), "")] for ack in a["acknowledgements"]]
            for run in a.get("cells", ()) if all(shown) else ():
                as_grave = [x["km"] for runs in shown for x in runs if rank(x) >= rank(run)]
                ends = run["km"]["from"] + 0.01, run["km"]["to"] - 0.01
                holds = all(any(km["from"] <= end <= km["to"] for km in as_grave) for end in ends)
                rec.must("P54", "an acknowledgement covers only the cells that were shown", holds, lambda: "%s: %s has %s" % (rec.at(e), a["id"], run))
