#!/usr/bin/env python3
"""`member add` and `member replace` wait for the node that they have started.

The log's members are paused while the new node starts, so that node's health passes before it takes any call.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from http_support import Findings, run, seconds_until
from storage_support import Nodes, said
from varve import cluster


def main() -> None:
    found = Findings()
    for size, command in ((3, ("add", "--log")), (1, ("replace", "storage-1"))):
        *founders, newcomer = (f"storage-{n + 1}" for n in range(size + 1))
        with cluster("--storage", size, "--transactors", 1, "--peers", 1) as running, Nodes(running) as nodes:
            log = running.folder / "logs" / f"{newcomer}.log"
            with ThreadPoolExecutor() as pool:
                changing = pool.submit(nodes.varve, "member", *command, check=False)
                found.control(seconds_until(log.exists, 60, 0.005) is not None, f"{newcomer} is being started")
                for name in founders:
                    nodes.pause(name)
                up = seconds_until(lambda log=log: f"{log.stem} is up" in log.read_text(), 60, 0.05)
                time.sleep(3)
                for name in founders:
                    nodes.resume(name)
                found.control(up is not None, f"{newcomer} is up while the members are paused")
                done = changing.result()
            found.expect(done.returncode == 0, f"member {command[0]} succeeds", said(done))
            members, keepers = nodes.members()
            found.expect(newcomer in members and newcomer in keepers, f"{newcomer} has both duties", members)
    found.finish()


if __name__ == "__main__":
    run(main)
