"""Writes a random history, and works out from its own record what each role's SQL tables must hold."""

import base64
import re
from collections import defaultdict
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from random import Random
from typing import Any

from sql_support import Row
from varve import Peer, attribute

TEXTS = ["", " ", "a", "a ", "A", "Z", "ab", "abc", "a%c", "a_c", "a\\c", "O'Hara", 'say "no"', "a,b,,c", "two\nlines"]
TEXTS += [
    "é",
    "e\u0301",
    "ß",
    "İı",
    "ǅ",
    "ΑΣ",
    "\uff5e",
    "😀",
    "a😀b",
    "12",
    "-1.50",
    " 7 ",
    "true",
    "2024-02-29",
    "NULL",
]
VALUES: dict[str, list[Any]] = {
    "string": TEXTS,
    "keyword": ["status/open", "status/closed", "denied", "Status/Open"],
    "symbol": ["a", "ns/b"],
    "uri": ["https://example.com/a?b=1", "urn:x"],
    "uuid": ["00000000-0000-0000-0000-000000000000", "ffffffff-ffff-ffff-8000-00000000000a"],
    "long": [0, 1, -1, 2, 3, 7, -7, 12, 100, 2024],
    "wide": [0, 1, 7, 2**31, -(2**31) - 1, 2**53 + 1, 2**63 - 1, -(2**63)],
    "bigint": ["0", "7", "-1", str(2**63), str(-(10**45) - 1)],
    "bigdec": ["0", "0.00", "1", "1.0", "1.00", "-2.5", "2.50", "7", "0.005", "1E+3", "99999999.99", "1234.5678"]
    + ["-0.000000000000000000001", "123456789012345678901234567890.123456789012"],
    "double": [0.0, 1.0, -2.5, 0.1, 0.5, 7.0, 1e15, 2.0**53, 1e-7, 1e100, 5e-324],
    "float": [0.0, 1.0, -2.5, 0.1, 16777216.0, 3e38],
    "boolean": [True, False],
    "date": ["0001-01-01", "1582-10-10", "1969-12-31", "2021-01-03", "2023-12-31", "2024-01-31", "2024-02-29"]
    + ["2024-03-10", "2024-03-31", "2024-11-03", "2024-12-30", "9999-12-31"],
    "instant": ["0001-01-01T00:00:00Z", "1883-11-18T12:00:00Z", "1969-12-31T23:59:59.999999Z", "2024-01-31T00:00:00Z"]
    + ["2024-03-09T07:30:00Z", "2024-03-10T07:00:00Z", "2024-04-01T03:59:59.500Z", "2024-11-03T05:30:00Z"]
    + ["2024-11-03T06:30:00Z", "2024-12-31T23:59:59.000001Z", "2100-07-01T12:00:00Z"],
    "bytes": ["", "AA==", "fw==", "gA==", "/wA=", "YWJj"],
    "tuple": [[1, 2], [1, None], [-5, 0, 7]],
    "region": ["north", "north", "south", "east"],
}
STORED_AS = {"wide": "long", "region": "string", "number": "string", "part": "ref"}
SQL_TYPES = {"long": "bigint", "ref": "bigint", "bigint": "numeric", "bigdec": "numeric", "double": "float8"}
SQL_TYPES |= {"float": "real", "boolean": "boolean", "date": "date", "instant": "timestamptz", "bytes": "bytea"}

# Each attribute has a name, the kind of its values and any further schema.
INDEXED, MANY = {"index": True}, {"cardinality": "many"}
SCHEMA: list[tuple[str, str, dict[str, Any]]] = [
    ("claim/number", "number", {"unique": "identity"}),
    ("claim/region", "region", INDEXED),
    ("claim/status", "keyword", {}),
    ("claim/title", "string", INDEXED),
    ("claim/reserve", "bigdec", INDEXED),
    ("claim/lossDate", "date", INDEXED),
    ("claim/opened-at", "instant", {}),
    ("claim/urgent?", "boolean", {}),
    ("claim/rank", "long", INDEXED),
    ("claim/party", "ref", {}),
    ("claim/tags", "string", MANY | INDEXED),
    ("claim/quotes", "bigdec", MANY),
    ("claim/witnesses", "ref", MANY),
    ("claim/payments", "part", MANY | {"isComponent": True}),
    ("claim/refunds", "part", MANY | {"isComponent": True}),
    ("payment/amount", "bigdec", {}),
    ("payment/memo", "string", {}),
    ("payment/order", "long", {}),
    ("payment/rate", "double", {}),
    ("payment/due", "date", {}),
    ("party/name", "string", {}),
    ("party/serial", "wide", INDEXED),
    ("party/worth", "bigint", {}),
    ("party/score", "float", {}),
    ("party/key", "uuid", INDEXED),
    ("party/site", "uri", {}),
    ("party/sign", "symbol", {}),
    ("party/seal", "bytes", {}),
    ("party/place", "tuple", {"tupleType": "long"}),
    ("party/seen", "instant", INDEXED),
]
POLICY = [
    {
        "group": "adjusters",
        "read": ["claim/*", "payment/*"],
        "except": ["claim/refunds"],
        "whereGroup": ["claim/region"],
    },
    {"group": "clerks", "read": ["claim/number", "claim/tags", "party/*"], "except": ["party/serial"]},
    {"group": "auditors", "read": ["*"]},
    {"group": "privacy", "read": ["*"], "withheld": True},
]
ROLES = {"auditor": ["auditors"], "adjuster": ["adjusters", "north"], "clerk": ["clerks"], "privacy": ["privacy"]}


@dataclass(eq=False)
class Attribute:
    kind: str
    # The name and whether it has many values, from each transaction that changed either.
    forms: dict[int, tuple[str, bool]]

    def form(self, t: int = 2**62) -> tuple[str, bool]:
        return self.forms[max(since for since in self.forms if since <= t)]

    @property
    def sql_type(self) -> str:
        return SQL_TYPES.get(STORED_AS.get(self.kind, self.kind), "text")

    def same(self, one: Any, other: Any) -> bool:
        return bool(Decimal(one) == Decimal(other) if self.kind == "bigdec" else one == other)

    def text(self, value: Any) -> str:
        """Gives a value as PostgreSQL writes it in UTC. Floats are compared as numbers."""
        match self.kind:
            case "bigdec":
                return f"{Decimal(value):f}"
            case "boolean":
                return "t" if value else "f"
            case "instant":
                return re.sub(r"(\.\d*?)0*$", r"\1", value[:-1]).replace("T", " ") + "+00"
            case "bytes":
                return "\\x" + base64.b64decode(value).hex()
            case "tuple":
                return "[" + " ".join("nil" if item is None else str(item) for item in value) + "]"
        return str(value)


@dataclass(eq=False)
class Fact:
    entity: int
    attribute: Attribute
    value: Any
    began: int
    ended: int | None = None
    withheld: bool = False

    def holds(self, t: int) -> bool:
        return self.began <= t and (self.ended is None or self.ended > t)


class History:
    def __init__(self, random: Random, peer: Peer) -> None:
        self.random, self.peer = random, peer
        self.t = 0
        self.clock = datetime(2023, 1, 1, tzinfo=UTC)
        self.instants: dict[int, datetime] = {}
        self.facts: list[Fact] = []
        self.attributes: dict[str, Attribute] = {}
        self.entities: dict[str, list[int]] = defaultdict(list)
        self.owners: dict[int, Fact] = {}
        for name, kind, more in SCHEMA:
            self.define(name, kind, more)
        self.first_t = self.t

    def commit(self, data: list[Any]) -> dict[str, int]:
        self.clock += timedelta(seconds=self.random.randrange(1, 800_000), microseconds=self.random.randrange(2))
        data = [*data, ["db/add", "db/tx", "db/txInstant", self.clock.isoformat()]]
        reply = self.peer.ok("transact", data=data, user=self.random.choice(["ann", "bob"]), reason=f"After {self.t}")
        self.t = reply["t"]
        self.instants[self.t] = self.clock
        return dict(reply.get("tempids", {}))

    def define(self, name: str, kind: str, more: dict[str, Any]) -> None:
        self.commit([attribute(name, STORED_AS.get(kind, kind), **more)])
        self.attributes[name] = Attribute(kind, {self.t: (name, more.get("cardinality") == "many")})

    def alter(self, first_name: str, name: str, many: bool) -> None:
        altered = self.attributes[first_name]
        self.commit([{"db/id": f":{altered.form()[0]}", "db/ident": name, "db/cardinality": "many" if many else "one"}])
        altered.forms[self.t] = (name, many)

    def current(self, entity: int, of: Attribute | None = None) -> list[Fact]:
        return [f for f in self.facts if f.entity == entity and f.ended is None and of in (None, f.attribute)]

    def choices(self, kind: str) -> list[Attribute]:
        """Lists the attributes that a kind of entity may be given at any time."""
        named = (one for name, one in self.attributes.items() if name.startswith(kind))
        return [one for one in named if one.kind not in ("number", "part")]

    def value(self, of: Attribute) -> Any:
        return self.random.choice(self.entities["party"] if of.kind == "ref" else VALUES[of.kind])

    def create(self, kind: str) -> None:
        values = {one: self.value(one) for one in self.choices(kind) if self.random.random() < 0.75}
        if kind == "claim":
            values[self.attributes["claim/number"]] = f"C-{self.t}"
        elif not values:
            return
        data: list[Any] = [["db/add", "new", one.form()[0], value] for one, value in values.items()]
        owner = self.random.choice(self.entities["claim"]) if kind == "payment" else None
        link = self.attributes[self.random.choice(["claim/payments", "claim/payments", "claim/refunds"])]
        entity = self.commit(data + ([["db/add", owner, link.form()[0], "new"]] if owner else []))["new"]
        self.entities[kind].append(entity)
        self.facts += [Fact(entity, one, value, self.t) for one, value in values.items()]
        if owner:
            self.owners[entity] = Fact(owner, link, entity, self.t)
            self.facts.append(self.owners[entity])

    def change(self) -> None:
        data, ended, added = [], [], []
        everything = [(kind, entity) for kind, entities in self.entities.items() for entity in entities]
        for kind, entity in self.random.sample(everything, 4):
            for one in self.random.sample(self.choices(kind), self.random.randint(1, 3)):
                (name, many), held, value = one.form(), self.current(entity, one), self.value(one)
                if held and self.random.random() < 0.25:
                    ended.append(self.random.choice(held))
                    data.append(["db/retract", entity, name, ended[-1].value])
                    continue
                data.append(["db/add", entity, name, value])
                if not any(one.same(fact.value, value) for fact in held):
                    ended += [] if many else held
                    added.append((entity, one, value))
        self.commit(data)
        for fact in ended:
            fact.ended = self.t
        self.facts += [Fact(*fact, self.t) for fact in added]

    def delete(self, kind: str) -> None:
        entity = self.random.choice(self.entities[kind])
        gone = {entity} | {part for part, link in self.owners.items() if link.entity == entity and link.ended is None}
        self.commit([["db/retractEntity", entity]])
        for fact in self.facts:
            refers = fact.attribute.kind in ("ref", "part") and fact.value in gone
            if fact.ended is None and (fact.entity in gone or refers):
                fact.ended = self.t
        for entities in self.entities.values():
            entities[:] = [other for other in entities if other not in gone]

    def work(self, steps: int) -> None:
        for _ in range(steps):
            draw = self.random.random()
            if len(self.entities["party"]) < 5:
                self.create("party")
            elif len(self.entities["claim"]) < 5:
                self.create("claim")
            elif draw < 0.45:
                self.create(self.random.choice(["party", "claim", "claim", "payment", "payment", "payment"]))
            elif draw < 0.95:
                self.change()
            else:
                self.delete(self.random.choice(["party", "claim"]))

    def write_past(self) -> None:
        """Writes two years of dated transactions, with changes of the schema among them."""
        changes = [
            lambda: self.alter("claim/title", "claim/headline", False),
            lambda: self.alter("party/site", "vendor/site", False),
            lambda: self.alter("payment/memo", "payment/memo", True),
            lambda: self.define("claim/fee", "bigdec", {}),
            lambda: self.commit([{"db/id": ":payment/order", "db/index": True}]),
            lambda: self.commit([{"db/id": ":claim/rank", "db/index": False}]),
        ]
        self.random.shuffle(changes)
        for change in changes:
            self.work(16)
            change()
        self.last_schema_t = self.t
        self.work(30)

    def restrict(self) -> None:
        self.commit([["db/setPolicy", POLICY]])
        self.work(10)
        withheld = self.random.sample(self.facts, len(self.facts) // 12)
        for verb, facts in ("db/withhold", withheld), ("db/release", withheld[::4]):
            self.commit([[verb, f.entity, f.attribute.form()[0], f.began, f.value] for f in facts])
            for fact in facts:
                fact.withheld = verb == "db/withhold"

    def visible(self, role: str) -> list[Fact]:
        region = self.attributes["claim/region"]
        north = {f.entity for f in self.facts if f.attribute is region and f.ended is None and f.value == "north"}
        parts = {part for part, ref in self.owners.items() if ref.attribute is self.attributes["claim/payments"]}
        covered = north | {part for part in parts if self.owners[part].entity in north}

        def sees(fact: Fact) -> bool:
            name = fact.attribute.form()[0]
            if role == "adjuster":
                return fact.entity in covered and name != "claim/refunds"
            if role == "clerk":
                return name in ("claim/number", "claim/tags") or name.startswith("party/") and name != "party/serial"
            return True

        return [fact for fact in self.facts if sees(fact) and (role == "privacy" or not fact.withheld)]

    def tables(self, t: int) -> dict[str, dict[str, Attribute]]:
        """Gives each table's columns as of t, without `_id`."""
        tables: dict[str, dict[str, Attribute]] = defaultdict(dict)
        for one in self.attributes.values():
            if min(one.forms) <= t:
                name, many = one.form(t)
                space, column = (re.sub(r"\W", "_", part) for part in name.split("/"))
                tables[f"{space}_{column}" if many else space]["value" if many else column] = one
        return tables


def rows_as_of(facts: list[Fact], columns: dict[str, Attribute], t: int) -> list[Row]:
    held = [fact for fact in facts if fact.attribute in columns.values() and fact.holds(t)]
    if "value" in columns:
        return [(str(fact.entity), fact.attribute.text(fact.value)) for fact in held]
    cells = {(fact.entity, fact.attribute): fact.attribute.text(fact.value) for fact in held}
    return [(str(e), *(cells.get((e, one)) for one in columns.values())) for e in {fact.entity for fact in held}]


def versions(facts: list[Fact], columns: dict[str, Attribute], basis: int) -> list[Row]:
    rows: dict[object, list[Fact]] = defaultdict(list)
    for fact in facts:
        if fact.attribute in columns.values():
            rows[fact if "value" in columns else fact.entity].append(fact)
    found: list[Row] = []
    for own in rows.values():
        changes = sorted({t for fact in own for t in (fact.began, fact.ended) if t is not None and t <= basis})
        for began, ended in zip(changes, [*map(str, changes[1:]), None], strict=False):
            found += [(*row, str(began), ended) for row in rows_as_of(own, columns, began)]
    return found
