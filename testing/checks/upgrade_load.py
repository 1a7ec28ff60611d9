"""The clients of rolling_upgrade.py, their record, and its audit against the final log.

A write has a number, which is its key. It sets a claim's reserve to that number, and adds a note.
A read gives a t, and a claim's reserve and count of notes at that t. A read as of 0 is a synced one.
"""

import bisect
import itertools
import random
import subprocess
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import IO, Any, NamedTuple

from http_support import BROKEN, post
from varve import Peer

CLAIMS = [f"C-{i}" for i in range(5000)]
QUERY = """[:find [?reserve (count ?note)] :in $ ?number
 :where [?c :claim/number ?number] [?c :claim/reserve ?reserve] [?c :claim/notes ?note]]"""


class Away(Exception):
    """The peer is restarting, so the client must turn to another."""


class Failed(Exception):
    """The peer answered with this error code."""


class Write(NamedTuple):
    claim: str
    number: int
    t: int


class Read(NamedTuple):
    claim: str
    as_of: int
    acknowledged_t: int
    t: int
    reserve: int
    notes: int


def change(claim: str, number: int) -> dict[str, Any]:
    return {"claim/number": claim, "claim/reserve": number, "claim/notes": [{"note/body": f"Visit {number}"}]}


class HttpClient:
    def __init__(self, peer: Peer) -> None:
        self.peer = peer

    def call(self, kind: str, claim: str, number: int) -> list[int]:
        if kind == "write":
            return [self._post("transact", key=str(number), data=[change(claim, number)])["t"]]
        basis = {"asOf": number} if number else {"sync": True}
        if kind == "query":
            reply = self._post("query", query=QUERY, args=[claim], **basis)
            return [reply["t"], *reply["result"]]
        reply = self._post("pull", entity=["claim/number", claim], pattern="[*]", **basis)
        return [reply["t"], reply["result"]["claim/reserve"], len(reply["result"]["claim/notes"])]

    def _post(self, call: str, **body: Any) -> Any:
        reply = post(self.peer, call, **body)
        if reply.status != 200:
            raise Away if reply.status == BROKEN else Failed(reply.code)
        return reply.body


class AppClient:
    """Runs ClaimsApp.java, which takes one call at a time."""

    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.process: subprocess.Popen[str] | None = None

    def start(self, command: list[Any], log: IO[str]) -> None:
        process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True)
        assert process.stdout.readline() == "ready\n"
        self.process = process

    def stop(self) -> None:
        with self.lock:
            process, self.process = self.process, None
        if process:
            process.communicate(timeout=60)

    def call(self, kind: str, claim: str, number: int) -> list[int]:
        with self.lock:
            if not self.process:
                raise Away
            print(kind, claim, number, file=self.process.stdin, flush=True)
            words = self.process.stdout.readline().split()
        if words[0] == "error":
            raise Failed(words[1])
        return [int(word) for word in words]


class Load:
    def __init__(self, releases: dict[str, str], first_t: int) -> None:
        self.releases = releases
        self.first_t = self.acknowledged_t = first_t
        self.numbers = itertools.count(1)
        self.stopping = threading.Event()
        self.writes: list[Write] = []
        self.reads: list[Read] = []
        self.outcomes: list[tuple[str, str, str, str]] = []

    def run(self, clients: dict[str, Any], kind: str) -> None:
        """Calls until told to stop. A write is sent again, with its key, until it is acknowledged."""
        while not self.stopping.wait(0.05 if kind == "write" else 0.02):
            claim = CLAIMS[int(len(CLAIMS) * random.random() ** 3)]
            if kind == "write":
                number, end = next(self.numbers), time.monotonic() + 120
                while not (answer := self._call(clients, kind, claim, number)):
                    assert time.monotonic() < end, f"write {number} was never acknowledged"
                    time.sleep(0.05)
                self.writes.append(Write(claim, number, *answer))
                self.acknowledged_t = max(self.acknowledged_t, *answer)
            else:
                known = self.acknowledged_t
                as_of = random.choice((0, known, random.randint(self.first_t, known)))
                if answer := self._call(clients, kind, claim, as_of):
                    self.reads.append(Read(claim, as_of, known, *answer))

    def _call(self, clients: dict[str, Any], kind: str, claim: str, number: int) -> list[int] | None:
        name = random.choice(list(clients))
        answer, outcome = None, "ok"
        try:
            answer = clients[name].call(kind, claim, number)
        except Away:
            return None
        except Failed as error:
            outcome = str(error)
        self.outcomes.append((name.split("-")[0], self.releases[name], kind, outcome))
        return answer


def audit(log: list[Any], writes: list[Write], reads: list[Read]) -> Iterator[str]:
    """Names whatever the clients were told that the log does not bear out."""
    if [transaction["t"] for transaction in log] != list(range(1, len(log) + 1)):
        yield "the log has a gap"
    facts = [fact for transaction in log for fact in transaction["facts"] if fact["added"]]
    names = {fact["e"]: fact["v"] for fact in facts if fact["a"] == "claim/number"}
    reserves: dict[str, list[tuple[int, int]]] = defaultdict(list)
    for fact in facts:
        if fact["a"] == "claim/reserve":
            reserves[names[fact["e"]]].append((fact["t"], fact["v"]))
    notes = Counter(fact["v"] for fact in facts if fact["a"] == "note/body")
    for write in writes:
        if (write.t, write.number) not in reserves[write.claim] or notes[f"Visit {write.number}"] != 1:
            yield f"not saved exactly once: {write}"
    for read in reads:
        changes = reserves[read.claim]
        count = bisect.bisect(changes, read.t, key=lambda change: change[0])
        if read.t > len(log) or (read.t != read.as_of if read.as_of else read.t < read.acknowledged_t):
            yield f"wrong basis: {read}"
        if (read.reserve, read.notes) != (changes[count - 1][1], count):
            yield f"wrong answer: {read}"
