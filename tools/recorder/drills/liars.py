"""Drills with captured sensors that lie about their own readings, or jam the air."""

from collections.abc import Callable

from common import Json, now, stamp
from drills.kit import drill, strike, wipe_controls
from recording.run import Run

WHERE = 2


def lying(kind: str) -> str:
    return f"""extends: storm
layout: {{subregions: 7, sensors: 40, length: 200}}
protocol: {{seal_after: 1m}}
values: {{floods: [{{subregions: 1-5, at: 30s, rise: 20s, share: 0.35}}]}}
attackers: [{{kind: {kind}, subregions: {WHERE}, at: 45s, sensors: 6}}]
"""


def through_faults(r: Run, rule: str, holds: Callable[[int, Json], object]) -> None:
    """Expects something of each replica's answer for one early window: at first, after faults, once it is sealed, and after both replicas' disks are lost."""
    window = {"from": stamp(r.began + 50000), "to": stamp(r.began + 115000)}

    def look(when: str) -> None:
        r.whole()
        for c in r.ports:
            answer: Json = {}

            def ask() -> object:
                answer.update(r.read(c, "/v1/readings", kind="pressure", gaps="all", **window))
                return answer and answer["label"] != "unavailable"

            r.expect("P81", rule, r.until(ask, 30) and holds(c, answer), "%s, control %d: %s" % (when, c, answer.get("subregions")))

    r.at(140)
    look("at first")
    for who, what in ((f"storage {WHERE}", "kill"), ("control 0", "wipe"), (f"storage {WHERE}", "wipe"), ("control 1", "kill")):
        strike(r, who, what, 10)
        r.whole()
    look("after faults")
    r.at(max(330, (now() - r.began) / 1000))
    look("once sealed")
    wipe_controls(r)
    look("from storage")
    r.finish()


@drill(lying("contradict"))
def contradict(r: Run) -> None:
    """Sensors give two versions of their readings."""

    def holds(c: int, answer: Json) -> bool:
        proven = [who for a in r.read(c, "/v1/alarms").get("alarms", []) if a["kind"] == "misbehaviour" for who in a["proven"]]
        return answer["label"] == "suspect" and any(who.startswith("sensor") for who in proven)

    through_faults(r, "two versions are suspect, and their sensors proven", holds)


@drill(lying("digest-only"))
def digest_only(r: Run) -> None:
    """Sensors send alarming digests, and never the readings."""

    def holds(_: int, answer: Json) -> bool:
        return answer["label"] != "complete" and any("band" in g and g["band"][0] >= 80 for g in answer["gaps"])

    through_faults(r, "digests alone are gaps with their bands", holds)


@drill(lying("flood"))
def jammed(r: Run) -> None:
    """Sensors send as fast as their radios allow."""
    r.say("jammed", subregion=WHERE)
    through_faults(r, "a jam costs no answer, and nothing far from it", lambda _, answer: answer["subregions"][-1]["label"] == "complete")
