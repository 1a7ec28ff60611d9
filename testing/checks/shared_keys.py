#!/usr/bin/env python3
"""A payment is saved once, and never by a call that began before a conflict for its key (docs/guide/transactions.md).

Java, Python, plain HTTP and `varve transact` share keys, while each claim is approved and put on hold in turn. A proxy
delays and repeats the requests of Python and HTTP, and loses replies. Writers are killed, and peers paused.
Each call writes its own name, so the database tells which one was saved. No verdict rests on a time limit.
"""

import argparse
import contextlib
import itertools
import json
import math
import queue
import random
import subprocess
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from http.client import HTTPConnection, HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from os import mkfifo
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from client_support import connect, python_client
from host_support import scratch
from http_support import Findings, run
from payment_support import PROGRAMS, application, compiled
from storage_support import Nodes
from varve import attribute, cluster

LANES = 6
NUMBERS = itertools.count()
PAID = "[:find ?key ?call :where [?c :claim/number ?key] [?c :claim/paid-by ?call]]"


@dataclass
class Call:
    """It began after `made`, and by `begun`."""

    client: str
    key: str
    name: str = field(default_factory=lambda: f"call-{next(NUMBERS)}")
    made: float = field(default_factory=time.monotonic)
    begun: float = math.inf
    outcome: str = "unknown-outcome"

    def data(self) -> list[Any]:
        claim = ["claim/number", self.key]
        return [["db/cas", claim, "claim/status", "approved", "paid"], ["db/add", claim, "claim/paid-by", self.name]]

    def has_begun(self) -> None:
        self.begun = min(self.begun, time.monotonic())

    def settles(self) -> bool:
        """Over plain HTTP, `refused-before` speaks only of the attempts up to its `actual`."""
        return self.outcome == "cas" or (self.outcome == "refused-before" and self.client != "http")


def post(url: str, path: str, body: bytes, headers: dict[str, str]) -> tuple[int, bytes]:
    try:
        with contextlib.closing(HTTPConnection(urlsplit(url).netloc, timeout=20)) as link:
            link.request("POST", path, body, headers)
            reply = link.getresponse()
            return reply.status, reply.read()
    except (OSError, HTTPException):
        return 502, b""


class Proxy(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, peers: list[str], calls: dict[str, Call]) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.peers, self.calls = peers, calls
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.late: list[threading.Timer] = []
        threading.Thread(target=self.serve_forever, daemon=True).start()


class Handler(BaseHTTPRequestHandler):
    server: Proxy

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        self.server.calls[json.loads(body)["data"][1][3]].has_begun()

        def deliver() -> tuple[int, bytes]:
            return post(random.choice(self.server.peers), self.path, body, dict(self.headers))

        fate = random.choice(["pass", "pass", "delay", "delay", "repeat", "repeat late", "hold", "lose reply"])
        if fate in ("repeat late", "hold"):
            late = threading.Timer(random.uniform(0, 1.5), deliver)
            late.start()
            self.server.late.append(late)
        time.sleep(random.uniform(0, 1) if fate == "delay" else 0)
        if fate in ("repeat", "lose reply"):
            deliver()
        status, answer = (504, b"") if fate in ("hold", "lose reply") else deliver()
        with contextlib.suppress(OSError):
            self.send_response(status)
            self.end_headers()
            self.wfile.write(answer)

    def log_message(self, *_: object) -> None:
        pass


class Clients:
    def __init__(self, running: Any, java: Any, work: Path) -> None:
        self.calls: dict[str, Call] = {}
        self.folder, self.java, self.work = running.folder, java, work
        self.token = (running.folder / "token").read_text().strip()
        self.proxy = Proxy([node["url"] for node in running.nodes("peer")], self.calls)
        self.module = python_client()
        self.connection = self.module.connect(self.proxy.url, token=self.token, retry_for=1)
        self.heard: defaultdict[str, queue.SimpleQueue[str]] = defaultdict(queue.SimpleQueue)
        self.telling = threading.Lock()
        threading.Thread(target=self._hear_java, daemon=True).start()

    def _hear_java(self) -> None:
        with contextlib.suppress(RuntimeError, ValueError):
            while True:
                name, word = self.java.hear().split()
                self.heard[name].put(word)

    def _call(self, client: str, key: str) -> Call:
        call = Call(client, key)
        self.calls[call.name] = call
        return call

    def python(self, key: str) -> None:
        call = self._call("python", key)
        try:
            self.connection.transact(call.data(), key=key)
            call.outcome = "saved"
        except self.module.VarveError as error:
            call.outcome = getattr(error, "reason", error.code)

    def http(self, key: str) -> None:
        attempt = 0
        for _ in range(2):
            call = self._call("http", key)
            body = json.dumps({"key": key, "attempt": attempt, "data": call.data()}).encode()
            status, reply = post(self.proxy.url, "/v1/transact", body, {"Authorization": f"Bearer {self.token}"})
            error = json.loads(reply)["error"] if status == 409 else {}
            call.outcome = "saved" if status == 200 else error.get("reason", call.outcome)
            if call.outcome != "refused-before":
                return
            attempt = error["actual"] + 1

    def in_java(self, key: str) -> None:
        call = self._call("java", key)
        heard = self.heard[call.name]
        with self.telling:
            self.java.tell(f"{call.name} {key}")
        heard.get(timeout=120)
        call.has_begun()
        call.outcome = heard.get(timeout=120)

    def command(self, key: str, meanwhile: Callable[[], object] = lambda: None) -> None:
        """Its input is a pipe, which shows when it has begun and holds it up."""
        call = self._call("command", key)
        pipe = self.work / f"{call.name}.json"
        mkfifo(pipe)
        line = ["bin/varve", "transact", "--dir", self.folder, pipe]
        with subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as process:
            with pipe.open("w") as given:
                call.has_begun()
                meanwhile()
                json.dump({"key": key, "data": call.data()}, given)
            said = process.communicate()[1]
        known = {"refused during this run": "refused-before", 'not "approved"': "cas", "could tell": "unavailable"}
        known["was used by transaction"] = "key-reused"
        outcomes = (outcome for words, outcome in known.items() if words in said)
        call.outcome = next(outcomes, call.outcome) if process.returncode else "saved"


def work_on(clients: Clients, direct: Any, key: str, with_command: bool) -> None:
    def set_status(status: str) -> None:
        direct.transact([{"claim/number": key, "claim/status": status}])

    def after_a_pause(client: Callable[[str], None]) -> None:
        time.sleep(random.uniform(0, 0.8))
        client(key)

    def refuse_and_approve() -> None:
        random.choice([clients.python, clients.in_java])(key)
        set_status("approved")

    set_status("held")
    for _ in range(random.randrange(3)):
        clients.in_java(key)
    if with_command:
        clients.command(key, refuse_and_approve)
        set_status("held")
    with ThreadPoolExecutor(4) as pool:
        callers = random.choices([clients.python, clients.python, clients.http, clients.in_java], k=4)
        begun = [pool.submit(after_a_pause, client) for client in callers]
        time.sleep(random.uniform(0.3, 1))
        set_status("approved")
        for call in begun:
            call.result()
    set_status("approved")
    if with_command:
        clients.command(key)


def judge(found: Findings, calls: dict[str, Call], paid: list[list[str]]) -> None:
    print("      ", dict(sorted(Counter(f"{call.client} {call.outcome}" for call in calls.values()).items())))
    payers = [calls[name] for _, name in paid]
    twice = [key for key, count in Counter(call.key for call in payers).items() if count > 1]
    found.expect(not twice, f"none of {len(paid)} payments is saved twice", twice)
    conflicts = [call for call in calls.values() if call.settles()]
    late = [(payer, one) for payer in payers for one in conflicts if one.key == payer.key and payer.begun < one.made]
    found.expect(not late, f"no call is saved after one of {len(conflicts)} later calls had its conflict", late[:3])
    denied = [payer for payer in payers if payer.outcome not in ("saved", "unknown-outcome")]
    found.expect(not denied, "no call that saved its payment was told otherwise", denied[:3])
    lost = [call for call in calls.values() if call.outcome == "saved" and call not in payers]
    found.expect(not lost, "each call that was told so is saved", lost[:3])
    found.control(bool(paid and conflicts), "some calls were saved, and some refused")


def check() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("--seconds", type=float, default=25)
    seconds = parser.parse_args().seconds
    found = Findings()
    with (
        scratch() as work,
        cluster("--peers", 2, "--transactors", 2, "--storage", 1) as running,
        Nodes(running) as nodes,
        application(compiled(PROGRAMS / "SharedKeys.java", work), "SharedKeys", running.folder) as java,
        ThreadPoolExecutor(LANES) as pool,
    ):
        java.hear()
        clients = Clients(running, java, work)
        direct = connect(clients.module, running, retry_for=180)
        names = [attribute("claim/number", "string", unique="identity"), attribute("claim/status", "string")]
        direct.transact([*names, attribute("claim/paid-by", "string", cardinality="many")])
        stop = threading.Event()

        def lane(number: int) -> None:
            while not stop.is_set():
                work_on(clients, direct, f"pay-{next(NUMBERS)}", with_command=number == 0)

        lanes, end = [pool.submit(lane, number) for number in range(LANES)], time.monotonic() + seconds
        try:
            while time.monotonic() < end:
                time.sleep(5)
                nodes.pause(peer := random.choice(["peer-1", "peer-2"]))
                time.sleep(1.5)
                nodes.resume(peer)
                time.sleep(3)
                for writer in [node["name"] for node in running.nodes("transactor") if node.get("active")]:
                    nodes.kill(writer)
                    nodes.start(writer)
        finally:
            stop.set()
        for each in lanes:
            each.result()
        for late in clients.proxy.late:
            late.join()
        judge(found, clients.calls, direct.db(sync=True).query(PAID))
    found.finish()


if __name__ == "__main__":
    run(check)
