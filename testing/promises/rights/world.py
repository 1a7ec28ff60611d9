"""The model of model.py, with what searches and rights need: texts by word, and each moment's policy."""

from bisect import bisect_right
from collections import defaultdict
from dataclasses import dataclass, replace
from typing import Any

from model import Model
from rights.search import is_rare, words
from support import Json

TEXTS = ("note/body", "claim/tags")
IN_CONDITIONS = ("claim/branch", "claim/adjuster", "party/login")
DECREES = ("db/setPolicy", "db/withhold", "db/release")


def is_decree(data: list[Any]) -> bool:
    """Whether a request changes rights. The load sends each such operation by itself."""
    return bool(data) and isinstance(data[0], list) and data[0][0] in DECREES


@dataclass(frozen=True)
class Regime:
    """The rules from transaction `since` on, and the entity, attribute and t of each withheld assertion."""

    since: int = 0
    rules: list[Json] | None = None
    withheld: frozenset[tuple[int, str, int]] = frozenset()


class World(Model):
    searched = (*Model.searched, "claim/loss")

    def __init__(self, log: list[Json]) -> None:
        super().__init__(log)
        self.regimes = [Regime()]
        self.turns: list[int] = []
        """The transactions that can have changed anybody's rights to an older entity."""
        self.held_by: dict[int, str] = {}
        self.texts: dict[tuple[int, str], list[tuple[str, int, bool]]] = defaultdict(list)
        self.by_word: dict[tuple[str, str], set[int]] = defaultdict(set)
        for t, facts in enumerate(self.facts):
            if any(a in IN_CONDITIONS and self.touched[e][0] < t for e, a, _, _ in facts):
                self.turns.append(t)
            for e, a, v, added in facts:
                if a in self.components:
                    self.held_by[v] = a
                elif a in TEXTS:
                    self.texts[e, a].append((v, t, added))
                    for word in filter(is_rare, words(v)):
                        self.by_word[a, word].add(e)
                        self.by_word[a, word[:-1] + "*"].add(e)
        self.days = sorted(v for a, v in self.ever if a == "claim/loss")

    def learn(self, decrees: dict[int, list[Any]]) -> None:
        """Takes the saved changes of rights as they were sent, so nothing rests on how they are stored."""
        for t, (name, *args) in sorted(decrees.items()):
            last = replace(self.regimes[-1], since=t)
            if name == "db/setPolicy":
                self.regimes.append(replace(last, rules=args[0]))
            else:
                change = last.withheld.union if name == "db/withhold" else last.withheld.difference
                self.regimes.append(replace(last, withheld=change({tuple(args)})))
        self.turns = sorted({*self.turns, *decrees})

    def regime(self, t: int) -> Regime:
        return self.regimes[bisect_right(self.regimes, t, key=lambda regime: regime.since) - 1]

    def asserted(self, e: int, a: str, text: str, t: int) -> int:
        """The last transaction, up to t, that asserted a text."""
        return max(at for v, at, added in self.texts[e, a] if added and v == text and at <= t)
