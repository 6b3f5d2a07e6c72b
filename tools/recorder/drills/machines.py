"""Drills on many machines."""

import contextlib
import glob
import json
import os
import pathlib
import shutil
import subprocess
from collections.abc import Iterator

from common import now
from drills.kit import drill, scenario, strike
from recording.run import Run

SMALL = scenario(subregions=6, sensors=80, flood="2-3")


def stores(r: Run) -> list[str]:
    """Returns the processes whose stores are on the machines that run, such as storage/3."""
    return sorted(os.path.relpath(os.path.dirname(store), r.disk(name)) for name in list(r.running) for store in glob.glob(r.disk(name) + "/*/*/data"))


def apply(r: Run, hosts: dict[str, str], flags: str = "") -> int:
    """Takes the network to a list of machines by the runbook, and returns the last status. Status 3 asks for the command again."""
    line, new = f"hosts apply {r.hosts_file(hosts)} {flags}", hosts.keys() - r.hosts.keys()
    status = r.levee(line, may_refuse=True)
    for name in new:
        r.switch_on(name)
    for _ in range(6):
        if status == 3:
            r.sleep(5)
            status = r.levee(line, may_refuse=True)
    r.hosts = hosts
    return status


def restore(r: Run, backup: str) -> None:
    r.dir = os.path.join(r.folder, "restored")
    if r.levee("restore " + backup):
        raise RuntimeError("nothing was restored")
    r.say("restored")
    r.up()
    r.operating = True
    r.whole(60)
    r.sleep(20)
    strike(r, "storage 1", "kill", 12)  # An alarm, for the webhook.


@drill(SMALL, machines=True)
def practice(r: Run) -> None:
    """A copy that is restored for practice is put on other machines. Then the real network swaps a storage machine for a new one."""
    r.at(45)
    backup, copy, since, before = os.path.join(r.folder, "backup"), os.path.join(r.folder, "practice"), now(), stores(r)
    r.levee("backup " + backup)
    r.levee("restore --practice " + backup, dir=copy)
    lab = {"lab-" + name: "%s %s" % (r.address(101 + i), line.split()[1]) for i, (name, line) in enumerate(r.hosts.items())}
    line = "hosts apply " + r.hosts_file(lab)
    r.levee(line, dir=copy, may_refuse=True)
    started = [name for name in lab if os.path.isdir(os.path.join(copy, "hosts", name))]
    for name in started:
        r.launch(name, "--host", name, "--dir", os.path.join(copy, "hosts", name))
    r.sleep(5)
    r.levee(line, dir=copy, may_refuse=True, kill_after=60)
    r.sleep(10)
    r.halt(*started)
    shutil.rmtree(copy)  # Its truth is not this network's.
    r.say("practised", since=since)
    r.expect("P91", "a copy leaves the real network's stores alone", stores(r) == before, "%s are left of %s" % (stores(r), before))
    if stores(r) == before and r.whole(30):
        swap(r)
    r.finish(limit=30)


@contextlib.contextmanager
def keeping(r: Run, wanted: set[str]) -> Iterator[None]:
    """Expects each of these stores to be on some machine at every look."""
    moving, missing = True, set()

    def watch() -> None:
        while moving:
            missing.update((wanted - set(stores(r))) & (wanted - set(stores(r))))  # Two looks, since a move can pass one.
            r.sleep(0.05)

    r.spawn(watch)
    yield
    moving = False
    r.expect("P77", "a store is on some machine throughout a move", wanted and not missing, missing)


def swap(r: Run) -> None:
    with keeping(r, set(stores(r))):
        status = apply(r, {name: line for name, line in r.hosts.items() if name != "east-2"} | {"east-4": r.address(21) + " storage"})
    r.expect("P77", "a machine can be swapped", status == 0, status)
    nodes = r.read(0, "/v1/status").get("nodes", [])
    r.expect("P77", "a move ends with every copy whole", all(x["state"] == "up" and x["copies"] == 3 for x in nodes), nodes)
    r.halt("east-2")


def kill_restore(r: Run, backup: str, dir: str) -> None:
    """Kills a restore as soon as its last share has a plan, if it has not ended by then."""
    process = subprocess.Popen([r.binary, "restore", backup, "--dir", dir], stdout=subprocess.DEVNULL)
    while process.poll() is None and not glob.glob(dir + "/hosts/field/network.json.sha256"):
        pass
    process.kill()
    process.wait()


def starts_empty(r: Run, dir: str) -> bool:
    """Whether a control machine of a restore that broke off starts, although its share has no store."""
    share = dir + "/hosts/hq-1"
    if not os.path.isdir(share) or glob.glob(share + "/control/*/data"):
        return False
    r.launch("broken", "--host", "hq-1", "--dir", share, "--webhook", "none")
    started = r.until(lambda: glob.glob(share + "/control/*/data"), 5)
    r.halt("broken")
    return bool(started)


@drill(SMALL, machines=True)
def replaced(r: Run) -> None:
    """A control machine is replaced by the runbook, and is then the only one. Its backup's first restores are killed."""
    r.at(45)
    began = now()
    r.halt("hq-1")
    r.caused("wipe control 0", began)
    shutil.move(r.disk("hq-1"), r.disk("hq-1") + ".lost")
    r.levee("init --host hq-1 --out " + r.disk("hq-1"))
    began = now()
    r.switch_on("hq-1")
    r.until(lambda: r.call(0, "/healthz").get("status"), 20)
    r.caused("restart control 0", began)
    r.whole(60)
    r.sleep(20)
    r.fault("kill control 1")
    r.sleep(12)  # Failures within 5 s of each other would be one alarm.
    since = now()
    strike(r, "storage 4", "kill", 25)
    r.say("posted", since=since, kind="node-down")
    r.fault("restart control 1")
    r.whole(60)
    backup = os.path.join(r.folder, "backup")
    r.say("backup")
    r.levee("backup " + backup)
    r.operating = False
    r.sleep(5)
    r.down()
    broken = os.path.join(r.folder, "broken")
    for _ in range(5):
        kill_restore(r, backup, broken)
        r.expect("P94", "a restore that broke off does not start empty", not starts_empty(r, broken))
        shutil.rmtree(broken, ignore_errors=True)
    restore(r, backup)
    r.finish(limit=60)


def restart_with(r: Run, ports: dict[str, int]) -> None:
    """Restarts every machine. hq-1 calls hq-2, and the others call hq-1, at these ports."""
    r.down()
    for name in r.hosts:
        other, file = "hq-2" if name == "hq-1" else "hq-1", pathlib.Path(r.disk(name), "network.json")
        plan = json.loads(file.read_text())
        next(h for h in plan["hosts"] if h["name"] == other)["port"] = ports[other]
        file.write_text(json.dumps(plan))
        file.with_suffix(".json.sha256").unlink(missing_ok=True)
    r.up("--webhook", r.receiver.url)


@drill(SMALL, machines=True)
def backup_apart(r: Run) -> None:
    """Only the operator still reaches control 0, which misses a revocation and new rules. A backup is taken, or refused until the heal, and restored."""
    r.at(45)
    name, _ = r.add_token(role="operator")
    r.sleep(3)
    r.caused("cut control 0 --from everything", now())
    restart_with(r, {"hq-1": r.port + 18, "hq-2": r.port + 18})  # Nobody listens there.
    r.until(lambda: r.call(1, "/readyz").get("status") == 200, 60)
    r.sleep(20)
    r.post(f"/v1/tokens/{name}/revoke", 1)
    r.post("/v1/rules/apply", 1, rules=[dict(name="wet", above=80, share=0.1, count=15, level="action")])
    r.operating = False
    r.sleep(8)
    backup, began = os.path.join(r.folder, "backup"), now()
    if r.levee("backup " + backup, may_refuse=True):
        restart_with(r, {"hq-1": r.port, "hq-2": r.port})
        r.whole(60)
        backup, began = backup + "-healed", now()
        r.levee("backup " + backup)
    r.put("say", s=began, what="backup")
    r.down()
    r.caused("heal control 0", now())
    restore(r, backup)
    r.finish(limit=60)


@drill(scenario(subregions=6, sensors=60, flood="2-5", deployment="{shard_size: 6}"), machines=True)
def older_authority(r: Run) -> None:
    """The network gains a shard. A copy of the authority from before that takes the backup, which is restored."""
    r.at(30)
    older, backup = os.path.join(r.folder, "older"), os.path.join(r.folder, "backup")
    shutil.copytree(r.dir, older)
    r.levee("grow --subregions 8")
    r.sleep(100)
    r.whole()
    r.say("backup")
    r.levee("backup " + backup, dir=older)
    r.operating = False
    r.sleep(5)
    r.down()
    restore(r, backup)
    r.finish(45)
