#!/usr/bin/env python3
"""A lone log member does not take a damaged, acknowledged write for a torn one.

Every node is killed just after a write is acknowledged, and one byte of that write is then flipped
on the disk. The cluster may refuse to go on, as it does if the crash comes a second later. It must
not give the number again.
"""

import os
import signal
import time

from http_support import Findings, get, run, seconds_until, write
from storage_support import Nodes, alive, note
from varve import attribute, cluster

MARK = "payment-7731-acknowledged"


def crash(pause_s: float, flip: bool) -> tuple[str, str]:
    """Gives "kept", "noticed" or "lost", and what was seen."""
    with cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running, Nodes(running) as nodes:
        (peer,) = running.peers()
        write(peer, [attribute("payment/id", "string")])
        for n in range(20):
            write(peer, [{"payment/id": f"earlier-{n}"}])
        pids = [nodes.pid("storage-1"), *(nodes.pid(name) for name in nodes.known if name != "storage-1")]
        saved = peer.ok("transact", data=[{"payment/id": MARK}])
        time.sleep(pause_s)
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        seconds_until(lambda: not any(map(alive, pids)), 20, 0.05)
        file = max((running.folder / "storage-1/log").iterdir())
        content = bytearray(file.read_bytes())
        at = content.rindex(MARK.encode())
        note(f"transaction {saved['t']} is acknowledged, and lies {len(content) - at} bytes before the end")
        if flip:
            content[at] ^= 1
            file.write_bytes(content)
        nodes.start("storage-1", "transactor-1", "indexer-1", "relay-1", "peer-1")
        later = write(peer, [{"payment/id": "another"}], patience_s=0)
        logged = " | ".join(
            line[-90:] for line in nodes.log("storage-1").splitlines() if "torn" in line or "damage" in line
        )
        if later.status != 200:
            return "noticed" if "damage" in logged else "stuck", f"{later}; {logged}"
        held = get(peer, "log", **{"from": saved["t"], "to": saved["t"]})
        kept = MARK in str(held.body)
        return "kept" if kept else "lost", f"number {saved['t']} is given again as {later.body['t']}; {logged}"


def main() -> None:
    findings = Findings()
    outcome, seen = crash(0, flip=False)
    findings.control(outcome == "kept", "the crash alone", seen)
    outcome, seen = crash(1, flip=True)
    findings.control(outcome in ("kept", "noticed"), "the same damage, with the crash a second later", seen)
    for _ in range(2):  # A later entry may get in before the kill.
        outcome, seen = crash(0, flip=True)
        if outcome == "lost":
            break
    findings.expect(outcome != "lost", "the crash at once, and one flipped byte", seen)
    findings.finish(f"the acknowledged write is {outcome}")


if __name__ == "__main__":
    run(main)
