"""The rules for the operator log, and for the tokens and danger rules that it records."""

import collections
import json
from typing import Any

from common import INF, Json
from judging.record import Record
from judging.truth import ms


def actions(rec: Record) -> None:
    confirmed: dict[Any, Json] = {}
    seen: dict[int, dict[Any, int]] = collections.defaultdict(dict)
    of_request: dict[str, list[Json]] = collections.defaultdict(list)
    for e in rec.of("post"):
        of_request[e["sent"]["request_id"]].append(e)
    for e in rec.of("post"):
        rec.counts["actions tried"] += 1
        rec.must("P84", "an action is no server error", e.get("status") != 500, lambda: "%s: %s" % (rec.at(e), e["body"][:200]))
        if e.get("status") == 200:
            rec.counts["actions confirmed"] += 1
            # The fault `cut` spares the calls between the APIs, by which tokens and rules spread and other shards are asked.
            rec.must(
                "P65",
                "a process that is cut off confirms no note or order",
                rec.sharded
                or "revision" in e["body"]
                or "/tokens/" in e["path"]
                or not any(
                    f.what == "cut" and f.flags.get("--from", "all") == "all" and f.began < e["s"] and e["r"] < f.ending
                    for f in rec.faults.get(rec.server(e["c"]), ())
                ),
                rec.at(e),
            )
            body, words = json.loads(e["body"]), e["path"].split("/")
            first = min(p["s"] for p in of_request[e["sent"]["request_id"]])
            at = body.get("at") or (body.get("applied") or {}).get("at") or words[2] == "tokens" and body.get("added")
            if at and body.get("request_id", e["sent"]["request_id"]) == e["sent"]["request_id"]:
                rec.must(
                    "P27",
                    "an action is dated when it was given",
                    first - 3000 <= ms(at) <= e["r"] + 3000,
                    lambda: "%s is dated %s" % (rec.at(e), rec.clock(ms(at))),
                )
            if words[2] in ("notes", "alarms") or words[-1] in ("retire", "enroll"):
                confirmed[body.get("request_id") or e["sent"]["request_id"]] = e
            elif words[2] == "tokens":
                confirmed[("add-token", e["sent"]["name"]) if words[3] == "add" else ("revoke-token", words[3])] = e
    for e, body in rec.lists("/v1/actions"):
        ids = collections.Counter(x["request_id"] for x in body["actions"] if x.get("request_id") and "token" not in x["what"])
        rec.must("P58", "logged once", max(ids.values(), default=1) == 1, lambda: "%s: %s" % (rec.at(e), ids.most_common(1)))
        ids.update((x["what"], x["subject"].split()[-1]) for x in body["actions"] if "token" in x["what"])
        times = [x["at"] for x in body["actions"]]
        rec.must("P59", "oldest first", times == sorted(times), rec.at(e))
        lacking = [(k, p) for k, p in confirmed.items() if p["r"] < e["s"] and k not in ids and not rec.forgotten(p["r"], e["s"])]
        had = [(k, p) for k, p in lacking if seen[e["c"]].get(k, INF) < e["s"] or p["c"] == e["c"]]
        tell = lambda found: (
            "%s lacks %d, such as %s %s, confirmed by control %d %d ms before"
            % (rec.at(e), len(found), found[0][1]["path"], found[0][0], found[0][1]["c"], e["s"] - found[0][1]["r"])
        )
        rec.must("P57", "a process forgets no action", not had, lambda: tell(had))
        others = [x for x in lacking if x not in had]
        rec.must("P57", "a whole list has every action that was confirmed before", not others, lambda: tell(others))
        marked = [x["request_id"] for x in body["actions"] if x.get("pending") and x.get("request_id") in confirmed]
        stale = [(k, confirmed[k]) for k in marked if e["s"] - confirmed[k]["r"] > 15000 and len(of_request[k]) == 1]
        rec.must("P57", "a confirmed action is not pending", not stale, lambda: "%s marks %s" % (rec.at(e), stale[0][0]))
        for k in ids:
            seen[e["c"]].setdefault(k, e["r"])


def partial_lists(rec: Record) -> None:
    """A list that names some subregions in `unreachable`, and has no other mark, still has the notes about the rest."""
    notes = [p for p in rec.of("post") if p["path"] == "/v1/notes" and p.get("status") == 200 and p["sent"].get("subregions", "").isdigit()]
    for e in rec.of("get"):
        if e["path"] == "/v1/actions" and e.get("status") == 200 and "levee-degraded" not in e["head"] and (body := json.loads(e["body"])).get("unreachable"):
            due = [p["sent"] for p in notes if p["r"] < e["s"] and not rec.forgotten(p["r"], e["s"])]
            lacking = {x["request_id"] for x in due if int(x["subregions"]) not in body["unreachable"]} - {x.get("request_id") for x in body["actions"]}
            rec.must("P115", "a list lacks only what it names", not lacking, lambda: "%s names %s, and lacks %s" % (rec.at(e), body["unreachable"], lacking))


def missed_while_away(rec: Record, change: Json, e: Json) -> bool:
    """Whether a process has since lost its disk, or did not run during a change which every storage node could then get."""
    who = rec.server(e["c"])
    if any(f.what == "wipe" and change["r"] < f.given and f.ending < e["s"] for f in rec.faults.get(who, ())):
        return True
    return rec.stopped(who, change["s"], change["r"]) and not rec.any_touched("storage", change["s"] - 5000, change["r"] + 5000)


def tokens(rec: Record) -> None:
    added, revoked = {}, {}
    tried: dict[str, int] = {}
    for e in rec.of("post"):
        words = e["path"].split("/")
        if words[2:] == ["tokens", "add"] and e.get("status") == 200:
            added[e["sent"]["name"]] = e
        elif words[2] == "tokens" and words[-1] == "revoke":
            tried.setdefault(words[3], e["s"])
            if e.get("status") == 200:
                revoked[words[3]] = e
    # A new root ends every token, also one that is added while its command runs.
    for began, ended in rec.new_roots[:1]:
        tried |= {name: min(tried.get(name, began), began) for name, e in added.items() if e["s"] < ended}

    def told(change: Json, e: Json) -> bool:
        """Whether the process was told, or has since shown, by an available answer, that it reaches other processes."""
        return (
            e["c"] not in (json.loads(change["body"]).get("unreached_controls") or ())
            or e["s"] - change["r"] > 15000
            and not rec.isolated(e["c"], e["s"] - 15000, e["r"])
        )

    for e in rec.of("token-use"):
        name, status = e["name"], e.get("status")
        if name in revoked and revoked[name]["r"] < e["s"] and not rec.forgotten(revoked[name]["r"], e["s"]):
            alone = e.get("head", {}).get("levee-label") == "unavailable"
            rec.must(
                "P62",
                "a revoked token is refused",
                status != 200 or alone or not told(revoked[name], e),
                lambda: "%s: %s, revoked %d ms before, got %s" % (rec.at(e), name, e["s"] - revoked[name]["r"], e["head"].get("levee-label")),
            )
            if missed_while_away(rec, revoked[name], e):
                text = lambda: "%s: %s, revoked %d ms before" % (rec.at(e), name, e["s"] - revoked[name]["r"])
                rec.must("P141", "a process that was away, or has a new disk, serves no revoked token", status != 200, text)
        elif added[name]["r"] < e["s"] and e["r"] < tried.get(name, INF) and not rec.forgotten(added[name]["r"], e["s"]):
            rec.must(
                "P62",
                "a confirmed token is not called wrong",
                status != 401 or not told(added[name], e) or rec.touched(rec.server(e["c"]), added[name]["s"], e["r"], ("cut",)),
                lambda: "%s: %s, added %d ms before: %s" % (rec.at(e), name, e["s"] - added[name]["r"], e["body"][:200].strip()),
            )
            if rec.touched(rec.server(e["c"]), e["s"] - 15000, e["r"], ("restart", "cut")):
                if set(json.loads(added[name]["body"]).get("unreached_controls") or ()) <= {e["c"]}:  # So every other process knows the token.
                    text = lambda: "%s: %s, added %d ms before" % (rec.at(e), name, e["s"] - added[name]["r"])
                    rec.must("P116", "a process that is new or cut off calls no good token wrong", status != 401, text)
    for s, last in rec.stream_lives:
        change = revoked.get(s["name"])
        if change and s["c"] not in (json.loads(change["body"]).get("unreached_controls") or ()):
            rec.must("P62", "a revoked token's stream ends", last < change["r"] + 1500, lambda: "%s went on for %d ms" % (rec.at(s), last - change["r"]))
    applied = [e for e in rec.of("post") if e["path"] == "/v1/rules/apply" and e.get("status") == 200]
    # Rules that storage has yet to take are in force too, though not confirmed.
    ids = {p["sent"]["request_id"] for p in applied}
    unstored = [e for e in rec.of("post") if e["path"] == "/v1/rules/apply" and "urn:levee:unstored" in e.get("body", "")]
    in_force = sorted(applied + [e for e in unstored if e["sent"]["request_id"] not in ids], key=lambda p: p["r"])
    for e, body in rec.lists("/v1/rules"):
        before = [p for p in applied if p["r"] < e["s"] and not rec.forgotten(p["r"], e["s"])]
        if before and told(before[-1], e) and before[-1] is [p for p in applied if p["s"] < e["r"]][-1]:
            allowed = [[x["name"] for x in p["sent"]["rules"]] for p in in_force if before[-1]["r"] <= p["r"] and p["s"] < e["r"]]
            rec.must("P62", "confirmed rules are in force", [x["name"] for x in body["rules"]] in allowed, rec.at(e))
    for e in rec.of("denied"):
        rec.must("P61", "refused", e.get("status") == e["want"], "%s: %s" % (rec.at(e), e.get("status")))
    for e in rec.of("bad"):
        rec.must(
            "P84",
            "a bad query gets 400",
            e.get("status") == 400 and "problem" in e["head"]["content-type"],
            "%s: %s %s" % (rec.at(e), e.get("status"), e.get("head", {}).get("levee-label")),
        )
