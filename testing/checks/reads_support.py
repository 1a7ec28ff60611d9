"""A cluster on loopback with any number of relays, each node a child of the check."""

import contextlib
import http.client
import json
import os
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import urlsplit

from host_support import scratch
from http_support import health, seconds_until
from varve import Peer, cli, give_up


class Site:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.flags: dict[str, tuple[str, ...]] = {}
        self.heaps: dict[str, str] = {}
        listed = json.loads((folder / "cluster.json").read_text())
        self.database = listed["database"]
        self.urls = {node["name"]: f"http://{node['http']}" for node in listed["nodes"]}
        (folder / "logs").mkdir(exist_ok=True)

    def start(self, *names: str) -> None:
        for name in names:
            role = name.split("-")[0]
            heap = self.heaps.get(name) or self.heaps.get(role) or {"storage": "384m", "peer": "416m"}.get(role, "1g")
            options = f"{os.environ.get('VARVE_JAVA_OPTS', '')} -Xmx{heap}"
            line = ["bin/varve", role, "--dir", str(self.folder), "--name", name]
            line += self.flags.get(name) or self.flags.get(role, ())
            with open(self.folder / "logs" / f"{name}.log", "ab") as log:
                self.running[name] = subprocess.Popen(
                    line, env=os.environ | {"VARVE_JAVA_OPTS": options}, stdout=log, stderr=log
                )

    def kill(self, *names: str) -> None:
        for name in names:
            process = self.running.pop(name)
            process.kill()
            process.wait()

    def signal(self, name: str, number: signal.Signals) -> None:
        self.running[name].send_signal(number)

    def peer(self, name: str = "peer-1") -> Peer:
        return Peer(self.urls[name], (self.folder / "token").read_text().strip())

    def metrics(self, name: str) -> dict[str, float]:
        connection = http.client.HTTPConnection(urlsplit(self.urls[name]).netloc, timeout=3)
        try:
            connection.request("GET", "/metrics")
            lines = connection.getresponse().read().decode().splitlines()
        except (OSError, http.client.HTTPException):
            return {}
        finally:
            connection.close()
        pairs = (line.rsplit(" ", 1) for line in lines if line.startswith("varve_"))
        return {key.removeprefix("varve_"): float(value) for key, value in pairs}

    def await_warm(self, name: str, limit_s: float = 40) -> float | None:
        return seconds_until(lambda: self.metrics(name).get("relay_warm") == 1, limit_s)

    def log(self, name: str) -> str:
        return (self.folder / "logs" / f"{name}.log").read_text(errors="replace")


@contextlib.contextmanager
def site(
    relays: int = 1,
    peers: int = 1,
    storage: int = 1,
    flags: dict[str, tuple[str, ...]] | None = None,
    heaps: dict[str, str] | None = None,
    init: tuple[str, ...] = (),
) -> Iterator[Site]:
    """Starts a cluster. Flags and heaps are by a node's name or by its role."""
    with scratch() as parent:
        folder = parent / "db"
        counts = {"storage": storage, "transactors": 1, "indexers": 1, "relays": relays, "peers": peers}
        hosts = [f"--{role}={','.join(['127.0.0.1'] * count)}" for role, count in counts.items() if count]
        cli("init", "--dir", folder, "--port", 0, "--one-zone", *hosts, *init)
        made = Site(folder)
        made.flags, made.heaps = flags or {}, heaps or {}
        try:
            made.start(*made.urls)
            cli("create", "--dir", folder)
            if seconds_until(lambda: all(health(url) == 200 for url in made.urls.values()), 90) is None:
                late = [name for name, url in made.urls.items() if health(url) != 200]
                give_up(f"{late} did not start: {[made.log(name)[-300:] for name in late]}")
            yield made
        finally:
            made.kill(*made.running)
