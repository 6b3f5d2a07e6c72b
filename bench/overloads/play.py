#!/usr/bin/env python3
"""Plays overloads in a flood on real processes, one after another, and says when each was over.

It measures the CPU that the flood needs, and then holds each replica to a little more, by `nice` beside a busy loop.
It needs four cores that nothing else uses. The times are void if the simulator's p99, which it prints, is over 100 ms.
See journal/resends-once.md.
"""

import argparse
import datetime
import http.client
import json
import math
import os
import statistics
import subprocess
import tempfile
import threading
import time
import urllib.parse
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

QUERY = "/v1/readings?kind=pressure&above=80&last=25s"
STEP = 5  # seconds of looks that are judged together
MOST_UNAVAILABLE, LEAST_PROMPT, OLDEST_WATERMARK = 0.1, 0.75, 12


@dataclass
class Look:
    """One answer, or the lack of one."""

    at: float
    unavailable: float = 1  # the share of its parts
    prompt: float = 0  # alarming rows a second among those that are 2 to 5 s old
    lag: float = math.inf  # of the watermark
    reason: str = "no answer in 4 s"


def seconds(text: str) -> float:
    return datetime.datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()


class Network:
    """A running network, with the cores and faults that it is given."""

    def __init__(self, options: argparse.Namespace, folder: Path) -> None:
        self.options, self.folder, self.nice = options, folder, 0

    def cluster(self) -> Any:
        return json.loads((self.folder / "cluster.json").read_text())

    def pids(self, *roles: str) -> list[int]:
        return [p["pid"] for p in self.cluster()["processes"] if p["role"] in roles and p.get("pid")]

    def levee(self, *words: str) -> str:
        command = [self.options.levee, *words, "--dir", str(self.folder)]
        return subprocess.run(command, capture_output=True, text=True, check=True).stdout

    def place(self) -> None:
        """Gives each role its cores, and control its weight beside the busy loop."""
        o = self.options
        for roles, cores in (["control"], o.control), (["storage"], o.storage), (["radio", "sensors"], o.field):
            for pid in self.pids(*roles) * 2:  # twice, for the threads that start meanwhile
                with suppress(ProcessLookupError, FileNotFoundError):
                    for thread in map(int, os.listdir(f"/proc/{pid}/task")):
                        os.sched_setaffinity(thread, cores)
                        if roles == ["control"]:
                            os.setpriority(os.PRIO_PROCESS, thread, self.nice)

    def cpu(self, *roles: str) -> list[float]:
        stats = [Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split() for pid in self.pids(*roles)]
        return [(int(s[11]) + int(s[12])) / os.sysconf("SC_CLK_TCK") for s in stats]

    def get(self, replica: int, path: str) -> Any:
        cluster = self.cluster()
        connection = http.client.HTTPConnection(urllib.parse.urlparse(cluster["control"][replica]).netloc, timeout=4)
        try:
            connection.request("GET", path, headers={"Authorization": "Bearer " + cluster["token"]})
            return json.loads(connection.getresponse().read())
        except (OSError, ValueError, http.client.HTTPException):
            return {}
        finally:
            connection.close()

    def look(self, replica: int) -> Look:
        asked, answer = time.time(), self.get(replica, QUERY)
        if not answer.get("subregions"):
            return Look(asked, reason=str(answer.get("error", Look.reason)))
        reasons = [p["reason"] for p in answer["subregions"] if p["label"] == "unavailable"]
        prompt = sum(2 <= asked - seconds(r["time"]) < 5 for r in answer["readings"]) / 3
        lag = asked - seconds(answer["watermark"])
        return Look(asked, len(reasons) / len(answer["subregions"]), prompt, lag, "".join(reasons[:1]))

    def watch(self, length: int) -> list[Look]:
        """Asks the replicas in turn, once a second, however slowly they answer."""
        began, looks = time.time(), []
        with ThreadPoolExecutor(8) as pool:
            for second in range(length):
                looks.append(pool.submit(self.look, second % 2))
                time.sleep(max(0, began + second + 1 - time.time()))
        return [look.result() for look in looks]

    def fault(self, length: int, begin: str, end: str) -> None:
        def give(orders: str) -> None:
            for order in orders.format(all=f"0-{self.options.subregions - 1}").split(";"):
                self.levee("fault", *order.split())

        give(begin)
        time.sleep(length)
        give(end)
        self.place()

    def crowd(self) -> None:
        """Sends 100 queries and 10 lists of alarms a second, for 30 s."""
        threads = []
        for n in range(3300):
            path = "/v1/alarms" if n % 11 == 0 else f"{QUERY}&subregions={n % self.options.subregions}"
            threads.append(threading.Thread(target=self.get, args=(n % 2, path)))
            threads[-1].start()
            time.sleep(1 / 110)


TRIGGERS: dict[str, Callable[[Network], None]] = {
    "control": lambda n: n.fault(60, "pause control 0; pause control 1", "resume control 0; resume control 1"),
    "links": lambda n: n.fault(60, "cut storage {all} --from backhaul", "heal storage {all}"),
    "storage": lambda n: n.fault(30, "pause storage {all}", "resume storage {all}"),
    "syncs": lambda n: n.fault(
        30,
        "slow storage {all} --delay 1s; slow control 0 --delay 1s; slow control 1 --delay 1s",
        "heal storage {all}; heal control 0; heal control 1",
    ),
    "site": lambda n: n.fault(15, "kill site 0", "restart site 0"),
    "crowd": Network.crowd,
}


def judge(trigger: str, looks: list[Look], usual: float) -> None:
    """Prints each step, and then the end of the last that was not well, and of the last with an old watermark."""
    well = fresh = 0
    for first in range(0, len(looks), STEP):
        step = looks[first : first + STEP]
        out = statistics.mean(look.unavailable for look in step)
        prompt = statistics.mean(look.prompt for look in step) / usual
        lag = max(look.lag for look in step)
        reason = max(step, key=lambda look: look.unavailable).reason
        print(f"  {first:3} s: unavailable {out:4.0%}, prompt {prompt:4.0%}, watermark {lag:4.1f} s old. {reason}")
        if out > MOST_UNAVAILABLE or prompt < LEAST_PROMPT:
            well = first + STEP
        if lag > OLDEST_WATERMARK:
            fresh = first + STEP
    print(f"{trigger}: well after {well} s, and the watermark fresh after {fresh} s")


def play(network: Network, stack: ExitStack) -> None:
    o = network.options
    network.place()
    os.sched_setaffinity(0, o.storage)
    time.sleep(35)
    control = network.cpu("control")
    usual = statistics.mean(look.prompt for look in network.watch(20))
    needs = [(now - before) / 20 for now, before in zip(network.cpu("control"), control, strict=True)]
    print(f"The replicas need {needs[0]:.3f} and {needs[1]:.3f} of a core.")
    # Two replicas of weight w beside a loop of weight 1 get w / (2w + 1) each, and a step of nice divides w by 1.25.
    share = o.share or o.margin * statistics.mean(needs)
    if share < 0.33:
        network.nice = min(19, round(math.log((1 - 2 * share) / share, 1.25)))
        loop = subprocess.Popen(["taskset", "-c", str(min(o.control)), "sh", "-c", "while :; do :; done"])
        stack.callback(loop.terminate)
        network.place()
        share = 1 / (2 + 1.25**network.nice)
    print(f"Each has {share:.3f}, which is {share / statistics.mean(needs):.2f} times their mean need.")
    for name in o.triggers:
        TRIGGERS[name](network)
        judge(name, network.watch(o.watch), usual)
        print(" ", network.levee("radio").strip().split("\n")[-1], flush=True)


def main() -> None:
    def cores(text: str) -> set[int]:
        return set(map(int, text.split(",")))

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("levee", help="the program")
    parser.add_argument("triggers", nargs="+", choices=TRIGGERS)
    parser.add_argument("--subregions", type=int, default=20)
    parser.add_argument("--alarming", default="0.5", help="the share of pressures")
    parser.add_argument("--backhaul", help="a named link, in place of a LAN")
    parser.add_argument("--margin", type=float, default=1.25, help="a replica's CPU over the flood's need")
    parser.add_argument("--share", type=float, help="a replica's share of a core, to compare two builds")
    parser.add_argument("--watch", type=int, default=60, help="seconds after each trigger")
    for role, default in ("control", "0"), ("storage", "1"), ("field", "2,3"):
        parser.add_argument("--" + role, type=cores, default=default, help="its cores")
    o = parser.parse_args()
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "network"
        flood = f"values.floods=[{{subregions: all, at: 5s, rise: 20s, share: {o.alarming}}}]"
        command = [o.levee, "up", "masking", "--subregions", str(o.subregions), "--dir", str(folder)]
        command += ["--set", flood, *(["--set", "backhaul=" + o.backhaul] if o.backhaul else [])]
        up = stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
        stack.callback(up.terminate)
        while not (folder / "cluster.json").exists():
            if up.poll() is not None:
                raise SystemExit("the network did not start")
            time.sleep(0.2)
        play(Network(o, folder), stack)


if __name__ == "__main__":
    main()
