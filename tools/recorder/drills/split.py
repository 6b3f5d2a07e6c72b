"""Drills in which parts of the network know different things."""

import json

from common import Json, millis, now, stamp
from drills.kit import drill, open_alarms, scenario, wipe_controls
from recording.run import Run


def act(r: Run, replica: int, token: str | None, path: str, **body: object) -> Json:
    """Gives an action that is not meant to last, and so is kept from the rules about confirmed ones."""
    entry = r.call(replica, path, dict(body, request_id=r.unique("r"), comment="in a split network"), token, timeout=10)
    r.put("passing", **entry)
    return entry


def judged_again(r: Run, n: int, did: Json) -> None:
    def expect(rule: str, holds: object, text: object) -> None:
        r.expect("P64", rule, holds, "control %d: %s" % (n, text))

    for what in ("thief", "child", "grandchild", "victim"):
        status = r.call(n, "/v1/status", token=did[what]).get("status")
        expect("a lock-out stays" if what in ("thief", "victim") else "a token that it added is void", status == 401, "%s gets %s" % (what, status))
    names = [x["name"] for x in r.read(n, "/v1/rules")["rules"]]
    expect("its rules are void", "blind" not in names, names)
    log = r.read(n, "/v1/actions")["actions"]
    withdrawn = [x["subject"] for x in log if x["what"] == "withdraw"]
    for subject in (did["acked"], did["cleared"], "501", "503"):
        expect("the log has one withdrawal", sum(x.split()[-1] == subject for x in withdrawn) == 1, "%s in %s" % (subject, withdrawn))
    expect("its note stays", any(x.get("request_id") == did["note"] for x in log), did["note"])
    for kind, subregion in (("danger", 5), ("silence", 7)):
        alarms = open_alarms(r, kind, subregion, n)
        expect("the alarm asks again", any(not a["acknowledged"] for a in alarms), "%s: %s" % (kind, alarms))
    silent, revoked = ([x["sensor"] for x in r.read(n, "/v1/sensors", state=state)["sensors"]] for state in ("silent", "revoked"))
    expect("a lock-out stays", 507 in revoked, revoked)
    expect("its enrolment stays", 505 in silent, silent)
    for sensor in (501, 503):
        answers = [r.read(n, "/v1/readings", kind=kind, sensors=sensor, **{"from": did["since"]}) for kind in ("pressure", "moisture")]
        gaps = [g for a in answers for g in a.get("gaps", [])]
        expect("a retired sensor's slots are gaps", gaps and min(millis(g["from"]) for g in gaps) <= millis(did["since"]) + 30000, "%d: %s" % (sensor, gaps))


@drill(scenario(subregions=8, flood="4-5", deployment="{backhaul: cellular}"))
def thief(r: Run) -> None:
    """A token is revoked in one part of the network. That part fails, the other returns, and takes every kind of change from the token."""
    r.acking = False
    r.at(35)
    r.fault(*[f"kill sensor {s}" for s in (501, 503, 505, 507)], "kill subregion 7 --share 0.3")
    r.post("/v1/sensors/505/retire")
    did: Json = {what: json.loads(act(r, 0, None, "/v1/tokens/add", name=what, role="operator")["body"])["token"] for what in ("thief", "victim")}
    did["cleared"] = r.until(lambda: open_alarms(r, "silence", 7), 120)[0]["id"]
    did["acked"] = r.until(lambda: open_alarms(r, "danger", 5), 60)[0]["id"]
    r.operating = False
    r.named.clear()
    r.sleep(5)
    r.fault("kill control 1", "kill storage 3-7")
    r.post("/v1/tokens/thief/revoke", 0)
    r.fault("kill control 0", "kill storage 0-2", "restart storage 3-7", "restart control 1")
    r.sleep(25)

    def steal(who: str, path: str, **body: object) -> Json:
        entry = act(r, 1, did[who], path, **body)
        r.expect("drill", "the part that missed the revocation takes the change", entry.get("status") == 200, entry)
        return dict(json.loads(entry["body"]))

    did["child"] = steal("thief", "/v1/tokens/add", name="child", role="operator")["token"]
    did["grandchild"] = steal("child", "/v1/tokens/add", name="grandchild", role="viewer")["token"]
    steal("thief", f"/v1/alarms/{did['acked']}/ack")
    steal("child", f"/v1/alarms/{did['cleared']}/clear")
    steal("thief", "/v1/tokens/victim/revoke")
    did["note"] = steal("thief", "/v1/notes", subregions="5")["request_id"]
    for who, order in (("thief", "501/retire"), ("child", "503/retire"), ("thief", "505/enroll"), ("thief", "507/revoke")):
        entry = r.post("/v1/sensors/" + order, 1, did[who])
        r.expect("drill", "the part that missed the revocation takes the change", entry.get("status") == 200, entry)
    did["since"] = stamp(now())
    steal("thief", "/v1/rules/apply", rules=[*r.read(1, "/v1/rules")["rules"], dict(name="blind", above=200)])
    r.sleep(45)
    r.fault("restart storage 0-2", "restart control 0")
    for turn in range(2):
        r.whole()
        r.sleep(15)
        for n in r.ports:
            judged_again(r, n, did)
        if not turn:
            wipe_controls(r)
    if any(a["id"] != did["cleared"] for a in open_alarms(r, "silence", 6)):  # By chance, a drowned sensor was last heard there.
        issue = "an alarm whose clear is withdrawn stays apart from one that opened meanwhile"
        r.known_issue(issue, "P53", "a block's troubles of one kind are one alarm", did["cleared"])
    r.operating = True
    r.finish(15)


def refused(r: Run, path: str, out: str) -> None:
    for n in r.ports:
        entry = act(r, n, None, path)
        r.expect("P96", "an order that could be missed is refused", entry.get("status") == 503, "storage %s out: %s" % (out, entry))


@drill(scenario(subregions=7, flood="2-3"))
def quorums(r: Run) -> None:
    """Orders are given while too few holders can be reached. Then a replica that has been away starts, and finds only one storage node."""
    r.at(35)
    r.fault("kill sensor 351", "kill sensor 353")
    r.post("/v1/sensors/351/retire")
    r.post("/v1/sensors/353/retire")
    for word, repair, out in (("kill", "restart", "3-4"), ("pause", "resume", "4-5"), ("cut", "heal", "2-3")):
        r.fault(f"{word} storage {out}")
        if word != "pause":
            refused(r, "/v1/sensors/355/revoke", out)
        refused(r, "/v1/sensors/351/enroll", out)
        r.fault(f"{repair} storage {out}")
        r.whole()
        r.post("/v1/sensors/351/retire")
    r.fault("kill storage 3")
    r.sleep(3)
    for order in ("353/enroll", "357/revoke"):
        entry = r.post("/v1/sensors/" + order)
        r.expect("P96", "one node's failure refuses no order", entry.get("status") == 200, entry)
    r.fault("restart storage 3")
    r.whole()
    for how in ("kill", "wipe"):
        r.fault(f"{how} control 1")
        window = {"from": stamp(now() + 1000), "to": stamp(now() + 11000)}
        r.sleep(20)
        r.fault("kill control 0", "kill storage 0-6", "restart storage 3", "restart control 1")

        def rows() -> list[Json]:
            reply = r.get(1, "/v1/readings", kind="pressure", subregions=3, **window)
            return list(json.loads(reply.get("body") or "{}").get("readings", []))

        early = r.until(rows, 15)
        r.expect("P95", "a process that has heard one node takes nothing from it", not early, early[:3])
        r.fault("restart storage 2", "restart storage 4")
        r.expect("P95", "a process that has heard more takes their readings", r.until(rows, 40), how)
        r.fault("restart storage 0-1", "restart storage 5-6", "restart control 0")
        r.whole()
    r.finish()
