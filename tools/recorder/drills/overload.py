"""Drills in which a machine has the CPU for its readings, but not for its queries."""

import collections
import contextlib
import http.client
import json
import os
import pathlib

from common import now
from drills.kit import drill, scenario
from recording.run import Run


def confine(r: Run, cores: set[int]) -> None:
    """Keeps every thread of the network to some cores."""
    for process in json.loads(pathlib.Path(r.dir, "cluster.json").read_text())["processes"]:
        for thread in os.listdir("/proc/%d/task" % process["pid"]):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), cores)


def shedding(r: Run) -> bool:
    return any("\nlevee_shedding 1" in r.call(n, "/metrics", timeout=15).get("body", "") for n in r.ports)


@drill(scenario(subregions=60, sensors=100, flood="10-29"))
def short_of_cpu(r: Run) -> None:
    """The whole network has one core, and a crowd that ignores Retry-After asks both replicas about the whole levee."""
    r.at(70)
    cores = os.sched_getaffinity(0)
    confine(r, {r.rng.choice(sorted(cores))})
    since = now()
    outcomes: list[tuple[int, str | None]] = []

    def ask(client: int) -> None:
        connection = r.connect(client % len(r.ports), 15)
        while now() < since + 30000:
            try:
                connection.request(
                    "GET", "/v1/readings?kind=pressure&above=95&last=1m", headers={"Authorization": "Bearer " + r.viewer, "User-Agent": str(client)}
                )
                response = connection.getresponse()
                response.read()
                outcomes.append((response.status, response.getheader("Levee-Label")))
            except (OSError, http.client.HTTPException) as e:
                outcomes.append((0, type(e).__name__))
                connection.close()
        connection.close()

    for client in range(800):
        r.spawn(ask, client)
    shed = r.until(lambda: shedding(r), 30)
    r.sleep(max(0, since + 30000 - now()) / 1000)
    r.say("crowd", since=since, shed=shed, refused=sum(status in (429, 503) for status, _ in outcomes))
    r.expect("P23", "shedding ends by itself, on the same core", r.until(lambda: not shedding(r), 30) and r.whole(5))
    counts = collections.Counter(outcomes)
    sound = all(label != "unavailable" if status == 200 else status in (429, 503) and label is None for status, label in counts)
    r.expect("P23", "a query is answered or refused, and never made unavailable", sound and any(status == 200 for status, _ in counts), counts)
    blamed = [a["id"] for a in r.read(0, "/v1/alarms").get("alarms", []) if a["kind"] in ("node-down", "isolation")]
    r.expect("P23", "load raises no alarm about a node", not blamed, blamed)
    confine(r, cores)
    r.say("confined", since=since)
    r.finish()
