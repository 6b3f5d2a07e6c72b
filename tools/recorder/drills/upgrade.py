"""A network is stopped, is given bad input, and is started again by the next release."""

import os
import re
import subprocess

from common import now, stamp
from drills.kit import drill, in_force, scenario, strike, wipe_controls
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
