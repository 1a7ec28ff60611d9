#!/usr/bin/env python3
"""C160: the steps of testing/bench/README.md for separate machines work, with loopback addresses for the machines.

Each has its own copy of the bundle. The import is cut short, and the machines of peers come after it.
"""

import datetime
import os
import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from host_support import enter_own_network, eventually, scratch
from varve import finish

NODES = {
    "127.0.2.1": ("log a", "segments a", "transactor a"),
    "127.0.2.2": ("log b", "segments b", "indexer b"),
    "127.0.2.3": ("log c", "segments c"),
    "127.0.2.4": ("relay a",),
}
DRIVERS = {"127.0.2.5": ("remote-peers",)}
IMPORTER = "127.0.2.1"
STORE = ("--facts", "1000000000", "--open-claims", "200")


def run(*command: object, **environment: str) -> str:
    words = [str(word) for word in command]
    done = subprocess.run(words, env=os.environ | environment, capture_output=True, text=True, timeout=300)
    print(done.stdout + done.stderr, end="", flush=True)
    if done.returncode:
        finish(False, f"{' '.join(words)} failed")
    return done.stdout


def pack(folder: Path, hosts: dict[str, tuple[str, ...]]) -> None:
    (folder / "hosts").write_text("".join(f"{host} {role}\n" for host in hosts for role in hosts[host]))
    run("testing/bench/hosts.sh", "pack", folder / "hosts", folder / "bundle")
    for host in hosts:
        (folder / host).mkdir(exist_ok=True)
        run("cp", "--archive", "--remove-destination", folder / "bundle", folder / host)


def step(folder: Path, hosts: list[str], *words: object, wait_s: int = 200) -> str:
    def on(host: str) -> str:
        given = [str(word).replace("HOST", host) for word in words]
        work = str(folder / host / "work")
        return run(folder / host / "bundle/hosts.sh", host, *given, VARVE_WORK=work, VARVE_WAIT=str(wait_s))

    with ThreadPoolExecutor(len(hosts)) as pool:
        return "".join(pool.map(on, hosts))


def density(folder: Path, name: str, *prefix: str) -> str:
    start = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=25)
    pace = "--peers 2 --writes 20 --reads-each 20 --warmup 10 --seconds 10 --retell 1".split()
    words = [*prefix, "density", name, f"--start-at={start:%FT%TZ}", f"--into={folder}/copies/HOST", *STORE, *pace]
    step(folder, [*NODES, *DRIVERS], *words)
    return run(folder / "bundle/density.py", "merge", folder / "copies", name)


def saved(folder: Path) -> int:
    counts = re.findall(r"saved (\d+) of", (folder / IMPORTER / "work/logs/import.log").read_text())
    return int(counts[-1]) if counts else 0


def expect(pattern: str, printed: str) -> None:
    if not re.search(pattern, printed):
        finish(False, f"nothing printed matches {pattern}")


def main(folder: Path) -> None:
    pack(folder, NODES)
    step(folder, [IMPORTER], "init", folder / "fetched")
    shutil.copytree(folder / "fetched", folder / "bundle/cluster")
    pack(folder, NODES)
    try:
        step(folder, [*NODES], "start")
        expect("still running", step(folder, [IMPORTER], "import", *STORE, wait_s=1))
        if not eventually(lambda: saved(folder) > 3000, 200):
            finish(False, "the import saved too little: " + step(folder, [IMPORTER], "import", *STORE, wait_s=1))
        step(folder, [IMPORTER], "finish")

        pack(folder, NODES | DRIVERS)
        printed = density(folder, "steady")
        expect(r"own write +[1-9]", printed)
        expect(r"a read: (?!0\.00)\S+ calls to relays, \S+ to storage, 0\.00 file reads", printed)
        expect("Audit passed", step(folder, [*NODES, *DRIVERS], "audit"))
        step(folder, [*NODES], "stop")

        step(folder, [*NODES], "floor", "start")
        expect(r"own write +[1-9]\d* +0 ", density(folder, "yardstick", "floor"))
    finally:
        step(folder, [*NODES], "stop")
        step(folder, [*NODES], "floor", "stop")
    finish(True, "hosts.sh imported, drove, audited and ran the floor")


enter_own_network()
run("bin/bench", "--version")
with scratch() as scratch_folder:
    main(scratch_folder)
