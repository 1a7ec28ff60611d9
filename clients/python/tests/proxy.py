"""A proxy in front of a peer, which loses, delays or cuts the requests that a test chooses."""

import contextlib
import threading
from collections import deque
from collections.abc import Callable
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

Deliver = Callable[[], bytes]
Fault = Callable[[Deliver], bytes]
"""Takes a function that passes the request on and returns the raw reply. Returns what the client is to get."""


def lose_reply(deliver: Deliver) -> bytes:
    deliver()
    return b""


def cut_at(share: float) -> Fault:
    def fault(deliver: Deliver) -> bytes:
        reply = deliver()
        return reply[: int(len(reply) * share)]

    return fault


class Proxy(ThreadingHTTPServer):
    def __init__(self, peer: str) -> None:
        super().__init__(("127.0.0.1", 0), _Handler)
        self.peer = peer
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.faults: deque[Fault] = deque()
        self.held: list[Deliver] = []
        self.requests = 0
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()

    def hold(self, deliver: Deliver) -> bytes:
        self.held.append(deliver)
        return b"HTTP/1.0 504 Gateway Timeout\r\n\r\n<html>"


class _Handler(BaseHTTPRequestHandler):
    server: Proxy

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))

        # The reply has no length, so that only Varve's own last line can tell that it is whole.
        def deliver() -> bytes:
            with contextlib.closing(HTTPConnection(self.server.peer.removeprefix("http://"))) as peer:
                peer.request(self.command, self.path, body or None, dict(self.headers))
                reply = peer.getresponse()
                return b"HTTP/1.0 %d Reply\r\n\r\n%b" % (reply.status, reply.read())

        self.server.requests += 1
        reply = self.server.faults.popleft()(deliver) if self.server.faults else deliver()
        with contextlib.suppress(ConnectionError):
            self.wfile.write(reply)

    do_GET = do_POST
