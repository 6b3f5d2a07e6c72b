"""Requests to the control processes."""

import base64
import gzip
import http.client
import http.server
import json
import random
import ssl
import urllib.parse
from typing import Any

from common import MARK, Json, now
from recording.network import Network


class Api(Network):
    def __init__(self, binary: str, folder: str, port: int, seed: int) -> None:
        super().__init__(binary, folder, port, seed)
        self.rng = random.Random(seed)
        self.began = 0
        self.operating, self.acking, self.listing = True, True, True
        self.pins: list[dict[str, str]] = []  # Fixed windows, which are asked for again and again.
        self.named: list[tuple[str, str]] = []  # The names and secrets of tokens.

    def connect(self, replica: int, timeout: float) -> http.client.HTTPConnection:
        url = urllib.parse.urlsplit((self.ports | self.standbys | self.gateways).get(replica, "http://127.0.0.1:%d" % (self.port + replica)))
        if url.scheme == "https":
            return http.client.HTTPSConnection(url.netloc, timeout=timeout, context=ssl.create_default_context(cadata=self.ca))
        return http.client.HTTPConnection(url.netloc, timeout=timeout)

    def call(self, replica: int, path: str, body: object = None, token: str | None = None, timeout: float = 4, compressed: bool = False) -> Json:
        entry: Json = dict(c=replica, path=path, s=now())
        headers = {"Authorization": "Bearer " + (token or self.token), "User-Agent": "recorder", "Accept-Encoding": "gzip" if compressed else "identity"}
        connection = self.connect(replica, timeout)
        try:
            connection.request(
                "GET" if body is None else "POST",
                path,
                None if body is None else json.dumps(body),
                headers if body is None else dict(headers, **{"Content-Type": "application/json"}),
            )
            response = connection.getresponse()
            data = response.read()
            if response.getheader("Content-Encoding") == "gzip":
                data, entry["compressed"] = gzip.decompress(data), True
            text = (base64.b64encode(data) if "arrow" in response.getheader("Content-Type", "") else data).decode()
            entry.update(
                status=response.status,
                body=text,
                head={k.lower(): v for k, v in response.getheaders() if k.lower().startswith(("levee-", "cache-", "content-type", "retry-"))},
            )
        except (OSError, http.client.HTTPException) as e:
            entry["error"] = type(e).__name__
        finally:
            connection.close()
        entry["r"] = now()
        if body is not None:
            entry["sent"] = body
        return entry

    def get(self, replica: int, path: str, **query: Any) -> Json:
        entry = self.call(replica, path + ("?" + urllib.parse.urlencode(query) if query else ""))
        self.put("get", **entry)
        return entry

    def post(self, path: str, replica: int | None = None, token: str | None = None, tries: int = 3, **body: Any) -> Json:
        """Gives an action, and repeats it at other replicas until one confirms it."""
        body = dict(body, request_id=self.unique("r"), comment=MARK + " <script>=1+1</script>")
        order = [replica] if replica is not None else self.rng.sample(servers := self.servers(), len(servers))
        for i in range(tries):
            entry = self.call(order[i % len(order)], path, body, token, timeout=6)
            self.put("post", **entry)
            if entry.get("status", 500) < 500:
                break
        return entry

    def add_token(self, replica: int | None = None, role: str = "viewer") -> tuple[str | None, str | None]:
        name = self.unique("token")
        entry = self.post("/v1/tokens/add", replica, name=name, role=role, tries=1)
        if entry.get("status") != 200:
            return None, None
        secret = json.loads(entry["body"])["token"]
        self.named.append((name, secret))
        return name, secret

    def pin(self, **query: Any) -> None:
        self.pins.append({k.rstrip("_"): str(v) for k, v in query.items()})

    def read(self, replica: int, path: str, **query: Any) -> Json:
        """Returns the body of a reply, or nothing unless its status is 200."""
        entry = self.get(replica, path, **query)
        return dict(json.loads(entry["body"])) if entry.get("status") == 200 else {}
