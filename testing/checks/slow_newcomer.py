#!/usr/bin/env python3
"""`member add` and `member replace` wait for the node that they have started.

The log's one member is paused while the new node starts, so that node's health passes before it takes any call.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from http_support import Findings, run, seconds_until
from storage_support import Nodes, said
from varve import cluster


def main() -> None:
    found = Findings()
    for command in (("add",), ("replace", "storage-1")):
        with cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running, Nodes(running) as nodes:
            log = running.folder / "logs" / "storage-2.log"
            with ThreadPoolExecutor() as pool:
                changing = pool.submit(nodes.varve, "member", *command, check=False)
                found.control(seconds_until(log.exists, 60, 0.005) is not None, "storage-2 is being started")
                nodes.pause("storage-1")
                up = seconds_until(lambda log=log: "storage-2 is up" in log.read_text(), 60, 0.05)
                time.sleep(3)
                nodes.resume("storage-1")
                found.control(up is not None, "storage-2 is up while storage-1 is paused")
                done = changing.result()
            found.expect(done.returncode == 0, f"member {command[0]} succeeds", said(done))
            members, keepers = nodes.members()
            has_duties = "storage-2" in keepers and ("storage-2" in members) == (command[0] == "replace")
            found.expect(has_duties, "storage-2 has its duties", members)
    found.finish()


if __name__ == "__main__":
    run(main)
