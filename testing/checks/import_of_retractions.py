#!/usr/bin/env python3
"""An import of short transactions that retract long values finishes, and other writes go on.

Each of 64 lines retracts one document of 2 MB. Every transaction is far within the limits. The
control sends the same transactions, for other documents, one by one.
"""

import json
import subprocess
import threading
import time
from pathlib import Path

from http_support import Findings, await_indexing, post, random_text, run, write
from storage_support import Nodes, note, said
from varve import Peer, attribute, cluster

DOCUMENTS = 64
LENGTH = 2_000_000
PATIENCE_S = 75


class Bystander(threading.Thread):
    """Makes a small write ten times a second, and notes how long writes stop."""

    def __init__(self, peer: Peer) -> None:
        super().__init__(daemon=True)
        self.peer, self.done, self.saved = peer, threading.Event(), [time.monotonic()]
        self.start()

    def run(self) -> None:
        while not self.done.wait(0.1):
            if post(self.peer, "transact", data=[{"note/n": 1}], timeoutMs=5_000).status == 200:
                self.saved.append(time.monotonic())

    def stopped_s(self) -> float:
        self.done.set()
        times = [*self.saved, time.monotonic()]
        return sum(later - earlier for earlier, later in zip(times, times[1:]) if later - earlier > 2)


def documents(peer: Peer, name: str) -> list[list]:
    for number in range(DOCUMENTS):
        assert write(peer, [{"doc/id": f"{name}-{number}", "doc/text": random_text(LENGTH)}]).status == 200
    return [[["db/retract", ["doc/id", f"{name}-{number}"], "doc/text"]] for number in range(DOCUMENTS)]


def main() -> None:
    findings = Findings()
    with cluster("--peers", 1) as running, Nodes(running) as nodes:
        (peer,) = running.peers()
        write(
            peer,
            [
                attribute("doc/id", "string", unique="identity"),
                attribute("doc/text", "string"),
                attribute("note/n", "long"),
            ],
        )
        singly, imported = documents(peer, "a"), documents(peer, "b")
        await_indexing(running)
        saved = sum(write(peer, data).status == 200 for data in singly)
        findings.control(saved == DOCUMENTS, "sent one by one, all are saved", saved)
        await_indexing(running)
        time.sleep(3)

        file = Path(running.folder, "retractions.jsonl")
        file.write_text("".join(json.dumps(data) + "\n" for data in imported))
        epoch = nodes.metric("storage-1", "log_epoch")
        bystander = Bystander(peer)
        start = time.monotonic()
        try:
            line = ["bin/varve", "import", "--dir", str(running.folder), str(file)]
            done = subprocess.run(line, capture_output=True, text=True, timeout=PATIENCE_S)
            finished, outcome = done.returncode == 0, said(done)
        except subprocess.TimeoutExpired:
            finished, outcome = False, f"still running after {PATIENCE_S} s"
        took, stopped = time.monotonic() - start, bystander.stopped_s()
        writers = int(nodes.metric("storage-1", "log_epoch") - epoch)
        for name in ("transactor-1", "transactor-2"):
            for text in [text for text in nodes.log(name).splitlines() if "is not writing" in text][-1:]:
                note(text)
        findings.expect(finished, "the import finishes", outcome)
        findings.expect(writers == 0, "the writer stays", f"{writers} changes of writer")
        findings.expect(stopped < 15, "other writes go on", f"stopped for {stopped:.0f} s")
    findings.finish(f"{writers} changes of writer, and writes stopped for {stopped:.0f} of {took:.0f} s")


if __name__ == "__main__":
    run(main)
