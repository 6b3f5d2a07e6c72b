"""A query as it was asked, and an answer as CSV gives it."""

import csv
import io
import urllib.parse

from common import INF, Json, span


class Query:
    def __init__(self, path: str) -> None:
        self.route, _, text = path.partition("?")
        self.p = p = dict(urllib.parse.parse_qsl(text))
        self.kind = p.get("kind", "")
        self.above, self.below = float(p.get("above", -INF)), float(p.get("below", INF))
        self.min, self.max = float(p.get("min", -INF)), float(p.get("max", INF))
        self.subregions = span(p["subregions"]) if "subregions" in p else None
        self.sensors = span(p["sensors"]) if "sensors" in p else None
        self.km = tuple(map(float, p["km"].split("-"))) if "km" in p else None
        self.unbounded = not {"above", "below", "min", "max"} & set(p)

    def holds(self, value: float) -> bool:
        return self.above < value < self.below and self.min <= value <= self.max

    def wants(self, sensor: int, km: float) -> bool:
        """Whether the filters surely let a reading through. A row's km is rounded to a cell."""
        return (self.sensors is None or sensor in self.sensors) and (self.km is None or self.km[0] + 0.003 < km < self.km[1] - 0.003)


def from_csv(text: str) -> Json:
    rows = list(csv.DictReader(io.StringIO(text)))
    counts = ("expected", "delivered", "witnessed_only", "silent", "out_of_range")
    head = rows[0]
    a: Json = dict(
        label=head["label"],
        watermark=head["watermark"],
        to=head["to"],
        started=head["started"],
        ended=rows[-1]["record"] == "end",
        totals={k: int(head[k]) for k in counts},
        subregions=[],
        gaps=[],
        pending=[],
        readings=[],
        **{"from": head["from"]},
    )
    for row in rows[1:]:
        band = [float(row[k]) if row[k] else None for k in ("band_above", "band_max")]
        place = dict(subregion=int(row["subregion"] or -1), sensor=int(row["sensor"] or -1))
        if row["record"] == "subregion":
            a["subregions"].append(dict(place, label=row["label"], reason=row["reason"], **{k: int(row[k]) for k in counts + ("retired",)}))
            if row["started"]:
                a["subregions"][-1]["started"] = row["started"]
        elif row["record"] == "gap":
            a["gaps"].append(
                dict(
                    place,
                    to=row["to"],
                    cause=row["cause"],
                    out_of_range=row["out_of_range"] == "true",
                    **{"from": row["from"]},
                    **({"band": band} if band != [None, None] else {}),
                )
            )
        elif row["record"] == "pending":
            a["pending"].append(dict(place, time=row["time"], band=band))
        elif row["record"] == "reading":
            a["readings"].append(dict(place, time=row["time"], value=float(row["value"]), km=float(row["km"] or -1)))
    return a
