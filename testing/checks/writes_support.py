"""What the checks of the write path share: their functions, and a writer that runs beside a step."""

import contextlib
import os
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from host_support import jar, jdk, scratch
from http_support import post
from varve import Peer, give_up

SERVICES = {
    "TxFunction": ("Raise", "Past", "Open", "Free", "Count", "Mark"),
    "AttributePredicate": ("Costly",),
    "EntityPredicate": ("Review",),
}


@contextlib.contextmanager
def write_rules() -> Iterator[None]:
    """Puts java/WriteRules.java on the class path of the clusters that start meanwhile."""
    with scratch() as folder:
        source = Path(__file__).resolve().parent / "java/WriteRules.java"
        line = [jdk() / "bin/javac", "-proc:none", "-cp", jar(), "-d", folder, source]
        done = subprocess.run(line, capture_output=True, text=True)
        if done.returncode:
            give_up(f"{source.name} does not compile: {done.stderr[-300:]}")
        (folder / "META-INF/services").mkdir(parents=True)
        for kind, names in SERVICES.items():
            listed = "".join(f"WriteRules${name}\n" for name in names)
            (folder / f"META-INF/services/dev.varve.tx.{kind}").write_text(listed)
        os.environ["VARVE_CLASSPATH"] = str(folder)
        yield


class Other:
    """Another client, who sends one small write after another while the block runs."""

    def __init__(self, peer: Peer, data: Callable[[int], list[Any]], pause_s: float = 0.02) -> None:
        self.peer, self.data, self.pause_s = peer, data, pause_s
        self.waits: list[float] = []
        self.failed: Counter[str | None] = Counter()
        self.done = threading.Event()
        self.thread = threading.Thread(target=self._run)

    def __enter__(self) -> "Other":
        self.thread.start()
        time.sleep(0.3)
        return self

    def __exit__(self, *_: object) -> None:
        time.sleep(0.2)
        self.done.set()
        self.thread.join()

    def _run(self) -> None:
        for n in range(100_000):
            if self.done.wait(self.pause_s):
                return
            start = time.monotonic()
            reply = post(self.peer, "transact", data=self.data(n), timeoutMs=60_000)
            self.waits.append(time.monotonic() - start)
            if reply.status != 200:
                self.failed[reply.code] += 1

    @property
    def longest(self) -> float:
        return max(self.waits)

    def __str__(self) -> str:
        return f"{len(self.waits)} other writes, the longest {self.longest:.2f} s, failed {dict(self.failed)}"


def timed(peer: Peer, data: list[Any], limit_s: float = 120) -> tuple[Any, float]:
    start = time.monotonic()
    reply = post(peer, "transact", data=data, timeoutMs=int(limit_s * 1000))
    return reply, time.monotonic() - start
