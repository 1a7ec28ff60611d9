#!/usr/bin/env python3
"""For a relay, "a full or broken disk costs only time" (docs/internals/read-path.md).

A relay's disk turns read-only, as Linux makes it after an error, and the relay is started again.
The controls are the same restart on a sound disk and on a full one.
"""

import subprocess

from http_support import Findings, run, seconds_until, write
from storage_support import Nodes, enter_own_mounts, small_disks
from varve import attribute, cluster

RELAY = "relay-1"


def warms(nodes: Nodes) -> bool:
    started = nodes.varve("start", RELAY, check=False)
    nodes.refresh()
    return seconds_until(lambda: nodes.metric(RELAY, "relay_warm") == 1, 10 if started.returncode else 40) is not None


def main() -> None:
    findings = Findings()
    with (
        cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running,
        Nodes(running) as nodes,
        small_disks(nodes, (RELAY,), 16),
    ):
        disk = nodes.folder / RELAY
        findings.control(
            write(running.peers()[0], [attribute("doc/n", "long")]).status == 200, "the cluster takes writes"
        )
        nodes.kill(RELAY)
        findings.control(warms(nodes), "the relay starts on a sound disk", nodes.log(RELAY)[-300:])
        nodes.kill(RELAY)
        subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=64k"], capture_output=True)
        findings.control(warms(nodes), "it starts on a full one", nodes.log(RELAY)[-300:])
        nodes.kill(RELAY)
        (disk / "filler").unlink()

        def remounts():
            return subprocess.run(["mount", "-o", "remount,ro", disk], capture_output=True).returncode == 0

        findings.control(
            seconds_until(remounts, 10) is not None, "the disk turns read-only, once the relay has closed its files"
        )
        findings.expect(warms(nodes), "it starts on one that has turned read-only", nodes.log(RELAY).splitlines()[-1])
    findings.finish()


if __name__ == "__main__":
    enter_own_mounts()
    run(main)
