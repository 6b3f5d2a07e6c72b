"""Drills with every attacker in the manual, and with the runbooks for locking one out."""

import shutil

from common import millis, now, stamp
from drills.kit import drill, expect_an_orphan, open_alarms, scenario, strike, wipe_controls
from recording.run import Run

PROVEN = ["hide", "two-faced", "alter-rows", "replay-rows", "rewrite-log", "forge-rows"]
SUSPECTED = ["hide-batches", "drop-before-ack", "drop-with-witnesses", "ask-to-wait", "ack-unreplicated", "stall-challenges"]
HARMLESS = ["duplicate-rows", "lying-backup", "refusing-backup"]
RELAYS = ["masking", "drop-alarming", "drop-in-turns", "drop-and-vouch", "drop-in-bad-weather", "attract-routes", "mask-and-lie", "mask-quietly"]
RELAYS += ["drop-victim", "drop-blind", "alter-digests", "spoof-receipts", "invent-digests", "spoil-aggregates", "spoof-reports", "frame"]
HIDES_FOR = 390
ALARM_WITHIN = 80000  # A replica waits 15 s for a node at its start, the alarm a minute more, and the rest is for starting and looking.
KEPT_BACK = "has not handed over batches that it says it has logged"


def attacked_by(kinds: list[str], apart: int, layout: str) -> str:
    """A flooded levee with one attacker of each kind."""
    # One that hides batches is unavailable while it attacks, and suspect afterwards. A bad backup must stop before its neighbours can have three copies.
    lasts = {"hide": f", for: {HIDES_FOR}s", "hide-batches": ", for: 90s", "lying-backup": ", for: 4m", "refusing-backup": ", for: 4m"}
    attackers = "".join(f"  - {{kind: {kind}, subregions: {apart * i + apart // 2}, at: 45s{lasts.get(kind, '')}}}\n" for i, kind in enumerate(kinds))
    return f"""extends: storm
layout: {{subregions: {apart * len(kinds)}, {layout}}}
values: {{floods: [{{subregions: all, at: 30s, rise: 20s, share: 0.35}}]}}
attackers:
{attackers}"""


def keeps_back(r: Run, c: int, n: int, outages: list[tuple[int, int]]) -> bool:
    """Whether a `hide` node is unavailable for refusing batches that it logged while no replica ran, with all that the manual promises then."""
    asked = now()
    answer = r.read(c, "/v1/readings", kind="pressure", above=80, subregions=n, **{"from": stamp(r.began)})
    down = r.until(lambda: open_alarms(r, "node-down", n, c), (outages[-1][1] + ALARM_WITHIN - now()) / 1000 + 1)
    if not answer or not down:
        return False
    withheld = {(g["sensor"], g["from"]) for g in answer["gaps"] if g["cause"] == "withheld" and g.get("recovered")}
    rows = {(x["sensor"], x["time"]) for x in answer["readings"]}
    r.say("kept-back", c=c, subregion=n, asked=asked, outage=outages[-1][0], rows=sorted(rows))
    return (
        answer["label"] == "unavailable"
        and KEPT_BACK in answer["subregions"][0]["reason"]
        and any(began <= millis(a["opened"]) <= ended + ALARM_WITHIN for a in down for began, ended in outages)
        and bool(withheld)
        and withheld <= rows
    )


def rightly_named(r: Run, c: int, n: int) -> bool:
    """Whether the alarms at a `refusing-backup` node accuse it alone, with no proof. It also refuses the alarming readings that a neighbour's log passes on."""
    alarms = open_alarms(r, "misbehaviour", n, c)
    return bool(alarms) and all(a["subregions"] == [n] and a["suspects"] == [f"storage {n}"] and not a["proven"] for a in alarms)


def labelled(r: Run, kinds: list[str], outages: list[tuple[int, int]]) -> None:
    """Expects the labels and alarms of the manual's table at each replica. `outages` are the times in which no replica ran while `hide` attacked."""
    for c in r.ports:
        for i, kind in enumerate(kinds):
            n = 3 * i + 1
            wanted = ["complete", "gaps-explained"] if kind in HARMLESS else ["suspect"]

            def part() -> dict[str, str]:
                return dict(r.read(c, "/v1/overview", kind="pressure", above=80, last="2m", subregions=n).get("subregions", [{}])[0])

            holds = r.until(lambda: part().get("label") in wanted, 8) or kind == "hide" and outages and keeps_back(r, c, n, outages)
            if not holds and kind == "refusing-backup" and (p := part()).get("label") == "suspect":
                holds = p["reason"].startswith(f"Storage {n} is refusing alarming readings") and rightly_named(r, c, n)
            r.expect("P81", "the label is the table's", holds, f"{kind}, control {c}: {part()}")
            alarms = [a for a in r.read(c, "/v1/alarms").get("alarms", []) if a["kind"] == "misbehaviour"]
            proven, named = (any(f"storage {n}" in a[role] for a in alarms) for role in ("proven", "suspects"))
            holds = proven if kind in PROVEN else named or proven if kind in SUSPECTED else not proven
            r.expect("P81", "the alarm is the table's", holds, f"{kind}, control {c}: proven {proven}, suspected {named}")


def labelled_twice(r: Run, kinds: list[str]) -> list[tuple[int, int]]:
    """Expects the table's labels and alarms, also after both replicas have lost their disks. Returns when that was."""
    r.at(200)
    labelled(r, kinds, [])
    began = now()
    wipe_controls(r)
    outages = [(began, now())]
    r.sleep(60)
    labelled(r, kinds, outages)
    return outages


@drill(attacked_by(PROVEN, 3, "sensors: 40, length: 200"))
def cheats(r: Run) -> None:
    """Every third node is captured, in each way that leaves proof. In the end `hide` logs batches that no replica takes, and later gives them up."""
    outages = labelled_twice(r, PROVEN)
    began = now()
    r.fault("kill control 0", "kill control 1")
    r.sleep(30)
    r.fault("restart control 0", "restart control 1")
    outages.append((began, now()))
    r.sleep(75)
    labelled(r, PROVEN, outages)
    r.at(45 + HIDES_FOR + 30)
    labelled(r, PROVEN, [])
    r.finish(limit=20)


@drill(attacked_by(SUSPECTED + HARMLESS, 3, "sensors: 40, length: 200"))
def droppers(r: Run) -> None:
    """Every third node is captured, in each way that leaves no proof."""
    labelled_twice(r, SUSPECTED + HARMLESS)
    r.finish(limit=120)


@drill(attacked_by(RELAYS, 1, "sensors: 60, length: 300"))
def relays(r: Run) -> None:
    """Each subregion has captured relays of another kind, while storage nodes and replicas fail."""
    r.at(70)
    for turn in range(6):
        strike(r, f"storage {r.rng.randrange(r.subregions)}", r.rng.choice(["kill", "pause", "wipe"]), 10)
        strike(r, f"control {turn % 2}", r.rng.choice(["kill", "pause", "wipe"]), 5)
        r.whole()
        r.sleep(10)
    r.finish()


@drill(attacked_by(["alter-digests", "spoil-aggregates", "spoof-reports", "spoof-receipts", "masking", "frame"], 1, "sensors: 100").replace("0.35", "0.95"))
def stalls_among_relays(r: Run) -> None:
    """In a deep flood, storage wakes from pauses to heaps of resends, of which captured relays have spoiled some."""
    r.at(70)
    for who, seconds in (("storage 0-5", 4), ("storage 1", 20), ("storage 0-5", 30), ("storage 3", 4)):
        strike(r, who, "pause", seconds)
        r.whole()
        r.sleep(25)
    r.finish(45)


@drill(scenario(subregions=6, sensors=80, flood="1-4", protocol="{seal_after: 1m}", deployment="{backhaul: cellular}"))
def revocations(r: Run) -> None:
    """Sensors that go on reporting are revoked while a replica and a node are out. The replica that took the order then loses its disk."""
    r.at(65)
    r.fault("snapshot control 0", "snapshot control 1")
    faults = ["kill", "pause", "cut", "cut --from backhaul", "cut --direction in", "rollback"]
    r.rng.shuffle(faults)
    for turn, what in enumerate(faults):
        n, taker = r.rng.randrange(1, 5), turn % 2
        word, _, flags = what.partition(" ")
        r.fault(f"{word} control {1 - taker} {flags}", f"kill storage {n}")
        wait, sensors = r.rng.uniform(2, 8), range(80 * n + 4 * turn, 80 * n + 4 * turn + 4)
        for kind in ("pressure", "moisture"):  # A reading in a neighbour's log has no receipt, so only a row shows that it was logged before.
            r.hammer(wait + 3, taker, kind=kind, last="1m", sensors="%d-%d" % (sensors[0], sensors[-1]))
        r.sleep(wait)
        for sensor in sensors:
            r.post(f"/v1/sensors/{sensor}/revoke", taker)
        r.fault(f"wipe control {taker}", {"cut": "heal", "pause": "resume"}.get(word, "restart") + f" control {1 - taker}", f"restart storage {n}")
        r.sleep(10)
        r.fault(f"restart control {taker}")
        r.whole()
        r.sleep(15)
    wipe_controls(r)
    r.finish()


@drill(scenario(subregions=6, sensors=80, flood="1-4", protocol="{seal_after: 1m}"), machines=True)
def stolen(r: Run) -> None:
    """A storage machine and then a control machine are rekeyed by the runbook. Each first goes on running with its old keys, while the others restart."""
    expect_an_orphan(r)
    r.at(60)
    for role, n, name in (("storage", 1, "east-2"), ("control", 0, "hq-1")):
        processes = [f"{role} {m}" for m in ((1, 4) if role == "storage" else (0,))]
        r.expect("drill", "the machine has the process", r.home(role, str(n)) == r.disk(name), name)
        old_token, began = r.token, now()
        r.operating = role == "storage"
        r.levee(f"rekey {role} " + " ".join(who.split()[1] for who in processes))
        for who in processes:
            r.caused(f"cut {who} --from everything", began)
        r.sleep(3)
        for again in (None, "restart", "wipe"):
            if again and (role == "storage" or again == "restart"):
                r.fault(f"{again} control 1", "restart control 1", "restart storage 2")
            r.until(lambda: r.call(1, "/readyz").get("status") == 200, 30)
            for _ in range(10):
                status = r.read(1, "/v1/status")
                states = [x["state"] for x in status.get("nodes", []) if f"storage {x['subregion']}" in processes]
                states += [x["state"] for x in status.get("controls", []) if f"control {x['control']}" in processes]
                r.expect("P66", "old certificates are refused", "up" not in states, f"{processes} after {again}: {states}")
                if role == "control":
                    r.expect("P66", "the old built-in token is refused", r.call(1, "/v1/status", token=old_token).get("status") != 200, again)
                r.sleep(1)
        began = now()
        r.halt(name)
        shutil.move(r.disk(name), r.disk(name) + ".stolen")
        for who in processes:
            r.caused("wipe " + who, began)
        r.levee(f"init --host {name} --out " + r.disk(name))
        began = now()
        r.switch_on(name)
        r.sleep(3)
        for who in processes:
            r.caused("heal " + who, began)
            r.caused("restart " + who, began)
        r.whole()
        r.operating = True
        r.sleep(20)
    wipe_controls(r)
    r.finish()
