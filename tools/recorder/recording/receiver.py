"""The webhook's receiver."""

import http.server
import json
import threading

from common import Json, now
from recording.tape import Tape


class Receiver(http.server.ThreadingHTTPServer):
    """Records each post, and answers it with `status`."""

    def __init__(self, tape: Tape, port: int) -> None:
        super().__init__(("127.0.0.1", port), Handler)
        self.tape, self.status, self.url = tape, 200, "http://127.0.0.1:%d/hook" % port
        self.paths: list[tuple[int, str]] = []  # When each post came, and to which path.
        self.notices: list[Json] = []
        threading.Thread(target=self.serve_forever, daemon=True).start()


class Handler(http.server.BaseHTTPRequestHandler):
    server: Receiver

    def do_POST(self) -> None:
        length, status = int(self.headers.get("Content-Length", 0)), self.server.status
        body = self.rfile.read(length)
        if len(body) < length:
            return
        self.server.paths.append((now(), self.path))
        self.server.notices.append(json.loads(body))
        self.server.tape.put("hook", r=now(), status=status, body=body.decode(), head={k.lower(): v for k, v in self.headers.items()})
        self.send_response(status)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, format: str, *args: object) -> None:
        pass
