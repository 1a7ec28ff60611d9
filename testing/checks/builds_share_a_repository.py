#!/usr/bin/env python3
"""Builds that fill one Maven repository at once share no unfinished file, and keep no jar whose checksum is wrong.

A mirror on loopback serves what Maven has already fetched. It holds up one build's download halfway while another build
asks for the same jar. The control is one build alone.
"""

import contextlib
import hashlib
import subprocess
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from host_support import scratch
from http_support import Findings, run

FETCHED = Path.home() / ".m2/repository"
BUILD = ["bin/mvn", "--quiet", "--non-recursive", "-Dquick", "resources:help"]
PATIENCE_S = 100


def is_plugin(path: Path) -> bool:
    return path.name.startswith("maven-resources-plugin") and path.suffix == ".jar"


class Mirror(ThreadingHTTPServer):
    def __init__(self, work: Path) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.work = work
        self.holds_next = self.has_wrong_checksum = False
        self.held, self.released = threading.Event(), threading.Event()
        mirror = f"<id>own</id><mirrorOf>*</mirrorOf><url>http://127.0.0.1:{self.server_port}</url>"
        (work / "settings.xml").write_text(f"<settings><mirrors><mirror>{mirror}</mirror></mirrors></settings>")

    def build(self, repository: str) -> subprocess.Popen[bytes]:
        settings = ["--settings", self.work / "settings.xml", f"-Dmaven.repo.local={self.work / repository}"]
        return subprocess.Popen([*BUILD, *settings], stdout=subprocess.DEVNULL)

    def plugins(self, repository: str) -> list[bytes]:
        return [path.read_bytes() for path in (self.work / repository).rglob("*") if is_plugin(path)]


class Handler(BaseHTTPRequestHandler):
    server: Mirror

    def do_GET(self) -> None:
        file = FETCHED / self.path[1:].removesuffix(".sha1")
        if not file.is_file():
            return self.send_error(404)
        body = file.read_bytes()
        if self.path.endswith(".sha1"):
            body = (
                hashlib.sha1(b"" if self.server.has_wrong_checksum and is_plugin(file) else body).hexdigest().encode()
            )
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body[: len(body) // 2])
        if self.server.holds_next and is_plugin(file):
            self.server.holds_next = False
            self.server.held.set()
            self.server.released.wait()
        self.wfile.write(body[len(body) // 2 :])

    def log_message(self, *_: object) -> None:
        pass


@contextlib.contextmanager
def serving() -> Iterator[Mirror]:
    with scratch() as work, Mirror(work) as mirror:
        threading.Thread(target=mirror.serve_forever, daemon=True).start()
        try:
            yield mirror
        finally:
            mirror.released.set()
            mirror.shutdown()


def main() -> None:
    found = Findings()
    subprocess.run(BUILD, check=True, stdout=subprocess.DEVNULL)
    with serving() as mirror:
        found.control(mirror.build("alone").wait() == 0 and len(mirror.plugins("alone")) == 1, "one build passes")

        mirror.holds_next = True
        first = mirror.build("shared")
        found.control(mirror.held.wait(PATIENCE_S), "the first build's download is held")
        second = mirror.build("shared")
        with contextlib.suppress(subprocess.TimeoutExpired):
            second.wait(PATIENCE_S)
        found.expect(second.poll() == 0, "the second build downloads into a file of its own", second.poll())
        mirror.released.set()
        statuses = [first.wait(), second.wait()]
        found.expect(statuses == [0, 0], "both builds pass", statuses)
        found.expect(mirror.plugins("shared") == mirror.plugins("alone"), "the jar is whole")

        mirror.has_wrong_checksum = True
        found.expect(mirror.build("wrong").wait() != 0, "a wrong checksum fails the build")
        found.expect(not mirror.plugins("wrong"), "and its jar is not kept")
    found.finish()


if __name__ == "__main__":
    run(main)
