"""A drill of handing a storm on. It reads the tables with DuckDB's command-line program."""

import functools
import json
import pathlib
import subprocess
from collections.abc import Callable

from common import Json, now, stamp
from drills.kit import drill, scenario
from recording.run import Run

TABLES = ("readings", "gaps", "labels", "alarms", "actions")
Command = subprocess.Popen[str]


def table(out: pathlib.Path, name: str) -> list[Json]:
    query = "COPY (FROM '%s*.parquet') TO '/dev/stdout' (FORMAT json)" % name
    return list(map(json.loads, subprocess.check_output(["duckdb", "-c", query], cwd=out).splitlines()))


def begin(r: Run, out: pathlib.Path, *flags: str) -> Command:
    return subprocess.Popen([r.binary, "export", "--out", out, "--dir", r.dir, *flags], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


@functools.cache
def webhook_key(r: Run) -> str:
    """It is asked for once, while all is well. With a shard out, no process gives it."""
    return str(r.read(1, "/v1/webhook/secret")["secret"])


def verifies(r: Run, out: pathlib.Path) -> bool:
    return subprocess.run([r.binary, "verify", out, "--dir", r.dir], capture_output=True, check=False).returncode == 0


def export(r: Run, out: pathlib.Path, *flags: str, since: int = 0, meanwhile: Callable[[], object] | None = None) -> Json:
    """Records an export, and returns its manifest. `since` is when it was begun, if it broke off."""
    began, command = now(), begin(r, out, *flags)
    if meanwhile:
        r.until((out / "UNFINISHED").exists, 20)
        meanwhile()
        r.expect("drill", "the fault came in the middle of an export", command.poll() is None, out.name)
    said = command.communicate(timeout=180)[0]
    ended = now()
    r.expect("P321", "an export ends, and verifies", verifies(r, out), "%s: %s" % (out.name, said))
    manifest: Json = json.loads((out / "manifest.json").read_text())
    tables = {name: table(out, name) for name in TABLES}
    r.put("export", s=since or began, r=ended, name=out.name, status=command.returncode, manifest=manifest, tables=tables)
    text = json.dumps([manifest, tables])
    secrets = [r.token, r.viewer, r.receiver.url, webhook_key(r)]
    r.expect("P323", "an export has no secret", not any(secret in text for secret in secrets), out.name)
    return manifest


def resume(r: Run, out: pathlib.Path) -> None:
    began, command = now(), begin(r, out, "--last", "100s")
    r.until((out / "UNFINISHED").exists, 20)
    command.kill()
    command.communicate()
    r.expect("P321", "an export that broke off does not verify", not verifies(r, out))
    export(r, out, "--last", "100s", since=began)


def damage(r: Run, out: pathlib.Path) -> None:
    readings, gaps = (next(out.glob(name + "*.parquet")) for name in ("readings", "gaps"))
    for spoil in (lambda: readings.write_bytes(readings.read_bytes()[::-1]), gaps.unlink):
        spoil()
        r.expect("P321", "a damaged export does not verify", not verifies(r, out))
        export(r, out)


@drill(scenario(subregions=8, flood="2-5", deployment="{shard_size: 4}"))
def exports(r: Run) -> None:
    """A flood is exported while replicas are killed, paused and wiped, the command is killed, a node and a shard are out, and a backlog drains."""
    place, whole = pathlib.Path(r.folder, "exports"), ("--from", stamp(r.began - 1))
    r.at(80)
    r.expect("P320", "a sound network's export is complete", export(r, place / "sound", *whole)["label"] == "complete")
    r.fault("kill subregion 7 --share 0.3")  # Silence holds the watermark back, so an export up to now takes a while.
    r.sleep(20)
    export(r, place / "killed", *whole, meanwhile=lambda: r.fault("kill control 0", "wipe control 2"))
    r.fault("restart control 0", "restart control 2")
    export(r, place / "wiped", *whole, "--to", stamp(now() - 20000))
    r.whole()
    export(r, place / "paused", *whole, "--subregions", "3-7", meanwhile=lambda: r.fault("pause control 0", "pause control 3"))
    r.fault("resume control 0", "resume control 3")
    r.whole()
    resume(r, place / "resumed")
    for name, out in (("node", ["storage 3"]), ("shard", ["control 2", "control 3"])):
        r.fault(*("kill " + who for who in out))
        r.sleep(15)
        r.expect("P322", "what is out is unavailable", export(r, place / name, *whole)["label"] == "unavailable", name)
        r.fault(*("restart " + who for who in out))
        export(r, place / (name + "-returning"), *whole, "--to", stamp(now() - 20000))
        r.whole()
        r.sleep(10)
        mended = export(r, place / name)
        r.expect("P322", "it can be mended afterwards", mended["label"] != "unavailable" and not mended.get("unreachable"), name)
    damage(r, place / "sound")
    r.finish()
