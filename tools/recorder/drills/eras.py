"""Drills of what must, and must not, pass between machines, copies and a lost network."""

import json
import os
import pathlib
import shutil

from common import now, stamp
from drills.kit import drill, open_alarms, rows_in, salvage, scenario, sensors_in, strike
from drills.machines import SMALL, apply, stores
from recording.run import Run


def practice_copy(r: Run) -> None:
    backup, copy = os.path.join(r.folder, "backup"), os.path.join(r.folder, "practice")
    r.levee("backup " + backup)
    r.levee("restore " + backup, dir=copy)
    cluster = json.loads(pathlib.Path(copy, "cluster.json").read_text())
    for c in r.ports:
        connection = r.connect(c, 5)
        connection.request("GET", "/v1/status", headers={"Authorization": "Bearer " + cluster["token"], "Levee-Era": str(cluster["era"])})
        status = connection.getresponse().status
        connection.close()
        r.expect("P122", "a practice copy's request gets 412", status == 412, status)
    for line in ("note rehearsal", "sensors retire 7", "tokens rotate viewer", "settings set seal_after=8h"):
        r.expect("P122", "a practice copy's command is refused", r.levee(line, dir=copy, may_refuse=True), line)
    done = [x for x in r.read(0, "/v1/actions")["actions"] if x["what"] in ("retire", "rotate-token", "settings") or "rehearsal" in x["comment"]]
    r.expect("P122", "a practice copy changes nothing", not done, done)
    shutil.rmtree(copy)


def second_rotation(r: Run) -> None:
    older = os.path.join(r.folder, "older")
    shutil.copytree(r.dir, older)
    r.levee("tokens rotate viewer")
    status = r.levee("tokens rotate viewer", dir=older, may_refuse=True)
    locked_out = r.call(0, "/v1/status", token=r.viewer).get("status") == 401
    r.expect(
        "P136",
        "an older copy's rotation replaces the token, or exits with 1",
        status == 1 and "again" in r.said or not status and locked_out,
        f"{status}: {r.said}",
    )
    if locked_out:
        shutil.copy(os.path.join(older, "cluster.json"), r.dir)
        r.read_cluster()


def restart(r: Run, name: str, control: int, *args: str, replace: bool = False) -> None:
    began = now()
    r.halt(name)
    r.caused(f"{'wipe' if replace else 'kill'} control {control}", began)
    if replace:
        shutil.move(r.disk(name), r.disk(name) + ".lost")
        r.levee(f"init --host {name} --out {r.disk(name)}")
    began = now()
    r.switch_on(name, *args)
    r.until(lambda: r.call(control, "/healthz").get("status"), 20)
    r.caused(f"restart control {control}", began)
    r.whole(60)


@drill(SMALL, machines=True)
def new_url(r: Run) -> None:
    """One control machine is started with another webhook. The other then posts alone, also once it is replaced. A practice copy and an older one give commands."""
    r.at(35)
    restart(r, "hq-2", 1, "--webhook", r.receiver.url + "-new")
    for replaced in (False, True):
        if replaced:
            restart(r, "hq-1", 0, replace=True)
        r.sleep(15)
        r.fault("kill control 1")
        r.sleep(8)
        since = now()
        strike(r, "storage 4", "kill", 15)
        paths = {path for at, path in r.receiver.paths if at > since}
        r.expect("P114", "the last URL holds for every replica", paths == {"/hook-new"}, f"{paths}, at one that was {'replaced' if replaced else 'running'}")
        r.fault("restart control 1")
        r.whole()
    practice_copy(r)
    second_rotation(r)
    r.finish()


@drill(SMALL, machines=True)
def deaf_move(r: Run) -> None:
    """The radio fails just as storage nodes begin to move to a new machine, and is later repaired."""
    r.at(35)
    hosts = {name: line for name, line in r.hosts.items() if name != "east-2"} | {"east-4": r.address(21) + " storage"}
    line, moving = "hosts apply " + r.hosts_file(hosts), sorted(os.listdir(r.disk("east-2") + "/storage"))
    r.levee(line, may_refuse=True)
    r.switch_on("east-4")
    r.hosts = r.hosts | hosts
    r.sleep(3)

    def deafen() -> None:
        while not os.path.exists(r.disk("east-4") + "/storage") and not r.over.wait(0.005):
            pass
        r.fault("kill radio 0")

    r.spawn(deafen)
    status = r.levee(line, may_refuse=True)
    kept = [n for n in moving if os.path.isdir(f"{r.disk('east-2')}/storage/{n}/data")]
    r.expect(
        "P121", "a move that leaves a subregion down exits with 3, and keeps the old stores", status == 3 and kept == moving, f"{status}, {kept}: {r.said}"
    )
    r.fault("restart radio 0")
    r.expect("P121", "the move ends after the repair", apply(r, hosts) == 0 and len(stores(r)) == len(set(stores(r))), r.said)
    r.halt("east-2")
    r.finish()


@drill(scenario(subregions=5, sensors=60, flood="1-2"))
def outlived(r: Run) -> None:
    """After the backup, a sensor is retired and an alarm acknowledged. The restored network rekeys a node, whose old backup's disk is then imported."""
    r.acking = False
    r.at(30)
    r.fault("kill sensor 71")
    danger = r.until(lambda: open_alarms(r, "danger", 1), 80)[0]["id"]
    r.at(95)
    r.post(f"/v1/alarms/{danger}/ack")
    r.sleep(2)
    r.say("backup")
    r.levee("backup " + os.path.join(r.folder, "backup"))
    r.post("/v1/sensors/71/retire")
    since = now()
    r.sleep(30)
    window = {"from": stamp(since), "to": stamp(now() - 8000)}
    confirmed = rows_in(r, 0, 2, window)
    r.operating = False
    r.sleep(8)
    r.down()
    lost, r.dir = r.dir, os.path.join(r.folder, "restored")
    r.levee("restore " + os.path.join(r.folder, "backup"))
    r.say("restored")
    r.up()
    r.operating = True
    r.whole(60)
    for c in r.ports:
        asks = r.until(lambda: [a for a in open_alarms(r, "danger", 1, c) if not a["acknowledged"]], 70)
        r.expect("P132", "a danger that is met after a restore asks again", asks, open_alarms(r, "danger", 1, c))
    r.levee("rekey storage 2")
    r.whole()
    salvage(r, lost + "/storage/1")
    for c in r.ports:
        lacking = lambda: confirmed - rows_in(r, c, 2, window)
        back = r.until(lambda: not lacking(), 20)
        r.expect("P124", "a survivor's readings outlast a rekey", confirmed and back, f"control {c} lacks {len(lacking())} of {len(confirmed)}")
        retired = [x for x in r.read(c, "/v1/actions").get("actions", []) if x["subject"].endswith(" 71")]
        r.expect("P122", "a survivor's retirement is not imported", not retired and 71 in sensors_in(r, c, "silent"), f"control {c}: {retired}")
    r.finish()
