"""A network's processes, on one machine or on many, and the commands that an operator gives it.

Many machines are one `levee up --host` each, with a directory and a loopback address of its own.
"""

import glob
import json
import os
import shlex
import shutil
import subprocess
import time
from collections.abc import Callable

from common import GATEWAY, now
from recording.tape import Tape

MACHINES = {"hq-1": "control", "hq-2": "control", "east-1": "storage", "east-2": "storage", "east-3": "storage", "field": "radio,sensors"}


class Network(Tape):
    def __init__(self, binary: str, folder: str, port: int, seed: int) -> None:
        super().__init__(folder)
        self.binary, self.port, self.seed = binary, port, seed
        self.dir = os.path.join(folder, "network")
        self.hosts: dict[str, str] = {}  # The rest of each machine's line in the hosts file. It is empty on one machine.
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.ports: dict[int, str] = {}  # Each replica's URL.
        self.standbys: dict[int, str] = {}  # They follow the replicas' numbers, by shard.
        self.gateways: dict[int, str] = {}
        self.said = ""  # What the last command printed.
        self.token, self.viewer, self.ca, self.subregions = "", "", "", 0

    def read_cluster(self) -> bool:
        try:
            with open(os.path.join(self.dir, "cluster.json")) as f:
                c = json.load(f)
            self.ports = dict(zip(c.get("control_numbers") or range(len(c["control"])), c["control"]))
            self.standbys = dict(enumerate(c.get("standbys", ()), max(self.ports) + 1))
            self.gateways = dict(enumerate(c.get("gateways", ()), GATEWAY))
            self.token, self.viewer, self.ca, self.subregions = c["token"], c["viewer_token"], c.get("ca", ""), c["subregions"]
            return True
        except (OSError, ValueError, KeyError, TypeError):
            return False

    def servers(self) -> list[int]:
        """Those that always have clients: the replicas and the gateways."""
        return [*self.ports, *self.gateways]

    def launch(self, name: str, *args: str) -> None:
        with open(os.path.join(self.folder, "up.log"), "a") as log:
            self.running[name] = subprocess.Popen([self.binary, "up", *args], stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def halt(self, *names: str) -> None:
        for name in names:
            self.running[name].terminate()
        for name in names:
            process = self.running.pop(name)
            try:
                process.wait(40)
            except subprocess.TimeoutExpired:
                process.kill()

    def up(self, *args: str) -> None:
        """Starts the whole network. On many machines, only the control machines get the arguments."""
        self.put("up", s=now(), dir=os.path.basename(self.dir))
        if self.hosts:
            for name, line in self.hosts.items():
                self.switch_on(name, *(args if "control" in line else ()))
            self.read_cluster()
            return
        cluster = os.path.join(self.dir, "cluster.json")
        before = os.stat(cluster).st_mtime_ns if os.path.exists(cluster) else 0
        self.launch("all", *args, "--record", "--dir", self.dir, "--listen", "127.0.0.1:%d" % self.port)
        while not (os.path.exists(cluster) and os.stat(cluster).st_mtime_ns != before and self.read_cluster()):
            if self.running["all"].poll() is not None:
                raise RuntimeError("levee up ended: see up.log")
            time.sleep(0.1)

    def down(self) -> None:
        began = now()
        self.halt(*self.running)
        self.put("down", s=began, r=now())

    def levee(
        self,
        line: str,
        kill_after: float | None = None,
        kill_on: str | None = None,
        dir: str | None = None,
        may_refuse: bool = False,
        before_yes: Callable[[], object] | None = None,
        kill_when: Callable[[], object] | None = None,
    ) -> int:
        """Runs a command, and returns its status, which must be 0 unless it `may_refuse`.

        It is killed after so many seconds, once it prints the word `kill_on`, or once `kill_when` holds. `before_yes` is done while it waits at its question.
        """
        began, said = now(), ""
        process = subprocess.Popen(
            [self.binary, *shlex.split(line), "--dir", dir or self.dir],
            stdin=subprocess.PIPE if before_yes else subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        assert process.stdout
        if kill_on:
            for said in process.stdout:
                if kill_on in said:
                    break
            process.kill()
        if kill_when:
            while process.poll() is None and now() < began + 240000 and not kill_when():
                time.sleep(0.005)
            process.kill()
        if before_yes:
            while not said.endswith("[y/N] ") and (letter := process.stdout.read(1)):
                said += letter
            before_yes()
        try:
            said += process.communicate("y\n" if before_yes else None, timeout=kill_after or 240)[0]
        except subprocess.TimeoutExpired:
            process.kill()
            said += process.communicate()[0]
        self.put("command", s=began, r=now(), line=line, status=process.returncode, said=said[-2000:], may_refuse=may_refuse)
        self.said = said
        self.read_cluster()
        return process.returncode

    def caused(self, fault: str, began: int) -> None:
        """Records a fault or repair that the drill has brought about by other means than `levee fault`."""
        self.put("command", s=began, r=now(), line="fault " + fault, status=0, said="")

    # Many machines.

    def address(self, n: int) -> str:
        return "127.0.1.%d:%d" % (n, self.port)

    def hosts_file(self, hosts: dict[str, str]) -> str:
        return self.write("hosts.txt", "".join("%s %s\n" % line for line in hosts.items()))

    def plan(self, machines: dict[str, str], *args: str) -> None:
        self.hosts = {name: "%s %s" % (self.address(i + 1), roles) for i, (name, roles) in enumerate(machines.items())}
        if self.levee(shlex.join(["init", *args, "--record", "--hosts", self.hosts_file(self.hosts), "--start-in", "8s"])):
            raise RuntimeError("levee init failed")

    def disk(self, name: str) -> str:
        return os.path.join(self.dir + "-machines", name)

    def switch_on(self, name: str, *args: str) -> None:
        """Starts a machine, which first gets its share if its disk is empty."""
        if not os.path.exists(self.disk(name)):
            shutil.copytree(os.path.join(self.dir, "hosts", name), self.disk(name))
        self.launch(name, "--host", name, "--dir", self.disk(name), *args)

    def home(self, role: str, n: str) -> str:
        """Returns the directory of the machine that runs a process."""
        if not self.hosts:
            return self.dir
        return next(self.disk(name) for name in self.running if glob.glob(os.path.join(self.disk(name), role, n, "keys.json")))
