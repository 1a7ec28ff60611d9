"""Faults of a whole zone. They need --zones."""

from lab import ZONES, Node

from faults.blocks import Blocks


class Zones(Blocks):
    def _any_zone(self) -> list[Node]:
        """The nodes of a zone, which is mostly the writer's."""
        zone_of = self.lab.zone_of
        zone = zone_of[self.lab.writer().host] if self.rng.random() < 0.6 else self.rng.choice(ZONES)
        self.lab.note("zone", zone=zone)
        return [node for node in self.lab.of() if zone_of[node.host] == zone]

    def kill_zone(self) -> None:
        with self.dead(*self._any_zone()):
            self.wait(10, 15)

    def pause_zone(self) -> None:
        with self.paused(*self._any_zone()):
            self.wait(10, 15)

    def cut_zone(self) -> None:
        with self.cut(self._any_zone(), self.lab.of()):
            self.wait(10, 15)

    def cut_zone_one_way(self) -> None:
        inside = self._any_zone()
        one, other = self.rng.sample([inside, [node for node in self.lab.of() if node not in inside]], 2)
        with self.cut(one, other, self.rng.choice(("one-way", "calls"))):
            self.wait(10, 15)

    def wipe_zone(self) -> None:
        nodes = self._any_zone()
        with self.dead(*nodes):
            for node in nodes:
                if node.role != "peer" and self.disk(node).exists():  # A peer's log of reads is evidence.
                    self.swap_disk(node, None)
            self.wait(8, 12)
