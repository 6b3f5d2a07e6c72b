"""Shows that the checker can fail: each function spoils one true entry of a record, and names the promise that must then break."""

import base64
import collections
import json
from collections.abc import Callable, Iterator
from typing import Any

from common import INF, Json, millis, stamp
from judging import (
    actions,
    alarms,
    commands,
    console,
    danger,
    decisions,
    instruments,
    isolation,
    peaks,
    queries,
    readiness,
    recovery,
    resuming,
    streams,
    watches,
    webhook,
)
from judging.growth import beginnings
from judging.query import Query
from judging.record import LOST_TIME, Record
from judging.truth import Slot, within

Spoiled = list[Json] | None
Doctor = Callable[[Record], Spoiled]
Rules = Callable[[Record], None]
DOCTORS: list[tuple[Doctor, str | tuple[str, ...], Rules]] = []


def doctor(promise: str | tuple[str, ...], step: Rules) -> Callable[[Doctor], Doctor]:
    def register(function: Doctor) -> Doctor:
        DOCTORS.append((function, promise, step))
        return function

    return register


def replies(c: Record, path: str, label: str | None = None) -> Iterator[tuple[Json, Json]]:
    for e in reversed(c.entries):
        if (
            e["t"] == "get"
            and e["path"].partition("?")[0] == path
            and e.get("status") == 200
            and "csv" not in e["path"]
            and "require" not in e["path"]
            and label in (None, e["head"].get("levee-label"))
        ):
            yield e, json.loads(e["body"])


def whole_lists(c: Record, path: str) -> list[tuple[Json, Json]]:
    """The latest first. A list that claims nothing cannot be spoiled."""
    return list(c.lists(path))[::-1]


def edited(e: Json, body: Json) -> Json:
    head = dict(e["head"], **{"levee-label": body["label"], "levee-watermark": body["watermark"]}) if "label" in body else e["head"]
    return dict(e, body=json.dumps(body), head=head)


def stored_row(c: Record, e: Json, a: Json) -> Any:
    for r in a["readings"]:
        if r["time"] <= a["watermark"] and c.truth.stored((r["sensor"], millis(r["time"]))) < e["s"] and r["sensor"] not in c.orders and "km=" not in e["path"]:
            return r


def answers_with_a_row(c: Record, label: str = "complete") -> Iterator[tuple[Json, Json, Json]]:
    return ((e, a, stored_row(c, e, a)) for e, a in replies(c, "/v1/readings", label) if stored_row(c, e, a))


@doctor("P1", queries.answers)
def a_row_is_dropped(c: Record) -> Spoiled:
    for e, a, row in answers_with_a_row(c):
        a["readings"].remove(row)
        return [edited(e, a)]
    return None


@doctor("P2", queries.answers)
def a_value_is_changed(c: Record) -> Spoiled:
    for e, a, row in answers_with_a_row(c):
        row["value"] += 0.1
        return [edited(e, a)]
    return None


@doctor("P10", queries.answers)
def a_row_comes_twice(c: Record) -> Spoiled:
    for e, a, row in answers_with_a_row(c):
        a["readings"].append(row)
        return [edited(e, a)]
    return None


def as_gap(a: Json, row: Json, **more: Any) -> Json:
    a["readings"].remove(row)
    a["gaps"].append(dict({"from": row["time"]}, to=row["time"], sensor=row["sensor"], subregion=row["subregion"], cause="undetermined", **more))
    a["label"] = "gaps-explained"
    next(p for p in a["subregions"] if p["subregion"] == row["subregion"]).update(label="gaps-explained", reason="a gap")
    return a


@doctor("P4", queries.answers)
def a_stored_row_becomes_a_gap(c: Record) -> Spoiled:
    for e, a, row in answers_with_a_row(c):
        if e["s"] < c.restored:
            return [edited(e, as_gap(a, row))]
    return None


@doctor("P4", queries.answers)
def a_gap_outlasts_its_reading(c: Record) -> Spoiled:
    for e, a, row in answers_with_a_row(c) if not c.truth.captured else ():
        if e["s"] < c.restored:
            return [edited(e, dict(as_gap(a, row), readings=json.loads(e["body"])["readings"]))]
    return None


@doctor("P11", queries.answers)
def a_band_is_false(c: Record) -> Spoiled:
    for e, a, row in answers_with_a_row(c):
        return [edited(e, as_gap(a, row, band=[row["value"], row["value"] + 5]))]
    return None


@doctor("P5", queries.answers)
def a_gap_is_after_the_watermark(c: Record) -> Spoiled:
    for e, a, row in answers_with_a_row(c):
        a["watermark"] = stamp(millis(row["time"]) - 1)
        return [edited(e, as_gap(a, row))]
    return None


@doctor("P5", queries.answers)
def an_old_reading_is_pending(c: Record) -> Spoiled:
    for e, a, row in answers_with_a_row(c):
        return [edited(e, dict(a, pending=[dict(row, band=[None, None])]))]
    return None


@doctor("P15", queries.answers)
def an_added_subregion_hides_its_beginning(c: Record) -> Spoiled:
    for e, a in replies(c, "/v1/readings") if beginnings(c) else ():
        for p in a["subregions"]:
            if p["label"] != "unavailable" and "started" in p and millis(a["from"]) + 1 < millis(p.pop("started")) == beginnings(c).get(p["subregion"]):
                return [edited(e, a), *(settings for settings, _ in c.lists("/v1/settings"))]
    return None


@doctor("P26", queries.answers)
def the_watermark_is_old(c: Record) -> Spoiled:
    for e, a, _ in answers_with_a_row(c):
        return [edited(e, dict(a, watermark=stamp(e["s"] - 25000)))]
    return None


@doctor("P26", queries.answers)
def the_watermark_passes_a_gap(c: Record) -> Spoiled:
    for e, a in replies(c, "/v1/readings", "complete"):
        for row in a["readings"] if not c.any_touched("control", e["s"] - 5000, e["r"]) else ():
            if e["r"] - 17000 < millis(row["time"]) <= millis(a["watermark"]):
                return [edited(e, as_gap(a, row))]
    return None


def without_a_fresh_row(c: Record, chosen: Callable[[Slot], bool]) -> Spoiled:
    for e, a in replies(c, "/v1/readings") if not c.binding else ():
        q = Query(e["path"])
        for row in a["readings"] if a["label"] != "unavailable" and q.unbounded and not q.km and e["s"] < c.backup else ():
            key = row["sensor"], millis(row["time"])
            if row["time"] > a["watermark"] and chosen(key) and c.truth.acked.get(key, INF) < min(e["s"], c.revoked.get(key[0], INF)):
                return [edited(e, dict(a, readings=[x for x in a["readings"] if (x["sensor"], x["time"]) != (row["sensor"], row["time"])]))]
    return None


@doctor("P4", queries.answers)
def a_fresh_row_of_a_sensor_with_an_order_is_dropped(c: Record) -> Spoiled:
    return without_a_fresh_row(c, lambda key: key[0] in c.orders) if c.orders else None


@doctor("P4", queries.answers)
def a_fresh_slot_with_two_versions_is_dropped(c: Record) -> Spoiled:
    return without_a_fresh_row(c, lambda key: key in c.truth.invented) if c.truth.invented else None


@doctor("P4", queries.answers)
def a_dead_node_is_answered_for(c: Record) -> Spoiled:
    for e, a in replies(c, "/v1/readings", "unavailable"):
        for p in a["subregions"]:
            if c.surely_out(p["subregion"], e["s"], e["r"]):
                p["label"] = "gaps-explained"
                return [edited(e, a)]
    return None


@doctor(("P3", "P8", "P9", "P51", "P52"), queries.answers)
def a_gap_is_hidden(c: Record) -> Spoiled:
    for e, a in replies(c, "/v1/readings", "gaps-explained"):
        # Some must be where they truly were: the rules do not demand a silent slot next door.
        placed = sum(
            c.truth.read.get((g["sensor"], millis(g["from"])), (0, 0, None))[2] == g["subregion"] and "band" in g and not g.get("out_of_range")
            for g in a["gaps"][1:]
        )
        # Nor do they know of a slot from before a sensor's first reading.
        untaken = {n: set(c.untaken.get((Query(e["path"]).kind, n), ())) for n in {g["subregion"] for g in a["gaps"]}}
        dead = sum((millis(g["from"]), g["sensor"]) in untaken[g["subregion"]] for g in a["gaps"])
        if len(a["gaps"]) > 20 and (placed or dead > 20) and not c.changes and "km=" not in e["path"]:
            return [edited(e, dict(a, gaps=a["gaps"][:1]))]
    return None


@doctor(("P35", "P75"), queries.answers)
def a_complete_window_turns_into_gaps(c: Record) -> Spoiled:
    for e, a, row in answers_with_a_row(c):
        if "to=" in e["path"] and a["to"] <= a["watermark"] and not any(p["retired"] for p in a["subregions"]) and e["s"] < c.backup:
            return [e, dict(edited(e, as_gap(a, row)), s=e["r"] + 1, r=e["r"] + 2)]
    return None


@doctor("P1", streams.streams)
def a_stream_is_thinned(c: Record) -> Spoiled:
    for s in c.of("stream"):
        events = [e for e in c.of("event") if e["id"] == s["id"]][:400]
        if (
            "above=80" in s["path"]
            and sum(e["event"] == "label" and '"subregions":[]' in e["body"] for e in events) > 60
            and sum(e["event"] == "change" for e in events[:200]) > 30
            and any(e["event"] == "change" and json.loads(e["body"])["readings"] for e in events[:200])
        ):
            return [s] + [e for e in events if e["event"] != "change"]
    return None


@doctor("P57", actions.actions)
def an_action_is_forgotten(c: Record) -> Spoiled:
    for e, body in whole_lists(c, "/v1/actions"):
        notes = [
            x
            for x in body["actions"]
            if x["what"] == "note"
            and any(p.get("status") == 200 and p["sent"]["request_id"] == x.get("request_id") and p["r"] < min(c.backup, e["s"] - 15000) for p in c.of("post"))
        ]
        if notes and "?" not in e["path"]:
            body["actions"].remove(notes[0])
            return [edited(e, body)]
    return None


@doctor("P58", actions.actions)
def an_action_is_logged_twice(c: Record) -> Spoiled:
    for e, body in whole_lists(c, "/v1/actions"):
        if "?" not in e["path"]:
            return [edited(e, dict(body, actions=body["actions"] * 2))]
    return None


@doctor("P55", alarms.kept)
def an_alarm_is_forgotten(c: Record) -> Spoiled:
    for e, body in whole_lists(c, "/v1/alarms"):
        if body["alarms"] and e["r"] < c.settled and not c.any_touched("control", e["r"], e["r"] + 2000):
            return [e, dict(edited(e, dict(body, alarms=body["alarms"][1:])), s=e["r"] + 1, r=e["r"] + 2)]
    return None


@doctor("P54", alarms.cells)
def an_acknowledged_cell_rises_without_asking(c: Record) -> Spoiled:
    asks_of = {p["sent"]["request_id"]: p["sent"].get("shown", {}).get("asks") for p in c.of("post")}
    for e, body in whole_lists(c, "/v1/alarms"):
        for a in (a for a in body["alarms"] if a["kind"] == "danger" and a["acknowledged"] and not a["closed"] and a.get("cells")):
            if all(asks_of.get(ack.get("request_id")) == a["asks"] for ack in a["acknowledgements"]):
                risen = dict(a, asks="other", cells=[dict(run, level="action", step=run["step"] + 100) for run in a["cells"]])
                return [e, edited(e, dict(body, alarms=[risen]))]
    return None


@doctor("P46", danger.danger)
def a_flood_has_no_alarm(c: Record) -> Spoiled:
    if any(e["line"].startswith("rules apply") for e in c.of("command")):
        return None  # Such a drill looks for its alarms itself.
    if 2 * len(c.truth.acked) < len(c.truth.read):
        return None  # So does one that ends before most readings have their receipts.
    limit = min((x["above"] for _, body in c.lists("/v1/rules") for x in body["rules"] if "above" in x and not body["applied"]), default=80)
    flooded = collections.Counter(
        n for key, (kind, value, n, _) in c.truth.read.items() if kind == "pressure" and value > limit and c.truth.acked.get(key, INF) < c.settled - 10000
    )
    if max(flooded.values(), default=0) < 11:
        return None  # The default rules count 8, and the judge wants 3 to spare.
    rules = [x for _, body in whole_lists(c, "/v1/rules")[-1:] for x in body["rules"] if "above" in x]
    for e, body in whole_lists(c, "/v1/alarms"):
        if e["s"] > c.settled and "?" not in e["path"] and c.backup - c.start > 120000 and any(a["kind"] == "danger" for a in body["alarms"]):
            if min((x.get("count", 1) for x in rules), default=0) > 8 and not any(danger.owed(c, x, n, e["s"]) for x in rules for n in flooded):
                return None  # This drill's own rules count more, and its flood has yet to meet them with the judge's margin.
            return [edited(e, dict(body, alarms=[a for a in body["alarms"] if a["kind"] != "danger"]))]
    return None


@doctor("P62", actions.tokens)
def a_revoked_token_works(c: Record) -> Spoiled:
    confirmed = {p["path"] for p in c.of("post") if p.get("status") == 200}
    for e in reversed(c.of("token-use")):
        if e.get("status") == 401 and e["s"] > c.settled > 0 and c.restored == INF and "/v1/tokens/%s/revoke" % e["name"] in confirmed:
            return [dict(e, status=200, head={"levee-label": "complete"})]
    return None


@doctor("P70", webhook.webhook)
def an_event_is_altered(c: Record) -> Spoiled:
    for e in c.of("hook"):
        return [dict(e, body=e["body"].replace("Levee", "Levee "))]
    return None


@doctor("P20", queries.answers)
def an_arrow_stream_is_cut_off(c: Record) -> Spoiled:
    for e in reversed(c.of("arrow")):
        if e.get("status") == 200:
            return [dict(e, body=base64.b64encode(base64.b64decode(e["body"])[:-100]).decode())]
    return None


@doctor("P99", watches.watches)
def a_watch_prints_no_readings(c: Record) -> Spoiled:
    vouches = any(e["line"].startswith("label") and "unavailable" not in e["line"] and e["r"] > c.settled for e in c.of("printed"))
    if c.applied["P99"] and vouches and sum(e["line"].startswith("reading") for e in c.of("printed")) > 500:
        return c.of("watch") + c.of("watch-end") + [e for e in c.of("printed") if e["line"].startswith("label")]
    return None


@doctor("P100", console.console)
def the_console_freezes(c: Record) -> Spoiled:
    return [dict(e, shown=c.of("console")[0]["shown"]) for e in c.of("console")]


@doctor("P103", streams.fresh)
def fresh_readings_wait(c: Record) -> Spoiled:
    return [dict(e, r=max(e["r"], said["s"]) + 5000) for said in c.said["backlog"] for e in c.of("event")]


@doctor("P81", queries.answers)
def a_lying_sensor_is_left_out(c: Record) -> Spoiled:
    liars = {sensor for sensor, _ in c.truth.invented}
    for e, a in replies(c, "/v1/readings") if liars else ():
        if e["path"].startswith("/v1/readings?kind=pressure&gaps=all&from=") and a["label"] != "unavailable":
            return [edited(e, dict(a, **{k: [x for x in a[k] if x["sensor"] not in liars] for k in ("readings", "gaps")}))]
    return None


@doctor(("P1", "P4"), queries.answers)
def a_second_version_hides_a_stored_row(c: Record) -> Spoiled:
    for e, a in replies(c, "/v1/readings") if c.truth.invented else ():
        for row in a["readings"] if "km=" not in e["path"] and a["label"] != "unavailable" else ():
            key = row["sensor"], millis(row["time"])
            if key in c.truth.invented and key not in c.second_rows and c.truth.acked.get(key, INF) < e["s"] and row["time"] <= a["watermark"]:
                return [edited(e, as_gap(a, row))]
    return None


@doctor("P21", queries.answers)
def a_mean_is_changed(c: Record) -> Spoiled:
    for e, a in replies(c, "/v1/series") if not c.orders and not c.truth.invented else ():
        for step in (step for p in a["subregions"] for step in p["steps"] if step["label"] == "complete" and step["count"]):
            step["mean"] += 0.03
            return [edited(e, a)]
    return None


@doctor("P21", queries.answers)
def an_overview_hides_its_peak(c: Record) -> Spoiled:
    for e, a in replies(c, "/v1/overview"):
        for p in a["subregions"] if "km=" not in e["path"] and "sensors=" not in e["path"] and a["to"] <= a["watermark"] else ():
            if p["label"] == "complete" and p["readings"] and not c.orders and not c.truth.invented:
                p["highest"] -= 0.1
                return [edited(e, a)]
    return None


@doctor("P133", queries.answers)
def a_series_hides_its_retired_sensors(c: Record) -> Spoiled:
    spoiled = [edited(e, dict(a, subregions=[dict(p, retired=0) for p in a["subregions"]])) for e, a in replies(c, "/v1/series")]
    return spoiled if c.applied["P133"] else None


@doctor("P140", queries.answers)
def a_lost_time_is_complete(c: Record) -> Spoiled:
    for e, a in replies(c, "/v1/overview") if c.backup_ended < INF else ():
        if e["s"] > c.settled - 15000 and millis(a["watermark"]) > c.restored and a["subregions"]:
            saved = int(c.saved_until(a["subregions"][0]["subregion"]))
            window = {"from": stamp(saved), "to": stamp(saved + 1), "label": "complete"}
            return [edited(dict(e, path="/v1/overview?kind=pressure&sensors=1"), dict(a, **window, subregions=[dict(a["subregions"][0], label="complete")]))]
    return None


@doctor("P78", queries.answers)
def the_time_before_a_backup_is_called_lost(c: Record) -> Spoiled:
    for e, a in replies(c, "/v1/readings") if c.restored < INF else ():
        if e["s"] > c.restored and millis(a["to"]) < c.backup and a["subregions"]:
            a["subregions"][0].update(label="unavailable", reason=LOST_TIME)
            return [edited(e, dict(a, label="unavailable"))]
    return None


@doctor("P78", queries.answers)
def the_time_after_a_restore_is_called_lost(c: Record) -> Spoiled:
    served = min((e for e in c.of("get") if e["s"] > c.restored and e.get("status") == 200), key=lambda e: e["r"], default=None)
    for e, a in replies(c, "/v1/readings") if served else ():
        if served and min(millis(a["from"]), e["s"]) > served["r"] and a["subregions"]:
            a["subregions"][0].update(label="unavailable", reason=LOST_TIME)
            return [served, edited(e, dict(a, label="unavailable"))]
    return None


@doctor("P141", actions.tokens)
def a_revoked_token_is_served_after_an_absence(c: Record) -> Spoiled:
    served = [dict(e, status=200, head={"levee-label": "unavailable"}) for e in c.of("token-use")]
    return served if c.applied["P141"] else None


def with_one_version(c: Record, route: str, invented: bool) -> Spoiled:
    """An answer that has both versions of a slot, and then a `complete` series or overview of that instant which has one."""
    for e, a in replies(c, "/v1/readings") if c.truth.invented else ():
        for (sensor, time), rows in collections.Counter((r["sensor"], r["time"]) for r in a["readings"]).items():
            key = sensor, millis(time)
            kind, value, n, _ = c.truth.read[key]
            if rows == 2 and time <= a["watermark"] and len(within(c.truth.taken[kind, n], key[1] - 1, key[1])) == 1:
                value, window = c.truth.invented[key] if invented else value, {"from": stamp(key[1] - 1), "to": time, "label": "complete"}
                figures = dict(window, lowest=value, highest=value)
                counts = dict(readings=1, expected=1, delivered=1, witnessed_only=0, silent=0)
                part = dict(figures, **counts, subregion=n, retired=0, steps=[dict(figures, count=1, mean=value)])
                later = dict(e, path=f"{route}?kind={kind}&subregions={n}", s=e["r"] + 1, r=e["r"] + 2)
                return [e, edited(later, dict(window, watermark=a["watermark"], subregions=[part]))]
    return None


@doctor("P21", queries.answers)
def a_step_has_only_the_invented_version(c: Record) -> Spoiled:
    return with_one_version(c, "/v1/series", invented=True)


@doctor("P21", queries.answers)
def an_overview_has_only_the_invented_version(c: Record) -> Spoiled:
    return with_one_version(c, "/v1/overview", invented=True)


@doctor("P21", queries.answers)
def a_step_has_only_the_true_version(c: Record) -> Spoiled:
    return with_one_version(c, "/v1/series", invented=False)


@doctor("P97", isolation.blame)
def a_jam_is_made_larger(c: Record) -> Spoiled:
    for e, body in whole_lists(c, "/v1/alarms") if c.said["jammed"] and not any(c.untaken.values()) else ():
        if any("stopped reporting" in a["reason"] for a in body["alarms"]):
            return [dict(e, body=e["body"].replace("At least ", "At least 10"))]
    return None


@doctor("P105", alarms.ids)
def an_id_is_used_again(c: Record) -> Spoiled:
    for e, body in whole_lists(c, "/v1/alarms"):
        if body["alarms"]:
            return [e, dict(edited(e, dict(body, alarms=[dict(body["alarms"][0], opened=stamp(e["r"] + 9000))])), s=e["r"] + 10000, r=e["r"] + 10001)]
    return None


def without_events(c: Record, *events: str) -> list[Json]:
    return [e for e, _ in c.lists("/v1/alarms")] + [e for e in c.of("hook") if json.loads(e["body"])["event"] not in events]


@doctor("P113", webhook.endings)
def no_end_is_announced(c: Record) -> Spoiled:
    """Each end becomes another event, since it may be all that announces its alarm."""
    unended = [dict(e, body=json.dumps(dict(json.loads(e["body"]), event="eased"))) for e in c.of("hook") if json.loads(e["body"])["event"] == "closed"]
    return without_events(c, "closed") + unended if c.uses["an announced alarm ends with closed"] else None


@doctor("P144", webhook.lists)
def a_list_leaves_out_an_open_alarm(c: Record) -> Spoiled:
    for e in c.of("hook"):
        notice = json.loads(e["body"])
        for shown, body in c.lists("/v1/alarms") if "open_alarms" in notice and e["status"] == 200 else ():
            emptied = dict(notice["open_alarms"], ids=[])
            if e["r"] < shown["s"] < e["r"] + 10000 and any(not a["closed"] and webhook.ends(emptied, a) for a in body["alarms"]):
                return [dict(e, body=json.dumps(dict(notice, open_alarms=emptied))), shown]
    return None


@doctor("P131", webhook.retold)
def no_alarm_is_told_again(c: Record) -> Spoiled:
    return without_events(c, "opened") if c.applied["P131"] else None


@doctor("P115", isolation.doubts)
def a_list_hides_its_doubts(c: Record) -> Spoiled:
    doubted = c.uses["a list names a subregion with a replica and its node out"] > 10
    return [edited(e, dict(body, unreachable=[])) for e, body in replies(c, "/v1/alarms")] if doubted else None


@doctor("P115", isolation.marks_end)
def a_list_stays_marked(c: Record) -> Spoiled:
    return [dict(e, head=e["head"] | {"levee-degraded": "doctored"}) for e, _ in whole_lists(c, "/v1/alarms") if e["s"] > c.settled]


@doctor("P115", actions.partial_lists)
def a_list_lacks_more_than_it_names(c: Record) -> Spoiled:
    notes = [p["r"] for p in c.of("post") if p["path"] == "/v1/notes" and p.get("status") == 200 and p["sent"].get("subregions", "") in ("1", "2", "3")]
    first = min(notes, default=INF)
    return [edited(e, dict(body, actions=[], unreachable=[0])) for e, body in whole_lists(c, "/v1/actions")[:1] if first < min(c.backup, e["s"])]


@doctor("P116", actions.tokens)
def a_good_token_is_called_wrong(c: Record) -> Spoiled:
    return [dict(e, status=401, body="") for e in c.of("token-use")] if c.applied["P116"] else None


@doctor("P117", isolation.doubts)
def a_proxy_is_sent_on_in_vain(c: Record) -> Spoiled:
    return [dict(e, status=503) for e in c.of("get") if e["path"].startswith("/v1/readings?")] if c.applied["P117"] else None


@doctor("P128", commands.report)
def the_report_names_no_break(c: Record) -> Spoiled:
    return [dict(e, body="") for e in c.of("report")] if c.applied["P128"] else None


def history_is_lost(promise: str) -> Doctor:
    """Empties the last answers of a drill whose faults let a promise about recovery be judged."""

    def spoil(c: Record) -> Spoiled:
        if not c.applied[promise] or promise == "P63" and not any(c.truth.acked.get((s, t)) for s in c.orders for t in c.truth.by_sensor[s]):
            return None
        if promise == "P81" and not any(c.truth.read.get(key, ("", 0))[0] == "pressure" and c.truth.read[key][1] > 80 for key in c.truth.attacked):
            return None
        return [edited(w.entry, dict(json.loads(w.entry["body"]), readings=[], gaps=[])) for w in recovery.wholes(c)]

    spoil.__name__ = "history_is_lost_for_" + promise
    return spoil


for recovered in ("P32", "P33", "P39", "P63", "P66", "P78", "P81", "P93"):
    doctor(recovered, recovery.readings)(history_is_lost(recovered))


def parts_are_unavailable(promise: str) -> Doctor:
    def spoil(c: Record) -> Spoiled:
        if c.counts.get("parts held to " + promise, 0) < 500:
            return None  # Too short a time to outlast the rule's patience.
        return [
            edited(e, dict(a, subregions=[dict(p, label="unavailable", reason="doctored") for p in a["subregions"]], readings=[], gaps=[]))
            for e, a in reversed(list(replies(c, "/v1/readings")))
        ]

    spoil.__name__ = "parts_are_unavailable_for_" + promise
    return spoil


for left_alone in ("P18", "P29"):
    doctor(left_alone, isolation.failures)(parts_are_unavailable(left_alone))


@doctor("P19", isolation.failures)
def a_list_hides_a_dead_shard(c: Record) -> Spoiled:
    for e, body in replies(c, "/v1/alarms"):
        if "?" not in e["path"] and isolation.dead_shards(c, e["s"], e["r"]):
            return [edited(e, dict(body, unreachable=[]))]
    return None


def kept_answer_is(name: str, promise: str | tuple[str, ...], change: Callable[[Json], Json], after_the_true_one: bool = False) -> None:
    def spoil(c: Record) -> Spoiled:
        for e in c.of("kept"):
            if e.get("status") == 200 and (file := json.loads(e["body"])).get("label") == "complete" and file["readings"]:
                return [e] * after_the_true_one + [dict(e, body=json.dumps(file | change(file)))]
        return None

    spoil.__name__ = "a_kept_answer_is_" + name
    doctor(promise, decisions.kept)(spoil)


kept_answer_is("swapped", "P271", lambda f: {"action": f["action"] | {"subject": "another"}})
kept_answer_is("late", "P271", lambda f: {"kept": f["kept"] | {"taken": stamp(millis(f["kept"]["taken"]) + 60000)}})
kept_answer_is("renewed", "P272", lambda f: {"readings": f["readings"][1:]}, after_the_true_one=True)
kept_answer_is("cut_unsaid", "P274", lambda f: {"readings": f["readings"][1:]})
kept_answer_is("untrue", "P2", lambda f: {"readings": [row | {"value": row["value"] + 1} for row in f["readings"]]})


@doctor("P281", resuming.resuming)
def a_resumed_stream_sends_nothing_late(c: Record) -> Spoiled:
    if not c.counts.get("late readings of resumed streams, new") or c.said["may-miss"]:
        return None
    return c.of("resume") + [dict(e, body=json.dumps(dict(json.loads(e["body"]), late={}))) for e in c.of("event")]


@doctor("P282", resuming.resuming)
def a_stream_always_says_missed(c: Record) -> Spoiled:
    """Only once its drill allows some."""
    since = min((e["s"] for e in c.said["may-miss"]), default=INF)
    everything = lambda e: {"subregions": [4], "from": stamp(c.start), "to": stamp(e["r"])}
    spoil = lambda e: dict(e, body=json.dumps(dict(json.loads(e["body"]), missed=everything(e)))) if e["event"] == "label" and e["r"] > since else e
    return c.of("resume") + list(map(spoil, c.of("event"))) if since < INF else None


@doctor("P41", readiness.readiness)
def every_replica_stands_back(c: Record) -> Spoiled:
    return [dict(e, status=503, body="short of CPU") for e in c.of("get") if e["path"] == "/readyz" and readiness.confined(c, e)]


@doctor("P860", instruments.instruments)
def a_confirmed_post_becomes_a_gap(c: Record) -> Spoiled:
    for e, a in replies(c, "/v1/instruments/readings"):
        for p in (p for p in a["instruments"] if p["label"] == "complete" and len(p["readings"]) > 10):
            lost = p["readings"].pop(0)["time"]
            p.update(label="gaps-explained", missing=1, gaps=[{"from": lost, "to": lost, "cause": "not-posted"}])
            return [*c.of("gauge-post"), dict(e, body=json.dumps(a))]
    return None


@doctor("P862", instruments.instruments)
def a_gauge_hides_its_gaps(c: Record) -> Spoiled:
    for e, a in replies(c, "/v1/instruments/readings"):
        for p in (p for p in a["instruments"] if p["label"] == "gaps-explained"):
            p.update(label="complete", missing=0, gaps=[])
            return [*c.of("gauge-post"), dict(e, body=json.dumps(a))]
    return None


@doctor("P810", peaks.peaks)
def a_peak_is_left_out(c: Record) -> Spoiled:
    for e, a in replies(c, "/v1/peaks"):
        for p in (p for p in a["places"] if p["label"] == "complete" and p["peak"]):
            if c.truth.acked.get((p["peak"]["sensor"], millis(p["peak"]["time"])), INF) < e["s"]:
                p["peak"] = None
                return [edited(e, a)]
    return None


def unnoticed(c: Record, scenario: str) -> list[str]:
    """Returns the names of the doctored records in which the checker found nothing."""
    first: dict[str, Json] = {}
    for e, _ in c.lists("/v1/rules"):  # A degraded list of rules claims nothing, so a whole one comes first.
        first.setdefault(e["path"], e)
    for e in c.of("get"):
        if e["path"] in ("/v1/status", "/v1/rules", "/v1/webhook/secret") and e.get("status") == 200:
            first.setdefault(e["path"], e)
    frame = list(first.values()) + [e for e in c.entries if e["t"] in ("up", "down", "command", "say", "post")]
    missed, tried = [], 0
    for function, promises, step in DOCTORS:
        wanted = {promises} if isinstance(promises, str) else set(promises)
        entries = function(c) if not c.binding or wanted <= set(c.binding) else None
        if entries:
            tried += 1
            spoiled = Record(frame + entries, c.truth, scenario)
            step(spoiled)
            if not {promise for promise, _ in spoiled.breaches} & wanted:
                missed.append(function.__name__)
    print("The checker noticed %d of %d doctored records." % (tried - len(missed), tried))
    return missed
