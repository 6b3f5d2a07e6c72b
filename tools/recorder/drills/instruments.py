"""Loggers post without a pause while disks are lost, standbys take over, and the network grows, is restored or gets a new root."""

import os
import shutil

from common import GATEWAY, Json, millis, now
from drills.kit import acknowledge, drill, four_shards, open_alarms, restore, salvage, scenario, strike, takers
from drills.standbys import FIRST_STANDBY, lose
from recording.gauges import LIMIT, Gauges
from recording.run import Run

PACKING = "{seal_after: 1m}"  # Posts are packed and deleted every minute.


def begin(r: Run, length: float) -> Gauges:
    r.at(20)
    gauges = Gauges(r, length)
    gauges.declare(range(r.subregions))
    gauges.start()
    r.sleep(10)
    return gauges


def end(r: Run, gauges: Gauges, *spiked: int) -> None:
    r.finish(20)
    gauges.ask_everything()
    for n in spiked:
        r.expect("P863", "a confirmed reading beyond a limit raises an alarm", all(gauges.alarmed(server, n) for server in r.servers()), n)


def wipe_every_control(r: Run) -> None:
    r.fault(*[f"{what} control {n}" for what in ("wipe", "restart") for n in r.ports])


def pin_machines(r: Run) -> str:
    """Makes a master key, gives every machine its pin, and returns the key's folder."""
    master = os.path.join(r.folder, "master")
    r.levee("master-key " + master, may_refuse=True)
    for name in r.hosts:
        shutil.copy(os.path.join(master, name + ".pin"), os.path.join(r.disk(name), "pin"))
    r.levee("master-key " + master)
    return master


def replace_root(r: Run, flags: str, status: int, *restarted: str) -> None:
    """That ends every named token, so the clients forget those."""
    r.named, began = [], now()
    r.expect("P790", "the root is replaced", r.levee("replace-root " + flags, may_refuse=True) == status, r.said)
    for who in (*restarted, "radio 0", "sensors 0"):
        r.caused("restart " + who, began)
    r.named = []
    r.get(0, "/v1/webhook/secret")


def spike(r: Run, gauges: Gauges, server: int, subregion: int) -> None:
    r.expect("P860", "a post is confirmed", r.until(lambda: gauges.spike(server, subregion), 30), f"server {server}, subregion {subregion}")


@drill(scenario(subregions=6, sensors=60, flood="1-4", protocol=PACKING))
def gauges_lose_disks(r: Run) -> None:
    """Each replica loses its disk just after it has confirmed a post, then both do, and then one does while storage is out."""
    gauges = begin(r, 0.5)
    r.fault("snapshot control 0", "snapshot control 1", "snapshot storage 2")
    for n, what in enumerate(("wipe", "rollback")):
        r.sleep(15)
        spike(r, gauges, n, n)
        strike(r, f"control {n}", what, 3)
        r.whole()
    strike(r, "storage 2", "rollback", 3)
    r.whole()
    strike(r, "storage 3", "wipe", 3)
    r.whole()
    r.at(140)
    spike(r, gauges, 0, 2)
    wipe_every_control(r)
    r.whole()
    r.fault("cut storage 0-4 --from backhaul")
    r.sleep(15)
    spike(r, gauges, 1, 3)
    strike(r, "control 1", "wipe", 3)
    r.sleep(20)
    strike(r, "control 0", "kill", 10)
    r.fault("heal storage 0-4")
    r.whole()
    r.sleep(10)
    wipe_every_control(r)
    end(r, gauges, 0, 1, 2, 3)


@drill(four_shards(("2-5", 5)) + f"protocol: {PACKING}\n")
def gauges_on_a_standby(r: Run) -> None:
    """Two standbys take posts. One shard's replicas are back with old disks, and the other's with empty ones."""
    gauges = begin(r, 0.1)
    r.fault("snapshot control 2", "snapshot control 3")
    r.at(75)
    spike(r, gauges, 2, 3)
    lose(r, 1, 3)
    spike(r, gauges, GATEWAY, 4)
    r.sleep(60)
    spike(r, gauges, FIRST_STANDBY + 3, 10)
    r.fault("rollback control 2", "rollback control 3", "wipe control 6", "wipe control 7", *[f"restart control {n}" for n in (2, 3, 6, 7)])
    end(r, gauges, 3, 4, 10)


@drill(scenario(subregions=6, sensors=60, flood="1-4", protocol=PACKING, deployment="{shard_size: 3}"))
def gauges_restored(r: Run) -> None:
    """The network grows by a shard. A backup is taken while posts are packed, and is restored. Every control disk is then lost."""
    gauges = begin(r, 0.5)
    r.levee("grow --subregions 9")
    r.whole()
    gauges.declare(range(6, 9))
    spike(r, gauges, 0, 7)
    r.at(135)
    restore(r)
    r.whole()
    r.sleep(50)
    wipe_every_control(r)
    end(r, gauges, 7)


@drill(scenario(subregions=6, sensors=60, flood="1-4", protocol=PACKING, deployment="{shard_size: 3}"))
def gauges_get_a_new_root(r: Run) -> None:
    """The root is replaced with some posts packed and some not. Every control disk is lost at once, and again once the rest are packed."""
    gauges = begin(r, 0.5)
    r.at(100)
    spike(r, gauges, 0, 4)
    former = r.token
    replace_root(r, "", 0, "storage 0-5", "control 0-3")
    r.expect("P790", "no server takes a former token", not (found := takers(r, former, r.servers())), found)
    r.whole()
    wipe_every_control(r)
    r.whole()
    r.sleep(75)
    strike(r, "storage 1", "wipe", 1)
    r.whole()
    wipe_every_control(r)
    end(r, gauges, 4)


@drill(scenario(subregions=6, sensors=60, flood="1-4", protocol=PACKING))
def gauges_imported(r: Run) -> None:
    """Loggers go on after a backup, and one storage disk outlives the network. It is imported, and then every control disk is lost."""
    gauges = begin(r, 0.5)
    r.at(70)
    r.say("backup")
    r.levee("backup " + os.path.join(r.folder, "backup"))
    r.at(170)
    r.operating = False
    r.sleep(10)  # Every holder then has what was confirmed.
    confirmed = {x for x in gauges.confirmed if x[0] == "gauge-2" and x[2] is not None}
    r.down()
    lost, r.dir = r.dir, os.path.join(r.folder, "restored")
    r.levee("restore " + os.path.join(r.folder, "backup"))
    r.say("restored")
    r.up()
    r.whole(60)

    def lacking(server: int) -> int:
        parts = gauges.ask(server, ["gauge-2"], gauges.first - 1, gauges.next["gauge-2"]).get("instruments", [])
        return len(confirmed - {(p["name"], millis(x["time"]), x["value"]) for p in parts for x in p["readings"]})

    r.expect("drill", "the backup lacks some posts", lacking(0))
    salvage(r, lost + "/storage/2")
    r.operating = True
    for when in ("after the import", "on new control disks"):
        for server in r.servers():
            r.expect("P91", "a survivor's posts are back", r.until(lambda: not lacking(server), 30), f"{when}, server {server} lacks {lacking(server)}")
        wipe_every_control(r)
        r.whole()
    strike(r, "storage 1", "kill", 10)  # An alarm, for the webhook.
    end(r, gauges)


@drill(scenario(subregions=6, sensors=60, flood="1-4", protocol=PACKING))
def gauge_rises(r: Run) -> None:
    """A river passes one step after another. Each is acknowledged, and the next comes just before a fault."""
    r.acking = False
    gauges = begin(r, 0.5)

    def asking(server: int) -> list[Json]:
        return [a for a in open_alarms(r, "instrument-limit", 2, server) if not a["acknowledged"]]

    def rise(server: int, level: float) -> None:
        r.sleep(1.1)  # Times are kept to the second.
        r.expect("P860", "a post is confirmed", gauges.post(server, [dict(n="gauge-2", t=now() // 1000, v=level)]), level)

    faults = [("control 0", "kill"), ("control 1", "wipe"), ("storage 2", "wipe"), ("control 1", "pause"), ("control 0", "wipe")]
    for turn, (who, what) in enumerate(faults):
        level, server = LIMIT + (0.1, 0.3, 0.6, 0.9, 1.3)[turn], turn % 2
        rise(server, level)
        strike(r, who, what, 8)
        r.whole()
        r.expect("P863", "each further step asks", r.until(lambda: all(map(asking, r.servers())), 15), level)
        for a in asking(1 - server):
            acknowledge(r, a, 1 - server)
        rise(server, level + 0.05)
        r.sleep(8)
        r.expect("P863", "a rise within an acknowledged step does not ask", not any(map(asking, r.servers())), level)
    end(r, gauges, 2)


@drill(scenario(subregions=5, sensors=40, flood="2-3", protocol="{retention: 3m}"))
def gauges_outlive_retention(r: Run) -> None:
    """Posts are older than the retention when a storage node loses its disk, and then every replica."""
    gauges = begin(r, 0.5)
    r.at(260)
    strike(r, "storage 2", "wipe", 1)
    r.whole()
    wipe_every_control(r)
    end(r, gauges)


@drill(four_shards(("2-5", 5), ("9-11", 70)) + f"protocol: {PACKING}\n", machines=True, spare=True)
def gauges_leave_a_machine_behind(r: Run) -> None:
    """The root is replaced by the runbook while a shard is on its standby, and a storage machine is off. Every control disk is lost in the end."""
    gauges = begin(r, 0.1)
    master = pin_machines(r)
    r.at(60)
    lose(r, 1)
    spike(r, gauges, GATEWAY, 4)
    held, began = ",".join(os.listdir(os.path.join(r.disk("east-2"), "storage"))), now()
    r.halt("east-2")
    r.caused("kill storage " + held, began)
    r.sleep(10)
    others = ",".join(str(n) for n in range(12) if str(n) not in held.split(","))
    replace_root(r, f"--master-key {master} --leave-behind", 3, "storage " + others, "control 0-11", "gateway 0-3")
    r.sleep(20)
    spike(r, gauges, GATEWAY, 10)
    r.switch_on("east-2")
    r.sleep(10)
    replace_root(r, "--master-key " + master, 0, "storage " + held)
    r.whole()
    wipe_every_control(r)
    end(r, gauges, 4, 10)
