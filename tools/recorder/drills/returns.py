"""Drills of what a process or a watch has missed while it was away."""

import json
import signal
import subprocess

from common import Json, millis, now, span, stamp
from drills.kit import TINY, drill, expect_an_orphan, open_alarms, scenario, sensors_in, stays
from judging.watches import MISSED, ROW
from recording.run import Run


def answer(r: Run, replica: int, n: int, since: int, until: int) -> Json:
    """The answer for a window, whatever its status."""
    reply = r.get(replica, "/v1/readings", kind="pressure", subregions=n, **{"from": stamp(since), "to": stamp(until)})
    return dict(json.loads(reply["body"])) if "levee-label" in reply.get("head", {}) else dict(readings=[], gaps=[], subregions=[])


def known(a: Json) -> set[tuple[int, str]]:
    """The slots that an answer has a row or a band of."""
    return {(x["sensor"], x["time"]) for x in a["readings"]} | {(g["sensor"], g["from"]) for g in a["gaps"] if "band" in g}


@drill("""extends: storm
layout: {subregions: 8, sensors: 80}
values: {floods: [{subregions: 2, at: 105s, rise: 5s, for: 50s, share: 0.5}]}
""")
def carried(r: Run) -> None:
    """A replica is away while readings are logged and their three holders fail, and again while a flood among retired sensors is carried out."""

    def returns(what: str, since: int, until: int) -> set[tuple[int, str]]:
        owed = known(answer(r, 0, 2, since, until))
        r.fault("restart control 1")
        lacking = lambda: owed - known(answer(r, 1, 2, since, until))
        r.expect("P127", "a replica that was away fetches " + what, owed and r.until(lambda: not lacking(), 40), f"{len(lacking())} of {len(owed)} are lacking")
        return owed

    r.at(30)
    r.fault("kill control 1")
    r.at(70)
    r.fault("power-loss storage 1-3")
    returns("rows whose holders are out", r.began + 30000, r.began + 50000)
    r.at(95)
    retired = {s for s in range(160, 200) if r.post(f"/v1/sensors/{s}/retire", 0, tries=1).get("status") == 200}
    r.fault("kill control 1")
    ordered = now()
    r.at(185)
    heard = retired & {sensor for sensor, _ in returns("carried digests", ordered, r.began + 160000)}
    r.expect("drill", "retired sensors' readings were carried", heard, f"of {len(retired)} sensors: {heard}")
    for c in r.ports:
        still = heard & sensors_in(r, c, "retired")
        r.expect("P111", "a carried reading voids an excuse", sensors_in(r, c, "retired") and not still, f"control {c}: {still} of {heard}")
    r.fault("restart storage 1-3")
    r.finish(45)


@drill(TINY % "")
def enrolled(r: Run) -> None:
    """Dead sensors are retired and enrolled. One replica at a time then goes back to before that, with a holder's disk, and is the only one."""
    r.at(25)
    dead = [s["sensor"] for s in r.read(0, "/v1/sensors", state="reporting", subregions=2)["sensors"] if s["kind"] == "pressure"][:2]
    for c, sensor in enumerate(dead):
        r.fault(f"kill sensor {sensor}")
        r.post(f"/v1/sensors/{sensor}/retire")
        r.sleep(8)
        r.fault(f"snapshot control {c}", "snapshot storage 2")
        r.fault(f"kill control {c}")
        confirmed = r.post(f"/v1/sensors/{sensor}/enroll", 1 - c)
        r.expect("drill", "three holders confirm an enrolment", confirmed.get("status") == 200, confirmed)
        r.sleep(30)
        r.fault(f"kill control {1 - c}", f"rollback control {c}", ("rollback", "wipe")[c] + " storage 2", "restart storage 2", f"restart control {c}")
        vouched, end = 0, now() + 25000
        while now() < end:
            a = answer(r, c, 2, confirmed["r"], confirmed["r"] + 11000)
            if a.get("label", "unavailable") != "unavailable":
                vouched += 1
                r.expect("P111", "no answer misses a confirmed enrolment", any(g["sensor"] == sensor for g in a["gaps"]), a["subregions"])
            r.sleep(0.05)
        r.expect("drill", "the old replica has answered", vouched)
        r.fault(f"restart control {1 - c}")
        r.whole()
    r.finish(15)


@drill(scenario(subregions=8, sensors=100, flood="4-5"))
def falters(r: Run) -> None:
    """One node restarts ten times, each for a moment. Two others are cut off, and a few sensors drown three subregions from them."""
    r.at(35)
    r.fault("cut storage 0-1 --from backhaul")
    r.sleep(15)
    r.fault("kill subregion 4 --share 0.12")
    drowned = now()
    for _ in range(10):
        r.fault("restart storage 7")
        r.sleep(7)
    for c in r.ports:
        found = r.until(lambda: open_alarms(r, "silence", 4, c), (drowned + 82000 - now()) / 1000)
        r.expect("P110", "a far outage holds back no silence alarm", found, f"control {c}, after {now() - drowned} ms")
    r.fault("heal storage 0-1")
    r.whole()
    r.expect("P110", "a node that keeps failing has an alarm", stays(r, lambda c: open_alarms(r, "node-down", 7, c), 30))
    r.finish(100)


@drill(scenario(subregions=6, sensors=100, flood="4-5"))
def next_door(r: Run) -> None:
    """A few sensors drown beside an outage that does not end, while their own node is out for a while."""
    r.at(35)
    r.fault("cut storage 0-1 --from backhaul", "kill storage 2")
    r.sleep(10)
    r.fault("kill subregion 2 --share 0.12")
    r.sleep(10)
    r.fault("restart storage 2")
    back = now()
    r.until(lambda: all(open_alarms(r, "silence", 2, c) for c in r.ports), 360)
    took = now() - back
    # The node's start and the looks get 3 s.
    r.expect("P138", "a silence beside an outage alarms within 5 minutes", took <= 303000, f"after {took} ms")
    r.fault("heal storage 0-1")
    r.finish(45)


class Watch:
    """A `levee query --watch` of all pressures of the last 30 s."""

    def __init__(self, r: Run, *flags: str) -> None:
        self.r, self.lines = r, list[str]()
        command = [r.binary, "query", "pressure", "--last", "30s", "--watch", "--dir", r.dir, *flags]
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        r.spawn(self.listen)
        r.spawn(self.end)

    def listen(self) -> None:
        for line in self.process.stdout or ():
            self.lines.append(line.rstrip())

    def end(self) -> None:
        self.r.over.wait()
        self.process.kill()
        self.process.wait()

    def tells(self, promise: str, what: str, since: int, **where: str) -> None:
        """Each row that has left the window must have been printed, or be in a window to ask about."""
        r = self.r
        rows = r.read(0, "/v1/readings", kind="pressure", **where, **{"from": stamp(since), "to": stamp(now() - 30000)})["readings"]

        def lacking() -> list[Json]:
            printed = {(int(m[3]), m[1]) for m in map(ROW.match, list(self.lines)) if m}
            missed = [(span(m[1]), m[2], m[3]) for m in map(MISSED.match, list(self.lines)) if m]
            named = lambda x: any(x["subregion"] in ns and millis(a) < millis(x["time"]) <= millis(b) for ns, a, b in missed)
            return [x for x in rows if (x["sensor"], x["time"]) not in printed and not named(x)]

        r.expect(promise, "a watch prints or names " + what, rows and r.until(lambda: not lacking(), 20), f"of {len(rows)} rows: {lacking()[:3]}")


@drill(TINY % "")
def breaks(r: Run) -> None:
    """A watch is stopped while its servers restart and backlogs come: behind a gap, from a subregion that begins, and from retired sensors."""

    def strand(n: int, retire: bool) -> tuple[Watch, int, str]:
        watch = Watch(r)
        r.sleep(5)
        since = now()
        sensors = [s["sensor"] for s in r.read(0, "/v1/sensors", state="reporting", subregions=n)["sensors"] if s["kind"] == "pressure"][:2]
        for s in sensors:
            r.fault(f"strand sensor {s}")
            if retire:
                r.post(f"/v1/sensors/{s}/retire")
        r.sleep(55)
        watch.process.send_signal(signal.SIGSTOP)
        r.fault("restart control 0", "restart control 1", *[f"heal sensor {s}" for s in sensors])
        r.whole()
        return watch, since, ",".join(map(str, sensors))

    r.at(25)
    watch, since, sensors = strand(1, retire=False)
    r.levee("grow --subregions 6")
    r.until(lambda: answer(r, 0, 5, since, now() - 45000)["readings"], 150)
    watch.process.send_signal(signal.SIGCONT)
    watch.tells("P118", "the backlog behind a gap", since, sensors=sensors)
    watch.tells("P118", "a subregion that began in a break", since, subregions="5")
    watch, since, sensors = strand(3, retire=True)
    r.until(lambda: len(r.read(0, "/v1/readings", kind="pressure", sensors=sensors, **{"from": stamp(since)}).get("readings", [])) >= 11, 60)
    watch.process.send_signal(signal.SIGCONT)
    watch.tells("P118", "retired sensors' backlog", since, sensors=sensors)
    r.finish(15)


@drill(TINY % ", stretches: [{name: Dike, subregions: 1}]")
def early_watch(r: Run) -> None:
    """A watch begins while no replica runs, and is stopped until their backlog is in. Another follows a stretch that is then redefined."""
    r.at(25)
    r.fault("kill control 0", "kill control 1")
    watch = Watch(r)
    r.sleep(3)
    since = now()
    watch.process.send_signal(signal.SIGSTOP)
    r.fault("restart control 0", "restart control 1")
    r.sleep(55)
    r.whole()
    watch.process.send_signal(signal.SIGCONT)
    watch.tells("P139", "what came before its first connection", since)
    watch = Watch(r, "--subregions", "Dike")
    r.sleep(5)
    r.levee("settings set 'layout.stretches=[{name: Dike, subregions: 3}]'")
    follows = r.until(lambda: any(m[2] == "3" for m in map(ROW.match, list(watch.lines)) if m), 10)
    r.expect("P139", "a watch follows a stretch that is redefined", follows, watch.lines[-3:])
    r.finish(15)


@drill(scenario(subregions=5, sensors=60, flood="1-2"))
def orphaned_alarm(r: Run) -> None:
    """A replica that is cut off announces alarms, and then loses its disk."""
    expect_an_orphan(r)
    r.at(35)
    r.fault("cut control 0")
    r.sleep(30)
    r.fault("wipe control 0", "heal control 0", "restart control 0")
    r.finish()
