"""Shards lose their replicas, and their standbys take over."""

import json
import os

from common import GATEWAY, Json, now, stamp
from drills.kit import acknowledge, dangers, drill, four_shards, new_token, posted, strike, takers
from drills.machines import apply
from drills.upgrade import install, installed
from recording.run import Run

FIRST_STANDBY = 8


def answers(r: Run, shard: int) -> bool:
    return r.read(GATEWAY, "/v1/readings", kind="pressure", above=80, last="45s", subregions=3 * shard + 1).get("label") in ("complete", "gaps-explained")


def lose(r: Run, *shards: int) -> None:
    """Kills each shard's replicas, and waits for its standby, which then gets clients of its own."""
    r.fault(*[f"kill control {2 * shard + site}" for shard in shards for site in (0, 1)])
    lost = now()
    for shard in shards:
        r.expect("P580", "a standby answers within a minute", r.until(lambda: answers(r, shard), 60 - (now() - lost) / 1000), shard)
        r.hammer(30, FIRST_STANDBY + shard, kind="pressure", above=95, last="45s", subregions=f"{3 * shard}-{3 * shard + 2}")


def serve_a_shift(r: Run, shard: int) -> list[Json]:
    """A standby raises and posts a flood, and takes each sort of action. Returns those that it confirmed."""
    standby, subregion = FIRST_STANDBY + shard, 3 * shard + 1
    found = r.until(lambda: dangers(r, subregion, standby), 70)
    r.expect("P580", "a standby raises a flood and posts it", found and r.until(lambda: posted(r, found[0]), 10), shard)
    began = now()
    given = [acknowledge(r, a, standby) for a in found] + [r.post("/v1/notes", n, subregions=str(subregion)) for n in (standby, GATEWAY)]
    r.expect("P580", "a standby takes actions", all(e.get("status") == 200 for e in given), [e.get("body") for e in given if e.get("status") != 200])
    r.expect("P580", "it takes them at the first try", now() - began < 5000, now() - began)
    return [e for e in given if e.get("status") == 200]


def hand_back(r: Run, given: list[Json], revoked: str) -> None:
    """Waits until every standby sleeps. What they confirmed must then be at every server."""
    r.whole()
    awake = lambda: r.read(GATEWAY, "/v1/status", by="district").get("control_states", {}).get("asleep") != len(r.standbys)
    r.expect("P581", "standbys sleep again", r.until(lambda: not awake(), 180))
    for n in r.servers():
        logged = {x.get("request_id") for x in r.read(n, "/v1/actions").get("actions", ())}
        lacking = [e["path"] for e in given if e["sent"]["request_id"] not in logged]
        r.expect("P581", "what a standby confirmed outlasts its shift", not lacking, f"server {n} lacks {lacking}")
    for kept in filter(None, (json.loads(e["body"]).get("kept") for e in given)):
        reply = r.call(GATEWAY, "/v1/kept/" + kept)
        r.expect("P581", "an answer that a standby kept outlasts its shift", reply.get("status") == 200, reply.get("body", "")[:300])
    r.expect("P581", "a revocation outlasts a standby's shift", not (found := takers(r, revoked, [*r.servers(), *r.standbys])), found)


def takeover(r: Run, disks: dict[int, str]) -> None:
    """One shard is flooded before its loss and one after it. `disks` says what befalls each replica's disk before it is back."""
    r.at(30)
    secret = new_token(r, 0, "ana", role="viewer")
    r.fault(*[f"snapshot control {n}" for n, what in disks.items() if what == "rollback"])
    for a in r.until(lambda: dangers(r, 4, 2), 40):
        acknowledge(r, a, 2)
    r.at(50)
    lose(r, 1, 3)
    given = serve_a_shift(r, 1) + serve_a_shift(r, 3)
    r.expect("P62", "a standby takes a revocation", r.post("/v1/tokens/ana/revoke", FIRST_STANDBY + 1).get("status") == 200)
    r.expect("P62", "no gateway or standby takes a revoked token", not (found := takers(r, secret, [*r.gateways, *r.standbys])), found)
    r.fault(*[f"{what} control {n}" for n, what in disks.items()], *[f"restart control {n}" for n in (2, 3, 6, 7)])
    hand_back(r, given, secret)
    r.finish(20)


FLOODS = four_shards(("2-5", 5), ("9-11", 55))


@drill(FLOODS)
def standby_own_disks(r: Run) -> None:
    """One shard's replicas are back with their own disks, and one of the other's with an empty one."""
    takeover(r, {6: "wipe"})


@drill(FLOODS)
def standby_lost_disks(r: Run) -> None:
    """One shard's replicas are back with old disks, and the other's with empty ones."""
    takeover(r, {2: "rollback", 3: "rollback", 6: "wipe", 7: "wipe"})


@drill(FLOODS)
def standby_backup(r: Run) -> None:
    """Backups are taken without one replica, without a storage node, and while a shard is on its standby. The last is restored."""
    r.at(35)
    for who in ("control 6", "storage 10"):
        r.fault("kill " + who)
        r.sleep(7)
        status = r.levee("backup " + os.path.join(r.folder, who.replace(" ", "-")), may_refuse=True)
        r.expect("P78", "a backup is unsure only of what is out", status == 0 if "control" in who else "Subregions 10 " in r.said, r.said)
        r.fault("restart " + who)
    r.whole()
    lose(r, 1)
    serve_a_shift(r, 1)
    r.say("backup")
    status = r.levee("backup " + os.path.join(r.folder, "backup"), may_refuse=True)
    r.expect("P78", "a shard is backed up from its standby", status in (0, 3), r.said)
    r.operating = False
    r.down()
    r.dir = os.path.join(r.folder, "restored")
    r.levee("restore " + os.path.join(r.folder, "backup"), may_refuse=True)
    r.say("restored")
    r.up()
    r.finish()  # The restored standby wakes, and has slept again by the end.


@drill(FLOODS)
def standby_second_shift(r: Run) -> None:
    """A standby misses a revocation, takes over from replicas that hang, and is restarted. Once it has slept, they lose their disks."""
    r.at(25)
    secret = new_token(r, 0, "ana", role="viewer")
    r.fault("pause control 9")
    r.levee("tokens revoke ana")
    r.fault("pause control 2", "pause control 3", "resume control 9")
    r.expect("P62", "a standby that was paused takes no revoked token", not r.until(lambda: takers(r, secret, [9]), 25))
    r.until(lambda: answers(r, 1), 60)
    given = serve_a_shift(r, 1)
    r.fault("restart control 9")
    r.expect("P580", "a standby that restarts goes on with its shift", r.until(lambda: answers(r, 1), 60))
    r.fault("resume control 2", "resume control 3")
    hand_back(r, given, secret)
    r.fault("wipe control 2", "wipe control 3")
    r.expect("P580", "a standby takes over a second time", r.until(lambda: answers(r, 1), 60))
    logged = {x.get("request_id") for x in r.read(9, "/v1/actions", subregions=4).get("actions", ())}
    r.expect("P581", "it has the actions of its first shift", logged >= {e["sent"]["request_id"] for e in given}, logged)
    r.fault("restart control 2", "restart control 3")
    r.finish()


@drill(FLOODS, machines=True, history=installed)
def standby_upkeep(r: Run) -> None:
    """The network is upgraded while a shard is on its standby, which brings the replicas back. The standby's machine is then swapped at once."""
    r.at(35)
    secret = new_token(r, 0, "ana", role="viewer")
    lose(r, 1)
    given = serve_a_shift(r, 1)
    r.post("/v1/tokens/ana/revoke", FIRST_STANDBY + 1)
    install(r, b"new")
    began = now()
    r.levee("upgrade")
    for who in ("storage 0-11", "control 0-11", "gateway 0-3", "radio 0", "sensors 0"):
        r.caused("restart " + who, began)
    r.expect("drill", "the standby is still awake", r.until(lambda: r.read(GATEWAY, "/v1/status").get("on_standby"), 10))
    home = os.path.basename(r.home("control", str(FIRST_STANDBY + 1)))
    status = apply(r, {name: line for name, line in r.hosts.items() if name != home} | {"hq-3": r.address(21) + " control"})
    r.expect("P77", "a machine is swapped while its standby is awake", status == 0, r.said)
    hand_back(r, given, secret)
    r.finish(20)


@drill(FLOODS, machines=True, spare=True)
def standby_alone(r: Run) -> None:
    """Both control machines are lost for good, so every shard is on its standby. They are replaced by the runbook."""
    r.at(35)
    secret = new_token(r, 0, "ana", role="viewer")
    began = now()
    r.halt("hq-1", "hq-2")
    r.caused("wipe control 0-7", began)
    for shard in range(4):
        r.expect("P580", "each standby of one machine has its turn", r.until(lambda: answers(r, shard), 120), shard)
    given = serve_a_shift(r, 1) + serve_a_shift(r, 3)
    r.expect("P62", "a standby takes a revocation", r.post("/v1/tokens/ana/revoke", GATEWAY).get("status") == 200)
    began = now()
    fresh = {"hq-3": r.address(21) + " control", "hq-4": r.address(22) + " control"}
    status = apply(r, {name: line for name, line in r.hosts.items() if not name.startswith("hq")} | fresh, "--force")
    r.expect("P77", "lost replicas are replaced beside their standbys", status == 0, r.said)
    r.caused("restart control 0-7", began)
    hand_back(r, given, secret)
    r.finish(20)


@drill(FLOODS)
def standby_fills(r: Run) -> None:
    """A shard is lost with more history than its standby reads first. Clients ask about all of it while the rest is read, and a node dies meanwhile."""
    r.at(680)
    secret = new_token(r, 0, "ana", role="viewer")
    r.post("/v1/tokens/ana/revoke")
    past = {"kind": "pressure", "subregions": "3-5", "from": stamp(r.began - 1), "to": stamp(r.began + 150000)}
    r.pin(**past)
    r.sleep(10)
    lose(r, 1)
    r.sleep(70)
    strike(r, "storage 4", "kill", 25)
    filled = r.until(lambda: r.read(FIRST_STANDBY + 1, "/v1/readings", **past).get("label") in ("complete", "gaps-explained"), 120)
    r.expect("P580", "a standby reads the rest of the history while it serves", filled)
    r.fault("restart control 2", "restart control 3")
    hand_back(r, [], secret)
    r.finish(20)
