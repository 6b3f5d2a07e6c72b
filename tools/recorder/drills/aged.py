"""A network that begins with a past, and answers that are too long to keep."""

import contextlib
import csv
import hashlib
import http.client
import io
import json
import os
import pathlib
import shutil
import subprocess
import urllib.parse
from collections.abc import Callable
from typing import NamedTuple

from common import Json, millis, stamp
from drills.kit import TINY, drill
from recording.api import Api
from recording.run import Run

AGED = """extends: calm
layout: {subregions: 4, sensors: 60, length: 150}
mobility: {roam: 100}
deployment: {shard_size: 2}
past: {for: 5d, lost: 0.0001, deaths: 6, alarms: 30}
"""
DAY = 86_400_000


class Download(NamedTuple):
    text: bytes
    whole: bool  # Whether HTTP says so.
    stated: int  # The readings that its header announced.


def download(old: Api, query: dict[str, str], meanwhile: Callable[[], object] = lambda: None, token: str | None = None) -> Download:
    """Asks control 0 for an answer, and does something once that has begun."""
    connection = old.connect(0, 60)
    connection.request("GET", "/v1/readings?" + urllib.parse.urlencode(query), headers={"Authorization": "Bearer " + (token or old.token)})
    response = connection.getresponse()
    meanwhile()
    try:
        return Download(response.read(), response.status == 200, int(response.getheader("Levee-Readings", "0")))
    except http.client.IncompleteRead as e:
        return Download(e.partial, False, int(response.getheader("Levee-Readings", "0")))
    finally:
        connection.close()


def rows_of(*texts: bytes) -> tuple[int, str]:
    """Counts the readings in some CSV, and hashes them in order, without their labels."""
    rows = [line.split(b",", 2)[2] for text in texts for line in text.splitlines() if line.startswith(b"reading,")]
    return len(rows), hashlib.sha256(b"\n".join(rows)).hexdigest()


def passes_for_whole(text: bytes, form: str) -> bool:
    try:
        if form == "json":
            return bool(json.loads(text))
        return bool(list(csv.reader(io.StringIO(text[-5000:].decode(), newline=""), strict=True)))
    except (ValueError, csv.Error):
        return False


def read(old: Api, path: str, replica: int = 0) -> Json:
    reply = old.call(replica, path, timeout=30)
    return dict(json.loads(reply["body"])) if reply.get("status") == 200 else {}


def await_past(r: Run, old: Api) -> None:
    known = r.until(lambda: all(read(old, "/v1/overview?kind=pressure&last=6d", n).get("label") == "gaps-explained" for n in range(4)), 180)
    r.expect("P210", "every replica comes to answer for the whole past", known)


def written(folder: str) -> int:
    total = 0
    for path in pathlib.Path(folder).rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_size
    return total


def begin(r: Run, old: Api) -> None:
    made = [old.write("scenario.yaml", AGED), "--seed", str(r.seed)]
    old.levee("up " + " ".join(made) + " --past 35d", kill_when=lambda: written(old.dir) > 50e6)
    r.expect("P210", "a past that was interrupted is no network", not os.path.exists(os.path.join(old.dir, "network.json")), old.said)
    old.up(*made)
    await_past(r, old)
    r.sleep(45)
    recent, alarms = read(old, "/v1/overview?kind=pressure&last=14m"), read(old, "/v1/alarms").get("alarms", [])
    r.expect("P210", "the past joins the present with no gap", recent.get("label") == "complete", recent)
    troubles = {(a["kind"], a["opened"]) for a in alarms}  # One that lies across a border has an alarm in each shard.
    r.expect("P210", "the past has its alarms, and its end raises none", len(troubles) == 32 and all(a["closed"] for a in alarms), [a["id"] for a in alarms])


def export(r: Run, old: Api) -> None:
    start = millis(read(old, "/v1/status")["start"])
    query = {"kind": "pressure", "format": "csv", "from": stamp(start), "to": stamp(start + 5 * DAY)}
    days = [query | {"subregions": str(s), "from": stamp(start + d * DAY), "to": stamp(start + (d + 1) * DAY)} for s in range(4) for d in range(5)]
    want = rows_of(*(download(old, day).text for day in days))

    for fault, repair in (("", ""), ("kill storage 1", "restart storage 1"), ("kill control 2", "restart control 2")):
        got = download(old, query, lambda: fault and old.levee("fault " + fault))
        same = got.whole and passes_for_whole(got.text, "csv") and rows_of(got.text) == want and got.stated == want[0]
        r.expect("P211", "a long answer has the rows of the short ones that it covers", same, f"{fault}: {want}, {got.stated}, {got.text[-300:]!r}")
        if repair:
            old.levee("fault " + repair)
            await_past(r, old)

    def stall_and_revoke(name: str | None) -> None:
        replies = [old.call(0, "/v1/readings?kind=pressure&above=80&last=10m") for _ in range(50)]
        r.expect("P211", "a reader that has stalled keeps no live query waiting", all(x.get("status") == 200 for x in replies))
        old.post(f"/v1/tokens/{name}/revoke", 0)

    for form in ("csv", "json"):
        name, secret = old.add_token(0)
        got = download(old, query | {"format": form}, lambda: stall_and_revoke(name), secret)
        r.expect("P211", "a long answer ends with its token, and then does not parse", not got.whole and not passes_for_whole(got.text, form), got.text[-300:])

    line = [old.binary, "query", "pressure", "--csv", "--from", query["from"], "--to", query["to"], "--dir", old.dir]
    done = subprocess.run(line, capture_output=True, check=False)
    r.expect("P211", "the command line prints a long answer whole", done.returncode == 3 and rows_of(done.stdout) == want, done.stderr)
    with subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as command:
        assert command.stdout
        command.stdout.read(1)
        old.levee("fault kill control 2")
        old.levee("fault kill control 3")
        text, said = command.communicate()
    r.expect("P211", "the command line's file does not parse if it was cut off", command.returncode == 1 and not passes_for_whole(text, "csv"), said)


@drill(TINY % "")
def long_answers(r: Run) -> None:
    """Beside the recorded network, starts one with five days behind it, and exports those while its processes fail.

    No truth log has a past, so the long answers are held against short ones.
    """
    old = Api(r.binary, os.path.join(r.folder, "aged"), r.port + 10, r.seed)
    try:
        begin(r, old)
        export(r, old)
    finally:
        old.down()
        old.out.close()
        shutil.rmtree(old.dir, ignore_errors=True)  # The judge would take its truth log for the recorded network's.
    r.finish()
