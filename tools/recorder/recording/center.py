"""Further clients, such as a national center has: long streams of the whole levee, a steady load of wide queries, and questions about a storm."""

import random
from typing import Any

from common import now
from recording.api import Api
from recording.clients import streamer
from recording.queries import draw


def follow_the_nation(r: Api, servers: list[int]) -> None:
    """A window of minutes has an outage's gaps in shared sheets. One of seconds has only what the relays bring."""
    for n in servers:
        r.spawn(streamer, r, n, dict(kind="pressure", above="97", last="3m", parts="all"))
        r.spawn(streamer, r, n, dict(kind="pressure", above="80", last="22s", parts="all"))


def ask_steadily(r: Api, server: int, seconds: float, a_second: int, **query: Any) -> None:
    """Asks at random moments, whether or not the last answer has come, so that queries overlap."""

    def ask() -> None:
        rng, end = random.Random("%d/%d" % (r.seed, server)), now() + seconds * 1000
        while now() < end and not r.over.wait(rng.expovariate(a_second / 2)):
            for route in ("/v1/readings", "/v1/overview"):
                r.spawn(lambda route: r.get(server, route, **query), route)

    r.spawn(ask)


def review(r: Api) -> None:
    """Asks any server for peaks, and for series by the clock."""
    rng = random.Random(r.seed + 3)
    while not r.over.wait(rng.uniform(0.2, 0.8)):
        query = {k: v for k, v in draw(r, rng).items() if k in ("kind", "subregions", "last", "from", "to")}
        r.get(rng.choice(r.servers()), "/v1/peaks", **query)
        r.get(rng.choice(r.servers()), "/v1/series", step="1m", zone=rng.choice(["UTC", "Asia/Kathmandu", "-05:00"]), **query)
