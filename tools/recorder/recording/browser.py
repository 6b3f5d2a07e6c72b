"""A headless Chromium with one page, which is driven over its debugging pipe."""

import json
import os
import shutil
import subprocess
from typing import Any

from common import Json

CHROMIUM = shutil.which("chromium") or shutil.which("chromium-browser") or shutil.which("google-chrome")


class Browser:
    def __init__(self, profile: str, url: str) -> None:
        assert CHROMIUM
        flags = ["--headless", "--remote-debugging-pipe", "--disable-gpu", "--disable-background-networking", "--user-data-dir=" + profile]
        flags += ["--no-sandbox"] * (os.geteuid() == 0)
        self.process = subprocess.Popen(
            ["sh", "-c", 'exec "$@" 3<&0 4>&1 </dev/null >/dev/null 2>&1', "sh", CHROMIUM, *flags], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
        )
        self.unread, self.serial = b"", 0
        self.session: Json = {}
        page = self.ask("Target.createTarget", url=url)["targetId"]
        self.session = dict(sessionId=self.ask("Target.attachToTarget", targetId=page, flatten=True)["sessionId"])

    def ask(self, method: str, **params: Any) -> Json:
        assert self.process.stdin and self.process.stdout
        self.serial += 1
        self.process.stdin.write(json.dumps(dict(self.session, id=self.serial, method=method, params=params)).encode() + b"\0")
        while True:
            while b"\0" not in self.unread:
                if not (more := self.process.stdout.read(65536)):
                    raise RuntimeError("the browser has ended")
                self.unread += more
            text, _, self.unread = self.unread.partition(b"\0")
            if (reply := json.loads(text)).get("id") == self.serial:
                return dict(reply.get("result", {}))

    def shown(self, *ids: str) -> dict[str, str]:
        """Returns the visible text of elements."""
        script = "%s.map((id) => { const e = document.getElementById(id); return e?.checkVisibility() ? e.innerText : ''; })" % json.dumps(ids)
        texts = self.ask("Runtime.evaluate", expression=script, returnByValue=True).get("result", {}).get("value")
        return dict(zip(ids, texts or [""] * len(ids)))

    def close(self) -> None:
        self.process.terminate()
        self.process.wait()
