"""Drills in which one control site is poor, and the other sound."""

from drills.kit import drill, scenario, strike
from recording.run import Run

APART = "backhaul: cellular, sites: {between: {round_trip: 40ms}}"
SITES = scenario(subregions=8, flood="1-6", deployment="{%s}" % APART)


def in_turn(r: Run, fault: str) -> None:
    """Strikes the leader's site, and a storage node meanwhile. The other site then leads, and is struck next."""
    r.at(32)
    word, _, flags = fault.partition(" ")
    r.fault(f"{word} site 0 {flags}")
    r.sleep(35)
    strike(r, "storage 7", "kill", 12)
    r.fault("heal site 0")
    r.whole()
    r.sleep(32)
    strike(r, "site 1", fault, 35)
    r.finish()


@drill(SITES)
def slow_site(r: Run) -> None:
    """A site falls back to a satellite link."""
    in_turn(r, "degrade --round-trip 600ms")


@drill(SITES)
def narrow_site(r: Run) -> None:
    """A site falls back to a link that cannot carry the readings."""
    in_turn(r, "degrade --mbits 0.2")


@drill(scenario(subregions=8, flood="1-6", deployment="{shard_size: 4, %s}" % APART))
def lossy_site(r: Run) -> None:
    """A site with a replica of each of two shards loses a fifth of its packets."""
    in_turn(r, "degrade --loss 0.2")


@drill(SITES)
def starved_site(r: Run) -> None:
    """A site is short of CPU, and its disks are slow."""
    in_turn(r, "slow --cpu 0.02 --delay 200ms")
