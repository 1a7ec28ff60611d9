#!/usr/bin/env python3
"""Writes that are acknowledged after `recover` are read, even if the damaged transaction had been indexed.

The only log member is killed during steady writes, and one byte is flipped in the last transaction that was indexed.
The operator stops the other nodes and runs `recover`, as the manual says. A refusal is right too.
"""

import contextlib
import subprocess
import threading
import time

from http_support import Findings, post, run, seconds_until, write
from storage_support import Nodes, note, said
from varve import attribute, cluster

QUERY = "[:find [?id ...] :where [_ :payment/id ?id]]"


def is_right(past_index: int) -> tuple[bool, str]:
    with cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running, Nodes(running) as nodes:
        (peer,) = running.peers()
        indexers = [name for name in nodes.known if name.startswith("indexer")]
        others = [name for name in nodes.known if name != "storage-1" and name not in indexers]
        write(peer, [attribute("payment/id", "string")])
        old: dict[int, str] = {}
        stop = threading.Event()

        def load() -> None:
            while not stop.is_set():
                name = f"old-payment-{len(old):06}"
                old[write(peer, [{"payment/id": name}]).body["t"]] = name

        def indexed() -> int:
            return max(int(nodes.metric(name, "indexer_indexed_t") or 0) for name in indexers)

        writer = threading.Thread(target=load, daemon=True)
        writer.start()
        seconds_until(lambda: indexed() > 3, 90, 0.1)
        time.sleep(0.5)
        indexed_t = indexed()
        nodes.kill(*indexers)
        seconds_until(lambda: max(old) > indexed_t + 5, 30)
        stop.set()
        writer.join()
        nodes.kill("storage-1", *others)
        damaged = indexed_t + past_index
        file = max((running.folder / "storage-1/log").iterdir())
        content = bytearray(file.read_bytes())
        content[content.rindex(old[damaged].encode())] ^= 1
        file.write_bytes(content)
        note(f"{max(old)} transactions, {indexed_t} indexed, {damaged} damaged")
        nodes.varve("start", "storage-1", check=False)
        note(said(nodes.varve("member", "list", check=False)))
        done = nodes.varve("recover", "--without", "storage-1", check=False)
        note(said(done))
        if done.returncode:
            return True, "recover refuses"
        with contextlib.suppress(subprocess.TimeoutExpired):  # It waits for nodes that never become ready.
            subprocess.run(["bin/varve", "up", "--dir", running.folder], capture_output=True, timeout=20)
        replies = {
            f"new-{n}": post(peer, "transact", data=[{"payment/id": f"new-{n}"}], timeoutMs=8_000) for n in range(2)
        }
        saved = [name for name, reply in replies.items() if reply.status == 200]
        held = post(peer, "query", query=QUERY, sync=True, timeoutMs=5_000)
        new = sorted(name for name in held.result or [] if name.startswith("new"))
        seen = f"new writes get {[r.body.get('t', str(r)) for r in replies.values()]}; a read gives {new if held.result else held}"
        note(seen)
        return len(saved) == len(replies) and new == saved, seen


def main() -> None:
    findings = Findings()
    holds, seen = is_right(0)
    findings.expect(holds, "the damaged transaction had been indexed", seen)
    sound, seen = is_right(3)
    findings.control(sound, "it had not been indexed", seen)
    findings.finish(f"writes after the recover are {'saved and read' if holds else 'refused or lost'}")


if __name__ == "__main__":
    run(main)
