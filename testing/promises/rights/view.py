"""The model as one caller sees it, with the answers to the queries of claims.py."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from datetime import date, datetime
from decimal import Decimal
from typing import Any
from zoneinfo import ZoneInfo

from model import TX_BASE, Fact, Model
from rights.claims import QUERY_NAMES
from rights.reading import Rights
from rights.search import is_rare, matches, words
from rights.world import World
from support import Json


def _local(instant: str, zone: str) -> date:
    return datetime.fromisoformat(instant).astimezone(ZoneInfo(zone)).date()


class View(Model):
    """It shares the world's tables. A hidden fact reads as absent, and with no rights nothing is hidden."""

    def __init__(self, world: World, rights: Rights | None, since: int = 0, is_history: bool = False) -> None:
        """Only searches heed `since` and `is_history`."""
        vars(self).update(vars(world))
        self.world, self.rights, self.since, self.is_history = world, rights, since, is_history

    def shows(self, fact: Fact, at: int) -> bool:
        return not self.rights or self.rights.sees(*fact[:3], at)

    def _reads(self, e: int, a: str) -> bool:
        return not self.rights or self.rights.reads(e, a)

    def values(self, e: int, a: str, t: int) -> tuple[Any, ...]:
        return tuple(v for v in super().values(e, a, t) if self.shows((e, a, v, True), t))

    def provenance(self, at: int) -> Json:
        fields = ("user", "db/txUser"), ("reason", "db/txReason")
        return self.about[at] | {field: None for field, a in fields if not self._reads(TX_BASE + at, a)}

    def subject(self, ref: list[Any], t: int) -> int | None:
        """The value's holder, or else its last. The load gives a claim's number to one entity only."""
        a, v = ref
        return next((e for e in self.ever.get((a, v), ()) if self.touched[e][0] <= t and self._reads(e, a)), None)

    def family(self, e: int, t: int) -> set[int]:
        parts = {part for since, part in self.ever_parts.get(e, ()) if since <= t}
        return {e}.union(*(self.family(part, t) for part in parts if self._reads(e, self.world.held_by[part])))

    def query(self, text: str, args: list[Any], t: int) -> list[list[Any]]:
        if text not in QUERY_NAMES:
            return super().query(text, args, t)
        return sorted(map(list, set(map(tuple, self._answer(QUERY_NAMES[text], args, t)))))

    def _search(self, a: str, search: str, t: int) -> Iterator[tuple[int, str, int]]:
        for e in self.world.by_word.get((a, next(filter(is_rare, words(search)))), ()):
            if self.is_history:
                dated = [(v, at) for v, at, added in self.world.texts[e, a] if self.shows((e, a, v, added), at)]
            else:
                dated = [(v, self.world.asserted(e, a, v, t)) for v in self.values(e, a, t)]
            yield from ((e, v, at) for v, at in dated if self.since < at <= t and matches(search, v))

    def _answer(self, name: str, args: list[Any], t: int) -> Iterable[Sequence[Any]]:
        match name:
            case "notes" | "tags":
                return self._search("note/body" if name == "notes" else "claim/tags", args[0], t)
            case "open":
                notes = [e for e, _, _ in self._search("note/body", args[0], t)]
                claims = [self.parent[e] for e in notes if e in self.values(self.parent[e], "claim/notes", t)]
                rows = self.rows(claims, ("claim/number", "claim/status"), t)
                return [[number] for number, status in rows if status == "status/open"]
            case "within":
                claim = self.lookup(["claim/number", args[0]], t) or 0
                rows = self.rows(self.values(claim, "claim/notes", t), ("note/key", "note/body"), t)
                return [[key] for key, body in rows if matches(args[1], body)]
            case "days":
                start, end = (bisect_left(self.world.days, day) for day in args)
                claims = [e for day in self.world.days[start:end] for e in self.holders("claim/loss", day, t)]
                return self.rows(claims, ("claim/loss", "claim/number"), t)
        return self._report(name, self.holders("claim/adjuster", self.lookup(args[-1], t), t), args, t)

    def _report(self, name: str, claims: list[int], args: list[Any], t: int) -> Iterable[Sequence[Any]]:
        """The queries about one adjuster's claims."""
        match name:
            case "reported":
                rows = self.rows(claims, ("claim/number", "claim/reportedAt"), t)
                return [(n, _local(at, "America/New_York").year, str(_local(at, "Europe/London"))) for n, at in rows]
            case "quarters":
                reserves = defaultdict(list)
                for day, reserve in self.rows(claims, ("claim/loss", "claim/reserve"), t):
                    reserves[(date.fromisoformat(day).month + 2) // 3].append(Decimal(reserve))
                return [(quarter, str(sum(its)), len(its)) for quarter, its in reserves.items()]
            case "lacking":
                claims = [e for e in claims if not self.values(e, "claim/medical", t)]
                return [(self.one(e, "claim/number", t), self.one(e, "claim/reserve", t) or "n/a") for e in claims]
            case "rescored":
                then = args[0]["asOf"]
                scores = ((e, self.one(e, "claim/score", then), self.one(e, "claim/score", t)) for e in claims)
                return [(self.one(e, "claim/number", t), was, now) for e, was, now in scores if was not in (None, now)]
        raise ValueError(f"the model does not know {name}")
