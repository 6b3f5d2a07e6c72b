"""The rules for the answers that are kept with actions."""

import json

from common import Json
from judging.answer import answer
from judging.query import Query
from judging.record import Record
from judging.truth import ms

WITHIN = 10000


def kept(rec: Record) -> None:
    confirmed = {e["sent"]["request_id"]: e for e in rec.of("post") if e.get("status") == 200}
    fetched, first = list(rec.of("kept")), dict[str, Json]()
    for e in confirmed.values() if fetched else ():
        if e["path"].startswith("/v1/alarms/") or "keep" in e["sent"]:
            rec.must("P270", "an action names its answer", "kept" in json.loads(e["body"]), rec.at(e))
    for e in fetched:
        action = {k: v for k, v in e["action"].items() if k != "pending"}
        post = confirmed.get(action["request_id"])
        lost = any(said["s"] < e["r"] for said in rec.said["every-control-disk-lost"])
        sound = not rec.touched(rec.server(e["c"]), e["s"] - 30000, e["r"] + 500) and not rec.changing(e["s"], e["r"])
        file = json.loads(e["body"]) if e.get("status") == 200 else None
        if post and not rec.forgotten(post["r"], e["s"]) and (sound or e.get("status") == 404 or file and "levee-degraded" not in e["head"]):
            there = file and (lost or file["kept"]["state"] != "summary")
            rec.must("P270", "any process has a confirmed action's answer", there, lambda: "%s: %s" % (rec.at(e), e.get("body", "")[:500]))
        if not file:
            continue
        about = file["kept"]
        rec.must("P271", "it is that action's", file["action"] == action, rec.at(e))
        rec.must("P271", "it was taken at the time", 0 <= ms(about["taken"]) - ms(action["at"]) <= WITHIN, rec.at(e))
        rec.must("P274", "only a whole one reads as an answer", ("label" in file) == (about["state"] == "whole"), rec.at(e))
        if about["state"] != "whole":
            continue
        earlier = first.get(about["id"])
        if earlier and earlier["kept"].get("stand_in") == about.get("stand_in"):
            rec.must("P272", "it never changes", file == earlier, rec.at(e))
        else:
            first[about["id"]] = file
            true_at_the_time(rec, file, post["sent"] if post else {})


def true_at_the_time(rec: Record, file: Json, sent: Json) -> None:
    """Holds it to every rule for an answer that was asked for at its action's date, and received when it was taken."""
    about = file["kept"]
    then = dict(c=about["control"], path="/v1/readings?" + about["query"], s=ms(file["action"]["at"]), r=ms(about["taken"]))
    q = Query(then["path"])
    rec.counts["kept answers"] += 1
    rec.counts["kept answers that were not complete"] += file["label"] != "complete"
    rec.counts["kept answers by a stand-in"] += about.get("stand_in", False)
    place = set(sent["shown"]["affected"]) if "shown" in sent else Query("?subregions=" + sent.get("subregions", "")).subregions
    rec.must("P271", "it is about the action's place and time", q.p["to"] == file["action"]["at"] and (not place or place == q.subregions), rec.at(then))
    rec.must("P274", "a whole one has all that it counts", all(len(file[name]) == n for name, n in about["had"].items()), rec.at(then))
    answer(rec, then, q, file)
