"""A national center's streams and wide queries, which share their gaps and their probes, while the shards behind them fail."""

import random
import threading

from common import GATEWAY
from drills.kit import drill, four_shards, scenario, strike
from recording import center
from recording.run import Run


@drill(four_shards(("2-10", 5)))
def relays_move(r: Run) -> None:
    """The replica that a relay reads is starved, paused, killed, cut or wiped, and then its twin. An outage's late readings come meanwhile."""
    r.at(25)
    center.follow_the_nation(r, [GATEWAY, GATEWAY + 1])
    r.spawn(center.review, r)
    for what in ("slow --cpu 0.04", "pause", "kill", "cut", "wipe"):
        r.fault("cut storage 6-8 --from backhaul")
        r.sleep(12)
        r.fault("heal storage 6-8")
        for site in (0, 1):
            r.spawn(strike, r, f"control {2 + site}", what, 8)
            strike(r, f"control {4 + site}", what, 8)
            r.sleep(5)
        r.whole()
    r.finish(20)


@drill(four_shards(("2-10", 5)).replace("sensors: 40", "sensors: 80") + "protocol: {period: 15s, seal_after: 1m}\n")
def shared_gaps(r: Run) -> None:
    """Sensors die and a shard's nodes lose their power, which leaves many gaps. Those fill while replicas fail, and while others open and are sealed."""
    r.at(25)
    center.follow_the_nation(r, [GATEWAY, GATEWAY + 1])
    r.spawn(center.review, r)
    r.fault(*[f"kill sensor {n}" for n in range(170, 230, 3)], "power-loss storage 5-8")
    r.sleep(70)
    strike(r, "radio 0", "kill", 25)
    r.fault("restart storage 5-8")
    r.sleep(3)
    strike(r, "control 4", "kill", 5)
    strike(r, "control 3", "pause", 5)
    r.fault(*[f"kill sensor {n}" for n in range(700, 760, 3)], "cut storage 9-10 --from backhaul")
    r.sleep(40)
    strike(r, "control 6", "wipe", 3)
    r.sleep(10)
    r.fault("heal storage 9-10")
    r.finish(45)


@drill("""extends: calm
layout: {subregions: 64, sensors: 12, length: 60, width: 30}
mobility: {roam: 10}
values:
  floods:
    - {subregions: 20-40, at: 10s, rise: 10s, share: 0.8}
""")
def shared_probes(r: Run) -> None:
    """Queries about 64 subregions come so steadily that they leave together. None may rest on a probe from before a node's end."""
    r.at(30)
    for n in (0, 1):
        center.ask_steadily(r, n, 110, 14, kind="pressure", above=95, last="30s")
    r.sleep(10)
    for turn in range(24):
        if turn in (8, 16):
            r.spawn(strike, r, f"control {turn // 16}", ("pause", "kill")[turn // 16], 6)
        strike(r, f"storage {r.rng.randrange(18, 32)}", ("pause", "kill", "cut")[turn % 3], 1.5)
        r.sleep(2)
    r.finish(20)


@drill(scenario(subregions=8, sensors=60, flood="1-6"))
def gathered_crowd(r: Run) -> None:
    """Storage is slow under a crowd, whose queries then leave together. None of them, and none on duty, may rest on a probe from before a node's end."""
    path, over = "/v1/readings?kind=pressure&above=105&last=40s", threading.Event()

    def view(client: int) -> None:
        """Only the first few viewers' answers are recorded."""
        while not over.wait(random.uniform(0, 0.1)):
            entry = r.call(0, path, token=r.viewer)
            if client < 4 and entry.get("status") == 200:
                r.put("get", **entry)

    r.at(50)
    r.fault("slow storage 0-7 --cpu 0.3")
    for client in range(50):
        r.spawn(view, client)
    center.ask_steadily(r, 0, 70, 10, kind="pressure", above=95, last="30s")
    r.expect("drill", "the crowd is gathered", r.until(lambda: "\nlevee_gathering_crowd 1" in r.call(0, "/metrics").get("body", ""), 30))
    for _ in range(12):
        strike(r, f"storage {r.rng.randrange(8)}", "kill", 1.5)
        r.sleep(2)
    over.set()
    r.fault("heal storage 0-7")
    r.finish(20)
