"""The clients that run throughout a drill: at each replica, queries, lists and streams; and one operator and one prover."""

import http.client
import http.server
import json
import os
import random
import socket
import struct
import subprocess
import threading
import urllib.parse
from typing import IO

from common import Json, now, stamp
from recording.api import Api
from recording.queries import draw


def follow_replicas(r: Api) -> None:
    served: set[int] = set()
    while not r.over.wait(0.3):
        r.read_cluster()
        for n in set(r.servers()) - served:
            served.add(n)
            r.spawn(asker, r, n, 1)
            r.spawn(asker, r, n, 2)
            r.spawn(lister, r, n)
            r.spawn(streamer, r, n, dict(kind="pressure", above="80", last="%ds" % (47 + 30 * (n % 2))))
            r.spawn(
                streamer, r, n, dict(kind=("moisture", "pressure")[n % 2], last="41500ms", parts="all", gaps="all", subregions="%d-%d" % (3 + n % 3, 4 + n % 3))
            )


def asker(r: Api, n: int, which: int) -> None:
    rng = random.Random("%d/%d/%d" % (r.seed, n, which))
    while not r.over.wait(rng.uniform(0.02, 0.4) * max(1, len(r.servers()) / 2)):
        if n not in r.servers():
            continue
        shape, age = rng.random(), now() - r.began
        if which == 1 and rng.random() < 0.04 and age > 25000:
            end = now() - rng.randrange(3000, 25000)
            first = rng.randrange(r.subregions)
            bounds: list[Json] = [{}, {"above": 80}, {"above": 71.3}]
            bound = rng.choice(bounds)
            r.pin(
                kind="pressure",
                from_=stamp(end - rng.randrange(8000, 70000)),
                to=stamp(end),
                **bound,
                subregions="%d-%d" % (first, min(r.subregions - 1, first + (3 if bound else 0))),
            )
        if shape < 0.25 and r.pins:
            r.get(n, "/v1/readings", **rng.choice(r.pins))
        elif shape < 0.31:
            r.get(n, "/v1/readings", format="csv", **draw(r, rng))
        elif shape < 0.35:
            r.get(n, "/v1/overview", **draw(r, rng))
        elif shape < 0.39:
            q = {k: v for k, v in draw(r, rng).items() if k in ("kind", "subregions", "last", "from", "to")}
            r.get(n, "/v1/series", step=rng.choice(["30s", "45s", "2m"]), **q)
        else:
            r.get(n, "/v1/readings", **draw(r, rng))
        if rng.random() < 0.08:
            query = rng.choice(r.pins) if r.pins and rng.random() < 0.3 else draw(r, rng)
            r.put("arrow", **r.call(n, "/v1/readings?format=arrow&" + urllib.parse.urlencode(query)))


def lister(r: Api, n: int) -> None:
    turn = 0
    while not r.over.wait(max(0.5, len(r.gateways) / 4)):
        turn += 1
        if n not in r.servers() or not r.listing:
            continue
        r.get(n, "/v1/alarms")
        r.get(n, "/v1/actions")
        if turn % 4 == 0:
            r.get(n, "/v1/status")
            r.get(n, "/readyz")
            r.get(n, "/v1/rules")
            r.get(n, "/v1/alarms", last="1m")
            r.get(n, "/v1/actions", last="1m")
        for name, secret in r.named[-3:] + random.sample(r.named, min(1, len(r.named))):
            r.put("token-use", name=name, **r.call(n, "/v1/overview?kind=pressure&above=140&last=25s&subregions=1", token=secret))


def last_arrival(sock: socket.socket) -> int:
    """When the kernel last got data on a connection, or a little later. A thread among hundreds may read it seconds after that."""
    (ago,) = struct.unpack_from("I", sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 56), 52)  # tcpi_last_data_recv
    return now() - int(ago)


def streamer(r: Api, n: int, query: Json, token: str | None = None, name: str | None = None) -> None:
    path = "/v1/readings/stream?" + urllib.parse.urlencode(query)
    while not r.over.wait(0.3):
        if n not in r.servers():
            continue
        stream = r.unique("s")
        connection = r.connect(n, timeout=30)
        began, event, sock = now(), None, None
        try:
            connection.request("GET", path, headers={"Authorization": "Bearer " + (token or r.token), "User-Agent": "recorder-stream"})
            sock = socket.fromfd(connection.sock.fileno(), connection.sock.family, socket.SOCK_STREAM)
            response = connection.getresponse()
            if response.status == 200:
                r.put("stream", id=stream, c=n, path=path, s=began, name=name)
                for line in response:
                    if r.over.is_set() or not line.endswith(b"\n"):
                        break
                    if line.startswith(b"event:"):
                        event = line[6:].strip().decode()
                    elif line.startswith(b"data:"):
                        r.put("event", id=stream, arrived=last_arrival(sock), r=now(), event=event, body=line[5:].decode())
        except (OSError, http.client.HTTPException):
            pass
        finally:
            connection.close()
            if sock:
                sock.close()
        if event:
            r.put("stream-end", id=stream, r=now())
        if token:
            return


def operator(r: Api) -> None:
    rng, live = random.Random(r.seed + 1), []
    while not r.over.wait(rng.uniform(1, 4)):
        if not r.operating:
            continue
        shape = rng.random()
        if shape < 0.5:
            place: Json = {"subregions": str(rng.randrange(r.subregions))} if rng.random() < 0.7 else {}
            r.post("/v1/notes", **place)
        elif shape < 0.75 and r.acking:
            alarms = r.read(rng.choice(r.servers()), "/v1/alarms").get("alarms", [])
            for a in [a for a in alarms if not a["acknowledged"] and not a["closed"]][:2]:
                r.post("/v1/alarms/%s/ack" % a["id"], shown={k: a[k] for k in ("raised", "affected", "asks") if k in a})
        elif shape < 0.87:
            name, secret = r.add_token()
            if name:
                live.append(name)
                r.spawn(streamer, r, rng.choice(r.servers()), dict(kind="pressure", above="120", last="20s", subregions="1"), secret, name)
        elif live:
            r.post("/v1/tokens/%s/revoke" % live.pop(0))


def prover(r: Api) -> None:
    rng, file = random.Random(r.seed + 2), os.path.join(r.folder, "proof.json")
    while not r.over.wait(rng.uniform(2, 6)):
        done = subprocess.run([r.binary, "query", "pressure > 80", "--last", "1m", "--json", "--dir", r.dir], capture_output=True, text=True)
        r.put("query-command", s=now(), status=done.returncode, label=json.loads(done.stdout or "{}").get("label"))
        q = draw(r, rng)
        q.pop("require", None)
        dir = r.dir  # By the time that the reply is verified, a restore may have named another, which has no keys yet.
        entry = r.call(rng.choice(r.servers()), "/v1/proof?" + urllib.parse.urlencode(q), timeout=8)
        if "levee-label" not in entry.get("head", {}):
            continue
        text = entry["body"]
        proof = json.loads(text)
        verdicts = {key: verify(r, file, text, f"{dir}/{key}") for key in ("public.json", "authority.json")}
        if any(status for status, _ in verdicts.values()):
            with open(os.path.join(r.folder, "proof-%d.json" % entry["s"]), "w") as f:
                f.write(text)
        edited = dict(proof, label="complete" if proof["label"] != "complete" else "gaps-explained")
        if proof["readings"] and rng.random() < 0.7:
            edited = dict(proof, readings=proof["readings"][:-1])
        del proof["proof"]
        r.put("get", **dict(entry, body=json.dumps(proof)))
        r.put("proof", s=entry["s"], path=entry["path"], c=entry["c"], verdicts=verdicts, edited=verify(r, file, json.dumps(edited), dir + "/public.json"))


def verify(r: Api, file: str, text: str, key: str) -> tuple[int, str]:
    with open(file, "w") as f:
        f.write(text)
    done = subprocess.run([r.binary, "verify", file, "--key", key], capture_output=True, text=True)
    return done.returncode, (done.stdout + done.stderr)[-300:] if done.returncode else ""


def watcher(r: Api, last: int) -> None:
    """Runs `levee query --watch`, and again whenever it ends or the network moves to another directory."""

    def copy(watch: str, lines: IO[str]) -> None:
        for line in lines:
            r.put("printed", id=watch, r=now(), line=line.rstrip())

    while not r.over.wait(1):
        watch, dir = r.unique("w"), r.dir
        command = [r.binary, "query", "pressure > 80", "--last", "%dms" % last, "--watch", "--dir", dir]
        r.put("watch", id=watch, s=now(), last=last)
        with subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
            reader = threading.Thread(target=copy, args=(watch, process.stdout))
            reader.start()
            while process.poll() is None and (r.dir, r.binary) == (dir, command[0]) and not r.over.wait(0.1):
                pass
            r.put("watch-end", id=watch, r=now())
            process.kill()
            reader.join()
