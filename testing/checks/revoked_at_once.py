#!/usr/bin/env python3
"""From the moment that `revoke` has ended, a token saves nothing and reads no newer fact on a peer that it did not wait for.

The peer is not listed. It is cut off from storage, and then also frozen while the token is revoked.
"""

import contextlib
import json
import shutil
import signal
import socket
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

from host_support import scratch
from http_support import Findings, post, run, seconds_until, write
from varve import Peer, attribute, cli, cluster


class Link:
    """Carries connections to one address until it is cut."""

    def __init__(self, target: str) -> None:
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.sockets = [self.listener]
        host, port = target.split(":")
        threading.Thread(target=self._accept, args=[(host, int(port))], daemon=True).start()

    def _accept(self, target: tuple[str, int]) -> None:
        with contextlib.suppress(OSError):
            while True:
                ends = self.listener.accept()[0], socket.create_connection(target)
                self.sockets += ends
                for pair in (ends, ends[::-1]):
                    threading.Thread(target=self._pump, args=pair, daemon=True).start()

    @staticmethod
    def _pump(source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65_536):
                sink.sendall(data)

    def cut(self) -> None:
        for one in self.sockets:
            with contextlib.suppress(OSError):
                one.shutdown(socket.SHUT_RDWR)


def check() -> None:
    found = Findings()
    with scratch() as host, cluster("--transactors", 1, "--peers", 1) as running, contextlib.ExitStack() as stack:
        admin = running.peers()[0]
        names = ("kept", "cut", "frozen")
        tokens = {n: cli("token", "add", n, "--role", "write", "--dir", running.folder).stdout.strip() for n in names}
        write(admin, [attribute("claim/number", "string", unique="identity")])
        shutil.copy(cli("credentials", "--dir", running.folder, "reports").stdout.strip(), host)
        listed, links = json.loads((running.folder / "cluster.json").read_text()), []
        for node in listed["nodes"]:
            if node["role"] == "storage":
                links.append(Link(node["address"]))
                node["address"] = links[-1].address
        (host / "cluster.json").write_text(json.dumps(listed))
        with socket.create_server(("127.0.0.1", 0)) as probe:
            place = f"127.0.0.1:{probe.getsockname()[1]}"
        files = ["--cluster", host / "cluster.json", "--credentials", host / "reports.pem"]
        process = subprocess.Popen(["bin/varve", "peer", "--http", place, *files], stderr=subprocess.DEVNULL)
        stack.callback(process.wait)
        stack.callback(process.kill)

        def call(token: str, name: str, **body: object):
            return post(Peer(f"http://{place}", tokens[token]), name, timeoutMs=20_000, **body)

        def saves(token: str) -> bool:
            return call(token, "transact", data=[{"claim/number": f"by {token}"}]).status == 200

        def sees(token: str, number: str, t: int) -> bool:
            return call(token, "pull", entity=["claim/number", number], pattern=["*"], minT=t).status == 200

        found.control(seconds_until(lambda: all(map(saves, names)), 90) is not None, "the peer takes the tokens")
        for link in links:
            link.cut()
        for token in ("cut", "frozen"):
            if token == "frozen":
                process.send_signal(signal.SIGSTOP)
            cli("token", "revoke", token, "--dir", running.folder)
            t = write(admin, [{"claim/number": f"after {token}"}]).body["t"]
            with ThreadPoolExecutor() as pool:
                saved = [pool.submit(saves, token) for _ in range(2)]
                seen = [pool.submit(sees, token, f"after {token}", t) for _ in range(2)]
                threading.Timer(0.5, process.send_signal, [signal.SIGCONT]).start()
            found.expect(not any(one.result() for one in saved), f"{token}: the token saves nothing", "it does")
            found.expect(not any(one.result() for one in seen), f"{token}: it reads no newer fact", "it does")
            found.control(saves("kept") and sees("kept", f"after {token}", t), f"{token}: another token does both")
    found.finish()


if __name__ == "__main__":
    run(check)
