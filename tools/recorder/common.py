"""Times and lists of numbers as the API writes them. A time is in milliseconds since 1970."""

import time
from datetime import datetime, timezone
from typing import Any

Json = dict[str, Any]
INF = float("inf")
TRUNK_WINDOW = 25000  # Of the streams from whose every id a drill resumes.
GATEWAY = 100  # A record numbers servers as control processes are numbered, and gateways from here on.
MARK = "OPERATORTEXT"  # In every comment, so that it can be looked for where it must not be.


def now() -> int:
    return int(time.time() * 1000)


def stamp(ms: int) -> str:
    return datetime.fromtimestamp(ms // 1000, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S") + ".%03dZ" % (ms % 1000)


def millis(text: str) -> int:
    return round(datetime.fromisoformat(text).timestamp() * 1000)


def span(text: str) -> set[int]:
    out: set[int] = set()
    for item in text.split(","):
        first, _, last = item.partition("-")
        out.update(range(int(first), int(last or first) + 1))
    return out


def duration(text: str) -> int:
    for unit, size in (("ms", 1), ("s", 1000), ("m", 60000), ("h", 3600000), ("d", 86400000)):
        if text.endswith(unit):
            return round(float(text[: -len(unit)]) * size)
    raise ValueError("not a duration: " + text)
