#!/usr/bin/env python3
"""Random pulls, histories, diffs and queries agree with a model of the manual, while relays fail and rights change."""

import argparse
import random
import shutil
import signal
import subprocess
import time

from host_support import compiled, jdk, with_varve
from http_support import run
from reads_support import Site, site
from varve import cli, finish, give_up

CALLERS = {
    "ann": "adjusters north",
    "bo": "adjusters south west",
    "nia": "nurses",
    "max": "nurses adjusters north",
    "bea": "brokers",
    "pia": "privacy",
}
RELAYS = ["relay-1", "relay-2"]


def disturb(running: Site, chance: random.Random) -> None:
    fault = chance.choice(["pause", "kill", "stop", "wipe"])
    struck = RELAYS if chance.random() < 0.3 else [chance.choice(RELAYS)]
    print(fault, *struck, flush=True)
    for name in struck:
        running.signal(name, {"pause": signal.SIGSTOP, "stop": signal.SIGTERM}.get(fault, signal.SIGKILL))
    time.sleep(chance.uniform(0.3, 3))
    for name in struck:
        if fault == "pause":
            running.signal(name, signal.SIGCONT)
            continue
        running.kill(name)
        if fault == "wipe":
            shutil.rmtree(running.folder / name, ignore_errors=True)
        running.start(name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=35)
    parser.add_argument("--seed", type=int, default=3, help="also decides the largest claim")
    parser.add_argument("--calm", type=float, default=15, help="seconds between faults")
    parser.add_argument("--index-after", default="1500")
    parser.add_argument("--racing", action="store_true", help="many more reads and writes, of one shape")
    options = parser.parse_args()
    program = "RacingReads" if options.racing else "RandomReads"
    chance = random.Random(options.seed)
    flags = {"relay-1": ("--cache", "2m"), "indexer": ("--index-after", options.index_after)}
    with site(relays=2, flags=flags, heaps={"relay": "256m"}) as running:
        folder = running.folder
        for name, groups in CALLERS.items():
            given = [f"--group={group}" for group in groups.split()]
            added = cli("token", "add", name, "--dir", folder, "--role", "read", *given)
            (folder / f"{name}.token").write_text(added.stdout)
        for name in "app-1", "app-2":
            cli("credentials", "--dir", folder, name, "--host", "127.0.0.1")
        command = [jdk() / "bin/java", "--enable-native-access=ALL-UNNAMED", "-Xmx1g"]
        command += ["-cp", with_varve(compiled(program, folder.parent)), program]
        command += [folder, options.seconds, options.seed, running.urls["peer-1"]]
        with subprocess.Popen(list(map(str, command))) as reads:
            try:
                while reads.poll() is None:
                    try:
                        reads.wait(options.calm)
                    except subprocess.TimeoutExpired:
                        disturb(running, chance)
            finally:
                reads.kill()
        errors = [line for name in running.urls for line in running.log(name).splitlines() if " ERROR " in line]
        print(*errors[:5], sep="\n")
        if reads.returncode not in (0, 1):
            give_up("the reader did not finish")
        finish(reads.returncode == 0, f"seed {options.seed}: {'some' if reads.returncode else 'no'} wrong answers")


if __name__ == "__main__":
    run(main)
