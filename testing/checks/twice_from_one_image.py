#!/usr/bin/env python3
"""`create`, `up` and `restore` from an early image of the operator's directory give another identity each time.

The image is of the time just after `init`. A hard link keeps the file by which a copy would be told from the original,
as an image of a whole disk does.
"""

import os
import shutil
from pathlib import Path
from typing import Any

from host_support import scratch
from http_support import Findings, post, run, status
from varve import Cluster, cli

Command = tuple[object, ...]

HOSTS = [f"--{role}=127.0.0.1" for role in ("storage", "transactors", "indexers", "peers")]
DOCS = "[:find [?doc ...] :where [_ :db/doc ?doc]]"


def make(folder: Path, image: Path, *commands: Command) -> dict[str, Any]:
    """Puts the image back, runs commands and `up`, and returns the reply to a write."""
    cli("down", "--dir", folder, check=False)
    shutil.rmtree(folder)
    shutil.copytree(image, folder, copy_function=copy)
    for command in (*commands, ("up",)):
        cli(*command, "--dir", folder)
    running = Cluster(folder)
    return running.peers()[0].ok("transact", data=[{"db/doc": "written"}], db=status(running)["db"])


def copy(source: str, target: str) -> None:
    (os.link if Path(source).name == "original" else shutil.copy2)(source, target)


def make_twice(found: Findings, files: Path, name: str, first: list[Command], second: list[Command]) -> None:
    folder, image = files / name, files / f"{name}.image"
    cli("init", "--dir", folder, "--port", 0, *HOSTS)
    shutil.copytree(folder, image, copy_function=copy)
    try:
        one = make(folder, image, *first)
        (files / f"{name}.checkpoint").write_text(cli("checkpoint", "--dir", folder, "--db", one["db"]).stdout)
        kept = [f"--checkpoint={file}" for file in files.glob("*.checkpoint")]
        verdict = cli("verify", "--dir", folder, *kept, check=False)
        found.control(verdict.returncode == 0, f"verify passes after {name}", verdict.stderr)
        cli("backup", "--dir", folder, "--to", files / f"{name}.backup")
        other = make(folder, image, *second)
        read = post(Cluster(folder).peers()[0], "query", query=DOCS, asOf=one["t"], db=one["db"])
        found.expect(other["db"] != one["db"] and read.status != 200, f"a second {name} is another database", read)
    finally:
        cli("down", "--dir", folder, check=False)


def main() -> None:
    found = Findings()
    with scratch() as files:
        make_twice(found, files, "create", [("start", "storage-1"), ("create",)], [])
        restore: list[Command] = [("restore", "--from", files / "create.backup")]
        make_twice(found, files, "restore", restore, restore)
    found.finish()


if __name__ == "__main__":
    run(main)
