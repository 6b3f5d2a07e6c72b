"""An answer as Arrow gives it. This reads just enough of the IPC format for the table in api.md, so that no library is needed."""

import json
import struct
from collections.abc import Iterator
from typing import Any

from common import Json, millis, stamp

COLUMNS = {"record": "b", "label": "b", "subregion": "i", "sensor": "i", "time": "q", "value": "d", "km": "d", "detail": "text"}
SCHEMA, DICTIONARY, BATCH = 1, 2, 3


class Table:
    """A FlatBuffers table, which the offset at some place points to. Its fields go by number."""

    def __init__(self, data: bytes, pointer: int) -> None:
        self.data = data
        self.at = pointer + self.read("I", pointer)
        self.slots = self.at - self.read("i", self.at)

    def read(self, form: str, at: int) -> int:
        return int(struct.unpack_from("<" + form, self.data, at)[0])

    def place(self, field: int) -> int:
        offset = self.read("H", self.slots + 4 + 2 * field) if 4 + 2 * field < self.read("H", self.slots) else 0
        return offset and self.at + offset

    def number(self, field: int, form: str) -> int:
        return self.place(field) and self.read(form, self.place(field))

    def table(self, field: int) -> "Table":
        return Table(self.data, self.place(field))

    def items(self, field: int, size: int) -> range:
        at = self.place(field) + self.read("I", self.place(field))
        return range(at + 4, at + 4 + size * self.read("I", at), size)

    def tables(self, field: int) -> list["Table"]:
        return [Table(self.data, at) for at in self.items(field, 4)]

    def text(self, field: int) -> str:
        letters = self.items(field, 1)
        return self.data[letters.start : letters.stop].decode()


def messages(data: bytes) -> Iterator[tuple[int, Table, bytes]]:
    at = 0
    while size := struct.unpack_from("<i", data, at + 4)[0]:
        message = Table(data[at + 8 : at + 8 + size], 0)
        body, at = at + 8 + size, at + 8 + size + message.number(3, "q")
        yield message.number(1, "B"), message.table(2), data[body:at]


def columns(batch: Table, body: bytes, forms: list[str]) -> Iterator[list[Any]]:
    rows = batch.number(0, "q")
    buffers = (body[batch.read("q", at) :][: batch.read("q", at + 8)] for at in batch.items(2, 16))
    for form in forms:
        present = next(buffers)
        if form == "text":
            ends, letters = struct.unpack_from("<%di" % (rows + 1), next(buffers)), next(buffers)
            cells: Any = [letters[a:b].decode() for a, b in zip(ends, ends[1:])]
        else:
            cells = struct.unpack_from("<%d%s" % (rows, form), next(buffers))
        yield [cell if not present or present[i // 8] >> i % 8 & 1 else None for i, cell in enumerate(cells)]


def read_table(data: bytes) -> tuple[Json, list[Json]]:
    """Returns the schema's metadata, and the rows."""
    metadata, names, words, rows = {}, {}, {}, []
    for kind, header, body in messages(data):
        if kind == SCHEMA:
            if [field.text(0) for field in header.tables(1)] != list(COLUMNS):
                raise ValueError("the table has other columns")
            names = {field.table(4).number(0, "q"): field.text(0) for field in header.tables(1) if field.place(4)}
            metadata = {pair.text(0): pair.text(1) for pair in header.tables(2)}
        elif kind == DICTIONARY:
            words[names[header.number(0, "q")]] = next(columns(header.table(1), body, ["text"]))
        elif kind == BATCH:
            for cells in zip(*columns(header, body, list(COLUMNS.values()))):
                rows.append({name: words[name][cell] if name in words else cell for name, cell in zip(COLUMNS, cells)})
    return metadata, rows


def from_arrow(data: bytes) -> Json:
    """Returns the answer as JSON would give it. `at_odds` has the rows whose columns differ from what the answer says elsewhere."""
    metadata, rows = read_table(data)
    a: Json = dict(json.loads(rows[0]["detail"]), subregions=[], gaps=[], pending=[], readings=[], ended=rows[-1]["record"] == "end")
    a["at_odds"] = [metadata] if metadata != dict(label=a["label"], watermark=a["watermark"]) else []
    labels = {None: a["label"]}
    for row in rows:
        wanted: Json = dict(value=None)
        if row["record"] == "reading":
            a["readings"].append(dict(row, time=stamp(row["time"])))
            wanted = {}
        elif row["record"] == "watermark":
            wanted.update(time=millis(a["watermark"]))
        elif row["record"] == "subregion":
            a["subregions"].append(part := json.loads(row["detail"]))
            labels[part["subregion"]] = part["label"]
            wanted.update(subregion=part["subregion"])
        elif row["record"] in ("gap", "pending"):
            a["gaps" if row["record"] == "gap" else "pending"].append(x := json.loads(row["detail"]))
            wanted.update(subregion=x["subregion"], sensor=x["sensor"], time=millis(x.get("from") or x["time"]), km=x.get("km"))
        if not dict(wanted, label=labels.get(row["subregion"])).items() <= row.items():
            a["at_odds"].append(row)
    return a
