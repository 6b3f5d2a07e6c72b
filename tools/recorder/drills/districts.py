"""Districts are redrawn in a flood, and their tokens are held to their borders."""

import json

from common import GATEWAY, now, stamp
from drills.kit import acknowledge, dangers, drill, four_shards, new_token, posted, takers
from recording.run import Run


def refused_elsewhere(r: Run, token: str, subregion: int) -> None:
    """No server lets a district's token change anything in a subregion outside it."""
    found = r.until(lambda: dangers(r, subregion, GATEWAY), 20)
    r.expect("drill", "there is an alarm to try", found, subregion)
    changes: list[tuple[str, dict[str, object]]] = [(f"/v1/alarms/{a['id']}/{what}", {}) for a in found for what in ("ack", "clear")]
    changes += [
        ("/v1/notes", dict(subregions=str(subregion))),
        ("/v1/notes", dict(subregions="0-11")),
        (f"/v1/sensors/{40 * subregion + 3}/retire", {}),
        ("/v1/sensors/3/revoke", {}),
        ("/v1/tokens/add", dict(name="mine", role="operator")),
        ("/v1/rules/apply", dict(rules=[dict(above=200, subregions=str(subregion))])),
    ]
    for n in [*r.servers(), *r.standbys]:
        for path, body in changes:
            reply = r.call(n, path, dict(body, comment="not mine"), token)
            allowed = (400, 403, 503) if "rules" in path else (403, 503)
            holds = reply.get("status") in allowed and (reply["status"] != 503 or n in r.standbys or "nothing was done" in reply["body"])
            r.expect("P540", "a district's token changes nothing elsewhere", holds, f"server {n}, {path}: {reply.get('status')} {reply.get('body')}")


@drill(four_shards(("2-7", 5), ("10-11", 80), layout=", districts: [{name: West, subregions: 0-3}, {name: East, subregions: 4-11}]"))
def redrawn_districts(r: Run) -> None:
    """An acknowledged flood changes hands, once with a replica and a gateway paused. Another begins as its subregions do."""
    r.acking = False
    r.at(30)
    west = new_token(r, GATEWAY, "west", role="operator", district="West")
    brief = new_token(r, GATEWAY, "brief", role="viewer", expires=stamp(expiry := now() + 25000))
    r.until(lambda: all(dangers(r, n, GATEWAY) for n in range(2, 8)), 60)
    refused_elsewhere(r, west, 4)
    r.at(65)
    r.sleep(max(0, expiry + 1000 - now()) / 1000)
    r.expect("P541", "an expired token gets nothing", not (found := takers(r, brief, [*r.servers(), *r.standbys])), found)
    for a in dangers(r, 3, GATEWAY):
        r.expect("P540", "a district's token works at home", acknowledge(r, a, GATEWAY + 1, west).get("status") == 200)
    before = {a["id"] for n in (3, 4) for a in dangers(r, n, GATEWAY)}
    for a in dangers(r, 4, GATEWAY):
        acknowledge(r, a, GATEWAY)
    r.fault("pause control 3", "pause gateway 1")
    r.levee("districts set East=3-9 Far=10-11", may_refuse=True)
    r.fault("resume control 3", "resume gateway 1")
    refused_elsewhere(r, west, 3)
    for subregion in (3, 10, 11):
        anew = lambda: [a for a in dangers(r, subregion, GATEWAY) if a["id"] not in before]
        asking = r.until(anew, 60)
        told = asking and not asking[0]["acknowledged"] and r.until(lambda: posted(r, asking[0]), 100)
        r.expect("P53", "a flood that changes hands asks its new desk, and is posted", told, f"{subregion}: {json.dumps(dangers(r, subregion, GATEWAY))}")
    stayed = dangers(r, 4, GATEWAY)
    r.expect("P53", "a flood that stays in its district keeps its alarm", stayed and stayed[0]["id"] in before, stayed)
    r.levee("districts remove West")
    refused_elsewhere(r, west, 2)
    r.finish()
