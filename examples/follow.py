"""Prints every alarming reading, through any replica's failure: python3 follow.py TOKEN URL OTHER_URL

Standard output has the readings, and MISSED for a time that must be queried. Standard error has each change of label,
each alarming reading of which only the band is known, and why a replica was left.

For https, put the "ca" of cluster.json in a file, and name that in SSL_CERT_FILE.
"""

import datetime
import http.client
import itertools
import json
import sys
import time
import urllib.request
from collections.abc import Iterator
from typing import Any

WINDOW_S = 60
# A replica is left after so long without a label that is not degraded. If all are degraded, each has its turn.
STAY_S = 5

Event = dict[str, Any]


def events(server: str, headers: dict[str, str]) -> Iterator[Event]:
    """Yields one connection's events, and keeps in headers the id to resume from."""
    url = f"{server}/v1/readings/stream?kind=pressure&above=80&last={WINDOW_S}s"
    with urllib.request.urlopen(urllib.request.Request(url, headers=headers), timeout=STAY_S) as lines:
        name, leave_at = "", time.monotonic() + WINDOW_S  # the first answer may be slow
        for line in itertools.takewhile(lambda whole: whole.endswith(b"\n"), lines):
            field, _, text = line.decode().rstrip().partition(": ")
            if field == "event":
                name = text
            elif field == "id":
                headers["Last-Event-ID"] = text
            elif field == "data":
                event = json.loads(text)
                yield event
                if name == "answer" or name == "label" and (event.get("resuming") or not event.get("degraded")):
                    leave_at = time.monotonic() + STAY_S
            if time.monotonic() > leave_at:
                raise TimeoutError("its labels are degraded, or have stopped")
    raise ConnectionError("the stream has ended")


def print_entries(entries: Event) -> None:
    for reading in entries.get("readings") or []:
        print(reading["time"], reading["sensor"], reading["value"], flush=True)
    for entry in (entries.get("pending") or []) + (entries.get("gaps") or []):
        if "band" in entry and not entry.get("out_of_range"):
            print("BAND", json.dumps(entry), file=sys.stderr)


def print_late_start(answer: Event, waited_s: float) -> None:
    """Without an id nothing is resumed, so the window may have passed the program's start."""
    if waited_s > WINDOW_S:
        began = datetime.datetime.fromisoformat(answer["to"].rstrip("Z")) - datetime.timedelta(seconds=waited_s)
        subregions = [part["subregion"] for part in answer["subregions"]]
        print("MISSED", json.dumps({"subregions": subregions, "from": f"{began:%Y-%m-%dT%H:%M:%SZ}", "to": answer["from"]}), flush=True)


def main(token: str, servers: list[str]) -> None:
    headers, began, shown = {"Authorization": "Bearer " + token}, time.monotonic(), "complete {}"
    for server in itertools.cycle(servers):
        try:
            for event in events(server, headers):
                if "query" in event and "Last-Event-ID" not in headers:
                    print_late_start(event, time.monotonic() - began)
                print_entries(event)
                print_entries(event.get("late", {}))
                if "missed" in event:
                    print("MISSED", json.dumps(event["missed"]), flush=True)
                if "label" in event:
                    parts = {part["subregion"]: part["label"] for part in event["subregions"] if part["label"] != "complete"}
                    if (label := f"{event['label']} {json.dumps(parts)}") != shown:
                        shown = label
                        print("LABEL", label, file=sys.stderr)
        except (OSError, http.client.HTTPException) as error:
            shown = ""
            print(server, error, file=sys.stderr)
        time.sleep(0.5)


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2:])
