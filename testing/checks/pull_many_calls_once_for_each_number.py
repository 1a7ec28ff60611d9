#!/usr/bin/env python3
"""`pullMany` "pulls several entities, fetching them together", also by lookup refs that the peer has seen before.

The relay is 2 ms away, as in another zone. One `Database` is asked twice for the same 4,000 claims, with the default limit.
The second time must be answered as the first was, and not take a call for each claim.
"""

import contextlib
import json
import socket
import threading
import time
from collections.abc import Iterator

import large_claims_support  # noqa: F401
from host_support import compiled, java, with_varve
from http_support import Findings, run
from reads_support import site
from varve import attribute

CLAIMS = 4_000
ONE_WAY_S = 0.001


def carry(source: socket.socket, sink: socket.socket) -> None:
    with contextlib.suppress(OSError), sink:
        while data := source.recv(1 << 20):
            time.sleep(ONE_WAY_S)
            sink.sendall(data)


@contextlib.contextmanager
def distant(port: int) -> Iterator[int]:
    with socket.create_server(("127.0.0.1", 0)) as server:

        def accept() -> None:
            with contextlib.suppress(OSError):
                while True:
                    near, far = server.accept()[0], socket.create_connection(("127.0.0.1", port))
                    for ends in (near, far), (far, near):
                        ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                        threading.Thread(target=carry, args=ends, daemon=True).start()

        threading.Thread(target=accept, daemon=True).start()
        yield server.getsockname()[1]


def main() -> None:
    findings = Findings()
    with site(relays=1, peers=1) as running:
        peer, folder = running.peer(), running.folder
        peer.ok(
            "transact",
            data=[attribute("claim/number", "string", unique="identity"), attribute("claim/revision", "long")],
        )
        peer.ok("transact", data=[{"claim/number": f"C{i}", "claim/revision": i} for i in range(CLAIMS)])
        classes = with_varve(compiled("PullManyTwice", folder.parent))
        listed = json.loads((folder / "cluster.json").read_text())
        relay = next(node for node in listed["nodes"] if node["name"] == "relay-1")
        with distant(int(relay["address"].rsplit(":", 1)[1])) as port:
            relay["address"] = f"127.0.0.1:{port}"
            (folder / "distant.json").write_text(json.dumps(listed))

            def twice(way: str) -> list[tuple[bool, str]]:
                _, lines = java(
                    classes, "PullManyTwice", folder / "distant.json", folder / "credentials/peer.pem", CLAIMS, way
                )
                return [
                    (line.startswith("answered") and int(line.split()[1]) < CLAIMS / 20, line) for line in lines[-2:]
                ]

            by_id, by_number = twice("ids"), twice("numbers")
        for (holds, seen), what in zip([*by_id, by_number[0]], ["by id", "by id again", "by number"], strict=True):
            findings.control(holds, f"{what}: {seen}", seen)
        findings.expect(by_number[1][0], "by number again", by_number[1][1])
    findings.finish()


if __name__ == "__main__":
    run(main)
