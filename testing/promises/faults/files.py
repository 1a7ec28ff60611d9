"""Damage to the files that relays and the running writer keep, all of which can be made again."""

import contextlib
import os
import re
from pathlib import Path

from faults.blocks import Blocks

WRITERS_FILES = ("present", "families/*", "filters/*")
SPOTS, TRIES = 40, 20_000


def _written_spans(fd: int) -> list[range]:
    spans: list[range] = []
    with contextlib.suppress(OSError):  # That is how the end of the data shows.
        while True:
            start = os.lseek(fd, spans[-1].stop if spans else 0, os.SEEK_DATA)
            spans.append(range(start, os.lseek(fd, start, os.SEEK_HOLE)))
    return spans


class Files(Blocks):
    def spoil_relay_files(self) -> None:
        relay = self.any("relay")
        self.flip(relay, "segment-cache/*", 30)
        self.wait(2, 3)
        with self.dead(relay) if self.rng.random() < 0.5 else self.stopped(relay):
            self.flip(relay, "families", 1)
            self.flip(relay, "segment-cache/*", 30)
        self.wait(3, 5)

    def spoil_running_writer_files(self) -> None:
        writer = self.lab.writer()
        for pattern in WRITERS_FILES:
            self.flip(writer, pattern, 4)
        self.wait(2, 4)
        with self.dead(writer) if self.rng.random() < 0.5 else self.stopped(writer):
            for pattern in self.rng.sample(WRITERS_FILES, 2):
                self.flip(writer, pattern, 4)
        self.wait(4, 6)
        self.command("handover", "--force", writer.name)
        self.wait(2, 3)

    def spoil_shared_file(self) -> None:
        """Damages the file in the lab's own /dev/shm that a relay shares with the peers on its host."""
        relay = self.any("relay")
        with self.lab.lock:
            maps = Path(f"/proc/{relay.process.pid}/maps").read_text() if relay.process else ""
        for path in sorted(set(re.findall(r"/dev/shm/varve\S+$", maps, re.M))):
            how = self.rng.choice(("flip", "flip", "zero", "truncate"))
            with contextlib.suppress(FileNotFoundError), open(path, "r+b", buffering=0) as file:
                if spans := _written_spans(file.fileno()):
                    self.lab.note("spoil shared file", node=relay.name, how=how)
                    self._damage(file.fileno(), spans, how)
        self.wait(5, 8)

    def _damage(self, fd: int, spans: list[range], how: str) -> None:
        if how == "truncate":
            os.ftruncate(fd, self.rng.choice((0, spans[-1].start)))
            return
        places = ((self.rng.choice(span), span.stop) for span in self.rng.choices(spans, k=TRIES))
        used = [(at, end, byte[0]) for at, end in places if any(byte := os.pread(fd, 1, at))]
        for at, end, value in used[:SPOTS]:
            os.pwrite(fd, bytes([value ^ 0x55]) if how == "flip" else bytes(min(512, end - at)), at)
