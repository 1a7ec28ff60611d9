"""Tempts the cluster to save a swap that it has already refused."""

import asyncio
import random
import time

from record import Call, Recorder, Stream
from support import Json, Stuck

INSIST_S = 150
LONG_TIMEOUT_MS = 40_000


class Temptation:
    """One register, and one keyed swap of it from 1 to 2.

    In order: prepare; send, hold or pipeline a first attempt; refuse; and then settle.
    """

    def __init__(self, recorder: Recorder, rng: random.Random, name: str, peers: list[str]) -> None:
        self.recorder, self.rng, self.name, self.peers = recorder, rng, name, peers
        cas = ["db/cas", ["register/key", name], "register/value", 1, 2]
        self.swap = {"key": name, "data": [cas]}
        self.arrives = asyncio.Event()
        self.attempts: list[asyncio.Task[Call]] = []
        self.streams: list[Stream] = []
        self.puts = 0

    async def insist(self, body: Json, **tags: bool) -> Call:
        deadline = time.monotonic() + INSIST_S
        while True:
            made = await self.recorder.send(self.rng.choice(self.peers), "transact", body, **tags)
            if made.status in (200, 409):
                return made
            if time.monotonic() > deadline:
                raise Stuck(f"{body['key']} still gives {made.code}: {made.reply}")
            await asyncio.sleep(0.2)

    async def put(self, value: int) -> Call:
        self.puts += 1
        data = [{"register/key": self.name, "register/value": value}]
        return await self.insist({"key": f"{self.name}-put-{self.puts}", "data": data})

    async def prepare(self) -> None:
        self.t = (await self.put(1)).reply["t"]

    def send(self, peer: str, timeout_ms: int) -> None:
        """For a peer that cannot pass the swap on, since it is paused or cut off."""
        tags = {"late": "peer", "timeout_ms": timeout_ms}
        self.attempts.append(self.recorder.begin(peer, "transact", self.swap, **tags))

    async def _open(self, peer: str, fresh: bool) -> Stream | None:
        try:
            self.streams.append(await self.recorder.connect(peer, fresh))
        except OSError:
            return None
        return self.streams[-1]

    async def hold(self, peer: str) -> None:
        """Sends the swap on a connection whose bytes stay in the network until it is settled."""
        if stream := await self._open(peer, fresh=self.rng.random() < 0.5):
            self.attempts.append(self.recorder.begin(peer, "transact", self.swap, stream, self.arrives, late="net"))

    async def pipeline(self, peer: str) -> None:
        """Sends the swap at once, but behind a read that waits out its time limit, and another."""
        if stream := await self._open(peer, fresh=True):
            read = {"entity": ["register/key", self.name], "pattern": ["*"]}
            before = None
            for call, body in (
                ("pull", read | {"minT": 10**9}),
                ("pull", read),
                ("transact", self.swap),
            ):
                before = self.recorder.begin(peer, call, body, stream, None, before, late="pipeline")
                self.attempts.append(before)
                await asyncio.sleep(0.1)

    async def refuse(self) -> bool:
        """Gets a conflict for the swap, and then makes it possible again."""
        await self.put(3)
        refused = (await self.insist(self.swap, retry=True)).status == 409
        await self.put(1)
        return refused

    async def settle(self, anew: bool) -> None:
        """Lets what was held up arrive. A refused key must still be usable afterwards."""
        self.arrives.set()
        await asyncio.gather(*self.attempts)
        for _, writer in self.streams:
            writer.transport.abort()
        if anew:
            await self.put(1)
            await self.insist(self.swap, anew=True)
