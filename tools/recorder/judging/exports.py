"""The rules for `levee export`, with their doctors. Each piece's rows, gaps and labels are also held to the rules for an answer."""

import copy
import json
import urllib.parse
from collections.abc import Callable

from common import Json, span, stamp
from judging.answer import answer
from judging.doctor import Spoiled, doctor
from judging.query import Query
from judging.record import RANK, Record
from judging.truth import ms

STATUS = {"complete": 0, "gaps-explained": 3, "suspect": 4, "unavailable": 5}


def exports(rec: Record) -> None:
    judged = set()
    for e in rec.of("export"):
        rec.counts["exports"] += 1
        whole(rec, e)
        for piece in e["manifest"]["pieces"]:
            if piece["signature"] not in judged:  # Mending keeps the sound ones, which are as old as they were.
                judged.add(piece["signature"])
                (readings if piece.get("kind") else records)(rec, e, piece)


def whole(rec: Record, e: Json) -> None:
    m, labels = e["manifest"], e["tables"]["labels"]
    rec.must("P320", "the label is the worst in the table", m["label"] == max((p["label"] for p in labels), key=RANK.__getitem__), e["name"])
    rec.must("P320", "the exit status is the label's", e["status"] == STATUS["unavailable" if m.get("unreachable") else m["label"]], e["name"])
    rec.must("P320", "the manifest counts the rows", m["rows"] == {name: len(rows) for name, rows in e["tables"].items()}, e["name"])
    for lane in [(kind, n) for kind in ("pressure", "moisture") for n in span(m["subregions"])]:
        windows = sorted((ms(p["from_time"]), ms(p["to_time"])) for p in labels if (p["kind"], p["subregion"]) == lane)
        joined = [ms(m["from"])] + [end for _, end in windows] == [begin for begin, _ in windows] + [ms(m["to"])]
        rec.must("P320", "labels cover the window once", joined, "%s: %s" % (e["name"], lane))


def gap(g: Json) -> Json:
    band = [g["band_above"], g["band_max"]]
    return g | {"from": g["from_time"], "to": g["to_time"]} | ({"band": band} if band != [None, None] else {})


def readings(rec: Record, e: Json, piece: Json) -> None:
    def rows(name: str, time: str) -> list[Json]:
        return [r for r in e["tables"][name] if r["kind"] == piece["kind"] and ms(piece["from"]) < ms(r[time]) <= ms(piece["to"])]

    a = piece | dict(
        subregions=[p | dict(out_of_range=0, reason=p["reason"] or "") for p in rows("labels", "to_time")],
        readings=[r | dict(time=stamp(ms(r["time"]))) for r in rows("readings", "time")],
        gaps=list(map(gap, rows("gaps", "to_time"))),
        pending=[],
    )
    labels = {p["subregion"]: p["label"] for p in a["subregions"]}
    rec.must("P320", "a row has its subregion's label", all(r["label"] == labels.get(r["subregion"]) for r in a["readings"]), e["name"])
    rec.must("P320", "a label speaks for its whole window", ms(piece["to"]) <= ms(piece["watermark"]), e["name"])
    held = dict(readings=len(a["readings"]), gaps=len(a["gaps"]), labels=len(labels))
    rec.must("P320", "a piece's rows lie in its window", held == {f["table"]: f["rows"] for f in piece["files"]}, e["name"])
    path = "export %s?%s" % (e["name"], urllib.parse.urlencode({k: piece[k] for k in ("kind", "subregions", "from", "to")}))
    answer(rec, dict(s=e["s"], r=e["r"], c=-1, path=path), Query(path), a)


def records(rec: Record, e: Json, piece: Json) -> None:
    """What a list had of the window 15 s before the export is in it."""
    if piece.get("unreachable") or len(span(piece["subregions"])) < rec.first_subregions:
        return
    for name, time, fields in (("alarms", "opened", ("kind", "id")), ("actions", "at", ("what", "subject", "by", "comment"))):
        key = lambda entry: tuple(entry.get(field) for field in fields)
        lists = [body[name] for shown, body in rec.lists("/v1/" + name) if shown["r"] < e["s"] - 15000]
        owed = {key(entry) for entries in lists[-1:] for entry in entries if ms(piece["from"]) < ms(entry[time]) <= ms(piece["to"])}
        lacking = owed - {key(json.loads(row["detail"])) for row in e["tables"][name]}
        rec.counts["exported %s that were owed" % name] += len(owed)
        rec.must("P324", "an export has the window's " + name, not lacking, "%s lacks %s" % (e["name"], lacking))


def an_export(name: str, promise: str | tuple[str, ...], table: str, edit: Callable[[Json], object]) -> None:
    """Makes a doctor of an edit to every row of one table, in the last export that has gaps."""

    def spoil(c: Record) -> Spoiled:
        for e in reversed(c.of("export")):
            if e["manifest"]["label"] == "gaps-explained":
                spoiled = copy.deepcopy(e)
                for row in spoiled["tables"][table]:
                    edit(row)
                return [shown for shown, _ in c.lists("/v1/" + table)] + [spoiled]
        return None

    spoil.__name__ = "an_export_" + name
    doctor(promise, exports)(spoil)


an_export("has_other_values", "P2", "readings", lambda row: row.update(value=row["value"] + 1))
an_export("hides_its_gaps", "P9", "gaps", lambda row: row.update(sensor=0))
an_export("is_called_complete", "P7", "labels", lambda row: row.update(label="complete"))
an_export("has_rows_called_complete", "P320", "readings", lambda row: row.update(label="complete"))
an_export("lacks_alarms", "P324", "alarms", lambda row: row.update(detail="{}"))
an_export("lacks_actions", "P324", "actions", lambda row: row.update(detail="{}"))
