#!/usr/bin/env python3
"""Records drills side by side, judges each record, and exits with 1 unless each breaks just the rules that it names for a known issue.

LEVEE_BIN names the program. The drills `upgrade`, `upgrade-second` and `upgrade-first` begin with the releases that LEVEE_OLD_BIN (0.3.0),
LEVEE_SECOND_BIN (0.2.0) and LEVEE_FIRST_BIN (0.1.0) name, or else with that program.
"""

import argparse
import concurrent.futures
import os
import pathlib
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time

from drills import DRILLS
from recording.run import Run
from summary import summarize

PORTS = 40  # For each drill.
GATEWAY_PORTS = 8  # On one machine, gateways listen below the first control process.


def free_ports(first: int) -> int:
    """Returns the start of a drill's free loopback ports, at or after first."""
    while True:
        try:
            for port in range(first, first + PORTS):
                with socket.socket() as s:
                    s.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                    s.bind(("127.0.0.1", port))
            return first
        except OSError:
            first += PORTS


def record(name: str, folder: str, port: int, seed: int) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    drill = DRILLS[name]
    run = Run(os.environ.get(drill.release, os.environ["LEVEE_BIN"]), folder, free_ports(port) + GATEWAY_PORTS, seed)
    try:
        for file, text in drill.files.items():
            run.write(file, text)
        run.start(drill.scenario, drill.machines, drill.history)
        drill.script(run)
    finally:
        run.stop()


def play(name: str, folder: pathlib.Path, port: int, seed: int) -> None:
    """Records and judges a drill, each in a process of its own. A drill that breaks off is judged as far as it went."""
    began = time.time()
    with open("%s.log" % folder, "w") as log:
        subprocess.call([sys.executable, __file__, "--record-only", name, "--dir", folder, "--port", str(port), "--seed", str(seed)], stdout=log, stderr=log)
        status = subprocess.call([sys.executable, pathlib.Path(__file__).with_name("check.py"), folder], stdout=log, stderr=log)
    print("%-4s %s, %d s" % ("FAIL" if status else "ok", name, time.time() - began), flush=True)


def main() -> int:
    flags = argparse.ArgumentParser(description=__doc__)
    flags.add_argument("names", nargs="*", metavar="DRILL", help="any of: " + ", ".join(DRILLS))
    flags.add_argument("--dir", help="keep the records here")
    flags.add_argument("--seed", type=int, default=1)
    flags.add_argument("--port", type=int, default=21000, help="each drill takes 40 loopback ports from here on")
    flags.add_argument("--jobs", type=int, default=8, help="drills side by side; give each about a core")
    flags.add_argument("--record-only", action="store_true", help=argparse.SUPPRESS)
    args = flags.parse_args()
    if "LEVEE_BIN" not in os.environ or set(args.names) - set(DRILLS):
        flags.error("set LEVEE_BIN, and name only drills that exist")
    if args.record_only:
        record(args.names[0], args.dir, args.port, args.seed)
        return 0
    top = pathlib.Path(args.dir or tempfile.mkdtemp(prefix="levee-promises-")).absolute()
    folders = {name: top / ("%s-%d" % (name, args.seed)) for name in args.names or DRILLS}
    if any(folder.exists() for folder in folders.values()):
        flags.error("%s already has a record of one of these drills with this seed" % top)
    top.mkdir(parents=True, exist_ok=True)
    with concurrent.futures.ThreadPoolExecutor(args.jobs) as pool:
        for job in [pool.submit(play, name, folders[name], args.port + PORTS * i, args.seed) for i, name in enumerate(folders)]:
            job.result()
    if not summarize(list(folders.values())):
        print("The records are in %s." % top)
        return 1
    if not args.dir:
        shutil.rmtree(top)
    return 0


if __name__ == "__main__":
    sys.exit(main())
