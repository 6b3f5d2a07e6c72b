"""Readers that could have left at any label. Each id that they got is tried afterwards, at every replica."""

import concurrent.futures
import http.client
import json
import urllib.parse
from collections.abc import Iterator
from typing import NamedTuple

from common import TRUNK_WINDOW, Json, millis, now, stamp
from recording.run import Run

# A sensor and a time, and whether that is the reading itself or only its band.
Entry = tuple[int, str, bool]
QUERY = dict(kind="pressure", above="80")


def entries_in(body: Json) -> dict[Entry, int]:
    """Gives each its subregion."""
    found = {(x["sensor"], x["time"], whole): x["subregion"] for x in body.get("readings", []) for whole in (False, True)}
    found |= {(x["sensor"], x["time"], False): x["subregion"] for x in body.get("pending", [])}
    found |= {(x["sensor"], x["from"], False): x["subregion"] for x in body.get("gaps", []) if x.get("band")}
    return found | (entries_in(body["late"]) if "late" in body else {})


def events(r: Run, replica: int, last: str) -> Iterator[tuple[Json, str]]:
    """Yields the data and id of each event of one connection."""
    connection, fields = r.connect(replica, timeout=8), {}
    headers = {"Authorization": "Bearer " + r.token, "User-Agent": "recorder-fork", "Last-Event-ID": last}
    try:
        connection.request("GET", f"/v1/readings/stream?last={TRUNK_WINDOW // 1000}s&" + urllib.parse.urlencode(QUERY), headers=headers)
        for line in connection.getresponse():
            if line != b"\n":
                field, _, text = line.decode().rstrip().partition(": ")
                fields[field] = text
            elif "data" in fields:
                yield json.loads(fields["data"]), fields.get("id", "")
                fields = {}
    except (OSError, http.client.HTTPException):
        pass
    finally:
        connection.close()


class Fork(NamedTuple):
    """A label, and how much of its trunk's `sent` and `missed` had come by then."""

    id: str
    at: int
    sent: int
    missed: int


class Trunk:
    """Stays with one replica, however poor that becomes."""

    def __init__(self, r: Run, replica: int) -> None:
        self.r, self.replica, self.origin = r, replica, ""
        self.sent: list[Entry] = []
        self.missed: list[Json] = []
        self.forks: list[Fork] = []
        r.spawn(self.follow)

    def follow(self) -> None:
        while not self.r.over.wait(0.2):
            for body, event_id in events(self.r, self.replica, self.forks[-1].id if self.forks else ""):
                self.sent += entries_in(body)
                if event_id:
                    self.origin = self.origin or body["from"]
                    if "missed" in body:
                        self.missed.append(body["missed"])
                        self.r.put("missed", c=self.replica, s=self.forks[-1].at if self.forks else now(), r=now(), missed=body["missed"])
                    self.forks.append(Fork(event_id, now(), len(self.sent), len(self.missed)))
                if self.r.over.is_set():
                    return

    def resume(self, fork: Fork, replica: int, known: dict[Entry, int]) -> None:
        sent, missed, ended = set(self.sent[: fork.sent]), self.missed[: fork.missed], False
        for body, event_id in events(self.r, replica, fork.id):
            sent.update(entries_in(body))
            missed += [body["missed"]] if "missed" in body else []
            if ended := bool(event_id) and not body.get("resuming"):
                break
        told = lambda e: any(known[e] in m["subregions"] and millis(m["from"]) < millis(e[1]) <= millis(m["to"]) for m in missed)
        lacking = sorted((e, known[e]) for e in known.keys() - sent if not told(e))
        where = f"from control {self.replica} at {(fork.at - self.r.began) / 1000:.1f} s to control {replica}, {fork.id}"
        own = missed[fork.missed :]
        self.r.expect("P282", "no id gets `missed` at a replica that has kept its disk", not own, f"{where}: {own}")
        self.r.expect("P281", "any id brings all that a replica knows, or `missed`", ended and not lacking, f"{where}: {ended=}, {len(lacking)}: {lacking[:3]}")


def try_forks(r: Run, trunks: list[Trunk], apart: int = 3000, since: int = 0) -> None:
    """Resumes, at each trunk's replica, from ids that are about so many milliseconds apart. Without `since`, every fault must be over."""
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        jobs = []
        for trunk in trunks:
            forks = {fork.at // apart: fork for fork in trunk.forks[:] if fork.at >= since}
            for replica in (other.replica for other in trunks):
                answer = r.read(replica, "/v1/readings", **QUERY, **{"from": trunk.origin, "to": stamp(now())})
                known = entries_in(answer)
                if not since:  # The rules for answers hold each available part to the truth, so what is owed is then all that was acknowledged.
                    r.expect("P281", "after the repair, a replica knows all that is owed", answer.get("label") != "unavailable", f"control {replica}")
                r.expect("P281", "there is something to resume", bool(known and forks), f"from control {trunk.replica} to {replica}")
                jobs += [pool.submit(trunk.resume, fork, replica, known) for fork in forks.values()]
        for job in jobs:
            job.result()
