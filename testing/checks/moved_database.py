#!/usr/bin/env python3
"""A database of one log member moves to three as the manual says, and its old image then misleads no caller.

The image has the whole first cluster, from before its last write. It is started at the addresses of the new cluster's
nodes, of which only one peer stays up, and takes writes of its own.
"""

import json
import re
import shutil
from pathlib import Path

from host_on_an_old_image import NUMBERS, SCHEMA, saves
from host_support import scratch
from http_support import Findings, post, run, seconds_until, write
from storage_support import Nodes, said
from varve import Cluster, Peer, cli, cluster, new_identity
from zones_support import within

COMMAND = re.compile(r"^ *varve ((?:down|backup|restore|up) .*)$", re.MULTILINE)
SAVED = ["after the move", "before the image", "before the move"]


def move(old: Nodes, new: Path, backup: Path, found: Findings) -> str:
    """Returns the new identity."""
    refusal = old.varve("member", "add", "--log", check=False)
    commands = COMMAND.findall(refusal.stderr)
    manual = Path("docs/operating/operations.md").read_text().partition("## Moving to a larger cluster")[2]
    found.expect(refusal.returncode == 1, "the log group does not grow", said(refusal))
    found.expect(commands == COMMAND.findall(manual) != [], "the refusal gives the manual's commands", commands)
    found.expect("storage-2" not in (old.folder / "cluster.json").read_text(), "it lists no new node")
    places = {"D": old.folder, "B": backup, "D2": new}
    done = {}
    for verb, *words in map(str.split, commands):
        done[verb] = cli(verb, *(places.get(word, word) for word in words), *["--port", 0] * (verb == "restore"))
    return new_identity(done["restore"])


def take_addresses(image: Path, of: Path) -> None:
    listed = json.loads((image / "cluster.json").read_text())
    theirs = {node["name"]: node for node in json.loads((of / "cluster.json").read_text())["nodes"]}
    for node in listed["nodes"]:
        node |= {field: theirs[node["name"]][field] for field in ("address", "http")}
    (image / "cluster.json").write_text(json.dumps(listed))


def try_image(nodes: Nodes, image: Path, db: str, token: str, found: Findings) -> None:
    def call(name: str) -> Peer:
        return Peer(nodes.known[name]["url"], token)

    def numbers(name: str, **more: object) -> list[str]:
        return sorted(post(call(name), "query", query=NUMBERS, timeoutMs=3_000, **more).result or [])

    found.expect(len(nodes.members()[0]) == 3, "the new log group has three members")
    write(call("peer-2"), [{"claim/number": "after the move"}], db=db)
    found.expect(numbers("peer-2", db=db, sync=True) == SAVED, "the old token reads all that was saved")
    nodes.kill(*(name for name in nodes.known if name != "peer-2"))
    take_addresses(image, nodes.folder)
    cli("up", "--dir", image)
    found.control(saves(call("peer-1"), "on the image", 60), "the image runs, and takes a write that names no database")

    for name in ("peer-1", "peer-2"):
        sent = post(call(name), "transact", data=[{"claim/number": name}], db=db, timeoutMs=3_000)
        found.expect(sent.status != 200, f"{name} acknowledges no write for the new database", sent)
        found.expect(not numbers(name, db=db, sync=True), f"{name} gives no newest basis of it")
        found.expect(numbers(name, db=db) in ([], SAVED), f"{name} shows nothing of the image as that database")
    for command in (("member", "list"), ("query", NUMBERS, "--db", db, "--sync")):
        done = within(nodes, 15, *command)
        found.expect(done.returncode != 0, f"{command[0]} takes nothing from the image", said(done))

    cli("down", "--dir", image)
    nodes.varve("up")
    settled = seconds_until(lambda: numbers("peer-2", db=db, sync=True) == SAVED, 60, 0.5)
    found.expect(settled is not None, "the new cluster goes on with its own history", numbers("peer-2", db=db))


def main() -> None:
    found = Findings()
    flags = ("--storage", 1, "--transactors", 1, "--peers", 1)
    with scratch() as folder, cluster(*flags) as first, Nodes(first) as old:
        image, new = folder / "image", folder / "new"
        token = (first.folder / "token").read_text().strip()
        write(first.peers()[0], SCHEMA)
        write(first.peers()[0], [{"claim/number": "before the image"}])
        old.varve("down")
        shutil.copytree(first.folder, image)
        old.varve("up")
        write(first.peers()[0], [{"claim/number": "before the move"}])
        try:
            db = move(old, new, folder / "backup", found)
            shutil.rmtree(first.folder)
            shutil.move(image, first.folder)
            try_image(Nodes(Cluster(new)), first.folder, db, token, found)
        finally:
            cli("down", "--dir", new, check=False)
    found.finish()


if __name__ == "__main__":
    run(main)
