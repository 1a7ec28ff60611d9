"""A client of workload.py that also asks in SQL, and writes under constraints."""

from pathlib import Path
from typing import Any

import workload
from record import Call, Recorder, is_embedded
from sql import accounts, questions
from sql.wire import SqlRecorder
from support import Json

MOST_CONNECTIONS = 12
"""Of each client to each peer, which by docs/guide/sql-clients.md allows a caller 50."""


class Auditor(workload.Client):
    def __init__(self, index: int, seed: int, shared: workload.Shared, recorder: Recorder) -> None:
        super().__init__(index, seed, shared, recorder)
        self.sql = SqlRecorder(recorder.access, Path(recorder.file.name).with_stem(f"calls-{index}-sql"))

    def recorder_of(self, call: str) -> Recorder:
        return self.sql if call == "sql" else self.recorder

    async def send(self, peer: str, call: str, body: Json, **tags: Any) -> Call:
        """Apps serve no SQL."""
        return await super().send("peer-1" if call == "sql" and is_embedded(peer) else peer, call, body, **tags)

    async def ask(self, peer: str, call: str, body: Json, **tags: Any) -> None:
        if call == "sql":
            peer = self.rng.choice(workload.SCANNERS) if body["name"] == "book" else self.peer(http=True)
            if self.sql.busy[peer] >= MOST_CONNECTIONS:
                return
        await super().ask(peer, call, body, **tags)

    def question(self) -> tuple[str, Json]:
        if self.rng.random() < 0.7:
            return super().question()
        basis, past = {key: value for key, value in self.basis().items() if key != "sync"}, self.past_t()
        name, args = self.rng.choices([
            ("worklist", [self.author.adjuster()[1], self.rng.choice(workload.STATUSES)]),
            ("paid", [self.claim()]),
            ("versions", [self.claim()]),
            ("then and now", [past, self.claim()]),
            ("book", []),
        ], (20, 30, 30, 19, 1))[0]  # fmt: skip
        return "sql", questions.question(name, args) | ({"minT": past} if name == "then and now" else basis)

    async def write(self) -> None:
        roll = self.rng.random()
        if roll < 0.01:
            await self.commit(self.keyed([accounts.declaration(self.rng)]), http=True)
        elif roll < 0.25:
            await self.commit(self.keyed([accounts.change(self.rng)]))
        else:
            await super().write()

    async def run(self, rate: float) -> None:
        try:
            await super().run(rate)
        finally:
            await self.sql.close()
