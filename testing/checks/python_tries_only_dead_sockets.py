#!/usr/bin/env python3
"""`UnavailableError` means that "no peer could answer in time" (docs/guide/python.md). So a call succeeds while a sound
peer takes new connections at the client's URL.

A job makes eight calls at once, and then rests. The trigger is a balancer or firewall that silently forgets idle
connections, and passes new ones. The control is one that closes them."""

import contextlib
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from client_support import python_client
from http_support import Findings, run
from varve import cluster

THREADS = 8


class Balancer:
    def __init__(self, target: tuple[str, int]) -> None:
        self.target, self.open, self.forgotten = target, [], set()
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self) -> None:
        for _ in range(1000):
            near, far = self.listener.accept()[0], socket.create_connection(self.target)
            self.open.append(near)
            for ends in ((near, far), (far, near)):
                threading.Thread(target=self._carry, args=ends, daemon=True).start()

    def _carry(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if source not in self.forgotten:
                    sink.sendall(data)

    def forget(self) -> None:
        self.forgotten.update(self.open)

    def close(self) -> None:
        for near in self.open:
            near.shutdown(socket.SHUT_RDWR)


def check() -> None:
    found = Findings()
    client = python_client()
    with cluster("--peers", 1, "--transactors", 1, "--storage", 1) as running:
        peer, token = urlsplit(running.nodes("peer")[0]["url"]), (running.folder / "token").read_text()
        for judge, fault in ((found.control, Balancer.close), (found.expect, Balancer.forget)):
            balancer = Balancer((peer.hostname, peer.port))
            job = client.connect(balancer.url, token=token)
            with ThreadPoolExecutor(THREADS) as pool:
                list(pool.map(lambda _: job.transact([]), range(10 * THREADS)))
            fault(balancer)
            time.sleep(1)
            start, error = time.monotonic(), None
            try:
                job.db()
            except client.VarveError as raised:
                error = raised
            seen = f"{error!r} after {time.monotonic() - start:.0f} s"
            found.control(
                client.connect(balancer.url, token=token, retry_for=0).db() is not None, "a new client is answered"
            )
            judge(error is None, f"after a balancer's {fault.__name__} of idle connections, a read is answered", seen)
    found.finish()


if __name__ == "__main__":
    run(check)
