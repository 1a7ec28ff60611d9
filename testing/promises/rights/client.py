"""A client of workload.py that calls as several people, changes their rights, searches, and lets peers idle."""

import asyncio
import itertools
import random
import time
from collections import deque
from collections.abc import Iterator
from typing import Any

import workload
from record import Call, Recorder, is_embedded
from rights import claims, policies
from rights.claims import QUERIES, day
from rights.search import is_rare, words
from support import Json

NEVER_IDLE = ("peer-3", "peer-4", "app-2")
FIRST_T = len(workload.founding()) + 1
"""No earlier basis has this load's attributes."""


def _turns(rng: random.Random, at: float) -> Iterator[tuple[float, bool]]:
    """Until when a peer is called, until when it is then left idle, and so on."""
    while True:
        yield (at := at + rng.uniform(0.2, 6)), True
        yield (at := at + rng.choices((0.3, 0.7, 1.5, 3, 6, 12, 36), (6, 6, 6, 4, 3, 2, 1))[0]), False


class Caller(workload.Client):
    author: claims.Author

    def __init__(self, index: int, seed: int, shared: workload.Shared, recorder: Recorder) -> None:
        super().__init__(index, seed, shared, recorder)
        self.author = claims.Author(self.rng)
        self.texts: deque[str] = deque(maxlen=300)
        self.found_notes: deque[list[Any]] = deque(maxlen=20)
        self.withheld: dict[tuple[int, int], str] = {}
        # Every client draws the same turns, so that they all leave a peer alone together.
        self.turns = {peer: _turns(random.Random(f"{seed}/{peer}"), time.monotonic()) for peer in self.held}
        self.turn = {peer: next(turns) for peer, turns in self.turns.items()}

    def is_free(self, peer: str) -> bool:
        while self.turn[peer][0] < time.monotonic():
            self.turn[peer] = next(self.turns[peer])
        return super().is_free(peer) and (peer in NEVER_IDLE or self.turn[peer][1])

    async def send(self, peer: str, call: str, body: Json, **tags: Any) -> Call:
        """A write whose user has a token is always sent with it, and a cursor stays with its caller."""
        if body.get("user") in policies.WRITERS:
            tags["who"] = body["user"]
        if "who" in tags and is_embedded(peer):
            peer = self.peer(http=True)
        elif "who" not in tags and "cursor" in body:
            peer = self.rng.choice(list(filter(is_embedded, self.held)))
        return await super().send(peer, call, body, **tags)

    def claim(self) -> str:
        return super().claim() if self.rng.random() < 0.6 else f"L-{self.author.skewed(claims.LOADED)}"

    # Writes.

    def keyed(self, data: list[Any]) -> Json:
        """Half of the changes to claims and parties are a limited writer's, and a tenth of the new claims."""
        op, body = data[-1], super().keyed(data)
        if isinstance(op, dict):
            self.texts.extend(note["note/body"] for note in op.get("claim/notes", []) + op.get("claim/medical", []))
            is_everyday = "db/ident" not in op and self.rng.random() < (0.2 if "claim/number" in op else 1)
        else:
            is_everyday = isinstance(op[1], list) and op[0] != "db/setPolicy" and op[1][0] != "register/key"
        if is_everyday and self.rng.random() < 0.5:
            body["user"] = self.rng.choice(policies.WRITERS)
        return body

    def _decrees(self) -> Iterator[list[Any]]:
        """What an admin does in each half second: sets policies, withholds, releases, and rebuilds indexes."""
        rng = self.rng
        for rules in itertools.cycle((policies.USUAL, policies.NARROW, policies.OPEN, policies.NARROW, policies.USUAL)):
            yield ["db/setPolicy", rules]
            for _ in range(12):
                if self.withheld and rng.random() < 0.3:
                    e, t = rng.choice(list(self.withheld))
                    self.texts.append(self.withheld.pop((e, t)))
                    yield ["db/release", e, "note/body", t]
                elif self.found_notes:
                    e, text, t = self.found_notes.pop()
                    self.withheld[e, t] = text
                    yield ["db/withhold", e, "note/body", t]
            index = rng.choice(claims.INDEXES)
            yield from (["db/add", *index, is_on] for is_on in (False, True))

    async def govern(self) -> None:
        await asyncio.sleep(2)
        for op in self._decrees():
            body, status = self.keyed([op]), 0
            while status not in (200, 400, 403, 409):
                await asyncio.sleep(0.5)
                if self.shared.stop.is_set():
                    return
                if not self.shared.lull.is_set():
                    status = (await self.commit(body, http=True)).status

    # Reads.

    def past_t(self) -> int:
        return max(FIRST_T, super().past_t())

    def search(self) -> str:
        """A word, a prefix, two words or a phrase, mostly of a text that is new or withheld."""
        rng = self.rng
        texts = rng.choice((self.texts, self.texts, list(self.withheld.values()), []))
        have = words(rng.choice(texts)) if texts else ()
        if not (rare := [i for i, word in enumerate(have) if is_rare(word)]):
            return self.author.word()
        i = rng.choice(rare)
        two, phrase = f"{have[i]} {rng.choice((*have, 'ZOË', 'wat*'))}", " ".join(have[max(0, i - 1) : i + 1])
        return rng.choices((have[i], have[i][:-1] + "*", two, f'"{phrase}"'), (5, 1, 2, 2))[0]

    def question(self) -> tuple[str, Json]:
        rng, first = self.rng, self.rng.randrange(claims.DAYS)
        if rng.random() < 0.55:
            return super().question()
        choices: list[tuple[int, str, list[Any]]] = [
            (12, "notes", [self.search()]),
            (3, "tags", [self.author.word()[:-1] + "*"]),
            (4, "open", [self.search()]),
            (4, "within", [self.claim(), rng.choice(claims.COMMON_WORDS)]),
            (5, "days", [day(first), day(first + rng.randint(1, 12))]),
            *((2, name, [self.author.adjuster()]) for name in ("reported", "quarters", "lacking")),
        ]
        _, name, args = rng.choices(choices, [weight for weight, _, _ in choices])[0]
        return "query", {"query": QUERIES[name], "args": args} | self.basis()

    def _question_for_http(self) -> Json:
        """A query of a history, or of two moments. App takes no such options."""
        then = self.past_t()
        if self.rng.random() < 0.25:
            return {"query": QUERIES["rescored"], "args": [{"asOf": then}, self.author.adjuster()]}
        views: list[Json] = [{"history": True}, {"since": then}, {"history": True, "since": then}]
        return {"query": QUERIES["notes"], "args": [self.search()]} | self.rng.choice(views)

    async def ask(self, peer: str, call: str, body: Json, **tags: Any) -> None:
        if not is_embedded(peer):
            tags["who"] = self.rng.choice(list(policies.GROUPS))
        await super().ask(peer, call, body, **tags)

    async def read(self) -> None:
        if self.rng.random() > 0.1:
            return await super().read()
        peer, body = self.peer(http=True), self._question_for_http() | self.basis()
        made = await self.send(peer, "query", body, known=self.held[peer], who=self.rng.choice(list(policies.GROUPS)))
        if made.status == 200 and body["query"] == QUERIES["notes"] and "history" not in body:
            self.found_notes.extend(made.reply["result"][-1:])

    async def run(self, rate: float) -> None:
        if self.index == 0:
            self.spawn(self.govern())
        await super().run(rate)
