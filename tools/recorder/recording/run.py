"""One network with its clients, as a drill sees it."""

import concurrent.futures
import json
import os
import pathlib
import time
from collections.abc import Callable
from typing import Any, TypeVar

from common import Json, millis, now, stamp
from recording import clients
from recording.api import Api
from recording.queries import BAD_QUERIES
from recording.receiver import Receiver

T = TypeVar("T")


class Run(Api):
    def __init__(self, binary: str, folder: str, port: int, seed: int) -> None:
        super().__init__(binary, folder, port, seed)
        self.receiver = Receiver(self, port + 31)
        self.old_revisions: dict[tuple[str, str], bytes | None] = {}

    def start(self, scenario: str, machines: dict[str, str], history: Callable[["Run"], None] | None) -> None:
        made = [self.write("scenario.yaml", scenario), "--seed", str(self.seed)]
        if machines:
            self.plan(machines, *made)
            made = []
        if history:
            self.up(*made)
            history(self)
        self.say("receiver named")
        self.up(*made, "--webhook", self.receiver.url)
        status = self.until(lambda: self.read(0, "/v1/status"), 90)
        self.began = millis(status["start"])
        self.get(0, "/v1/webhook/secret")
        self.get(0, "/v1/rules")
        self.put("roster", **self.call(0, "/v1/sensors"))
        for client in (clients.follow_replicas, clients.operator, clients.prover):
            self.spawn(client, self)
        for last in (45000, 8000):
            self.spawn(clients.watcher, self, last)

    def stop(self) -> None:
        self.over.set()
        for thread in self.threads:
            thread.join(8)
        self.down()
        self.receiver.shutdown()
        with self.lock:
            self.out.close()

    def until(self, look: Callable[[], T], seconds: float) -> T:
        """Looks until it finds something, or the time is up, and returns what it last found."""
        end = time.time() + seconds
        while not (found := look()) and time.time() < end:
            time.sleep(0.3)
        return found

    def sleep(self, seconds: float) -> None:
        time.sleep(seconds)

    def at(self, seconds: float) -> None:
        """Waits until the network is so old."""
        time.sleep(max(0, self.began / 1000 + seconds - time.time()))

    def fault(self, *lines: str) -> None:
        for line in lines:
            what, role, *rest = line.split()
            self.levee("fault " + line, dir=self.home(role, rest[0]) if self.hosts else self.dir)
            if what in ("snapshot", "rollback", "wipe"):
                self.whole_disk(what, role, rest[0])
            if role == "storage" and what not in ("snapshot", "heal", "resume", "restart"):
                for n in self.servers():  # The first query after the fault.
                    self.spawn(lambda n, where: self.get(n, "/v1/readings", kind="pressure", above=80, last="70s", subregions=where), n, rest[0])

    def whole_disk(self, what: str, role: str, n: str) -> None:
        """`levee fault` leaves a process's revisions alone, but a real disk takes them along."""
        file = pathlib.Path(self.home(role, n), role, n, "revisions.json")
        if what == "snapshot":
            self.old_revisions[role, n] = file.read_bytes() if file.exists() else None
        elif what == "rollback" and (old := self.old_revisions[role, n]):
            file.touch(0o600)
            file.write_bytes(old)
        else:
            file.unlink(missing_ok=True)

    def hammer(self, seconds: float, replica: int, **query: Any) -> None:
        """Asks one question without a pause, in the background."""

        def ask() -> None:
            end = time.time() + seconds
            while time.time() < end:
                if self.get(replica, "/v1/readings", **query).get("status") != 200:
                    time.sleep(0.01)

        self.spawn(ask)

    def whole(self, limit: float = 120) -> bool:
        """Waits until every replica shows every node up with three copies."""
        began = now()
        while True:
            lacking = []
            for n in list(self.ports):
                reply = self.call(n, "/v1/status")
                if reply.get("status") != 200:
                    lacking.append("control %d: %s" % (n, reply.get("status") or reply.get("error")))
                    continue
                status = json.loads(reply["body"])
                lacking += [
                    "control %d: storage %d is %s with %d copies: %s" % (n, x["subregion"], x["state"], x["copies"], x.get("reason", ""))
                    for x in status["nodes"]
                    if x["state"] != "up" or x["copies"] < 3
                ]
                well = lambda x: x["state"] == "up" or x["state"] == "asleep" and x.get("standby")
                lacking += ["control %d: control %d is %s" % (n, x["control"], x["state"]) for x in status["controls"] if not well(x)]
                lacking += ["control %d: gateway %d is %s" % (n, x["gateway"], x["state"]) for x in status.get("gateways", ()) if not well(x)]
            if not lacking or now() - began > limit * 1000:
                self.put("whole", s=began, r=now(), lacking=lacking)
                return not lacking
            time.sleep(0.5)

    def ask_everything(self, n: int) -> None:
        for kind in ("pressure", "moisture"):
            self.get(n, "/v1/readings", kind=kind, gaps="all", **{"from": stamp(self.began - 1)})
        for pin in self.pins:
            self.get(n, "/v1/readings", **pin)
        for path in ("/v1/alarms", "/v1/actions", "/v1/status", "/v1/tokens", "/v1/rules", "/v1/settings"):
            self.get(n, path)

    def finish(self, settle: float = 30, limit: float = 180) -> None:
        """Every fault has been repaired. Lets things settle, and asks each replica for everything."""
        self.whole(limit)
        self.until(lambda: not self.read(0, "/v1/status").get("on_standby"), limit)
        self.operating = False
        time.sleep(settle)
        self.say("settled")
        with concurrent.futures.ThreadPoolExecutor(len(self.servers())) as pool:
            list(pool.map(self.ask_everything, self.servers()))
        self.put("roster", **self.call(0, "/v1/sensors"))
        for text in BAD_QUERIES:
            self.put("bad", **self.call(0, "/v1/readings?" + text))
        for method, path in [
            ("POST", "/v1/notes"),
            ("POST", "/v1/tokens/add"),
            ("POST", "/v1/sensors/1/retire"),
            ("POST", "/v1/rules/apply"),
            ("GET", "/v1/tokens"),
            ("GET", "/v1/backup"),
            ("POST", "/v1/backup/pieces"),
            ("GET", "/v1/revisions"),
            ("GET", "/v1/webhook/secret"),
        ]:
            body: Json | None = {} if method == "POST" else None
            self.put("denied", want=403, **self.call(0, path, body, self.viewer))
            self.put("denied", want=401, **self.call(0, path, body, "not-a-token"))
        self.put("report", **self.call(0, "/v1/report", timeout=20))
        self.put(
            "files",
            open=[os.path.join(d, f) for d, _, files in os.walk(self.dir) for f in files if "/data" not in d and os.stat(os.path.join(d, f)).st_mode & 0o077],
        )
        time.sleep(12)  # The webhook's last events.
