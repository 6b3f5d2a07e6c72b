"""A drill in which a thief keeps trying tokens that have been revoked."""

import collections
import http.client
import json
import re
import threading

from common import now
from drills.kit import drill, scenario
from recording.run import Run

Route = tuple[str, str]  # A method and a path.


def routes(r: Run) -> list[Route]:
    """Every route that needs a token, by the server's own OpenAPI file. Ids are of nothing, so that no request changes anything."""
    found = []
    for path, text in re.findall(r"^  (/\S+):\n((?:    .*\n|\n)+)", r.call(0, "/openapi.yaml")["body"], re.MULTILINE):
        if "security: []" not in text:
            query = "?kind=pressure&above=140&last=25s&subregions=1" if re.search("readings|overview|proof", path) else ""
            found += [(method.upper(), re.sub(r"{\w+}", "99999999", path) + query) for method in re.findall(r"^    (get|post):", text, re.MULTILINE)]
    return found


def attempt(r: Run, replica: int, route: Route, token: str) -> tuple[int, str] | None:
    """Returns the status of a reply, if one comes, and its label."""
    connection = r.connect(replica, 20)
    try:
        connection.request(*route, "{" if route[0] == "POST" else None, {"Authorization": "Bearer " + token, "Content-Type": "application/json"})
        response = connection.getresponse()
        return response.status, response.getheader("Levee-Label", "")
    except (OSError, http.client.HTTPException):
        return None
    finally:
        connection.close()


class Thief:
    """Tries each token on every route of each replica, without a pause."""

    def __init__(self, r: Run) -> None:
        self.r, self.routes, self.done = r, routes(r), threading.Event()
        self.refused: collections.Counter[tuple[int, Route]] = collections.Counter()

    def steal(self, name: str, token: str) -> None:
        for replica in self.r.ports:
            self.r.spawn(self.try_always, replica, name, token)

    def try_always(self, replica: int, name: str, token: str) -> None:
        turn = 0
        while not self.done.is_set() and not self.r.over.is_set():
            route, began = self.routes[(turn := turn + 1) % len(self.routes)], now()
            reply = attempt(self.r, replica, route, token)
            if not reply:
                self.r.sleep(0.002)
            elif reply in ((401, ""), (503, "")):
                self.refused[replica, route] += 1
            else:
                text = "control %d gave %s to %s for %s, sent %d ms before" % (replica, reply, name, " ".join(route), now() - began)
                self.r.expect("P62", "a revoked token is refused on every route", False, text)


@drill(scenario(subregions=5, sensors=60, flood="1-2", deployment="{backhaul: cellular}"))
def revoked(r: Run) -> None:
    """Tokens are revoked while both replicas run, and while one is down. The replicas restart, lose their disks and go back to when the tokens were good."""
    r.at(20)
    thief = Thief(r)
    tokens = {name: json.loads(r.post("/v1/tokens/add", 0, name=name, role="operator")["body"])["token"] for name in ("known", "missed")}
    for route in thief.routes:
        reply = attempt(r, 1, route, tokens["known"])
        r.expect("drill", "a good token is not refused", reply and reply[0] not in (401, 403, 503), "%s: %s" % (route, reply))
    r.fault("snapshot control 0", "snapshot control 1", "snapshot storage 2")
    r.post("/v1/tokens/known/revoke", 0)
    thief.steal("known", tokens["known"])
    old_viewer = r.viewer
    r.levee("tokens rotate viewer")
    thief.steal("the old viewer's", old_viewer)
    r.fault("kill control 1")
    r.post("/v1/tokens/missed/revoke", 0)
    thief.steal("missed", tokens["missed"])
    r.fault("restart control 1")
    for turn in range(2):
        for what in ("kill", "wipe", "rollback"):
            for struck in ((0,), (1,), (0, 1)):
                r.whole()
                r.sleep(3)
                also = ["rollback storage 2", "restart storage 2"] if turn and what == "rollback" else []
                r.fault(*[f"{what} control {c}" for c in struck], *also, *[f"restart control {c}" for c in struck])
    r.whole()
    thief.done.set()
    r.expect("P62", "the thief has tried every route", len(thief.refused) == 2 * len(thief.routes) > 50, sum(thief.refused.values()))
    r.finish()
