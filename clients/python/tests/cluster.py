"""A real cluster, run by the `varve` command of this checkout."""

import json
import os
import signal
import subprocess
from pathlib import Path
from typing import Any

import varve

CHECKOUT = Path(__file__).resolve().parents[3]
PORT = os.environ.get("VARVE_TEST_PORT", "0")


def command(*words: str | Path) -> str:
    return subprocess.run([CHECKOUT / "bin/varve", *words], check=True, stdout=subprocess.PIPE, text=True).stdout


def attribute(name: str, kind: str, **more: object) -> dict[str, object]:
    return {"db/ident": name, "db/valueType": kind, "db/cardinality": "one"} | {f"db/{k}": v for k, v in more.items()}


class Cluster:
    def __init__(self, folder: Path, port: str = PORT) -> None:
        self.port = port
        self.folder = folder

    def __enter__(self) -> "Cluster":
        self.run("up", *([] if self.folder.exists() else ["--port", self.port]))
        self.token = (self.folder / "token").read_text()
        self.urls: list[str] = [node["url"] for node in self.nodes("peer")]
        return self

    def __exit__(self, *exception: object) -> None:
        self.run("down")

    def run(self, *words: str | Path) -> str:
        return command(*words, "--dir", self.folder)

    def status(self) -> Any:
        return json.loads(self.run("status", "--json"))

    def nodes(self, role: str) -> list[dict[str, Any]]:
        return [node for node in self.status()["nodes"] if node["role"] == role]

    def writer(self) -> dict[str, Any]:
        return next(node for node in self.nodes("transactor") if node["active"])

    def kill_and_start(self, node: dict[str, Any]) -> None:
        os.kill(node["pid"], signal.SIGKILL)
        while any(other["pid"] == node["pid"] for other in self.nodes(node["role"])):
            pass
        self.run("start", node["name"])

    def connect(self, urls: str | list[str] | None = None, **options: Any) -> varve.Connection:
        return varve.connect(urls or self.urls, **{"token": self.token, **options})
