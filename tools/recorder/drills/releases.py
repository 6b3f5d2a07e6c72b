"""Networks that the first two releases made are upgraded by the runbook, on many machines.

The clients and most rules do not speak those releases' API, so they begin after the upgrade. The truth log covers the whole run.
"""

import json
import os
import pathlib
import shutil
import signal

from common import Json, millis, now, stamp
from drills.kit import drill, scenario, strike, wipe_controls
from recording.clients import verify
from recording.run import Run

DEAD = 301
FAULTS = f"faults: [{{what: kill, who: sensor {DEAD}, at: 40s}}]\n"
BEFORE: Json = {}  # What the old release has shown.


def old(r: Run, path: str, body: Json | None = None) -> Json:
    entry = r.call(0, path, body, timeout=10)
    if entry.get("status") != 200:
        raise RuntimeError("the old release refused: %s" % entry)
    return dict(json.loads(entry["body"]))


def begun(r: Run) -> Json:
    r.until(lambda: r.call(0, "/readyz").get("status") == 200, 90)
    return old(r, "/v1/status")


def lived(r: Run) -> None:
    """The old release takes readings, alarms and orders, and some of its processes restart. Its answers and proofs are kept."""
    r.began = millis(begun(r)["start"])
    r.at(60)
    for who in ("storage 2", "control 1"):
        r.levee("fault kill " + who, dir=r.home(*who.split()))
        r.sleep(15)
        r.levee("fault restart " + who, dir=r.home(*who.split()))
    r.at(110)
    r.say("retired", sensor=DEAD, at=millis(old(r, f"/v1/sensors/{DEAD}/retire", dict(by="ana", comment="drowned"))["at"]))
    old(r, "/v1/alarms/%s/ack" % old(r, "/v1/alarms")["alarms"][0]["id"], dict(by="ana", comment="seen"))
    r.at(240)
    query = "kind=pressure&from=%s&to=%s" % (stamp(r.began), stamp(now() - 30000))
    BEFORE.update(
        query=query, rows=old(r, "/v1/readings?" + query)["readings"], actions=old(r, "/v1/actions")["actions"], alarms=old(r, "/v1/alarms")["alarms"]
    )
    BEFORE["proofs"] = [r.call(0, "/v1/proof?%s&%s" % (query, more), timeout=20)["body"] for more in ("above=80", "subregions=3&gaps=all")]


def stopped_and_replaced(r: Run) -> None:
    r.down()
    r.binary = os.environ["LEVEE_BIN"]


def power_cuts(r: Run) -> None:
    """The servers lose power again and again in their first moments, in which they migrate their stores."""
    servers = [name for name, line in r.hosts.items() if "radio" not in line]
    for ms in range(20, 400, 20):
        for name in servers:
            r.switch_on(name)
        r.sleep(ms / 1000)
        for name in servers:
            process = r.running.pop(name)
            process.send_signal(signal.SIGSTOP)
            for children in pathlib.Path("/proc/%d/task" % process.pid).glob("*/children"):
                for child in children.read_text().split():
                    os.kill(int(child), signal.SIGKILL)
            process.kill()
            process.wait()


def first_release(r: Run) -> None:
    lived(r)
    stopped_and_replaced(r)
    power_cuts(r)


def second_release(r: Run) -> None:
    begun(r)
    r.sleep(15)
    BEFORE["tokens"] = {name: old(r, "/v1/tokens/add", dict(name=name, role="viewer"))["token"] for name in ("kept", "ended")}
    old(r, "/v1/tokens/ended/revoke", {})
    old(r, "/v1/notes", dict(by="ana", comment="a note", subregions="2"))
    old(r, "/v1/rules/apply", dict(by="ana", rules=[dict(name="wet", above=80, share=0.1, count=15, level="action")]))
    lived(r)
    stopped_and_replaced(r)


def all_is_there(r: Run, when: str) -> None:
    r.expect("P79", "the stores of an earlier release open", r.whole(90), when)
    r.sleep(10)
    for c in r.ports:

        def kept(what: str, key: str, fields: tuple[str, ...], found: list[Json]) -> None:
            lacking = {tuple(x[k] for k in fields) for x in BEFORE[key]} - {tuple(x[k] for k in fields) for x in found}
            r.expect(
                "P79", what + " outlast an upgrade", BEFORE[key] and not lacking, "%s, control %d lacks %d: %s" % (when, c, len(lacking), list(lacking)[:3])
            )

        kept("rows", "rows", ("sensor", "time", "subregion", "value"), r.read(c, "/v1/readings?" + BEFORE["query"]).get("readings", []))
        kept("actions", "actions", ("what", "by", "at"), r.read(c, "/v1/actions").get("actions", []))
        kept("alarms", "alarms", ("id",), [dict(id=name) for a in r.read(c, "/v1/alarms").get("alarms", []) for name in [a["id"], *a.get("includes", [])]])
        if "tokens" in BEFORE:
            statuses = {name: r.call(c, "/v1/status", token=token).get("status") for name, token in BEFORE["tokens"].items()}
            rules = [x["name"] for x in r.read(c, "/v1/rules").get("rules", [])]
            r.expect("P79", "tokens and rules outlast an upgrade", (statuses, rules) == (dict(kept=200, ended=401), ["wet"]), f"{when}: {statuses}, {rules}")
    for proof in BEFORE["proofs"]:
        for key in ("public.json", "authority.json"):
            status, said = verify(r, os.path.join(r.folder, "old-proof.json"), proof, f"{r.dir}/{key}")
            r.expect("P79", "an earlier release's proof verifies", status == 0, "%s, with %s: %s" % (when, key, said))


def upgraded(r: Run) -> None:
    all_is_there(r, "after the upgrade")
    r.levee("status --all")
    r.levee("backup " + os.path.join(r.folder, "backup"))


def rebuilt(r: Run) -> None:
    for n in (2, 3):
        strike(r, f"storage {n}", "wipe", 1)
        r.whole()
    wipe_controls(r)
    all_is_there(r, "on new disks")
    r.finish()


@drill(scenario(subregions=6, flood="2-3", more=FAULTS), machines=True, release="LEVEE_FIRST_BIN", history=first_release)
def upgrade_first(r: Run) -> None:
    """Stores of format 1 migrate through power cuts. Nodes are then rekeyed on their old disks, as the runbook says, and disks are rebuilt."""
    upgraded(r)
    for n, name in ((1, "east-2"), (2, "east-3")):
        began = now()
        r.levee(f"rekey storage {n}")
        r.levee(f"init --host {name} --out " + r.disk(name) + ".new")
        r.halt(name)
        shutil.copytree(r.disk(name) + ".new", r.disk(name), dirs_exist_ok=True)
        r.caused(f"kill storage {n},{n + 3}", began)
        began = now()
        r.switch_on(name)
        r.sleep(3)
        r.caused(f"restart storage {n},{n + 3}", began)
        r.whole()
    rebuilt(r)


@drill(scenario(subregions=6, flood="2-3", protocol="{seal_after: 1m}", more=FAULTS), machines=True, release="LEVEE_SECOND_BIN", history=second_release)
def upgrade_second(r: Run) -> None:
    """Sealed history, tokens and rules of 0.2.0 open as they are, and disks are rebuilt from them."""
    upgraded(r)
    rebuilt(r)
