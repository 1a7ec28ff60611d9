"""A cluster in a network namespace of its own, in which any node can be cut off from any other.

Each node runs under a group id of its own. The firewall marks a connection with its caller's group, and drops
packets by that mark and the callee's port. So a cut is silent, as a real one is.
"""

import asyncio
import contextlib
import http.client
import json
import os
import subprocess
import threading
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from host_support import enter_own_network, scratch
from http_support import post, seconds_until
from varve import Peer, cli

FIRST_GROUP = 41_000
OPERATOR = "operator"
OWN_SHM = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none /dev/shm && exec "$@"', "-"]


class DistantLink:
    """Passes connections from one port on to another, and holds every byte for half of `round_trip_s`."""

    def __init__(self, port: int, target: int) -> None:
        self.target, self.round_trip_s = target, 0.0
        loop = asyncio.new_event_loop()
        self.server = loop.run_until_complete(asyncio.start_server(self._serve, "127.0.0.1", port))
        self.tasks: set[Any] = set()
        threading.Thread(target=loop.run_forever, daemon=True).start()

    async def _serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.tasks.add(asyncio.current_task())
        try:
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", self.target)
        except OSError:
            writer.close()
            return
        await asyncio.gather(self._carry(reader, far_writer), self._carry(far_reader, writer))

    async def _carry(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        loop, due = asyncio.get_running_loop(), 0.0
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 18):
                due = max(due + 1e-6, loop.time() + self.round_trip_s / 2)
                loop.call_at(due, lambda data=data: writer.is_closing() or writer.write(data))
        loop.call_at(due + 1e-3, writer.close)


class Net:
    def __init__(self, folder: Path, flags: tuple[object, ...], java: str) -> None:
        self.folder, self.flags, self.java = folder, flags, java
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.groups = {OPERATOR: FIRST_GROUP}
        self.refresh()
        marks = "\n".join(f"ct state new meta skgid {g} ct mark set {g}" for g in range(FIRST_GROUP, FIRST_GROUP + 40))
        self._nft(
            "table inet cuts {\n"
            f"chain marks {{ type filter hook output priority 0;\n{marks}\n}}\n"
            "chain drops { type filter hook input priority 0; }\n}"
        )

    def refresh(self) -> None:
        self.nodes = {node["name"]: node for node in json.loads((self.folder / "cluster.json").read_text())["nodes"]}
        for name in self.nodes:
            self.groups.setdefault(name, FIRST_GROUP + len(self.groups))

    def named(self, role: str = "", zone: str | None = None) -> list[str]:
        return [n for n, node in self.nodes.items() if n.startswith(role) and zone in (None, node.get("zone"))]

    def port(self, name: str, field: str = "address") -> int:
        return int(self.nodes[name][field].rstrip("/").rpartition(":")[2])

    def start(self, *names: str, flags: tuple[object, ...] = ()) -> None:
        (self.folder / "logs").mkdir(exist_ok=True)
        for name in names:
            role = name.split("-")[0]
            line = ["bin/varve", role, "--dir", self.folder, "--name", name, *self.flags, *flags]
            with open(self.folder / "logs" / f"{name}.log", "ab") as log:
                self.processes[name] = subprocess.Popen(
                    [*(OWN_SHM if role == "relay" else []), *map(str, line)],  # As if on a machine of its own.
                    env=os.environ | {"VARVE_JAVA_OPTS": f"{os.environ.get('VARVE_JAVA_OPTS', '')} {self.java}"},
                    group=self.groups[name],
                    stdout=log,
                    stderr=log,
                )

    def make_distant(self, name: str) -> DistantLink:
        """Starts a node again, behind a link whose delay can be set."""
        self.kill(name)
        behind = self.port(name) + 1_000
        self.start(name, flags=("--listen", f"127.0.0.1:{behind}"))
        return DistantLink(self.port(name), behind)

    def kill(self, *names: str) -> None:
        for name in names:
            process = self.processes.pop(name)
            process.kill()
            process.wait()

    def varve(self, *args: object, limit_s: float = 60) -> subprocess.CompletedProcess[str]:
        line = ["timeout", "--kill-after=3", str(limit_s), "bin/varve", *map(str, args), "--dir", str(self.folder)]
        return subprocess.run(line, capture_output=True, text=True, group=self.groups[OPERATOR])

    def block(
        self, callers: Iterable[str], callees: Iterable[str], requests: bool = True, replies: bool = True
    ) -> None:
        """Drops what the callers send to the callees' ports, what comes back, or both."""
        rules = [
            f"add rule inet cuts drops ct mark {self.groups[caller]} tcp {end} {self.port(callee)} drop"
            for caller in callers
            for callee in callees
            if caller != callee and self.nodes.get(callee, {}).get("address")
            for end in ["dport"] * requests + ["sport"] * replies
        ]
        self._nft("\n".join(rules))

    def cut(self, some: list[str], others: list[str]) -> None:
        self.block(some, others)
        self.block(others, some)

    def mute(self, senders: list[str], receivers: list[str]) -> None:
        """Drops every packet in one direction."""
        self.block(senders, receivers, replies=False)
        self.block(receivers, senders, requests=False)

    def heal(self) -> None:
        self._nft("flush chain inet cuts drops")

    def peer(self, name: str) -> Peer:
        return Peer(f"http://127.0.0.1:{self.port(name, 'http')}", (self.folder / "token").read_text().strip())

    def get(self, name: str, path: str) -> str:
        connection = http.client.HTTPConnection("127.0.0.1", self.port(name, "http"), timeout=3)
        try:
            connection.request("GET", path)
            return connection.getresponse().read().decode()
        except (OSError, http.client.HTTPException):
            return ""
        finally:
            connection.close()

    def health(self, name: str) -> dict[str, Any]:
        return json.loads(self.get(name, "/health") or "{}")

    def metric(self, name: str, metric: str) -> float | None:
        for line in self.get(name, "/metrics").splitlines():
            if line.startswith((f"varve_{metric} ", f"varve_{metric}{{")):
                return float(line.split()[-1])
        return None

    def active(self, role: str) -> str | None:
        flag = "indexing" if role == "indexer" else "active"
        return next((name for name in self.named(role) if self.health(name).get(flag)), None)

    def commits(self, name: str, within_s: float) -> float | None:
        """Gives the time until a peer has had an empty write acknowledged."""
        peer = self.peer(name)
        return seconds_until(lambda: post(peer, "transact", data=[], timeoutMs=2_000).status == 200, within_s, 0.2)

    def log(self, name: str) -> str:
        return (self.folder / "logs" / f"{name}.log").read_text(errors="replace")

    def exited(self) -> list[str]:
        return [name for name, process in self.processes.items() if process.poll() is not None]

    @staticmethod
    def _nft(script: str) -> None:
        assert "VARVE_CHECK_ISOLATED" in os.environ
        subprocess.run(["nft", "-f", "-"], input=script + "\n", text=True, check=True)


@contextlib.contextmanager
def network(*flags: object, java: str = "-Xmx512m", **roles: str) -> Iterator[Net]:
    """Takes each role's zones, as in storage="abc", and starts the cluster. The flags go to every node."""
    enter_own_network()
    with scratch() as temporary:
        folder = temporary / "cluster"

        def hosts(zones):
            return ",".join(f"127.0.0.1@{zone}" for zone in zones)

        cli("init", "--dir", folder, *(f"--{role}={hosts(zones)}" for role, zones in roles.items()))
        net = Net(folder, flags, f"-XX:ActiveProcessorCount=2 {java}")
        try:
            net.start(*net.nodes)
            cli("create", "--dir", folder)
            for name in net.named("peer"):
                assert net.commits(name, 90) is not None, f"{name} takes no writes"
            yield net
        finally:
            net.kill(*net.processes)
