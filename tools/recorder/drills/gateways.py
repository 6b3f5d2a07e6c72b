"""Gateways fail, alone and with what lies behind them."""

from common import GATEWAY, now, stamp
from drills.kit import acknowledge, dangers, drill, four_shards, new_token, posted, strike, takers
from recording.run import Run


@drill(four_shards(("2-7", 10)))
def gateway_faults(r: Run) -> None:
    """The whole levee is asked for without a pause at a gateway, while it, storage nodes, replicas and a site fail."""
    r.at(40)
    r.hammer(130, GATEWAY, kind="pressure", above=95, last="45s")
    for what in ("pause", "kill", "skew-clock --offset -100s"):
        r.fault(f"{what.split()[0]} gateway 0 {what.partition(' ')[2]}")
        r.fault("kill storage 7")  # The gateway cannot have heard of it, and must not go by what it last knew.
        r.sleep(4)
        r.fault({"pause": "resume", "kill": "restart"}.get(what, "heal") + " gateway 0")
        r.sleep(4)
        r.fault("restart storage 7")
        r.sleep(5)
    for who, what in (("control 2", "pause"), ("control 3", "cut"), ("control 4", "cut --from backhaul"), ("site 0", "pause"), ("site 1", "kill")):
        r.spawn(strike, r, "storage 4", "pause", 4)
        strike(r, who, what, 9)
        r.sleep(7)
    r.finish()


@drill(four_shards(("2-3", 5), ("8-10", 50)))
def no_gateway(r: Run) -> None:
    """A flood begins while every gateway is dead, and a token is revoked meanwhile."""
    r.at(35)
    secret = new_token(r, 0, "ana", role="viewer")
    r.fault(*[f"kill gateway {n - GATEWAY}" for n in r.gateways])
    r.levee("tokens revoke ana")
    for subregion, replica in ((8, 4), (10, 7)):
        found = r.until(lambda: dangers(r, subregion, replica), 70)
        r.expect("P620", "with no gateway, a flood alarms and is posted", found and r.until(lambda: posted(r, found[0]), 10), subregion)
        r.expect("P620", "with no gateway, a shard takes actions", found and acknowledge(r, found[0], replica).get("status") == 200, subregion)
        label = r.read(replica, "/v1/readings", kind="pressure", above=80, last="60s", subregions=subregion).get("label")
        r.expect("P620", "with no gateway, a shard answers", label in ("complete", "gaps-explained"), label)
    for n in r.gateways:
        r.fault(f"restart gateway {n - GATEWAY}")
        r.expect("P621", "a gateway that starts takes no revoked token", not r.until(lambda: takers(r, secret, [n]), 3), n)
    r.finish()


@drill(four_shards(("8-11", 10)))
def gateway_misses_growth(r: Run) -> None:
    """A gateway is paused through a revocation and a growth by one shard. It wakes with queries about everywhere waiting for it."""
    r.at(35)
    secret = new_token(r, 0, "ana", role="viewer")
    r.expect("P62", "a new token works at every gateway", takers(r, secret, r.gateways) == list(r.gateways))
    r.fault("pause gateway 1")
    r.levee("tokens revoke ana")
    status = r.levee("grow --subregions 15", may_refuse=True)
    r.expect("P75", "a growth needs no gateway", status in (0, 3), r.said)
    added = lambda: r.read(GATEWAY, "/v1/readings", kind="pressure", last="40s", subregions="12-14").get("readings")
    r.expect("P457", "added subregions begin", r.until(added, 150))
    since = stamp(now() - 60000)
    for _ in range(4):
        r.hammer(15, GATEWAY + 1, kind="pressure", **{"from": since})
    r.sleep(1)
    r.fault("resume gateway 1")
    r.expect("P621", "a gateway that wakes takes no revoked token", not r.until(lambda: takers(r, secret, [GATEWAY + 1]), 3))
    parts = lambda: len(r.read(GATEWAY + 1, "/v1/overview", kind="pressure", last="40s").get("subregions", ()))
    r.expect("P561", "a gateway that has missed a growth takes it up", r.until(lambda: parts() == 15, 30))
    r.finish()


@drill(four_shards(("2-3", 5)))
def cut_gateway(r: Run) -> None:
    """A gateway is cut off from every other server."""
    rule = "a gateway that is cut vouches for nothing"
    r.at(35)
    r.fault("cut gateway 0")
    r.sleep(3)
    label = r.read(GATEWAY, "/v1/readings", kind="pressure", above=80, last="30s").get("label")
    r.expect("P463", rule, label in (None, "unavailable"), label)
    r.fault("heal gateway 0")
    r.finish(15)
