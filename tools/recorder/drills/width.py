"""Drills on a network that is wide enough to have standbys and gateways: four shards of three subregions."""

import json
import pathlib

from common import Json, now, stamp
from drills.kit import drill, in_force, stays, strike
from recording.run import Run

WIDE = """extends: calm
layout: {subregions: 12, sensors: 40, length: 100}
mobility: {roam: 80}
deployment: {shard_size: 3}
values:
  floods:
    - {subregions: 5-10, at: 30s, rise: 40s, share: 0.8}
"""


def timed(r: Run, replica: int, subregions: str) -> tuple[int, list[str]]:
    """Returns how many milliseconds a query takes, and its parts' labels."""
    began = now()
    answer = r.read(replica, "/v1/readings", kind="pressure", above=80, last="60s", subregions=subregions)
    return now() - began, [part["label"] for part in answer.get("subregions", [])]


def down_at(r: Run, replica: int) -> set[str]:
    alarms = r.read(replica, "/v1/alarms").get("alarms", [])
    return {process for a in alarms if a["kind"] == "control-down" and not a["closed"] for process in a["processes"]}


@drill(WIDE)
def slow_shard(r: Run) -> None:
    """Both replicas of a shard are short of CPU, and then frozen, while the whole levee is asked for without a pause."""
    r.at(45)
    for fault, repair in (("slow control %d --cpu 0.05", "heal control %d"), ("pause control %d", "resume control %d")):
        for n in (0, 4, 5):
            r.hammer(25, n, kind="pressure", above=95, last="45s")
        r.fault(fault % 6, fault % 7)
        end, others, whole = now() + 20000, [], []
        while now() < end:
            others.append(timed(r, 4, "0-5"))
            whole.append(timed(r, 4, "0-11"))
            r.sleep(0.2)
        r.fault(repair % 6, repair % 7)
        waits = sorted(took for took, _ in others)
        r.expect("P290", "a query that needs no slow shard does not wait for one", waits[len(waits) * 3 // 4] < 200, waits)
        spoilt = [labels for _, labels in others + whole if not labels or "unavailable" in labels[:6]]
        r.expect("P290", "a slow shard costs only its own parts", not spoilt, spoilt[:3])
        r.whole()
        r.sleep(10)
    r.finish()


@drill(WIDE)
def far_deaths(r: Run) -> None:
    """A replica fails in each way, with a storage node. Then two shards hang together, and then three, of which the last must tell."""
    r.at(45)
    for what in ("pause", "kill", "cut", "skew-clock --offset 100s", "wipe"):
        for n in (2, 6):
            r.hammer(14, n, kind="pressure", above=95, last="45s")
        r.sleep(2)
        strike(r, "storage 7", "kill", 2)
        strike(r, "control 0", what, 8)
        r.whole()
        r.sleep(8)
    for dead, witness in (((4, 5, 6, 7), 2), ((6, 7, 0, 1, 2, 3), 4)):
        r.until(lambda: not down_at(r, witness), 30)
        r.sleep(12)
        r.fault(*[f"pause control {n}" for n in dead])
        told = r.until(lambda: down_at(r, witness) >= {f"control {n}" for n in dead}, 10)
        r.expect("P291", "every dead control process has its alarm, however far it is from a live one", told, down_at(r, witness))
        r.fault(*[f"resume control {n}" for n in dead])
        r.whole()
    r.expect("P291", "those alarms close", r.until(lambda: not down_at(r, 0), 30), down_at(r, 0))
    r.finish()


def processes(r: Run) -> list[Json]:
    return list(json.loads(pathlib.Path(r.dir, "cluster.json").read_text())["processes"])


@drill(WIDE.replace("shard_size: 3", "shard_size: 3, replicas: 1") + "protocol: {seal_after: 2m, retention: 150s}\n")
def settings_in_place(r: Run) -> None:
    """Settings change where no shard has a second replica. The retention grows before the first readings would expire."""
    r.at(45)
    before = processes(r)
    for n in list(r.ports):
        r.hammer(20, n, kind="pressure", above=95, last="45s")
    r.levee("settings set retention=60d")
    r.levee("settings set seal_after=1m remind=2m")
    r.levee("settings set 'layout.stretches=[{name: Sluice, subregions: 2-3}]'")
    in_force(r, retention="1440h", seal_after="1m", remind="2m", edition=3)
    for n in list(r.ports):
        r.expect("P292", "a new stretch can be asked for at once", r.call(n, "/v1/readings?kind=pressure&last=40s&subregions=Sluice").get("status") == 200)
    r.at(240)
    oldest = r.read(0, "/v1/readings", kind="pressure", **{"from": stamp(r.began), "to": stamp(r.began + 30000)})
    r.expect("P292", "a longer retention keeps the oldest readings", oldest.get("readings") and oldest["label"] != "unavailable", oldest.get("subregions"))
    r.expect("P292", "no process restarts for a setting", processes(r) == before)
    r.finish()


def statuses(r: Run, token: str, *replicas: int) -> set[int | None]:
    return {r.call(n, "/v1/overview?kind=pressure&last=20s&subregions=%d" % (n // 2 * 3), token=token).get("status") for n in replicas}


@drill(WIDE)
def far_revocation(r: Run) -> None:
    """A token is revoked while the farthest shard hangs, and another while it has one replica. That shard then loses one disk after the other."""
    r.at(35)
    first, second = "ana", "ben"
    first_secret, second_secret = (json.loads(r.post("/v1/tokens/add", 0, name=name, role="viewer")["body"])["token"] for name in (first, second))
    r.expect("P62", "a new token works at every process", statuses(r, first_secret, *r.ports) | statuses(r, second_secret, *r.ports) == {200})
    r.fault("pause control 6", "pause control 7")
    status = r.levee(f"tokens revoke {first} --request-id far", may_refuse=True)
    r.expect("P482", "a revocation that a shard lacks exits with 3, and names it", status == 3 and "shard 3" in r.said, r.said)
    r.expect("P482", "it is in force everywhere else", statuses(r, first_secret, *range(6)) == {401})
    r.fault("resume control 6", "resume control 7")
    r.expect("P482", "a shard that wakes serves no revoked token", stays(r, lambda n: 200 not in statuses(r, first_secret, n), 5))
    r.whole()
    r.levee(f"tokens revoke {first} --request-id far")
    r.fault("kill control 7")
    r.sleep(6)
    r.levee(f"tokens revoke {second}")
    for faults in (("wipe control 6", "restart control 6", "restart control 7"), ("wipe control 7", "restart control 7")):
        r.fault(*faults)
        refused = stays(r, lambda n: 200 not in statuses(r, first_secret, n) | statuses(r, second_secret, n), 10)
        r.expect("P482", "a shard that held a revocation keeps it through a lost disk", refused, faults)
        r.whole()
    r.finish()
