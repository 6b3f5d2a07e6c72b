"""A reader that keeps one stream across breaks and replicas, by nothing but the id of its last label."""

import http.client
import json
import threading
import time
import urllib.parse

from common import Json, now
from recording.api import Api


class Resumer:
    """Begins at one replica, and moves to the next after each break. With `stay`, it also hangs up that many seconds after it has caught up."""

    def __init__(self, r: Api, replica: int, query: Json, stay: float = 1e9, step: int = 1) -> None:
        self.r, self.replica, self.stay, self.step = r, replica, stay, step
        self.name, self.path = r.unique("reader"), "/v1/readings/stream?" + urllib.parse.urlencode(query)
        self.last: dict[str, str] = {}
        self.away = threading.Event()
        r.spawn(self.follow)

    def follow(self) -> None:
        while not self.r.over.wait(0.2):
            if self.away.is_set():
                continue
            connection = self.r.connect(self.replica, timeout=4)
            try:
                self.read(connection)
            except (OSError, http.client.HTTPException):
                pass
            finally:
                connection.close()
            self.replica = (self.replica + self.step) % len(self.r.ports)

    def read(self, connection: http.client.HTTPConnection) -> None:
        r, began, stream = self.r, now(), self.r.unique("s")
        connection.request("GET", self.path, headers={"Authorization": "Bearer " + r.token, "User-Agent": "recorder-resumer", **self.last})
        response = connection.getresponse()
        r.put("resume", reader=self.name, id=stream, c=self.replica, path=self.path, s=began, status=response.status)
        if response.status != 200:
            return
        r.put("stream", id=stream, c=self.replica, path=self.path, s=began, name=None)
        leave, fields = time.time() + self.stay, {}
        for line in response:
            if line != b"\n":
                field, _, text = line.decode().rstrip().partition(": ")
                fields[field] = text
            elif "event" in fields:
                r.put("event", id=stream, r=now(), event=fields["event"], body=fields["data"], event_id=fields.get("id"))
                if "id" in fields:
                    self.last, label = {"Last-Event-ID": fields["id"]}, json.loads(fields["data"])
                    if label.get("degraded") or time.time() > leave and not label.get("resuming"):
                        return
                fields = {}
            if r.over.is_set() or self.away.is_set():
                return
