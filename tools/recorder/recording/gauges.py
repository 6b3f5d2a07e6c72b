"""Clients of fixed instruments: loggers that post, and readers that ask what has been posted."""

import json
import random
import threading

from common import Json, now, stamp
from recording.api import Api

MINUTE = 60000
PAST = 20000  # Slots that a gauge owes when it is declared. Its logger works through them, oldest first.
LIMIT = 50  # No ordinary value passes it.
Reading = tuple[str, int, float | None]  # An instrument, a time, and the value if it measured one.


class Gauges:
    """One gauge in each subregion that a drill names. Each post is a `gauge-post` of the record, whether or not it was confirmed."""

    def __init__(self, r: Api, length: float) -> None:
        self.r, self.length = r, length
        self.first = (now() // MINUTE - PAST) * MINUTE
        self.next: dict[str, int] = {}  # Each gauge's first slot that no logger has taken.
        self.sent: list[Reading] = []
        self.confirmed: list[Reading] = []
        self.lock = threading.Lock()

    def declare(self, subregions: range) -> None:
        common = dict(quantity="level", unit="m", interval="1m", delay="1h", above=LIMIT, **{"from": stamp(self.first)})
        declared = [dict(common, name=f"gauge-{n}", km=(n + 0.5) * self.length) for n in subregions]
        reply = self.r.post("/v1/instruments/apply", instruments=declared)
        self.r.expect("P862", "instruments are declared", reply.get("status") == 200, reply.get("body"))
        with self.lock:
            self.next |= {f"gauge-{n}": self.first for n in subregions}

    def start(self) -> None:
        for which in range(3):
            self.r.spawn(self.logger, random.Random(self.r.seed * 10 + which))
            self.r.spawn(self.reader, random.Random(self.r.seed * 10 + 5 + which))

    def post(self, server: int, readings: list[Json]) -> bool:
        plain = [(x["n"], x["t"] * 1000, x["v"]) for x in readings]
        self.sent.extend(plain)
        entry = self.r.call(server, "/v1/instruments/post", readings, timeout=6)
        self.r.put("gauge-post", **entry)
        if entry.get("status") == 200:
            self.confirmed.extend(plain)
        return entry.get("status") == 200

    def take(self, rng: random.Random, name: str) -> list[Json]:
        """Returns a gauge's next few readings. Now and then it skips a slot, or measures nothing."""
        with self.lock:
            first, count = self.next[name], rng.randrange(1, 4)
            self.next[name] += count * MINUTE
        slots = [first + i * MINUTE for i in range(count) if rng.random() > 0.01]
        return [dict(n=name, t=t // 1000, v=round(rng.uniform(0, 9), 3) if rng.random() > 0.01 else None) for t in slots]

    def logger(self, rng: random.Random) -> None:
        """Sends a post to one server after another until it is confirmed, and some of them once more."""
        while not self.r.over.wait(rng.uniform(0.05, 0.3)):
            readings = [x for name in rng.sample(list(self.next), rng.choice([1, 1, 2, 4])) for x in self.take(rng, name)] if self.r.operating else []
            for _ in range(4 if readings else 0):
                if self.post(rng.choice(self.r.servers()), readings) and rng.random() > 0.1:
                    break

    def ask(self, server: int, names: list[str], after: int, upto: int) -> Json:
        return self.r.read(server, "/v1/instruments/readings", names=",".join(names), **{"from": stamp(after), "to": stamp(upto)})

    def reader(self, rng: random.Random) -> None:
        while not self.r.over.wait(rng.uniform(0.05, 0.3)):
            names = rng.sample(list(self.next), rng.choice([1, 1, 3]))
            upto = self.next[names[0]] - rng.choice([1, 1, 5, 20]) * MINUTE
            self.ask(rng.choice(self.r.servers()), names, upto - rng.choice([3, 20, 2000]) * MINUTE, upto)

    def ask_everything(self) -> None:
        """Once a drill has settled, every server must vouch for every gauge."""
        for server in self.r.servers():
            parts = self.ask(server, list(self.next), self.first - 1, max(self.next.values())).get("instruments", [])
            doubted = [(p["name"], p["reason"]) for p in parts if p["label"] == "unavailable"]
            self.r.expect("P862", "every gauge is vouched for again", len(parts) == len(self.next) and not doubted, f"server {server}: {doubted}")

    def spike(self, server: int, subregion: int) -> bool:
        """Posts a reading beyond the limit, and after it two within the limit, as a logger does that has been out of reach."""
        last = now() // MINUTE * 60
        return self.post(server, [dict(n=f"gauge-{subregion}", t=last - 60 * age, v=value) for age, value in ((2, LIMIT + 1), (1, 1), (0, 1))])

    def alarmed(self, server: int, subregion: int) -> bool:
        """Whether a gauge's limit alarm is listed."""
        alarms = json.loads(self.r.call(server, f"/v1/alarms?subregions={subregion}").get("body") or "{}").get("alarms", [])
        return any(a["kind"] == "instrument-limit" and subregion in a["affected"] for a in alarms)
