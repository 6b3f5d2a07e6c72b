"""Background work, and a disk that does not keep up."""

import re

from drills.kit import drill, in_force, scenario, sensors_in, strike
from recording.run import Run

BUSY = """extends: storm
layout: {subregions: 8, sensors: 200}
protocol: {period: 10s, seal_after: 1m, transmit_budget: 0.2}
values:
  floods:
    - {subregions: 2-5, at: 40s, for: 60s, rise: 10s, share: 0.35}
"""


def long_turns(r: Run, replica: int) -> dict[str, float]:
    """Counts the turns at the lock that have lasted over a second, by cause."""
    metrics = r.call(replica, "/metrics").get("body", "")
    up_to = {(cause, le): float(n) for cause, le, n in re.findall(r'levee_lock_held_seconds_bucket\{cause="(\w+)",le="(.+?)"\} (\S+)', metrics)}
    return {cause: n - up_to[cause, "1"] for (cause, le), n in up_to.items() if le == "+Inf"}


@drill(BUSY)
def backlog_on_a_frozen_disk(r: Run) -> None:
    """The only replica judges a flooded outage's backlog and seals, while each sync takes 20 s. It must confirm nothing early, and then loses power."""
    r.at(30)
    r.fault("cut storage 2-5 --from backhaul")
    r.at(160)
    r.operating = False
    r.sleep(5)
    r.fault("kill control 1", "slow control 0 --delay 20s", "heal storage 2-5")
    r.sleep(5)
    note = r.post("/v1/notes", 0, tries=1)
    r.expect("P171", "nothing is confirmed before it is on the disk", note.get("status") != 200, note)
    r.sleep(120)
    turns = long_turns(r, 0)
    r.expect("P171", "neither background work nor the disk holds the lock for a second", bool(turns) and not any(turns.values()), turns)
    r.fault("power-loss control 0", "heal control 0", "restart control 0", "restart control 1")
    r.whole()
    r.operating = True
    strike(r, "control 1", "kill", 10)
    r.finish()


@drill(scenario(subregions=6, sensors=80, flood="1-4"))
def revisions_on_a_slow_disk(r: Run) -> None:
    """A setting and a revocation reach a replica whose syncs are slow, and then frozen. It loses power with the last ones unsaved, and its twin then dies."""
    r.at(50)
    revoked = set()
    for delay, sensor in ((2, 90), (20, 170)):
        r.fault(f"slow control 1 --delay {delay}s")
        r.hammer(15, 1, kind="pressure", above=95, last="45s")
        if delay == 2:  # A setting needs every control process's disk.
            r.levee("settings set remind=2m")
            in_force(r, remind="2m")
        reply = r.post(f"/v1/sensors/{sensor}/revoke", 0)
        r.expect("P367", "a revocation is confirmed beside a slow disk", reply.get("status") == 200, reply)
        revoked.add(sensor)
        r.sleep(8)
        turns = long_turns(r, 1)
        r.expect("P367", "no revision holds the lock for a second", bool(turns) and not any(turns.values()), turns)
    r.fault("power-loss control 1", "heal control 1", "restart control 1")
    r.whole()
    strike(r, "control 0", "kill", 15)
    r.whole()
    in_force(r, remind="2m")
    for n in list(r.ports):
        r.expect("P368", "a revocation outlasts a crash before its save", revoked <= sensors_in(r, n, "revoked"), n)
    r.finish()
