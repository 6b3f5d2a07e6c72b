"""A network goes to the next release: by being stopped and started, or by `levee upgrade`."""

import os
import pathlib
import re
import subprocess

from common import Json, now, stamp
from drills.kit import acknowledge, dangers, drill, four_shards, in_force, open_alarms, scenario, stays, strike, wipe_controls
from recording.run import Run


def run(r: Run, *args: str) -> tuple[int | None, str]:
    """Returns a command's status and output. One that is still running after 30 s is stopped, and has no status."""
    with subprocess.Popen([r.binary, *args], cwd=r.folder, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        try:
            said = process.communicate(timeout=30)[0]
            return process.returncode, said
        except subprocess.TimeoutExpired:
            process.terminate()
            return None, process.communicate()[0]


def bad_input(r: Run) -> None:
    for bad in ("layout: {sensers: 5}", "layout: {sensors: -5}", "protocol: {period: soon}", "faults: [{what: melt, who: storage 1}]"):
        status, said = run(r, "scenario", "show", r.write("bad.yaml", "extends: calm\n\n%s\n" % bad))
        r.expect("P85", "a bad scenario is refused with its line", status and re.search(r"(line |:)3\b", said), said)
    for other in (["calm"], ["scenario.yaml", "--seed", str(r.seed + 1)], ["scenario.yaml", "--seed", str(r.seed), "--subregions", "9"]):
        status, said = run(r, "up", *other, "--dir", r.dir, "--listen", "127.0.0.1:%d" % r.port)
        r.expect("P86", "another network's directory is refused", status, "%s: %s" % (other, said))


@drill(scenario(subregions=6, flood="2-3", protocol="{seal_after: 1m}"), release="LEVEE_OLD_BIN")
def upgrade(r: Run) -> None:
    """The old release seals history, and takes orders, rules, a setting, a rekey and growth. The new one opens all that, and rebuilds disks from it."""
    r.at(40)
    r.fault("kill sensor 301")
    r.post("/v1/sensors/301/retire")
    r.post("/v1/rules/apply", rules=[dict(name="wet", above=80, share=0.1, count=15, level="action")])
    r.levee("settings set retention=60d")
    r.levee("grow --subregions 7")
    r.levee("rekey storage 4")
    r.at(220)
    r.pin(kind="pressure", from_=stamp(r.began), to=stamp(now() - 30000))
    r.sleep(10)
    r.down()
    r.binary = os.environ["LEVEE_BIN"]
    bad_input(r)
    r.up()
    r.expect("P130", "the stores of an earlier release open", r.whole(90))
    in_force(r, retention="1440h", subregions=7)
    r.levee("settings set retention=61d")
    strike(r, "storage 2", "wipe", 1)
    r.whole()
    wipe_controls(r)
    r.whole()
    in_force(r, retention="1464h", subregions=7)
    first, second = (run(r, "sim", "storm", "--subregions", "3", "--for", "2m", "--seed", str(r.seed), "--json") for _ in range(2))
    r.expect("P88", "a simulation repeats itself", first[0] == 0 and first[1].partition("{")[2] == second[1].partition("{")[2], first[1][:200])
    r.finish()


def never_told_over(r: Run, before: list[Json]) -> None:
    """The troubles that stood at the upgrade still stand, so no shard may have posted their end."""
    standing = {a["id"] for a in before if not a["closed"]}
    ends = {n["id"] for n in r.receiver.notices if n["alarm"]["id"] in standing and n["event"] == "closed"}
    r.expect("P530", "a trouble that stands is not posted as closed", standing and not ends, ends)


@drill(scenario(subregions=6, flood="1-4", deployment="{shard_size: 3}"), release="LEVEE_OLD_BIN")
def upgrade_in_trouble(r: Run) -> None:
    """A flood across two shards and a drowning stand at the upgrade, and an outage is over. All have been acknowledged."""
    r.acking = False
    r.at(20)
    r.fault("kill subregion 5 --share 0.4")
    strike(r, "storage 0", "kill", 10)
    r.until(lambda: open_alarms(r, "silence", 5), 90)
    r.at(170)
    before = r.read(0, "/v1/alarms")["alarms"]
    for a in before:
        r.post(f"/v1/alarms/{a['id']}/ack", shown={k: a[k] for k in ("raised", "affected", "asks") if k in a})
    troubles = [(a["kind"], n) for a in before if not a["closed"] for n in a["subregions"]]
    r.expect("drill", "two kinds of trouble stand, and one is over", len({kind for kind, _ in troubles}) >= 2 and any(a["closed"] for a in before), before)
    r.down()
    r.binary = os.environ["LEVEE_BIN"]
    r.up()
    r.whole(90)
    r.expect("P530", "a trouble that stands has an open alarm throughout", stays(r, lambda c: all(open_alarms(r, *t, c) for t in troubles), 45), troubles)
    for c in r.ports:
        after = {name: a for a in r.read(c, "/v1/alarms")["alarms"] for name in [a["id"], *a.get("includes", [])]}
        for a in before:
            kept = after.get(a["id"], {})
            r.expect("P530", "an alarm keeps its id, and has not closed meanwhile", kept and kept["closed"] == a["closed"], f"control {c}: {a} is {kept}")
            r.expect("P530", "its acknowledgement is kept", kept.get("acknowledgements"), f"control {c}: {kept}")
    for a in r.read(0, "/v1/alarms")["alarms"]:
        r.post(f"/v1/alarms/{a['id']}/ack", shown={k: a[k] for k in ("raised", "affected")})
        now_listed = [x for x in r.read(0, "/v1/alarms")["alarms"] if x["id"] == a["id"]]
        r.expect("P530", "a request that names no cells answers it", all(x["acknowledged"] or x["raised"] > a["raised"] for x in now_listed), now_listed)
    never_told_over(r, before)
    r.finish(15)


def install(r: Run, mark: bytes, release: str = "LEVEE_BIN") -> None:
    """Puts a program in place for every machine. Its mark makes it another file."""
    fresh = pathlib.Path(r.folder, "levee.new")
    fresh.write_bytes(pathlib.Path(os.environ.get(release, os.environ["LEVEE_BIN"])).read_bytes() + mark)
    fresh.chmod(0o700)
    r.binary = str(fresh.replace(fresh.with_suffix("")))


def installed(r: Run) -> None:
    r.down()
    install(r, b"old")


@drill(scenario(subregions=6, flood="2-3"), machines=True, history=installed)
def upgrade_together(r: Run) -> None:
    """Every machine is upgraded twice in a flood, the second time without one that is off."""
    for mark, age, off in ((b"new", 60, []), (b"newer", 130, ["east-2"])):
        r.at(age)
        install(r, mark)
        began = now()
        r.halt(*off)
        for n in (1, 4) if off else ():
            r.caused("kill storage %d" % n, began)
        began = now()
        status = r.levee("upgrade", may_refuse=bool(off))
        for who in ("storage 0-5", "control 0-1", "radio 0", "sensors 0"):
            r.caused("restart " + who, began)
        r.expect("P230", "an upgrade says how it has ended", status == (3 if off else 0) and "it is answering" in r.said, r.said)
        labels = [x["label"] for x in r.read(0, "/v1/readings", kind="pressure", above=80, last="20s").get("subregions", ())]
        r.expect("P230", "the new release answers when the command ends", len(labels) - labels.count("unavailable") == 6 - 2 * len(off), labels)
        r.expect("P230", "an upgrade ends no supervisor", all(process.poll() is None for process in r.running.values()))
        began = now()
        for name in off:
            r.switch_on(name)
            r.sleep(3)
            for n in (1, 4):
                r.caused("restart storage %d" % n, began)
        r.whole()
    r.finish()


def installed_earlier(r: Run) -> None:
    r.down()
    install(r, b"old", "LEVEE_OLD_BIN")


@drill(four_shards(("2-7", 5), ("10-11", 100)), machines=True, release="LEVEE_OLD_BIN", history=installed_earlier)
def upgrade_wide(r: Run) -> None:
    """`levee upgrade` takes four shards in an acknowledged flood to this release, which adds standbys and gateways. Another flood begins meanwhile."""
    r.acking = False
    r.until(lambda: all(dangers(r, n, 0) for n in range(2, 8)), 90)
    r.at(85)
    before = r.read(0, "/v1/alarms")["alarms"]
    for a in before:
        acknowledge(r, a, 0)
    install(r, b"new")
    began = now()
    r.levee("upgrade")
    for who in ("storage 0-11", "control 0-7", "gateway 0-3", "radio 0", "sensors 0"):
        r.caused("restart " + who, began)
    r.expect("P523", "an upgrade brings standbys and gateways", len(r.standbys) == len(r.gateways) == 4, r.said)
    r.whole(90)
    for n in r.servers():
        after = r.read(n, "/v1/alarms").get("alarms", [])
        for a in (a for a in before if a["kind"] == "danger"):
            kept = [x for x in after if a["id"] in [x["id"], *x.get("includes", [])]]
            holds = kept and all(x["acknowledgements"] and not x["closed"] for x in kept)
            r.expect("P530", "an alarm keeps its id and its acknowledgement, and stays open", holds, f"server {n}: {a['id']} is {kept}")
    for a in r.read(min(r.gateways), "/v1/alarms")["alarms"]:
        acknowledge(r, a, min(r.gateways))
        listed = [x for x in r.read(0, "/v1/alarms")["alarms"] if x["id"] == a["id"]]
        r.expect("P530", "an earlier alarm is acknowledged in all its shards", all(x["acknowledged"] or x["raised"] > a["raised"] for x in listed), listed)
    never_told_over(r, [a for a in before if a["kind"] == "danger"])
    r.finish()
