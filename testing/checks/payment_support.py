"""What the checks of the clients share: Java programs beside these scripts, free ports, and proxies."""

import contextlib
import http.client
import json
import os
import shutil
import socket
import subprocess
import sys
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import urlsplit

from host_support import jar, jdk
from http_support import seconds_until
from rights_support import Program
from varve import give_up

PROGRAMS = Path(__file__).resolve().parent / "java"


def compiled(source: Path, folder: Path, *more: Path) -> str:
    """Compiles one file against the checkout's jar, and returns its class path."""
    class_path = ":".join(map(str, (jar(), folder / "classes", *more)))
    line = [jdk() / "bin/javac", "-proc:none", "-nowarn", "-cp", class_path, "-d", folder / "classes", source]
    done = subprocess.run(line, capture_output=True, text=True)
    if done.returncode:
        print(done.stderr, file=sys.stderr)
        give_up(f"{source.name} does not compile")
    return class_path


@contextlib.contextmanager
def application(class_path: str, program: str, *args: object) -> Iterator[Program]:
    """Runs a program that is told a line at a time, and answers with lines that start with `> `."""
    line = [jdk() / "bin/java", "--enable-native-access=ALL-UNNAMED", "-Xmx512m", "-XX:TieredStopAtLevel=1"]
    line += ["-cp", class_path, program, *map(str, args)]
    with subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield Program(process)
        finally:
            process.kill()


def free_port() -> int:
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


def tool(name: str) -> str:
    found = shutil.which(name, path=os.environ["PATH"] + ":/usr/sbin")
    if not found:
        give_up(f"{name} is not installed")
    return found


def _listens(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextlib.contextmanager
def serving(line: list[object], port: int, **options: object) -> Iterator[None]:
    with subprocess.Popen(list(map(str, line)), stderr=subprocess.DEVNULL, **options) as process:
        try:
            if seconds_until(lambda: _listens(port), 10) is None:
                give_up(f"{line[0]} did not start")
            yield
        finally:
            process.kill()


@contextlib.contextmanager
def slow_proxy(peer_url: str, held_attempt: int, released: threading.Event) -> Iterator[str]:
    """Delivers every request once and unchanged, but one attempt only when it is released."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers["Content-Length"]))
            if json.loads(body).get("attempt") == held_attempt:
                released.wait(60)
            with contextlib.closing(http.client.HTTPConnection(urlsplit(peer_url).netloc)) as peer:
                peer.request("POST", self.path, body, dict(self.headers))
                reply = peer.getresponse()
                answer = reply.read()
            with contextlib.suppress(OSError):
                self.send_response(reply.status)
                self.end_headers()
                self.wfile.write(answer)

        def log_message(self, *_: object) -> None:
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            released.set()
            server.shutdown()
