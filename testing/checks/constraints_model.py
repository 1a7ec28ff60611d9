"""Declared constraints as docs/guide/data-model.md states them, and random transactions to try them with.

A state is a set of facts. A declaration is a fact too, whose entity is an attribute's ident. Nothing here is
incremental: every verdict looks at the whole state.
"""

from dataclasses import dataclass, field
from decimal import Decimal
from random import Random
from typing import Any

from varve import attribute

Fact = tuple[Any, str, Any]
MIN, MAX, ONE_OF, REQUIRES, TARGET_HAS = (f"db.attr/{r}" for r in ("min", "max", "oneOf", "requires", "targetHas"))
SAVED, FORBIDDEN, CONTRADICTION = "saved", "forbidden", "contradiction"
# Each attribute's type, whether it has many values, and the values that are drawn for it.
ATTRIBUTES: dict[str, tuple[str, bool, list[Any]]] = {
    "amount": ("bigdec", False, [Decimal(v) for v in ("-0.01", "0", "0.00", "1.5", "1.50", "1.51", "1E+3")]),
    "scores": ("long", True, [-(2**63), -1, 0, 7, 2**53, 2**53 + 1]),
    "rate": ("double", False, [-1.5, 0.0, 0.1, 1e300]),
    "day": ("date", False, ["0001-01-01", "1969-12-31", "2024-02-29", "2024-03-01"]),
    "at": ("instant", False, ["1969-12-31T23:59:59.999999Z", "2024-03-01T00:00:00.000Z", "2025-01-01T00:00:00.001Z"]),
    "status": ("keyword", False, ["status/open", "status/closed", "open"]),
    "names": ("string", True, ["", "a", "A", "é"]),
    "secret": ("string", False, ["hush-1", "hush-2"]),
    "owner": ("ref", False, []),
    "links": ("ref", True, []),
    "parts": ("ref", True, []),
    "region": ("string", False, ["north", "south"]),
}
ORDERED = ["amount", "scores", "rate", "day", "at"]
REFS = ["owner", "links", "parts"]


def short(ident: str) -> str:
    return ident.split("/")[1]


def is_ref(a: str) -> bool:
    return short(a) in REFS


def is_many(a: str) -> bool:
    return a in (REQUIRES, TARGET_HAS) or (short(a) in ATTRIBUTES and ATTRIBUTES[short(a)][1])


def schema(space: str) -> list[dict[str, Any]]:
    return [
        attribute(f"{space}/{name}", kind, cardinality="many" if many else "one")
        | ({"db/isComponent": True} if name == "parts" else {})
        for name, (kind, many, _) in ATTRIBUTES.items()
    ]


@dataclass(frozen=True)
class State:
    facts: frozenset[Fact] = frozenset()
    withheld: frozenset[Fact] = frozenset()
    # The attributes of which a value has been withheld, whether or not it still holds.
    guarded: frozenset[str] = frozenset()

    def of(self, e: Any, a: str) -> set[Fact]:
        return {f for f in self.facts if f[0] == e and f[1] == a}

    def entities(self) -> list[int]:
        return sorted({e for e, _, _ in self.facts if isinstance(e, int)})

    def declared(self, *rules: str) -> list[Fact]:
        return sorted(((e[1:], rule, v) for e, rule, v in self.facts if rule in rules), key=str)

    def reach(self, e: int, facts: set[Fact]) -> set[Fact]:
        """Those of some facts that db/retractEntity covers."""
        gone = {e}
        while more := {v for x, a, v in self.facts if x in gone and short(a) == "parts"} - gone:
            gone |= more
        return {f for f in facts if f[0] in gone or (is_ref(f[1]) and f[2] in gone)}

    def clerk_reads(self, e: Any, a: str) -> bool:
        return short(a) != "secret" and bool(self.facts & {(e, a.split("/")[0] + "/region", "north")})

    def clerk_sees(self, fact: Fact) -> bool:
        return self.clerk_reads(*fact[:2]) and fact not in self.withheld


@dataclass
class Change:
    """What operations ask for, each judged on the state before them all."""

    before: State
    asserted: set[Fact] = field(default_factory=set)
    retracted: set[Fact] = field(default_factory=set)
    withheld: set[Fact] = field(default_factory=set)

    @staticmethod
    def of(before: State, ops: list[tuple[Any, ...]]) -> "Change":
        change = Change(before)
        # Deletions come last, since they contradict any assertion that they cover.
        for op, e, *rest in sorted(ops, key=lambda op: op[0] == "db/retractEntity"):
            if op == "db/add":
                change.asserted.add((e, *rest))
                change.retracted |= set() if is_many(rest[0]) else before.of(e, rest[0]) - {(e, *rest)}
            elif op == "db/retract":
                change.retracted |= before.of(e, rest[0]) if len(rest) == 1 else {(e, *rest)}
            elif op == "db/retractEntity":
                change.retracted |= before.reach(e, before.facts | change.asserted)
            else:
                change.withheld.add((e, rest[0], rest[2]))
        return change

    def after(self) -> State:
        facts = (self.before.facts - self.retracted) | self.asserted
        guarded = self.before.guarded | {a for _, a, _ in self.withheld}
        return State(facts, (self.before.withheld | self.withheld) & facts, guarded)

    def involves_withheld(self) -> bool:
        """Whether it changes an attribute that has a withheld value, or declares a constraint on one that had."""
        if {fact[:2] for fact in self.asserted | self.retracted} & {fact[:2] for fact in self.before.withheld}:
            return True
        declared = [(e[1:], v) for e, a, v in self.asserted if a.startswith("db.attr/")]
        return any(name in self.before.guarded for names in declared for name in names)


def needs(state: State) -> list[tuple[str, Fact, Any, str]]:
    """Each rule, fact that it binds, and the entity and attribute that this fact needs."""
    return [
        (rule, fact, fact[0] if rule == REQUIRES else fact[2], needed)
        for a, rule, needed in state.declared(REQUIRES, TARGET_HAS)
        for fact in state.facts
        if fact[1] == a
    ]


def breaches(state: State) -> list[tuple[str, Fact]]:
    keeps = {MIN: lambda v, least: v >= least, MAX: lambda v, most: v <= most, ONE_OF: lambda v, some: v in some}
    held = {fact[:2] for fact in state.facts}
    return [
        (rule, fact)
        for a, rule, bound in state.declared(*keeps)
        for fact in state.facts
        if fact[1] == a and not keeps[rule](fact[2], bound)
    ] + [(rule, fact) for rule, fact, e, needed in needs(state) if (e, needed) not in held]


def admin_verdicts(change: Change) -> set[str]:
    """The answers that the manual allows. Where several rules are broken, it does not say which is named."""
    censored = {FORBIDDEN} if change.involves_withheld() else set()
    if change.asserted & change.retracted:
        return {CONTRADICTION} | censored
    broken = {rule for rule, _ in breaches(change.after())}
    # An admin does not see what is withheld, so a needed value does not count if it is.
    verdicts = broken | unseen_needs(change, lambda e, a: True, lambda fact: fact not in change.before.withheld)
    return verdicts | censored if verdicts else {SAVED}


def unseen_needs(change: Change, reads: Any, sees: Any) -> set[str]:
    before, after, verdicts = change.before, change.after(), set()
    added, removed = change.asserted - before.facts, {fact[:2] for fact in change.retracted & before.facts}
    everything = needs(after)
    for rule, fact, e, needed in everything:
        asked = (e, needed) in removed or (fact in added and (rule == TARGET_HAS or fact[:2] not in removed))
        values = after.of(e, needed)
        if not asked or any(value in change.asserted or sees(value) for value in values):
            continue
        needers = [other for r, other, *same in everything if same == [e, needed] and r == rule]
        unreadable = isinstance(e, int) and not reads(e, needed)
        hidden = unreadable or values or not any(other in change.asserted or sees(other) for other in needers)
        verdicts.add(FORBIDDEN if hidden else rule)
    return verdicts


def clerk_verdicts(change: Change, ops: list[tuple[Any, ...]]) -> set[str]:
    """A clerk writes all but `secret`, in the north. No rule writes `secret`, so a ref may lead to any who has it."""
    before, after = change.before, change.after()
    named = [(e, rest[0]) for _, e, *rest in ops if rest]
    targets = [v for _, a, v in change.asserted - before.facts if is_ref(a) and isinstance(v, int)]
    allowed = (
        all((before if isinstance(e, int) else after).clerk_reads(e, a) for e, a in named)
        and not {fact[:2] for fact in before.withheld} & set(named)
        and all(before.clerk_sees(fact) for fact in change.retracted & before.facts)
        and all(
            any(f[0] == v and (before.clerk_sees(f) or short(f[1]) == "secret") for f in before.facts) for v in targets
        )
    )
    if change.asserted & change.retracted:
        return {CONTRADICTION} | (set() if allowed else {FORBIDDEN})
    values = {rule for rule, _ in breaches(after) if rule in (MIN, MAX, ONE_OF)}
    verdicts = values | unseen_needs(change, before.clerk_reads, before.clerk_sees)
    return (verdicts or {SAVED}) if allowed else values | {FORBIDDEN}


class Draws:
    """Draws transactions for a state. Under a policy there are no components, and an entity keeps its region."""

    def __init__(self, seed: object, space: str, policy: bool = False, creates: bool = True) -> None:
        self.random, self.space, self.policy, self.creates = Random(str(seed)), space, policy, creates
        self.names = [name for name in ATTRIBUTES if not (policy and name in ("parts", "region"))]

    def attribute(self, among: Any = ATTRIBUTES) -> str:
        return f"{self.space}/{self.random.choice([name for name in self.names if name in among])}"

    def value(self, a: str, entities: list[Any]) -> Any:
        return self.random.choice(entities if is_ref(a) else ATTRIBUTES[short(a)][2])

    def declaration(self) -> tuple[Any, ...]:
        rule = self.random.choice([MIN, MAX, ONE_OF, REQUIRES, REQUIRES, TARGET_HAS, TARGET_HAS])
        if rule in (REQUIRES, TARGET_HAS):
            a, v = self.attribute(REFS if rule == TARGET_HAS else ATTRIBUTES), self.attribute()
        elif rule == ONE_OF:
            a = self.attribute(set(ATTRIBUTES) - set(REFS))
            v = tuple(sorted({self.value(a, []) for _ in range(4)}))
        else:
            a = self.attribute(ORDERED)
            # Bounds never cross, since the manual does not say whether they may.
            values = ATTRIBUTES[short(a)][2]
            half = len(values) // 2
            v = self.random.choice(values[: half + 1] if rule == MIN else values[half:])
        return ("db/add", f":{a}", rule, v)

    def mend(self, state: State, ops: list[tuple[Any, ...]], entities: list[Any]) -> None:
        for _ in range(3):
            after = Change.of(state, ops).after()
            broken = breaches(after)
            for rule, fact, e, needed in sorted(needs(after), key=str):
                if (rule, fact) in broken and e in entities and self.random.random() < 0.8:
                    ops.append(("db/add", e, needed, self.value(needed, entities)))
                    broken.remove((rule, fact))
            ops += [("db/retract", *fact) for _, fact in sorted(broken, key=str) if fact in state.facts]

    def transaction(self, state: State, admin: bool = True) -> list[tuple[Any, ...]]:
        random, ops = self.random, list[tuple[Any, ...]]()
        entities: list[Any] = state.entities()
        if self.policy:
            entities = [e for e in entities if state.of(e, f"{self.space}/region")]
        # A clerk mostly keeps to the north, or nearly all would be forbidden for that alone.
        mine = [e for e in entities if admin or state.clerk_reads(e, f"{self.space}/region") or random.random() < 0.05]
        if not mine or (self.creates and len(entities) < 9 and random.random() < 0.4):
            ops.append(("db/add", "new", f"{self.space}/region", random.choice(["north", "south"][: 1 + admin])))
            entities, mine = [*entities, "new"], ["new"] * 3 + mine
        declared = state.declared(MIN, MAX, ONE_OF, REQUIRES, TARGET_HAS)
        if admin and random.random() < 0.25:
            ops.append(self.declaration())
        if admin and declared and random.random() < len(declared) / 50:
            a, rule, v = random.choice(declared)
            ops.append(("db/retract", f":{a}", rule, *([v] if random.random() < 0.6 else [])))
        for _ in range(random.choice([1, 1, 2, 3])):
            e, a, choice = random.choice(mine), self.attribute(), random.random()
            held = sorted((f for f in state.facts if f[0] == e and short(f[1]) in self.names), key=str)
            if choice < 0.6 or not held:
                ops.append(("db/add", e, a, self.value(a, entities)))
            elif choice < 0.92:
                ops.append(("db/retract", *random.choice(held)[: random.choice([2, 3])]))
            elif all(op[0] != "db/retractEntity" for op in ops):
                ops.append(("db/retractEntity", e))
        if random.random() < 0.5:
            self.mend(state, ops, entities)
        # One operation for each entity and attribute, so that few transactions contradict themselves.
        ops = list({op[1:3]: op for op in ops}.values())
        # An entity that is deleted and written at once would be left with no region.
        deleted = [op[1] for op in ops if op[0] == "db/retractEntity" and self.policy]
        return [op for op in ops if not (op[0] == "db/add" and op[1] in deleted)]
