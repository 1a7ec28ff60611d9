#!/usr/bin/env python3
"""SQL agrees with PostgreSQL on tables that a scan reads in many batches, and a statement never outlives its rights.

PostgreSQL is loaded from this script's own record of its writes, as each role may see them. Both are asked random
groupings, sorts and limits: now, in the past and with history. It needs psycopg.
"""

import argparse
import threading
import time
from collections import Counter, defaultdict
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path
from random import Random
from typing import Any

from http_support import Findings, components, many, run
from rights_support import saved
from sql_support import Answer, Client, connect, postgres, quote
from varve import Cluster, Peer, attribute, cli, cluster

MONEY = ["0", "0.00", "1.5", "1.50", "-0.01", "92233720368547758.07", "99999999999999999999.999", "0.000000001", "1E+3"]
# Each attribute's type in Varve and in SQL, and how a value is drawn.
COLUMNS: dict[str, tuple[str, str, Any]] = {
    "claim/number": ("string", "text", None),
    "claim/region": ("string", "text", lambda r: r.choice(["north", "south", "west"])),
    "claim/status": ("string", "text", lambda r: r.choice(["open", "Open", "open ", "", "é", "\uffee", "😀"])),
    "claim/reserve": (
        "bigdec",
        "numeric",
        lambda r: r.choice([r.choice(MONEY), str(Decimal(r.randrange(9999)) / 100)]),
    ),
    "claim/score": ("long", "bigint", lambda r: r.choice([r.randrange(-5, 300), 2**63 - 1, -(2**63) + 1, 2**32, 0])),
    "claim/opened": ("date", "date", lambda r: f"{r.choice([1969, 2023, 2024])}-0{r.randint(1, 9)}-1{r.randrange(9)}"),
    "claim/seen": ("instant", "timestamptz", lambda r: f"2024-03-0{r.randint(1, 9)}T0{r.randrange(9)}:00:00.000001Z"),
    "claim/urgent": ("boolean", "boolean", lambda r: r.random() < 0.3),
    "claim/rate": ("double", "float8", lambda r: r.randrange(-8, 8) / 4),
    "claim/secret": ("string", "text", lambda r: f"hush-{r.randrange(2000)}"),
    "payment/amount": ("bigdec", "numeric", lambda r: r.choice([r.choice(MONEY), f"{r.randrange(9999)}.10"])),
    "payment/kind": ("string", "text", lambda r: r.choice(["cheque", "wire"])),
}
LISTS = {"claim/payments": "bigint", "claim/tags": "text"}
POLICY = [
    {"group": "clerks", "read": ["claim/*", "payment/*"], "except": ["claim/secret"], "whereGroup": ["claim/region"]},
    {"group": "nurses", "read": ["claim/secret", "claim/score", "payment/kind"]},
    {"group": "privacy", "read": ["*"], "withheld": True},
]
SHAPES = Path(__file__).with_suffix(".sql").read_text().splitlines()[1:]
ROLES = {"admin": [], "clerk": ["clerks", "north"], "nurse": ["nurses"], "privacy": ["privacy"]}


@dataclass
class Fact:
    a: str
    v: Any
    since: int
    until: int | None = None
    withheld: bool = False


class Books:
    """Writes claims, and keeps every fact with the transactions that began and ended it."""

    def __init__(self, peer: Peer, random: Random) -> None:
        self.peer, self.random, self.facts = peer, random, defaultdict[int, list[Fact]](list)
        self.claims, self.owner, self.t = list[int](), dict[int, int](), 0
        more = {"claim/number": {"unique": "identity"}, "claim/status": {"index": True}}
        plain = [attribute(a, kind, **more.get(a, {})) for a, (kind, _, _) in COLUMNS.items()]
        saved(peer, [*plain, components("claim/payments"), many("claim/tags", "string")])

    def held(self, e: int, a: str | None = None) -> list[Fact]:
        return [fact for fact in self.facts[e] if fact.until is None and a in (None, fact.a)]

    def drawn(self, table: str) -> list[tuple[str, Any]]:
        draws = [(a, draw) for a, (_, _, draw) in COLUMNS.items() if draw and a.startswith(table)]
        return [(a, draw(self.random)) for a, draw in draws if a == "claim/region" or self.random.random() < 0.8]

    def save(self, adds: list[tuple[Any, str, Any]], ended: list[Fact], others: list[Any]) -> dict[str, int]:
        reply = saved(self.peer, [*(["db/add", *fact] for fact in adds), *others])
        self.t, ids = reply["t"], reply["tempids"]
        for fact in ended:
            fact.until = self.t
        for e, a, v in adds:
            e = ids.get(e, e)
            if a == "claim/payments":
                v = ids[v]
                self.owner[v] = e
            self.facts[e].append(Fact(a, v, self.t))
        return dict(ids)

    def payment(self, claim: Any, name: str) -> list[tuple[Any, str, Any]]:
        facts = self.drawn("payment") or [("payment/kind", "cash")]
        return [(claim, "claim/payments", name), *((name, a, v) for a, v in facts)]

    def open_claims(self, count: int) -> None:
        names, adds = [f"C-{len(self.claims) + n}" for n in range(count)], []
        for name in names:
            adds += [(name, a, v) for a, v in [("claim/number", name), *self.drawn("claim")]]
            adds += [(name, "claim/tags", tag) for tag in self.random.sample("abcd", self.random.randrange(3))]
            for n in range(self.random.choice([0, 0, 1, 2])):
                adds += self.payment(name, f"{name}/{n}")
        ids = self.save(adds, [], [])
        self.claims += [ids[name] for name in names]

    def change_claims(self, count: int) -> None:
        adds, ended, others = [], list[Fact](), list[Any]()
        for e in self.random.sample(self.claims, count):
            choice, parts = self.random.random(), [fact.v for fact in self.held(e, "claim/payments")]
            a, v = self.random.choice(self.drawn("claim"))
            if not self.held(e):
                continue
            if choice < 0.1:
                others.append(["db/retractEntity", e])
                ended += [fact for entity in (e, *parts) for fact in self.held(entity)]
            elif choice < 0.2:
                adds += self.payment(e, f"{e}/new")
            elif choice < 0.4 and a != "claim/region":
                others += [["db/retract", e, a], ["db/retract", e, "claim/tags"]]
                ended += self.held(e, a) + self.held(e, "claim/tags")
            elif all(
                fact.v != v and (a != "claim/reserve" or Decimal(fact.v) != Decimal(v)) for fact in self.held(e, a)
            ):
                adds.append((e, a, v))
                ended += self.held(e, a)
        self.save(adds, ended, others)

    def withhold(self, count: int) -> None:
        chosen = [(e, self.random.choice(self.facts[e])) for e in self.random.sample(sorted(self.facts), count)]
        self.save([], [], [["db/withhold", e, fact.a, fact.since, fact.v] for e, fact in chosen])
        for _, fact in chosen:
            fact.withheld = True

    def sees(self, role: str, e: int, fact: Fact) -> bool:
        if role == "privacy" or fact.withheld:
            return role == "privacy"
        if role == "clerk":
            regions = [region.v for region in self.held(self.owner.get(e, e), "claim/region")]
            return regions == ["north"] and fact.a != "claim/secret"
        return role == "admin" or fact.a in POLICY[1]["read"]

    def load(self, reference: Client, role: str) -> None:
        """Gives PostgreSQL each table's history, as TABLE_all."""
        rows = defaultdict[str, list[list[Any]]](list)
        for e, all_facts in self.facts.items():
            facts, table = [f for f in all_facts if self.sees(role, e, f)], "payment" if e in self.owner else "claim"
            for fact in (f for f in facts if f.a in LISTS):
                rows[fact.a.replace("/", "_")].append([e, fact.v, fact.since, fact.until])
            facts = [f for f in facts if f.a in COLUMNS]
            moments = sorted({t for f in facts for t in (f.since, f.until) if t})
            for since, until in zip(moments, [*moments[1:], None], strict=False):
                if row := {f.a: f.v for f in facts if f.since <= since < (f.until or self.t + 1)}:
                    rows[table].append([e, *(row.get(a) for a in COLUMNS if a.startswith(table)), since, until])
        for table, columns in TABLES.items():
            names = ", ".join(f"{name} {kind}" for name, kind in columns.items())
            reference.ok(
                f"DROP TABLE IF EXISTS {table}_all; CREATE TABLE {table}_all ({names}, _from_t int8, _to_t int8)"
            )
            values = (", ".join(quote(None if v is None else str(v)) for v in row) for row in rows[table])
            if rows[table]:
                reference.ok(f"INSERT INTO {table}_all VALUES ({'), ('.join(values)}); ANALYZE {table}_all")


TABLES = {
    table: {"_id": "bigint"} | {a.split("/")[1]: sql for a, (_, sql, _) in COLUMNS.items() if a.startswith(table)}
    for table in ("claim", "payment")
} | {a.replace("/", "_"): {"_id": "bigint", "value": sql} for a, sql in LISTS.items()}
SOURCES = [
    *(("{claim} c", {"c": "claim"}),) * 5,
    ("{payment} p", {"p": "payment"}),
    ("{claim_tags} g", {"g": "claim_tags"}),
    ("{claim} c LEFT JOIN {claim_tags} g ON g._id = c._id", {"c": "claim", "g": "claim_tags"}),
    (
        "{claim} c JOIN {claim_payments} l ON l._id = c._id JOIN {payment} p ON p._id = l.value",
        {"c": "claim", "p": "payment"},
    ),
]
EXPRESSIONS = {
    "text": ["length(@)", "left(@, 3)", "coalesce(@, '-')", "@ LIKE '%1'"],
    "numeric": ["round(@, 1)", "@ * 3", "@ > 1.5", "-@"],
    "bigint": ["@ % 7", "@ / 1048576", "nullif(@, 0)"],
    "date": ["extract(year FROM @)", "@ + 1"],
    "timestamptz": ["date_trunc('day', @)", "@::date"],
    "boolean": ["NOT @"],
    "float8": ["abs(@)"],
}
TOTALS = {"numeric": ["sum", "avg", "min", "max"], "bigint": ["sum", "avg", "min", "max"], "float8": ["sum", "max"]}
TESTS = {
    "text": ["= 'open'", "> 'n'", "IN ('north', 'a', 'wire', 'C-7', 'é', 'hush-3')"],
    "numeric": ["= 1.5", "> 50", "BETWEEN 0 AND 2"],
    "bigint": ["> 100", "= 0", "< 9000000000"],
    "date": ["< date '2024-01-01'"],
    "timestamptz": [">= timestamptz '2024-03-05 00:00:00+00'"],
    "boolean": ["IS NOT TRUE"],
    "float8": ["< 0"],
}


def query(random: Random, basis: int, first: int) -> tuple[str, str, bool]:
    """Gives a query for Varve, the same for PostgreSQL, and whether its rows have one order."""
    source, aliases = random.choice(SOURCES)
    t, history = random.choice([basis, basis, random.randint(first, basis)]), random.random() < 0.2
    columns = [(f"{alias}.{name}", kind) for alias, table in aliases.items() for name, kind in TABLES[table].items()]
    columns += [(f"{alias}.{name}", "bigint") for alias in aliases for name in ("_from_t", "_to_t") if history]

    def maybe(chance: float, text: str) -> str:
        return text if random.random() < chance else ""

    def term() -> str:
        name, kind = random.choice(columns)
        return random.choice(["@"] * 7 + EXPRESSIONS[kind]).replace("@", name)

    def test() -> str:
        name, kind = random.choice(columns)
        return f"{name} {random.choice([*TESTS[kind], 'IS NULL', 'IS NOT NULL'])}"

    def total() -> str:
        name, kind = random.choice(columns)
        function = random.choice(["count", *TOTALS.get(kind, ["bool_or"] if kind == "boolean" else ["min", "max"])])
        # Which of 1.5 and 1.50 is kept decides an average's digits.
        distinct = maybe(0.25 * (function != "avg" or kind != "numeric"), "DISTINCT ")
        return random.choice(["count(*)", *[f"{function}({distinct}{name})"] * 4]) + maybe(
            0.2, f" FILTER (WHERE {test()})"
        )

    def direction() -> str:
        return maybe(0.5, " DESC") + maybe(0.3, random.choice([" NULLS FIRST", " NULLS LAST"]))

    terms, tail = list(dict.fromkeys(term() for _ in range(random.randint(1, 3)))), ""
    if random.random() < 0.6:
        keys = terms[: random.choice([0, 1, 1, 2, 3])]
        terms = [key for key in keys if random.random() < 0.9] + [total() for _ in range(random.randint(1, 3))]
        tail = f" GROUP BY {', '.join(keys)}" if keys else ""
        tail += maybe(
            0.3, f" HAVING {random.choice([f'count(*) > {random.choice([1, 50])}', f'{total()} IS NOT NULL'])}"
        )
    distinct = maybe(0.2, "DISTINCT ")
    where = maybe(0.5, f" WHERE {test()}" + maybe(0.4, f" {random.choice(['AND', 'OR'])} {test()}"))
    text = f"SELECT {distinct}{', '.join(f'{term} AS x{n}' for n, term in enumerate(terms))} FROM {source}{where}{tail}"
    if ordered := random.random() < 0.8:
        places = [f"x{n}{direction()}" for n in random.sample(range(len(terms)), len(terms))]
        unshown = (
            [] if distinct or random.random() < 0.7 else [(total() if "(*)" in text or tail else "") + direction()]
        )
        text += f" ORDER BY {', '.join([key for key in unshown if key[:1].isalpha()] + places)}"
        text += maybe(0.7, f" LIMIT {random.choice([0, 1, 7, 100, 1024, 4097, 'ALL'])}")
        text += maybe(0.4, f" OFFSET {random.choice([0, 1, 5, 1023, 5000])}")
    if random.random() < 0.15:
        text, ordered = f"SELECT x0, count(*) FROM ({text}) q GROUP BY 1", False
    clause = " FOR SYSTEM_TIME ALL" if history else "" if t == basis else f" FOR SYSTEM_TIME AS OF {t}"

    def theirs(table: str) -> str:
        names = ", ".join(TABLES[table])
        if history:
            ended = f"CASE WHEN _to_t <= {basis} THEN _to_t END AS _to_t"
            return f"(SELECT {names}, _from_t, {ended} FROM {table}_all WHERE _from_t <= {basis})"
        return f"(SELECT {names} FROM {table}_all WHERE _from_t <= {t} AND (_to_t IS NULL OR _to_t > {t}))"

    return text.format(**{n: n + clause for n in TABLES}), text.format(**{n: theirs(n) for n in TABLES}), ordered


def cells(answer: Answer, text: str, ordered: bool) -> Any:
    """Of equal decimals either may stand for a group, but a plain sum or average has PostgreSQL's very digits."""
    exact = not any(
        word in text
        for word in ("DISTINCT", "min(", "max(", "ORDER BY", "reserve AS", "amount AS", "* 3", "-c.", "-p.")
    )
    loose = [kind == 701 or (kind == 1700 and not exact) for kind in answer.types]
    rows = [
        tuple(Decimal(v) if v and by_value else v for v, by_value in zip(row, loose, strict=True))
        for row in answer.rows
    ]
    return answer.names, answer.types, rows if ordered else Counter(rows)


def compare(findings: Findings, books: Books, clients: list[Client], reference: Client, role: str, count: int) -> None:
    books.load(reference, role)
    wrong, counts = [], Counter[str]()
    for _ in range(count):
        basis, client = books.random.choice([books.t, books.random.randint(5, books.t)]), books.random.choice(clients)
        ours, theirs, ordered = query(books.random, basis, 5)
        answer, expected = client.ask(f"SET varve.as_of = {basis}; {ours}"), reference.ask(theirs)
        counts["refused by both" if expected.state and answer.state else "with rows" if expected.rows else "empty"] += 1
        if not (answer.state and expected.state) and cells(answer, ours, ordered) != cells(expected, ours, ordered):
            differ = [pair for pair in zip(answer.rows, expected.rows, strict=False) if pair[0] != pair[1]][:2]
            wrong.append(ours)
            print(
                f"as of {basis}: {ours}\n  {len(answer.rows)} rows for {len(expected.rows)}: {differ}",
                answer.message,
                expected.message,
            )
    for table, columns in TABLES.items():
        rows = f"SELECT {', '.join(columns)} FROM {table}_all WHERE _to_t IS NULL"
        reference.ok(f"DROP TABLE IF EXISTS {table}; CREATE TABLE {table} AS {rows}")
        reference.ok(f"CREATE INDEX ON {table} (_id); ANALYZE {table}")
    for text in SHAPES if role == "clerk" else []:
        if (answer := clients[0].ask(f"SET varve.as_of = {books.t}; {text}")) != reference.ok(text):
            wrong.append(text)
            print(text, answer.rows[:3], answer.message)
    findings.control(counts["with rows"] > count / 4, f"{role}'s queries have rows: {dict(counts)}")
    findings.expect(not wrong, f"{role} gets PostgreSQL's answers", len(wrong))


def token(nodes: Cluster, name: str, groups: list[str]) -> str:
    flags = [word for group in groups for word in ("--group", group)]
    return cli("token", "add", name, "--role", "read", *flags, "--dir", nodes.folder).stdout.strip()


def interrupt(findings: Findings, nodes: Cluster, books: Books, address: str) -> None:
    """While a clerk counts again and again, two far-apart claims swap regions, and some statements are cancelled."""

    def swap() -> None:
        while not done.is_set():
            pair.reverse()
            saved(
                books.peer, [["db/add", pair[0], "claim/region", "north"], ["db/add", pair[1], "claim/region", "south"]]
            )

    def cancel() -> None:
        while not done.wait(books.random.uniform(0, 3 * usual_s)):
            canceller.cancel()

    clerk, done = connect(address, token(nodes, "ann", ROLES["clerk"]), f"-c varve.as_of={books.t}"), threading.Event()
    whole = [e for e in books.claims if books.held(e) and not any(fact.withheld for fact in books.facts[e])]
    pair = [whole[0], whole[-1]]
    t = saved(books.peer, [["db/add", pair[0], "claim/region", "north"], ["db/add", pair[1], "claim/region", "south"]])[
        "t"
    ]
    count = "SELECT count(*), count(number), count(DISTINCT _id) FROM claim"
    findings.control(not clerk.reach(t).state, "the peer has the first swap")
    start = time.monotonic()
    expected, canceller = clerk.ok(count).rows, clerk.connection.get_cancel()
    usual_s = time.monotonic() - start
    threads = [threading.Thread(target=work) for work in (swap, cancel)]
    outcomes, end = Counter[str](), time.monotonic() + 60
    for thread in threads:
        thread.start()
    while min(outcomes["right"], outcomes["57014"]) < 6 and time.monotonic() < end:
        answer = clerk.ask(count)
        outcomes[answer.state or ("right" if answer.rows == expected else str(answer.rows))] += 1
    done.set()
    for thread in threads:
        thread.join()
    findings.control(
        outcomes["right"] > 0 and outcomes["57014"] > 0, f"some end and some are cancelled: {dict(outcomes)}"
    )
    findings.expect(set(outcomes) <= {"right", "57014"}, "a statement has one set of rights, and is whole", outcomes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--queries", type=int, default=60, help="for each role")
    parser.add_argument("--thousands", type=int, default=20, help="of claims")
    options, findings = parser.parse_args(), Findings()
    with cluster("--index-after", 100_000, "--storage", 1, "--transactors", 1) as nodes, postgres() as reference:
        books, addresses = Books(nodes.peers()[0], Random(options.seed)), [node["sql"] for node in nodes.nodes("peer")]
        for _ in range(options.thousands):
            books.open_claims(1000)
            books.change_claims(800)
        cli("rights", "enable", "--dir", nodes.folder)
        saved(books.peer, [["db/setPolicy", POLICY]])
        books.withhold(900)
        for role, groups in ROLES.items():
            secret = token(nodes, role, groups) if groups else (nodes.folder / "token").read_text().strip()
            clients = [connect(address, secret, f"-c varve.at_least={books.t}") for address in addresses]
            for client in clients:
                client.ok("SELECT count(*) FROM payment; SET varve.at_least = 0")
            compare(findings, books, clients, reference, role, options.queries)
        interrupt(findings, nodes, books, addresses[0])
    findings.finish()


if __name__ == "__main__":
    run(main)
