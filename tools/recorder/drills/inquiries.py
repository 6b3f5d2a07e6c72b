"""Drills of the answers that are kept with actions."""

import concurrent.futures
import json
import os
import pathlib
import random

from common import Json
from drills.kit import TINY, drill, restore, scenario, wipe_controls
from recording.clients import verify
from recording.run import Run


def fetch(r: Run, replica: int, action: Json) -> Json:
    entry = dict(r.call(replica, "/v1/kept/" + action["kept"], timeout=15), action=action)
    r.put("kept", **entry)
    return entry


def with_answers(r: Run, replica: int) -> list[Json]:
    return [a for a in r.read(replica, "/v1/actions").get("actions", []) if "kept" in a]


def inquirer(r: Run) -> None:
    """Fetches the newest answer and any other, at any process, and verifies one as it is and as it is not."""
    rng, file = random.Random(r.seed + 3), os.path.join(r.folder, "kept.json")
    while not r.over.wait(rng.uniform(0.5, 1.5)):
        if not (actions := with_answers(r, rng.choice(list(r.ports)))):
            continue
        fetch(r, rng.choice(list(r.ports)), actions[-1])
        key = r.dir + "/public.json"  # Of the network that replies, though a restore may then begin.
        if (entry := fetch(r, rng.choice(list(r.ports)), rng.choice(actions))).get("status") == 200:
            edited = json.loads(entry["body"])
            status, said = verify(r, file, entry["body"], key)
            wanted = 3 if edited["kept"]["state"] == "summary" else 0  # P270 says when it may be a summary.
            r.expect("P273", "a kept answer verifies, with status 3 if it is only a summary", status == wanted, f"status {status}, not {wanted}: {said}")
            part, field = rng.choice([("action", "comment"), ("action", "subject"), ("kept", "query"), ("kept", "label")])
            edited[part][field] += "x"
            r.expect("P273", "an edited one fails", verify(r, file, json.dumps(edited), key)[0] == 1, field)


def decide(r: Run, replica: int, subregions: str) -> None:
    r.post("/v1/notes", replica, subregions=subregions, keep="pressure > 80")


def inquire(r: Run, name: str, status: int = 0) -> None:
    """Fetches every answer at every process, and saves and verifies them as the manual says."""
    actions, folder = with_answers(r, 0), pathlib.Path(r.folder, name)
    for replica in list(r.ports):
        for action in actions:
            fetch(r, replica, action)
    r.expect("P270", "the status of --save says whether all are there", r.levee(f"actions --save {folder}", may_refuse=True) == status, r.said[-300:])
    lacking = [a["kept"] for a in actions if not any(folder.glob(a["kept"] + "*.json"))]
    r.expect("P270", "--save writes a file for each", actions and not lacking, lacking)
    r.expect("P273", "the saved answers verify", r.levee(f"verify {folder}", may_refuse=True) == status, r.said[-300:])


@drill(scenario(subregions=8, sensors=60, flood="2-5", deployment="{shard_size: 4, backhaul: cellular}"))
def decisions(r: Run) -> None:
    """Decisions about a flood across two shards: in an outage, just before a wipe, with a shard dead, and 200 at once. Then a rekey and a restore."""
    r.spawn(inquirer, r)
    r.at(75)
    r.fault("kill storage 3", "kill storage 4")
    decide(r, 2, "2-5")  # before they are seen to be down
    r.sleep(8)
    for replica in range(4):
        decide(r, replica, "2-5")
    r.fault("restart storage 3", "restart storage 4")
    r.whole()
    for replica in (0, 3, 1):
        for alarm in [a for a in r.read(replica, "/v1/alarms")["alarms"] if a["kind"] == "danger"][-1:]:
            r.post(f"/v1/alarms/{alarm['id']}/ack", replica, shown={"raised": alarm["raised"], "affected": alarm["affected"]})
        decide(r, replica, "0-7")
        r.fault(f"wipe control {replica}")
        r.sleep(6)
        r.fault(f"restart control {replica}")
        r.whole()
    r.fault("kill control 2", "kill control 3")
    decide(r, 0, "3-4")
    r.sleep(8)
    r.fault("restart control 2", "restart control 3")
    r.whole()
    with concurrent.futures.ThreadPoolExecutor(50) as pool:
        list(pool.map(lambda n: decide(r, n % 4, str(n % 8)), range(200)))
    r.levee("rekey storage 3")
    r.whole()
    inquire(r, "before")
    decide(r, 3, "2-5")
    restore(r)
    inquire(r, "after")
    r.finish()


@drill((TINY % "").replace("period: 10s", "period: 10s, retention: 3m"))
def old_decisions(r: Run) -> None:
    """Answers outlast their readings, and a replica's old disk. Once every control disk is lost, their summaries are left."""
    r.spawn(inquirer, r)
    r.at(30)
    r.fault("snapshot control 1")
    for replica in (0, 1):
        decide(r, replica, "0-4")
        r.post("/v1/notes", replica, keep="pressure")
    r.sleep(3)
    r.fault("rollback control 1", "restart control 1")
    r.whole()
    r.at(250)
    then = json.loads(fetch(r, 0, next(a for a in with_answers(r, 0) if a["subject"] == "the levee"))["body"])
    now = r.read(0, "/v1/readings?" + then["kept"]["query"])
    r.expect("drill", "the readings of a kept answer have expired", then["readings"] and now.get("readings") == [], now.get("subregions"))
    r.fault("wipe control 0", "restart control 0")
    r.whole()
    r.operating = False
    r.sleep(5)
    inquire(r, "expired")
    r.say("every-control-disk-lost")
    wipe_controls(r)
    r.whole()
    inquire(r, "summaries", status=3)
    r.finish()
