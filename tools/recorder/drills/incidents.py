"""Drills of what alarms say, and of which places they cover."""

import socket
import urllib.parse

from common import Json, now
from drills.kit import acknowledge, drill, open_alarms, scenario, strike
from recording.run import Run


def kept_apart(r: Run, kind: str, east: Json, west: Json) -> None:
    """Expects subregion 4 to join its own block's alarm at each replica, and an acknowledgement of that to leave the other block's asking."""
    for c in r.ports:
        ids = [a["id"] for a in r.until(lambda: open_alarms(r, kind, 4, c), 30) or []]
        r.expect("P53", "a trouble joins its block's alarm", ids == [west["id"]], f"{west['id']} at control {c}: {ids}")
    reply = r.post(f"/v1/alarms/{west['id']}/ack")
    for c in r.ports:
        works = r.until(lambda: any(a["acknowledgements"] for a in open_alarms(r, kind, 4, c)), 15)
        r.expect("P53", "its first id still works", reply.get("status") == 200 and works, f"{west['id']} at control {c}: {reply}")
        beside = [(a["id"], a["acknowledgements"]) for a in open_alarms(r, kind, 6, c)]
        r.expect("P53", "the next block's alarm stays its own", beside == [(east["id"], [])], f"{east['id']} at control {c}: {beside}")


@drill("""extends: storm
layout: {subregions: 9, sensors: 60, length: 300}
deployment: {shard_size: 5}
values:
  floods:
    - {subregions: 6, at: 20s, rise: 5s, share: 0.5}
    - {subregions: 2, at: 60s, rise: 5s, share: 0.5}
    - {subregions: 4, at: 120s, rise: 5s, share: 0.5}
""")
def blocks(r: Run) -> None:
    """Floods begin on both sides of a shard's border, and come close while a replica is dead. Then outages do."""
    r.acking = False

    def first(kind: str, n: int) -> Json:
        return r.until(lambda: open_alarms(r, kind, n), 100)[0]

    east, west = first("danger", 6), first("danger", 2)
    r.at(115)
    r.fault("kill control 1")
    r.at(160)
    r.fault("restart control 1")
    kept_apart(r, "danger", east, west)
    r.whole()
    r.sleep(10)
    r.fault("kill storage 6")
    east = first("node-down", 6)
    r.sleep(8)
    r.fault("kill storage 3")
    west = first("node-down", 3)
    r.sleep(8)
    r.fault("kill storage 4-5")
    kept_apart(r, "node-down", east, west)
    r.fault("restart storage 3-6")
    r.finish()


@drill(scenario(subregions=9, sensors=80, flood="1-2", deployment="{shard_size: 3, backhaul: cellular}"))
def shards(r: Run) -> None:
    """Of three shards, one and then two have no replica. Then a replica of each is cut from storage, and has to answer through its twin."""
    r.at(35)
    for dead in ((1,), (0, 1), (0, 2), (1, 2)):
        word = r.rng.choice(["kill", "pause"])
        controls = [2 * shard + i for shard in dead for i in (0, 1)]
        r.fault(*[f"{word} control {c}" for c in controls])
        r.sleep(25)
        r.fault(*[f"{'resume' if word == 'pause' else 'restart'} control {c}" for c in controls])
        r.whole()
        r.sleep(32)
    for i in (0, 1):
        r.fault(*[f"cut control {c + i} --from backhaul" for c in (0, 2, 4)])
        r.sleep(30)
        r.fault(*[f"heal control {c + i}" for c in (0, 2, 4)])
        r.whole()
        r.sleep(30 * (1 - i))
    r.finish(15)


@drill("""extends: storm
layout: {subregions: 8, sensors: 100}
values: {floods: [{subregions: 1-2, at: 20s, rise: 10s, share: 0.6}]}
""")
def drowned(r: Run) -> None:
    """A flood drowns sensors, and its rule is made stricter. Nine tenths of a subregion drown behind a dead node, beside nodes that are only cut off."""
    r.until(lambda: open_alarms(r, "danger", 1), 80)
    r.at(80)
    r.fault("kill subregion 1 --share 0.7")
    r.say("drowned", subregion=1)
    r.at(170)
    r.levee("rules apply " + r.write("rules.yaml", "danger: [{name: deep, above: 80, share: 0.04, count: 15, level: action}]\n"))
    r.fault("kill storage 6")
    r.sleep(10)
    r.fault("kill subregion 6 --share 0.9")
    began = now()
    r.expect("P50", "a mass silence behind a dead node alarms", r.until(lambda: open_alarms(r, "silence", 6), 82), "%d ms" % (now() - began))
    r.expect("P47", "a new rule closes no alarm whose sensors have drowned", open_alarms(r, "danger", 1))
    r.fault("restart storage 6")
    r.whole()
    r.fault("cut storage 3-4 --from backhaul")
    r.sleep(100)
    r.fault("heal storage 3-4")
    r.finish(45)


@drill("""extends: storm
layout: {subregions: 9, sensors: 80}
deployment: {shard_size: 3}
values:
  floods:
    - {subregions: 1, at: 50s, rise: 5s, for: 50s, share: 0.6}
    - {subregions: 7, at: 190s, rise: 5s, share: 0.6}
    - {subregions: 4, at: 310s, rise: 5s, share: 0.6}
""")
def unseen_floods(r: Run) -> None:
    """Floods begin where a shard and its nodes are out, where a shard's clocks are wrong, and among retired sensors whose node is cut off."""

    def alarms(n: int, replica: int, where: str) -> None:
        r.expect("P56", "a flood alarms " + where, r.until(lambda: open_alarms(r, "danger", n, replica), 110), f"subregion {n}")

    r.at(40)
    r.fault("kill control 0", "kill control 1", "power-loss storage 0-2")
    r.at(130)
    r.fault("restart control 0", "restart control 1")
    alarms(1, 2, "that passed while its own shard was away")
    r.fault("restart storage 0-2")
    r.whole()
    r.at(180)
    r.fault("kill control 5", "skew-clock control 4 --offset -5h")
    r.at(190)
    alarms(7, 0, "at another shard while its own cannot tell the time")
    r.fault("heal control 4", "restart control 5")
    r.whole()
    r.at(290)
    r.fault("power-loss storage 3-5")
    for sensor in range(320, 400):
        r.post(f"/v1/sensors/{sensor}/retire", 2, tries=1)
    r.at(310)
    alarms(4, 2, "among retired sensors in an outage")
    r.fault("restart storage 3-5")
    r.finish()


@drill("""extends: storm
layout: {subregions: 5, sensors: 80}
values:
  floods:
    - {subregions: 2, at: 30s, rise: 5s, for: 35s, share: 0.7}
    - {subregions: 2, at: 260s, rise: 5s, for: 35s, share: 0.7}
""")
def two_crests(r: Run) -> None:
    """Two crests pass while the backhaul is out. Their late alarms must end once they are acknowledged."""
    r.acking = False
    r.at(22)
    r.fault("cut storage 0-4 --from backhaul")
    r.at(450)
    r.fault("heal storage 0-4")
    r.whole()
    r.expect("P46", "a crest that has passed raises an alarm", r.until(lambda: open_alarms(r, "danger", 2), 20))
    r.sleep(10)

    def ended() -> bool:
        for a in [a for a in open_alarms(r, "danger", 2) if not a["acknowledged"]]:
            r.post(f"/v1/alarms/{a['id']}/ack", shown={"raised": a["raised"], "affected": a["affected"]})
        return not open_alarms(r, "danger", 2)

    r.expect("P47", "a late alarm ends once it is acknowledged", r.until(ended, 45), open_alarms(r, "danger", 2))
    r.finish(15)


@drill(scenario(subregions=7, sensors=100, flood="0-1", deployment="{backhaul: {round_trip: 210ms, jitter: 400ms, loss: 0.01, mbits: 0.256}}"))
def nuisances(r: Run) -> None:
    """On links with much jitter, strangers never read their replies, and a node stalls for 7 s a minute while sensors drown far from it."""
    r.at(40)
    strangers = []
    for url in [urllib.parse.urlsplit(url) for url in r.ports.values()] * 100:
        strangers.append(stranger := socket.socket())
        stranger.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
        stranger.connect((url.hostname, url.port))
        stranger.sendall(b"GET /openapi.yaml HTTP/1.1\r\nHost: levee\r\n\r\n" * 100)
    r.fault("kill subregion 5 --share 0.3")
    r.say("drowned", subregion=5)
    for _ in range(3):
        r.sleep(20)
        strike(r, "storage 1", "pause", 7)
        r.sleep(33)
    for stranger in strangers:
        stranger.close()
    r.finish()


@drill("extends: calm\nlayout: {subregions: 7, sensors: 80, length: 200}\nmobility: {min_speed: 0, max_speed: 0}\n")
def drowned_unheard(r: Run) -> None:
    """A whole subregion is unheard behind a lost tower, and that is acknowledged. A replica restarts, and a third of the sensors drown."""
    r.acking = False

    def asking(replica: int) -> list[Json]:
        return [a for a in open_alarms(r, "silence", 3, replica) if not a["acknowledged"]]

    r.at(40)
    stranded = now()
    r.fault("strand subregion 3")
    r.caused("cut storage 3 --from radio", stranded)  # Its node then reaches no sensor.
    r.at(240)
    r.fault("cut storage 1-5 --from backhaul")
    r.at(280)
    r.fault("heal subregion 3")
    r.at(330)
    strike(r, "control 1", "kill", 5)
    r.at(400)
    for a in asking(0):
        acknowledge(r, a, 0)
    r.at(420)
    r.expect("drill", "the silence stands acknowledged", open_alarms(r, "silence", 3) and not any(map(asking, r.ports)))
    r.fault("kill subregion 3 --share 0.33")
    r.expect("P703", "a drowning asks where all are unheard already", r.until(lambda: all(map(asking, r.ports)), 120))
    r.fault("heal storage 1-5")
    r.finish()
