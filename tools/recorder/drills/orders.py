"""Drills of what operators do: orders, tokens, danger rules and acknowledgements."""

from common import now
from drills.kit import TINY, drill, open_alarms, restore, scenario, strike, wipe_controls
from recording.run import Run


@drill(scenario(subregions=8, flood="2-5", deployment="{shard_size: 4, backhaul: cellular}"))
def operator(r: Run) -> None:
    """Orders, rules, rekeys, a backup and a restore, on two shards whose replicas miss them."""
    r.at(35)
    r.fault("snapshot control 0", "snapshot control 2")
    sensors = [301, 303, 395, 397, 401, 403]
    r.fault(*[f"kill sensor {s}" for s in sensors])
    r.sleep(35)
    r.fault("kill control 0")
    for s in sensors:
        r.post(f"/v1/sensors/{s}/retire")
    r.post("/v1/sensors/411/revoke")
    r.fault("restart control 0")
    r.sleep(45)
    r.fault("cut control 2")
    for s in sensors[::2]:
        r.post(f"/v1/sensors/{s}/enroll")
    r.post("/v1/rules/apply", rules=[dict(name="wet", above=80, share=0.1, count=15, level="action")])
    r.fault("kill control 3", "heal control 2", "restart sensor 303")
    r.sleep(15)
    r.fault("restart control 3")
    r.whole()
    r.fault("kill control 1")
    strike(r, "control 0", "rollback", 1)
    r.sleep(15)
    r.fault("restart control 1")
    r.whole()
    r.levee("rekey storage 4")
    r.whole()
    r.fault("kill subregion 6 --share 0.4")
    r.say("drowned", subregion=6)
    r.sleep(100)
    restore(r)
    r.finish(45)


BAD_RULES = {
    "an unknown key": "danger:\n  - {name: flood, above: 80}\nlevel: action\n",
    "a misspelt key": "danger: [{name: flood, above: 80, levle: action}]\n",
    "no limit": "danger: [{name: flood}]\n",
}


def apply_rules(r: Run, text: str, may_refuse: bool = False) -> int:
    return r.levee("rules apply " + r.write("rules.yaml", text), may_refuse=may_refuse)


@drill(TINY % ", sizes: [{subregions: 1, sensors: 30}]" + "values: {pressure: {mean: 120, spread: 5}}\ndanger: [{name: high, above: 200}]\n")
def rules(r: Run) -> None:
    """Every reading is high. Bad rules are refused, confirmed ones alarm, and the default ones cover subregions that are added later."""
    r.at(35)
    for what, text in BAD_RULES.items():
        r.expect("P92", "a bad file of rules is refused", apply_rules(r, text, may_refuse=True), what)
        apply_rules(r, "danger: [{name: high, above: 200}]\n")
    long_name = "{above: 102.5, share: 0.3333, count: 10, over: 90s, within: 30.48, subregions: 0}"
    apply_rules(r, "danger: [{name: flood, above: 80, count: 10, subregions: 0}, %s]\n" % long_name)
    r.expect("P92", "rules that are confirmed raise alarms", r.until(lambda: open_alarms(r, "danger", 0), 20), "with a rule that has no name")
    apply_rules(r, "danger: []\n")
    r.levee("grow --subregions 7")
    r.until(lambda: len(r.read(0, "/v1/readings", kind="pressure", above=80, subregions=6, last="2m").get("readings", [])) >= 60, 200)
    r.expect("P92", "the default rules cover added subregions", r.until(lambda: open_alarms(r, "danger", 6), 20), "subregion 6")
    apply_rules(r, "danger: [{name: narrow, above: 80, within: 5e-324}]\n", may_refuse=True)
    r.sleep(5)
    r.finish(limit=20)


@drill("""extends: calm
layout: {subregions: 7, sensors: 100, length: 250}
mobility: {min_speed: 0, max_speed: 0}
values: {floods: [{subregions: 1, at: 20s, for: 50s, share: 0.6}, {subregions: 1, at: 290s, share: 0.95}]}
""")
def second_flood(r: Run) -> None:
    """A worse flood comes under an acknowledged alarm that dead sensors hold open, and more sensors drown under a silence that was cleared."""
    r.acking = False
    r.at(40)
    r.fault("kill subregion 5 --share 0.3")
    first = r.until(lambda: open_alarms(r, "danger", 1), 40)[0]
    r.at(70)
    r.fault("kill subregion 1 --share 0.25")
    r.at(150)
    for a in open_alarms(r, "silence", 5):
        r.post(f"/v1/alarms/{a['id']}/clear", shown={"raised": a["raised"], "affected": a["affected"]})
    r.at(200)
    r.fault("kill subregion 5 --share 0.36")
    r.at(280)
    for a in open_alarms(r, "danger", 1):
        r.post(f"/v1/alarms/{a['id']}/ack", shown={"raised": a["raised"], "affected": a["affected"]})
    r.at(300)
    r.expect("P106", "sensors that drown after a clear raise an alarm", open_alarms(r, "silence", 5), "subregion 5")
    asks = r.until(lambda: [a for a in open_alarms(r, "danger", 1) if not a["acknowledged"]], 70)
    r.expect("P106", "a second flood asks again", asks, open_alarms(r, "danger", 1))
    r.expect("P106", "an ask says why", all(a.get("why") for a in asks or []), asks)
    if asks and asks[0]["id"] == first["id"]:
        reply = r.post(f"/v1/alarms/{first['id']}/clear", shown={"raised": first["raised"], "affected": first["affected"]})
        r.expect("P54", "a clear of less than there is gets 409", reply.get("status") == 409, reply.get("status"))
    r.finish(15)


def give_up(r: Run, replica: int, path: str) -> None:
    """Begins an action with `Expect: 100-continue`, and hangs up without sending its body."""
    connection = r.connect(replica, timeout=2)
    connection.putrequest("POST", path)
    for name, value in {"Authorization": "Bearer " + r.token, "Content-Type": "application/json", "Content-Length": "2", "Expect": "100-continue"}.items():
        connection.putheader(name, value)
    connection.endheaders()
    r.sleep(1)
    connection.close()


@drill(scenario(subregions=5, flood="2-3", deployment="{backhaul: storm-cellular}"))
def revisions(r: Run) -> None:
    """A script adds 300 tokens over a narrow link. Then both control disks are lost just after a revocation, and a stalled process is given up."""
    r.say("slow-refill")
    r.at(60)
    for _ in range(300):
        r.post("/v1/tokens/add", name=r.unique("script"), role="viewer", tries=1)
        r.sleep(max(0, 0.12 - r.rng.random() / 20))
        if now() > r.began + 180000:
            break
    for _ in range(3):
        if not r.whole(40):
            break  # Two control disks may be all that an action is on.
        r.sleep(5)
        name, _ = r.add_token()
        r.post(f"/v1/tokens/{name}/revoke")
        wipe_controls(r)
    r.whole(40)
    r.fault("pause control 0")
    give_up(r, 0, "/v1/sensors/7/retire")
    r.fault("resume control 0")
    r.sleep(10)
    done = [x for x in r.until(lambda: r.read(0, "/v1/actions"), 20)["actions"] if x["what"] == "retire"]
    r.expect("P60", "an action that was given up is not carried out", not done, done)
    r.finish(limit=60)
