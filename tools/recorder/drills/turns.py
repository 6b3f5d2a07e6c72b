"""Drills of changes and deletions that must wait for the other processes' word."""

import json

from common import stamp
from drills.kit import TINY, drill, in_force, scenario, stays
from drills.split import act
from recording.run import Run


@drill(scenario(subregions=6, sensors=60, flood="2-3", deployment="{replicas: 3}"))
def turns(r: Run) -> None:
    """The plan is changed while a replica is out, while half of storage is, and while one copy is lacking. Then a disk stalls."""
    r.at(30)
    for out, change in (("control 2", "grow --spares 5"), ("storage 3-5", "settings set seal_after=8h")):
        before = r.read(0, "/v1/settings").get("edition")
        r.fault("kill " + out)
        status = r.levee(change, may_refuse=True)
        r.expect("P119", "a change of the plan is refused with status 3", status == 3, f"{out}: {status}, {r.said}")
        r.fault("restart " + out)
        r.whole()
        r.expect("P119", "a refused change changes nothing", stays(r, lambda c: r.read(c, "/v1/settings").get("edition") == before, 5), out)
    r.fault("kill control 2")
    r.levee("settings set seal_after=8h")
    r.fault("restart control 2")
    r.whole()
    in_force(r, seal_after="8h")
    r.fault("kill storage 2")
    refused = r.levee("grow --replicas 2", may_refuse=True)
    r.expect("P120", "lowering the replicas needs every copy", refused and r.read(0, "/v1/settings").get("replicas") == 3, r.said)
    r.fault("restart storage 2")
    r.whole()
    r.levee("grow --replicas 2")
    r.whole()
    r.fault("wipe control 0", "wipe control 1", "restart control 0", "restart control 1")
    in_force(r, replicas=2, seal_after="8h")
    r.expect("P119", "a settled change stands", stays(r, lambda c: r.read(c, "/v1/settings").get("seal_after") == "8h", 5))
    r.whole()
    r.sleep(10)
    r.fault("slow storage 2 --delay 30s")
    r.sleep(18)
    for c in r.ports:
        copies = [x["copies"] for x in r.read(c, "/v1/status")["nodes"] if x["subregion"] in (1, 3)]
        r.expect("P135", "a holder whose disk has stalled is no copy", max(copies) < 3, f"control {c}: {copies}")
    r.fault("heal storage 2")
    r.finish(45)


@drill((TINY % ", sizes: [{subregions: 0-1, sensors: 50}]").replace("period: 10s", "period: 10s, retention: 3m"))
def unconfirmed(r: Run) -> None:
    """Most storage nodes are out while the retention runs out, though most sensors are still heard."""
    window = {"from": stamp(r.began), "to": stamp(r.began + 20000)}
    rows = lambda c: len(r.read(c, "/v1/readings", kind="pressure", subregions=0, **window).get("readings", []))
    r.at(150)
    before = rows(0)
    r.fault("cut storage 2-4 --from backhaul")
    r.expect("P126", "nothing expires without most storage nodes", before and stays(r, lambda c: rows(c) >= before, 130), f"{before} rows, and now {rows(0)}")
    r.fault("heal storage 2-4")
    r.whole()
    r.expect("drill", "it expires once they are back", r.until(lambda: not rows(0), 90))
    r.finish(15)


@drill(scenario(subregions=5, sensors=60, flood="1-2"))
def unvouched(r: Run) -> None:
    """Every server's clock steps back at once. Later both replicas start in an outage with clocks that differ, and are given changes."""
    r.at(45)
    r.operating = False
    r.sleep(5)
    servers = ["storage 0-4", "control 0", "control 1"]
    r.fault(*[f"skew-clock {who} --offset -30s" for who in servers])
    labels = set()
    for turn in range(200):
        reply = r.get(turn % 2, "/v1/overview", kind="pressure", last="1m")
        labels |= {p["label"] for p in json.loads(reply.get("body") or "{}").get("subregions", [])}
        r.sleep(0.1)
    r.expect("P125", "servers that step back together vouch for nothing", labels <= {"unavailable"}, labels)
    r.fault(*["heal " + who for who in servers])
    r.whole()
    r.sleep(35)
    r.fault("cut storage 0-4 --from backhaul", "kill control 0", "kill control 1", "skew-clock control 0 --offset 2m", "restart control 0", "restart control 1")
    r.sleep(25)
    for c in r.ports:
        for path, body in (("/v1/sensors/7/retire", {}), ("/v1/tokens/add", dict(name="undated", role="viewer"))):
            entry = act(r, c, None, path, **body)
            r.expect("P125", "a change waits for a clock that another server vouches for", entry.get("status") == 503, entry)
    r.fault("heal control 0", "heal storage 0-4")
    r.whole()
    r.operating = True
    r.finish(45)
