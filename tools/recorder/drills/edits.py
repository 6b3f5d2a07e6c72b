"""Drills in which danger rules are edited, and requests are repeated."""

import collections
import hashlib
import json

from common import Json, now, stamp
from drills.kit import drill, open_alarms, scenario, sensors_in, stays
from drills.orders import apply_rules
from drills.split import act
from recording.run import Run


def rule_names(r: Run, replica: int) -> list[str]:
    return [x["name"] for x in r.read(replica, "/v1/rules").get("rules", [])]


def across_a_border(r: Run) -> None:
    """Applies a rule whose count neither side of the boil meets alone."""
    rows = r.read(0, "/v1/readings", kind="pressure", above=130, subregions="3-4", **{"from": stamp(now() - 70000), "to": stamp(now() - 10000)})["readings"]
    sides = collections.Counter(row["subregion"] for row in rows)
    count = max(sides.values()) + min(sides.values()) // 2
    r.expect("drill", "the boil lies on both sides", len(sides) == 2 and min(sides.values()) >= 6, sides)
    apply_rules(r, "danger: [{name: wet, above: 80, share: 0.4, count: 15, over: 40s}, {name: boil, above: 130, count: %d, over: 1m, within: 100}]\n" % count)
    for c in r.ports:
        found = r.until(lambda: [a for n in (3, 4) for a in open_alarms(r, "danger", n, c) if "boil" in a["rules"]], 30)
        r.expect("P107", "a rule with `within` is judged across a border", found, f"control {c}: a count of {count}, and {dict(sides)}")


@drill("""extends: calm
layout: {subregions: 5, sensors: 120, length: 250}
mobility: {min_speed: 0, max_speed: 0}
danger: [{name: wet, above: 80, share: 0.4, count: 15, over: 40s}]
values:
  floods: [{subregions: 0, at: 10s, rise: 5s, for: 60s, share: 0.9}]
  boils: [{km: 1.0, width: 70, lift: 120, at: 5s}]
""")
def edited_rules(r: Run) -> None:
    """A flood drowns its sensors. Its rule is renamed, gives its name to another, and is taken away. A boil lies on a border."""
    r.until(lambda: open_alarms(r, "danger", 0), 70)
    r.at(60)
    r.fault("kill subregion 0 --share 0.7")
    r.at(90)
    across_a_border(r)
    r.at(130)
    for how, rules in {
        "renamed": "{name: damp, above: 80, share: 0.4, count: 15, over: 40s}",
        "replaced": "{name: damp, kind: moisture, above: 99, count: 50}, {name: deep, above: 85, share: 0.4, count: 15}",
        "taken away": "{name: high, above: 82, share: 0.5, count: 20, subregions: 0-3}",
    }.items():
        apply_rules(r, "danger: [%s]\n" % rules)
        r.expect("P107", "an edit ends no alarm whose sensors have drowned", stays(r, lambda c: open_alarms(r, "danger", 0, c), 42), how)
    r.levee("rules")
    r.expect("P109", "a subregion with no rule is named", r.read(1, "/v1/rules").get("unwatched") == [4] and "subregion 4" in r.said, r.said)
    refused = apply_rules(r, "danger: [{name: wet, above: 80}, {name: wet, above: 95, level: action}]\n", may_refuse=True)
    r.expect("P109", "a rule that would be in force nowhere is refused", refused and rule_names(r, 0) == ["high"], r.said)
    r.finish(15)


@drill("""extends: calm
layout: {subregions: 4, sensors: 100, length: 250}
danger: [{name: wet, above: 80, share: 0.4, count: 15, over: 40s}]
values: {floods: [{subregions: 1, at: 10s, rise: 5s, share: 0.9}]}
""")
def reminded(r: Run) -> None:
    """A flood stands. It is acknowledged, reminds once the setting is short, outlasts its rule, and is cleared."""

    def asking(c: int = 0) -> list[Json]:
        return [a for a in open_alarms(r, "danger", 1, c) if not a["acknowledged"]]

    def answer(verb: str) -> None:
        for a in open_alarms(r, "danger", 1):
            r.post(f"/v1/alarms/{a['id']}/{verb}", shown={"raised": a["raised"], "affected": a["affected"]})
        r.sleep(3)

    r.acking = False
    r.at(110)
    answer("ack")
    r.expect("P106", "a steady danger asks nothing", stays(r, lambda c: not asking(c), 60), asking())
    r.levee("settings set remind=1m")
    r.whole()
    for _ in range(2):
        r.expect("P106", "a danger that stands reminds, and says so", r.until(lambda: [a for a in asking() if "reminder" in a["why"]], 70), asking())
        answer("ack")
    r.post("/v1/rules/apply", rules=[dict(name="wet", above=250)])
    r.expect("P107", "a loosened rule ends no alarm", stays(r, lambda c: open_alarms(r, "danger", 1, c), 60))
    answer("clear")
    r.expect("P107", "once it is cleared it stays closed", stays(r, lambda c: not open_alarms(r, "danger", 1, c), 45), open_alarms(r, "danger", 1))
    r.finish(15)


@drill("""extends: storm
layout: {subregions: 7, sensors: 60, length: 300}
danger: [{name: blind, above: 250}]
values: {floods: [{subregions: 5, at: 70s, rise: 5s, for: 40s, share: 0.8}]}
""")
def rejudged(r: Run) -> None:
    """One part of the network takes new rules and fails. The other returns, and sees a flood pass under the old ones. Then each part is given rules."""

    def apply(replica: int, name: str) -> None:
        entry = act(r, replica, None, "/v1/rules/apply", rules=[dict(name=name, above=80, share=0.3, count=10, over="40s")])
        r.expect("drill", "a part of the network takes rules", entry.get("status") == 200, entry)

    def west_and_then_east(*names: str) -> None:
        r.fault("kill control 1", "kill storage 3-6")
        for name in names:
            apply(0, name)
        r.fault("kill control 0", "kill storage 0-2", "restart storage 3-6", "restart control 1")

    r.at(30)
    r.operating = False
    r.sleep(5)
    r.named.clear()
    west_and_then_east("wet")
    r.at(190)
    r.expect("drill", "the flood has passed under the old rules", rule_names(r, 1) == ["blind"] and not open_alarms(r, "danger", 5, 1))
    r.fault("restart storage 0-2", "restart control 0")
    r.whole()
    for c in r.ports:
        r.expect("P108", "readings are judged again by the rules of their time", r.until(lambda: open_alarms(r, "danger", 5, c), 40), f"control {c}")
    west_and_then_east("first", "second", "third")
    r.sleep(25)
    apply(1, "latest")
    r.fault("restart storage 0-2", "restart control 0")
    r.whole()
    for c in r.ports:
        r.expect("P109", "the rules that were applied later count", r.until(lambda: rule_names(r, c) == ["latest"], 15), rule_names(r, c))
    r.operating = True
    r.finish()


@drill(scenario(subregions=6, sensors=60, flood="4-5", more="danger: [{name: first, above: 80, share: 0.1, count: 15}]\n"))
def repeats(r: Run) -> None:
    """Requests are repeated at each replica after later ones have overtaken them, and again after both replicas have restarted."""
    r.acking = False
    r.at(35)
    r.fault("kill sensor 301")
    secret, rule = "a-secret-that-the-caller-made", dict(above=80, share=0.1, count=15)
    first = [r.post("/v1/sensors/301/retire"), r.post("/v1/sensors/303/retire"), r.post("/v1/rules/apply", rules=[dict(rule, name="first")])]
    first.append(act(r, 0, None, "/v1/tokens/add", name="again", role="viewer", sha256=hashlib.sha256(secret.encode()).hexdigest()))
    r.expect("drill", "the first tries succeed", all(e.get("status") == 200 for e in first) and r.call(0, "/v1/status", token=secret).get("status") == 200)
    r.post("/v1/sensors/301/enroll")
    r.post("/v1/rules/apply", rules=[dict(rule, name="second")])
    r.post("/v1/tokens/again/revoke")
    r.until(lambda: 303 not in sensors_in(r, 0, "retired"), 70)
    r.sleep(3)

    def again(e: Json, replica: int) -> Json:
        entry = r.call(replica, e["path"], e["sent"], timeout=10)
        r.put("passing", **entry)
        return entry

    for turn in range(2):
        for c in r.ports:
            for e in first:
                reply = again(e, c)
                r.expect("P112", "a repeat that would undo something gets 409", reply.get("status") == 409, reply)
            state = rule_names(r, c), sensors_in(r, c, "retired"), r.call(c, "/v1/status", token=secret).get("status")
            r.expect("P112", "a repeat undoes nothing", state == (["second"], set(), 401), f"control {c}: {state}")
        if not turn:
            r.fault("restart control 0", "restart control 1")
            r.whole()
            r.sleep(10)
    r.fault("kill storage 1")
    ack = r.post("/v1/alarms/%s/ack" % r.until(lambda: open_alarms(r, "node-down", 1), 20)[0]["id"], 0)
    r.fault("kill storage 0")
    r.until(lambda: all(open_alarms(r, "node-down", 0, c) for c in r.ports), 20)
    r.sleep(3)
    replies = [json.dumps(again(ack, c)) for c in r.ports]
    asks = stays(r, lambda c: [a for a in open_alarms(r, "node-down", 0, c) if not a["acknowledged"]], 5)
    r.expect("P112", "a repeat covers no more than its first try", asks, replies)
    r.fault("restart storage 0-1")
    r.finish()
