"""Which transactions a policy forbids, by "Writing" of docs/operating/rights.md."""

import itertools
from typing import Any

from model import Effect
from record import ADMIN, FORBIDDEN
from rights.reading import Rights, State, path_of
from rights.view import View
from rights.world import World
from support import Json

NOT_FOUND = -1


class GuardedEffect(Effect):
    """An effect whose conflicts include FORBIDDEN if the caller's rights stand in its way."""

    def __init__(self, world: World, data: list[Any], t: int, caller: str) -> None:
        self.world, self.before = world, Rights(State(world, t), caller)
        self.view = View(world, self.before)
        self.named: set[tuple[int, str]] = set()
        self.deleted: set[int] = set()
        self.unsaved_ids = itertools.count(NOT_FOUND - 1, -1)
        super().__init__(world, data, t)
        self.after = Rights(State(world, t, self.facts), caller)
        if self._touches_what_is_hidden() or self.before.is_limited and not self._keeps_to_limits():
            self.conflicts.add(FORBIDDEN)

    def _exists(self, e: int) -> bool:
        return e > 0 and self.world.touched[e][0] <= self.t

    # What the request names.

    def _entity(self, ref: Any) -> int:
        if isinstance(ref, list) and self.view.lookup(ref, self.t) is None:
            self.conflicts.add(("lookup", None))
            return NOT_FOUND
        return super()._entity(ref)

    def _new_or_upserted(self, entity: Json) -> int:
        for a in entity.keys() & self.world.unique.keys():
            if (holder := self.world.lookup([a, entity[a]], self.t)) and not self.before.reads(holder, a):
                self.conflicts.add(FORBIDDEN)
                return next(self.unsaved_ids)
        e = super()._new_or_upserted(entity)
        return next(self.unsaved_ids) if e == NOT_FOUND else e

    def _add(self, e: int, a: str, v: Any) -> None:
        self.named.add((e, a))
        super()._add(e, a, v)

    def _list(self, op: list[Any]) -> None:
        e = self._entity(op[1])
        if op[0] in ("db/add", "db/retract", "db/cas"):
            self.named.add((e, op[2]))
        if e == NOT_FOUND:
            return
        match op:
            case ["db/unchangedSince", _, since]:
                self._unchanged_since(e, since)
            case ["db/cas", _, a, _, _] if not self.before.reads(e, a):
                self.conflicts.add(FORBIDDEN)  # And no conflict, which would quote the value.
            case ["db/retractEntity", _]:
                self.deleted |= self.world.family(e, self.t)
                super()._list(op)
            case _:
                super()._list(op)

    def _unchanged_since(self, e: int, since: int) -> None:
        family, visible = self.world.family(e, self.t), self.view.family(e, self.t)
        times = {at for member in family for at in self.world.touched[member] if since < at <= self.t}
        seen = [at for at in times for fact in self.world.facts[at] if fact[0] in visible and self.view.shows(fact, at)]
        if times:
            self.conflicts.add(("changed", max(seen)) if seen else FORBIDDEN)

    # What binds every writer.

    def _touches_what_is_hidden(self) -> bool:
        rights, t = self.before, self.t
        if rights.caller == ADMIN:
            return False  # An admin may correct or delete a withheld value, and the load swaps none.
        if not all(rights.reads_anywhere(a) for _, a in self.named):
            return True  # Even if the entity is not found.
        named = [(e, a) for e, a in self.named if self._exists(e)]
        reached = [(e, a, v) for e, a, v, added in self.facts if not added and (e in self.deleted or v in self.deleted)]
        reached += [(e, a, v) for e, a in named for v in self.world.values(e, a, t)]
        return not all(rights.reads(e, a) for e, a in named) or not all(rights.sees(*fact, t) for fact in reached)

    # What binds a limited writer. The load's never change the schema or a transaction, and see every party.

    def _keeps_to_limits(self) -> bool:
        """Points 1, 3, 5 and 6."""
        if ("lookup", None) in self.conflicts:
            return True  # There are no facts to judge.
        return (
            all((self.before if self._exists(e) else self.after).writes(e, a) for e, a, _, _ in self.facts)
            and not any(added and a in self.world.components and self._exists(v) for _, a, v, added in self.facts)
            and not any(added and self._sets_part_apart(e, a) for e, a, _, added in self.facts)
            and all(map(self._keeps_rights, self._affected()))
        )

    def _sets_part_apart(self, e: int, a: str) -> bool:
        state = self.after.state
        starts_a_condition = any(path_of(rule)[:1] == [a] for rule in self.before.regime.rules or ())
        is_first = starts_a_condition and not self.world.values(e, a, self.t)
        return is_first and any(state.last_values(owner, a) for owner, _ in state.above(e))

    def _affected(self) -> set[int]:
        """The entities that it changes, those whose conditions lead through them, and all their parts."""
        changed = {e for e, _, _, _ in self.facts}
        changed = changed.union(*(self.world.ever.get(("claim/adjuster", e), ()) for e in changed))
        return {member for e in filter(self._exists, changed) for member in self.world.family(e, self.t)}

    def _keeps_rights(self, e: int) -> bool:
        if self.before.covering(e) == self.after.covering(e):
            return True
        had, has = (
            {(may.__name__, a) for may in (rights.reads, rights.writes) for a in self.world.attribute_id if may(e, a)}
            for rights in (self.before, self.after)
        )
        return has <= had if e in self.deleted else has == had
