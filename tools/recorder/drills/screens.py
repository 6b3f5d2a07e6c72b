"""Drills of what people and programs are shown: the console, the command line and the Go client behind it."""

import http.server
import os
import subprocess
import threading
import time

from common import now
from drills.kit import drill, scenario, strike
from recording.browser import CHROMIUM, Browser
from recording.run import Run


def look(r: Run) -> None:
    browser = Browser(os.path.join(r.folder, "browser"), "%s/#token=%s" % (r.ports[0], r.viewer))
    try:
        r.until(lambda: browser.shown("trust")["trust"], 30)
        while not r.over.wait(0.2):
            r.put("console", s=now(), shown=browser.shown("link", "lost", "unfit", "danger", "trust", "freshness"), r=now())
    finally:
        browser.close()


class Standin(http.server.HTTPServer):
    """A server that notes when it was asked, and then fails in one way."""

    def __init__(self, how: str) -> None:
        self.asked: list[float] = []
        server = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                server.asked.append(time.monotonic())
                if how == "silent":
                    time.sleep(1.5)
                elif how == "cut off":
                    self.wfile.write(b'HTTP/1.1 200 OK\r\nLevee-Label: complete\r\nContent-Length: 900\r\n\r\n{"label": "complete"')
                elif how != "broken":
                    self.wfile.write(b"HTTP/1.1 %s No\r\nRetry-After: 5\r\nContent-Length: 0\r\n\r\n" % how.encode())

        super().__init__(("127.0.0.1", 0), Handler)
        self.url = "http://127.0.0.1:%d" % self.server_port
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()


def ask(r: Run, *servers: str) -> subprocess.CompletedProcess[str]:
    command = [r.binary, "query", "pressure > 80", "--last", "1m", "--json", "--server", ",".join(servers)]
    return subprocess.run(command, cwd=r.folder, env=dict(os.environ, LEVEE_TOKEN=r.viewer), capture_output=True, text=True)


def failover(r: Run, how: str, limit: float) -> None:
    """Two stand-ins come before a real process. The time between their requests is the client's own, but for a busy machine: so the best of five counts."""
    waits = []
    for _ in range(5):
        pair = Standin(how), Standin(how)
        done = ask(r, pair[0].url, pair[1].url, r.ports[0])
        r.expect("P101", "the client reaches a sound replica", done.returncode in (0, 3, 4, 5), "%s: %s" % (how, done.stderr))
        if how == "cut off":
            done = ask(r, pair[0].url)
            r.expect("P99", "nothing is printed of an answer that is cut off", done.returncode == 1 and not done.stdout, done.stdout)
        waits += [abs(pair[0].asked[0] - pair[1].asked[0])] if pair[0].asked and pair[1].asked else []
        for server in pair:
            server.shutdown()
            server.server_close()
    r.expect("P101", "the client moves on in time", waits and min(waits) < limit, "%s: %s" % (how, waits))


@drill(scenario(subregions=6, sensors=80, flood="2-3", deployment="{backhaul: cellular}"))
def screens(r: Run) -> None:
    """The console is open, if there is a Chromium, while each replica fails in each way and then both do. The command line meets servers that fail."""
    if CHROMIUM:
        r.spawn(look, r)
    r.at(20)
    for how in ("broken", "cut off", "429", "500", "503"):
        failover(r, how, 0.05)
    failover(r, "silent", 0.46)
    r.fault("kill sensor 201", "strand subregion 3 --share 0.05")
    faults = ["kill", "pause", "cut", "skew-clock --offset -90s", "skew-clock --offset 40d"]
    r.rng.shuffle(faults)
    for i, what in enumerate(faults):
        strike(r, f"control {i % 2}", what, 10)
        r.sleep(11)
        strike(r, f"storage {r.rng.randrange(6)}", r.rng.choice(["kill", "pause"]), 8)
        r.fault(f"{['restart', 'kill'][i % 2]} sensor 201")
    r.fault("pause control 0", "kill control 1", "heal subregion 3 --share 0.05")
    r.sleep(50)
    r.fault("resume control 0", "restart control 1")
    r.finish()
