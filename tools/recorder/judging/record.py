"""A record, what its drill did and when, and the breaches that the rules find in it."""

import collections
import gzip
import json
import os
import re
import shlex
import urllib.parse
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, NamedTuple

from common import GATEWAY, INF, Json, span
from judging.truth import Slot, Truth, ms, within

RANK = {"complete": 0, "gaps-explained": 1, "suspect": 2, "unavailable": 3}
LAG = 18000
CONTROLS = 24  # No drill has more, with its standbys.
LOST_TIME = "between a backup and its restore"  # In a part's reason.
ROUND_TRIP = {"storm-cellular": 210, "cellular": 100, "satellite": 600}
STOPS = ("kill", "wipe", "rollback", "corrupt", "power-loss")


class Fault(NamedTuple):
    """A fault surely stood from `began` to `ending`, and may have from `given` to `ended`."""

    what: str
    flags: dict[str, str]
    given: float
    began: float
    ending: float
    ended: float


def resumed_by(replies: list[Json]) -> float:
    """A restore is dated by the start of the process that catches up first. That may be any that had replied at all by the first 200."""
    served = min((e["r"] for e in replies if e["status"] == 200), default=INF)
    firsts = [min(e["r"] for e in replies if e["c"] == c) for c in {e["c"] for e in replies}]
    return float(max((t for t in firsts if t <= served), default=INF))


class Record:
    def __init__(self, entries: list[Json], truth: Truth, scenario: str) -> None:
        self.entries, self.truth = entries, truth
        self.breaches: dict[tuple[str, str], list[str]] = collections.defaultdict(list)
        self.applied: collections.Counter[str] = collections.Counter()  # By promise.
        self.uses: collections.Counter[str] = collections.Counter()  # By rule.
        self.counts: collections.Counter[str] = collections.Counter()
        self.trip = next((v for k, v in ROUND_TRIP.items() if "backhaul: " + k in scenario), 0)
        status = next(json.loads(e["body"]) for e in entries if e["t"] == "get" and e["path"] == "/v1/status" and e.get("status") == 200)
        self.start, self.period, self.first_subregions = ms(status["start"]), int(status["period_seconds"] * 1000), status["subregions"]
        self.standbys = [x["control"] for x in status["controls"] if x.get("standby")]
        self.gateways = [self.server(c) for c in sorted({e["c"] for e in self.of("get")}) if c >= GATEWAY]
        self.untaken = truth.untaken(self.period)
        self.sharded = "shard_size" in scenario
        self.shard_size = int(m[1]) if (m := re.search(r"shard_size: (\d+)", scenario)) else 200
        self.shard_replicas = int(m[1]) if (m := re.search(r"replicas: (\d+)", scenario)) else 2
        self.retention = 180000 if "retention: 3m" in scenario else INF
        self.radio_grace = 2 * self.trip + 3000
        self.length = (int(m[1]) if (m := re.search(r"length: (\d+)", scenario)) else 500) / 1000  # Of a subregion, in km.
        self.said: dict[str, list[Json]] = collections.defaultdict(list)
        for e in self.of("say"):
            self.said[e["what"]].append(e)
        self.settled = self.said["settled"][0]["s"] if self.said["settled"] else INF
        self.backup = self.said["backup"][0]["s"] if self.said["restored"] else INF
        self.restored = self.said["restored"][0]["s"] if self.said["restored"] else INF
        ends = [e["r"] for e in self.of("command") if e["line"].startswith("backup") and not e["status"] and self.backup <= e["s"] < self.restored]
        self.backup_ended = min(ends, default=INF)
        self.resumed = resumed_by([e for e in self.of("get") if e["s"] > self.restored and "status" in e])
        # Beyond the fault model, only some promises still bind.
        self.binding: list[str] | None = self.said["beyond"][0]["promises"] if self.said["beyond"] else None
        self.new_roots = [(e["s"], e["r"]) for e in self.of("command") if e["line"].startswith("replace-root")]
        self.read_faults()
        self.read_orders()
        self.first_clear = min([e["s"] for e in self.of("post") if e["path"].endswith("/clear")], default=INF)
        self.proven: dict[int, int] = {}
        for e, body in self.lists("/v1/alarms") if truth.captured else ():
            for who in [who for a in body["alarms"] for who in a["proven"] if who.startswith("storage")]:
                self.proven.setdefault(int(who.split()[1]), e["r"])
        self.second_rows = self.read_second_rows()
        # What rules note for later ones.
        self.shown: dict[Slot, float] = {}
        self.second_shown: dict[Slot, float] = {}
        self.shown_at: dict[tuple[int, Slot], float] = {}
        self.pinned: dict[Any, list[Any]] = collections.defaultdict(list)
        self.stream_lives: list[tuple[Json, int]] = []
        self.withheld: set[int] = set()
        self.final: list[Json] | None = None

    def of(self, t: str) -> list[Json]:
        return [e for e in self.entries if e["t"] == t]

    def clock(self, t: float) -> str:
        return "%+.3fs" % ((t - self.start) / 1000)

    def must(self, promise: str, rule: str, holds: object, text: str | Callable[..., str] = "") -> bool:
        """Counts a use of a rule. `text` may be a function, so that it costs nothing while the rule holds."""
        if self.binding and promise not in self.binding:
            return True
        self.applied[promise] += 1
        self.uses[rule] += 1
        if not holds:
            self.breaches[promise, rule].append(text() if callable(text) else text)
        return bool(holds)

    def server(self, c: int) -> str:
        """A server's name, as `levee fault` has it."""
        return "gateway %d" % (c - GATEWAY) if c >= GATEWAY else "control %d" % c

    def at(self, e: Json) -> str:
        return "%s at %s, %s" % (self.server(e["c"]) if "c" in e else "a command", self.clock(e["s"]), urllib.parse.unquote(e.get("path", "")))

    def lists(self, path: str) -> Iterator[tuple[Json, Json]]:
        """The replies that claim to be whole."""
        for e in self.entries:
            if e["t"] == "get" and e["path"] == path and e.get("status") == 200:
                body = json.loads(e["body"])
                if not body.get("unreachable") and "levee-degraded" not in e["head"]:
                    yield e, body

    def retention_at(self, t: float) -> float:
        """A retention that was shortened after the backup holds until the restore."""
        return min([e["to"] for e in self.said["shortened"] if e["s"] <= t <= self.restored] + [self.retention])

    def isolated(self, control: int, after: float, until: float) -> bool:
        """Whether a control process may have reached no other process at all, even by its API, at some time in between."""
        return any(f.flags.get("--from") == "everything" and f.given <= until and f.ended >= after for f in self.faults.get("control %d" % control, ()))

    def replicas(self, subregion: int) -> range:
        """The control processes that a subregion's shard began with."""
        first = subregion // self.shard_size * self.shard_replicas
        return range(first, first + self.shard_replicas)

    def standby(self, subregion: int) -> int | None:
        """The control process that a subregion's shard began with as its standby."""
        return self.standbys[subregion // self.shard_size] if self.standbys else None

    def has_nobody_to_ask(self, e: Json) -> bool:
        """Whether a gateway says that it reaches no ready control process, while every replica is out."""
        replicas = {c for n in range(self.first_subregions) for c in self.replicas(n)}
        return "reaches no control process" in e.get("body", "") and all(self.touched("control %d" % c, e["s"] - 3000, e["r"]) for c in replicas)

    def practising(self, t: float) -> bool:
        """Whether commands are being given to a copy, which excuses nothing in the real network."""
        return any(e["since"] <= t <= e["s"] for e in self.said["practised"])

    def attacked(self, n: int) -> bool:
        return any(abs(n - m) <= 2 for m in self.truth.captured.values())

    def jammed(self, alarm: Json, listed: float) -> bool:
        """Whether a silence alarm may call sensors stopped for a jam, by alarms.md, "Drowned, or only unheard".

        When it opened, three had had two readings in a row go unheard, while reports got through from both sides of them. It counts no more than have gone unheard.
        """
        opened, truth = ms(alarm["opened"]), self.truth
        if not any(all(abs(n - said["subregion"]) <= 1 for n in alarm["affected"]) for said in self.said["jammed"]):
            return False
        near = [taken for (_, n), taken in truth.taken.items() if any(abs(n - m) <= 1 for m in alarm["affected"])]
        slots = {(sensor, t): km for taken in near for t, sensor, _, km in within(taken, opened - LAG - 3 * self.period, listed)}
        heard = lambda key: min([truth.acked.get(key, INF), *truth.witnessed.get(key, ())])
        unheard = {key for key in slots if key[1] <= opened and heard(key) > opened - 3000}
        through = [km for key, km in slots.items() if truth.acked.get(key, INF) < opened]
        stopped = {s for s, t in unheard if (s, t + self.period) in unheard and min(through, default=INF) < slots[s, t] < max(through)}
        claimed = re.search(r"At least (\d+)", alarm["reason"])
        return len(stopped) >= 3 and bool(claimed and int(claimed[1]) <= len({s for s, t in slots if heard((s, t)) > t + LAG - 3000}))

    def forgotten(self, made: float, asked: float) -> bool:
        """Whether something was made after the backup began, and is asked about after the restore."""
        return self.backup <= made <= self.restored <= asked

    def saved_until(self, subregion: int) -> float:
        """When the backup ended that the subregion was restored from. One that missed a shard has saved the others since."""
        return float(max([self.backup_ended, *(e["s"] for e in self.said["saved"] if subregion in e["subregions"])]))

    def in_lost_time(self, window: Json) -> bool:
        """Whether a window may reach into the time from a backup to the restored network's start."""
        return self.backup < ms(window["to"]) and ms(window["from"]) < self.resumed

    def backed_up(self, question: Iterable[tuple[str, str]]) -> bool:
        """Whether every reading of a fixed window, in any subregion, was acknowledged before the backup began."""
        p = dict(question)
        return all(
            self.truth.acked.get((sensor, t), INF) < self.backup
            for (kind, _), taken in self.truth.taken.items()
            if kind == p["kind"]
            for t, sensor, _, _ in within(taken, ms(p["from"]), ms(p["to"]))
        )

    def read_second_rows(self) -> set[Slot]:
        """The slots whose invented version is a row of any answer in JSON. Those include each replica's last, which asks for everything."""
        replies = [e for e in self.of("get") if e["path"].startswith("/v1/readings?") and "csv" not in e["path"]] if self.truth.invented else []
        rows = (r for e in replies if e.get("status") == 200 for r in json.loads(e["body"])["readings"])
        return {key for r in rows if self.truth.invented.get(key := (r["sensor"], ms(r["time"]))) == r["value"]}

    def read_faults(self) -> None:
        self.faults: dict[str, list[Fault]] = collections.defaultdict(list)
        self.changes: list[tuple[int, int]] = []
        standing: dict[str, list[tuple[str, dict[str, str], int, int]]] = collections.defaultdict(list)

        def end(who: str, kinds: Sequence[str], e: Json) -> None:
            for f in [f for f in standing[who] if f[0] in kinds]:
                standing[who].remove(f)
                self.faults[who].append(Fault(*f, e["s"], e["r"]))

        everyone = ["storage %d" % n for n in range(32)] + ["control %d" % n for n in range(CONTROLS)] + self.gateways
        for e in self.entries:
            if e["t"] == "down":
                for who in everyone:
                    standing[who].append(("kill", {}, e["s"], e["r"]))
            elif e["t"] == "up":
                for who in everyone:
                    end(who, STOPS + ("pause",), dict(s=e["s"], r=e["s"] + 3000))
            elif e["t"] == "command":
                words = shlex.split(e["line"])
                if words[0] != "fault":
                    if words[0] in ("grow", "settings", "rekey") or words[0] == "hosts" and not self.practising(e["s"]):
                        self.changes.append((e["s"], e["r"]))
                    continue
                if e["status"] or words[1] == "snapshot":
                    continue
                what, role = words[1:3]
                flags = dict(zip(words[4::2], words[5::2]))
                whom = everyone if role == "cluster" else ["%s %d" % (role, n) for n in span(words[3])]
                if role == "site":
                    whom = sorted({"control %d" % self.replicas(n)[int(words[3])] for n in range(self.first_subregions)})
                    whom += self.gateways[int(words[3]) :: self.shard_replicas]
                self.counts["faults"] += (what not in ("heal", "resume", "restart")) * (1 if role == "cluster" else len(whom))
                for who in whom:
                    if what == "heal":
                        end(who, ("cut", "slow", "degrade", "fill-disk", "skew-clock", "strand"), e)
                    elif what == "resume":
                        end(who, ("pause",), e)
                    elif what == "restart":
                        end(who, STOPS + ("pause",), e)
                        self.faults[who].append(Fault("restart", {}, e["s"], INF, e["s"], e["r"]))
                    else:
                        standing[who].append((what, flags, e["s"], e["r"]))
        for who in standing:
            self.faults[who] += [Fault(*f, INF, INF) for f in standing[who]]

    def touched(self, who: str, after: float, until: float, kinds: Sequence[str] | None = None) -> bool:
        """Whether a process may have had a fault at some time in between."""
        return any(f.given <= until and f.ended >= after and (kinds is None or f.what in kinds) for f in self.faults.get(who, ()))

    def stopped(self, who: str, after: float, until: float) -> bool:
        """Whether a process surely did not run at any time in between."""
        return any(f.what in (*STOPS, "pause") and f.began < after and until < f.ending for f in self.faults.get(who, ()))

    def outages(self, controls: Iterable[int], kinds: Sequence[str]) -> list[tuple[float, float]]:
        """The times in which each of some control processes surely had one of these faults."""
        times = [(-INF, INF)]
        for c in controls:
            mine = [f for f in self.faults.get("control %d" % c, ()) if f.what in kinds]
            times = [(max(a, f.began), min(b, f.ending)) for a, b in times for f in mine if max(a, f.began) < min(b, f.ending)]
        return times

    def any_touched(self, role: str | tuple[str, ...], after: float, until: float, kinds: Sequence[str] | None = None) -> bool:
        return any(self.touched(who, after, until, kinds) for who in self.faults if who.startswith(role))

    def changing(self, after: float, until: float) -> bool:
        return any(s <= until and r + 15000 >= after for s, r in self.changes)

    def surely_out(self, subregion: int, sent: float, got: float) -> Fault | None:
        for f in self.faults.get("radio 0", ()):  # A drill's network is one zone.
            if f.what == "kill" and f.began + self.radio_grace < sent and got < f.ending:
                return f._replace(flags={"--from": "radio"})
        for f in self.faults.get("storage %d" % subregion, ()):
            grace = self.radio_grace if f.flags.get("--from") == "radio" else 0
            if f.what in STOPS + ("pause", "cut") and f.began + grace < sent and got < f.ending:
                return f
        return None

    def read_orders(self) -> None:
        self.orders: dict[int, list[tuple[str, int, float]]] = collections.defaultdict(list)
        self.revocation_replies: dict[int, tuple[float, bool]] = {}
        for e in self.of("post"):
            words = e["path"].split("/")
            if words[2] == "sensors":
                ok = e.get("status") == 200
                self.orders[int(words[3])].append((words[4], ms(json.loads(e["body"])["at"]) if ok else e["s"], e["r"] if ok else INF))
                if ok and words[4] == "revoke":
                    self.revocation_replies.setdefault(int(words[3]), (e["r"], bool(json.loads(e["body"]).get("unreached_controls"))))
        for said in self.said["retired"]:  # By an earlier release, whose replies the rules do not read.
            self.orders[said["sensor"]].insert(0, ("retire", said["at"], said["s"]))
        # A revocation counts once it is confirmed. One that was not counts only if the operator log has it in the end.
        self.revoked: dict[int, int] = {}
        last = [body for _, body in self.lists("/v1/actions")][-1:] if self.orders else []
        logged = {int(x["subject"].split()[-1]): ms(x["at"]) for body in last for x in body["actions"] if x["what"] == "revoke"}
        for sensor, orders in self.orders.items():
            dates = [at if confirmed < INF else logged.get(sensor) for what, at, confirmed in orders if what == "revoke"]
            if any(dates):
                self.revoked[sensor] = min(filter(None, dates))

    def locked_out(self, key: Slot, asked: float = INF) -> bool:
        """Whether a reading had been neither acknowledged when its sensor was revoked, nor shown since. Storage still gives it a receipt, but it is a gap (P63)."""
        return self.revoked.get(key[0], INF) < self.truth.acked.get(key, INF) and self.shown.get(key, INF) >= asked

    def ignores(self, sensor: int, t: float, asked: float) -> bool:
        """Whether a reading is from after its sensor's revocation. While a replica that was not reached may be showing readings, that counts from the reply."""
        confirmed, unreached = self.revocation_replies.get(sensor, (INF, False))
        return t > confirmed or not unreached and self.excused(sensor, t - 1000, asked) == "revoke"

    def excused(self, sensor: int, t: float, asked: float) -> str | None:
        state, orders = None, self.orders.get(sensor, ())
        if orders and orders[0][0] == "enroll" and self.forgotten(orders[0][1], asked) and self.truth.by_sensor[sensor][:1] > [orders[0][1]]:
            if not any(u <= t and self.restored < self.truth.acked.get((sensor, u), INF) < asked for u in self.truth.by_sensor[sensor]):
                return "spare"  # It first reported after an enrolment that the restore has undone, and has had no receipt since.
        for what, at, confirmed in orders:
            if what in ("retire", "revoke") and t >= at and state != "revoke":
                state = what
                until = min([o[1] for o in orders if o[0] == "enroll" and o[1] > at], default=INF)
                if what == "retire" and any(
                    at + 3000 < u < until and self.truth.acked.get((sensor, u), INF) < min(asked, self.backup) for u in self.truth.by_sensor[sensor]
                ):
                    state = None  # It was heard, so the excuse is void.
            elif what == "enroll" and state == "retire" and confirmed < min(t, asked) and not self.forgotten(confirmed, asked):
                state = None
        return state


def load(folder: str) -> tuple[list[Json], Truth, str]:
    entries = []
    try:
        for line in gzip.open(os.path.join(folder, "record.jsonl.gz"), "rt"):
            entries.append(json.loads(line))
    except (EOFError, ValueError):
        pass  # A record that is still being written, or whose recorder was killed.
    return entries, Truth(folder), open(os.path.join(folder, "scenario.yaml")).read()
