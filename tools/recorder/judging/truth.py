"""What really happened, by the simulator's truth log."""

import bisect
import collections
import functools
import glob
import json
from typing import Any

from common import INF, Json, millis

Slot = tuple[int, int]  # A sensor and a time.
ms = functools.lru_cache(None)(millis)


class Truth:
    def __init__(self, folder: str) -> None:
        self.read: dict[Slot, tuple[str, float, int, float]] = {}  # Kind, value, subregion and km.
        self.invented: dict[Slot, float] = {}  # The second value that a captured sensor has vouched for.
        self.unplaced: set[Slot] = set()  # The first release recorded no km.
        self.acked: dict[Slot, float] = {}
        self.captured: dict[str, int] = {}
        self.attacked: dict[Slot, str] = {}  # By whom.
        produced: list[Json] = []
        witnesses: dict[Slot, dict[str, int]] = collections.defaultdict(dict)
        for name in glob.glob(folder + "/**/truth/*.jsonl", recursive=True):
            for line in open(name):
                if not line.endswith("\n") or line.count("{") != 1:
                    continue  # Torn by a kill.
                e = json.loads(line)
                if e["event"] == "produced":
                    produced.append(e)
                elif e["event"] == "acknowledged":
                    key = e["sensor"], ms(e["time"])
                    self.acked[key] = min(self.acked.get(key, INF), millis(e["at"]))
                elif e["event"] == "captured":
                    self.captured[e["who"]] = e["subregion"]
                elif e["event"] == "attacked":
                    self.attacked[e["sensor"], ms(e["time"])] = e["by"]
                elif e["event"] == "witnessed":
                    witnesses[e["sensor"], ms(e["time"])].setdefault(e["by"], millis(e["at"]))
        self.read_values(produced)
        self.witnessed = {key: sorted(by.values()) for key, by in witnesses.items()}
        self.taken: dict[tuple[str, int], list[tuple[int, int, float, float]]] = collections.defaultdict(list)
        self.by_sensor: dict[int, list[int]] = collections.defaultdict(list)
        for (sensor, t), (kind, value, subregion, km) in sorted(self.read.items(), key=lambda x: x[0][1]):
            self.taken[kind, subregion].append((t, sensor, value, km))
            self.by_sensor[sensor].append(t)
        self.end = max(t for _, t in self.read)

    def read_values(self, produced: list[Json]) -> None:
        """A line has no km if that is 0, if a captured sensor made the value up, or if it is from the first release, before any line that has one."""
        placed_from = min((ms(e["time"]) for e in produced if "km" in e), default=INF)
        for e in sorted(produced, key=lambda e: "km" not in e):
            key = e["sensor"], ms(e["time"])
            if "km" not in e and key in self.read and "sensor %d" % key[0] in self.captured:
                if e["value"] != self.read[key][1]:
                    self.invented[key] = e["value"]
                continue
            self.read[key] = (e["kind"], e["value"], e["subregion"], e.get("km", 0))
            if key[1] < placed_from:
                self.unplaced.add(key)

    def untaken(self, period: int) -> dict[tuple[str, int], list[tuple[int, int]]]:
        """The slots in which a sensor that had reported took no reading, where it surely stayed in one subregion."""
        out: dict[tuple[str, int], list[tuple[int, int]]] = collections.defaultdict(list)
        for sensor, times in self.by_sensor.items():
            for a, b in zip(times, times[1:] + [None]):
                kind, _, subregion, _ = self.read[sensor, a]
                if b is None or self.read[sensor, b][2] == subregion:
                    out[kind, subregion] += [(t, sensor) for t in range(a + period, b or self.end - 2000, period)]
        return {key: sorted(slots) for key, slots in out.items()}

    def versions(self, key: Slot) -> list[float]:
        return [self.read[key][1], *([self.invented[key]] if key in self.invented else [])] if key in self.read else []

    def produced(self, key: Slot, kind: str, value: float, subregion: int) -> bool:
        return value in self.versions(key) and (self.read[key][0], self.read[key][2]) == (kind, subregion)

    def stored(self, key: Slot) -> float:
        seen = self.witnessed.get(key, ())
        return max(self.acked.get(key, INF), seen[1] if len(seen) > 1 else INF)


def within(entries: list[Any], after: float, upto: float) -> list[Any]:
    return entries[bisect.bisect_left(entries, (after + 1,)) : bisect.bisect_left(entries, (upto + 1,))]
