"""Damage to the files that relays and the running writer keep, all of which can be made again."""

from faults.blocks import Blocks

WRITERS_FILES = ("present", "families/*", "filters/*")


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
