"""A few accounts and their holders, under constraints that come and go, and the verdicts that the manual gives."""

import random
from typing import Any

from model import Effect, Model
from support import attribute

COUNT = 6
ENABLE = [["db/enableConstraints"]]
LIMIT, NEEDS_BALANCE, NAMED = (
    (":account/balance", "db.attr/max", 900),
    (":account/holder", "db.attr/requires", "account/balance"),
    (":account/holder", "db.attr/targetHas", "holder/name"),
)


def founding() -> list[list[Any]]:
    schema = [attribute(f"{kind}/key", "string", unique="identity") for kind in ("account", "holder")]
    schema += [attribute("account/balance", "long"), attribute("account/holder", "ref")]
    return [
        ENABLE,
        [*schema, attribute("holder/name", "string")],
        [{f"{kind}/key": str(i)} for kind in ("account", "holder") for i in range(COUNT)],
        [["db/add", ":account/balance", "db.attr/min", 0]],
    ]


def change(rng: random.Random) -> list[Any]:
    account, holder = ([f"{kind}/key", str(rng.randrange(COUNT))] for kind in ("account", "holder"))
    return rng.choice([
        ["db/add", account, "account/balance", rng.randrange(-100, 1000)],
        ["db/add", account, "account/balance", rng.randrange(-100, 1000)],
        ["db/retract", account, "account/balance"],
        ["db/add", account, "account/holder", holder],
        ["db/retract", account, "account/holder"],
        ["db/add", holder, "holder/name", rng.randbytes(3).hex()],
        ["db/add", holder, "holder/name", rng.randbytes(3).hex()],
        ["db/retract", holder, "holder/name"],
    ])  # fmt: skip


def declaration(rng: random.Random) -> list[Any]:
    rule = rng.choice((LIMIT, NEEDS_BALANCE, NAMED))
    return ["db/add", *rule] if rng.random() < 0.8 else ["db/retract", *rule[:2]]


def is_constrained(data: list[Any]) -> bool:
    names = (op[2] for op in data if isinstance(op, list) and op[0] in ("db/add", "db/retract"))
    return any(name.startswith(("account/", "holder/", "db.attr/")) for name in names)


class Constrained(Effect):
    """Every constraint that is declared after a transaction must hold after it, for all present facts."""

    def __init__(self, model: Model, data: list[Any], t: int) -> None:
        super().__init__(model, data, t)
        self.breaches: set[tuple[str, Any]] = set()
        least, most, needs_balance, named = (
            self._after(self._entity(e), rule)
            for e, rule, _ in ((":account/balance", "db.attr/min", 0), LIMIT, NEEDS_BALANCE, NAMED)
        )
        for e in (model.lookup(["account/key", str(i)], t) or 0 for i in range(COUNT)):
            balance, holder = self._after(e, "account/balance"), self._after(e, "account/holder")
            if balance is not None and least is not None and balance < int(least):
                self.breaches.add(("db.attr/min", balance))
            if balance is not None and most is not None and balance > int(most):
                self.breaches.add(("db.attr/max", balance))
            if holder and needs_balance and balance is None:
                self.breaches.add(("db.attr/requires", holder))
            if holder and named and not self._after(holder, "holder/name"):
                self.breaches.add(("db.attr/targetHas", holder))
        self.conflicts |= {("check", value) for _, value in self.breaches}

    def _add(self, e: int, a: str, v: Any) -> None:
        """By docs/reference/formats.md, a bound is stored as a string."""
        super()._add(e, a, str(v) if a in ("db.attr/min", "db.attr/max") else v)

    def _after(self, e: int, a: str) -> Any:
        added = (v for *place, v, is_added in self.facts if place == [e, a] and is_added)
        kept = (v for v in self.model.values(e, a, self.t) if (e, a, v, False) not in self.facts)
        return next(added, next(kept, None))
