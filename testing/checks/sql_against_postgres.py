#!/usr/bin/env python3
"""SQL over a random history agrees with a record of what was written, and with PostgreSQL, or it is refused.

Every table is held to the record, for each role, as of past moments and with its history. PostgreSQL is then loaded
from extracts, and both are asked the same random queries. It needs Python with psycopg and duckdb.
"""

import argparse
import math
import re
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path
from random import Random

import duckdb
from sql_history import ROLES, History, rows_as_of, versions
from sql_queries import LETTERS, ZONES, Generator, Query
from sql_support import Answer, Client, Row, connect, postgres, quote
from varve import cli, cluster

FLOATS = {700: 1e-6, 701: 1e-14}
REFUSALS = ("0A000", "42883", "42601", "53200")
TRANSACTIONS = {"_id": "bigint", "txInstant": "timestamptz", "txUser": "text", "txReason": "text", "t": "bigint"}
MOST_ROWS = 20_000


def difference(got: Answer, expected: list[Row], ordered: bool = False) -> str | None:
    def typed(rows: list[Row]) -> list[list[str | float | None]]:
        cells = [
            [float(c) + 0.0 if c and c != "NaN" and t in FLOATS else c for c, t in zip(row, got.types, strict=True)]
            for row in rows
        ]
        return (
            cells
            if ordered
            else sorted(cells, key=lambda row: [(type(c).__name__, "" if c is None else c) for c in row])
        )

    def same(one: str | float | None, other: str | float | None, oid: int) -> bool:
        if isinstance(one, float) and isinstance(other, float):
            return math.isclose(one, other, rel_tol=FLOATS[oid])
        return one == other

    for one, other in zip(typed(got.rows), typed(expected), strict=False):
        if not all(map(same, one, other, got.types)):
            return f"{one} where {other} is right ({len(got.rows)} rows and {len(expected)})"
    return None if len(got.rows) == len(expected) else f"{len(got.rows)} rows where {len(expected)} are right"


class Trial:
    def __init__(self, seed: int, history: History, verbose: bool) -> None:
        self.seed, self.history, self.verbose = seed, history, verbose
        self.findings: list[str] = []
        self.counts: Counter[str] = Counter()

    def hold_to_record(self, role: str, client: Client) -> None:
        history, random = self.history, Random(f"{self.seed} {role}")
        facts = history.visible(role)
        for basis in [*random.sample(range(history.first_t, history.t), 12), history.t]:
            # A moment is named by its number, by its instant, or by the last instant before the next transaction.
            past = random.randint(history.first_t, basis)
            moments = [str(past)]
            if past + 1 in history.instants and past < basis:
                instants = history.instants[past], history.instants[past + 1] - timedelta(microseconds=1)
                moments += [quote(instant.isoformat()) for instant in instants]
            dated = basis in history.instants and random.random() < 0.5
            client.ok(f"SET varve.as_of = '{history.instants[basis].isoformat() if dated else basis}'")
            reads = [("", basis), (" FOR SYSTEM_TIME ALL", basis)]
            for clause, t in [*reads, (f" FOR SYSTEM_TIME AS OF {random.choice(moments)}", past)]:
                for table, columns in history.tables(t).items():
                    whole = clause.endswith("ALL")
                    got = client.ask(f"SELECT * FROM {table}{clause}")
                    if got.names != ["_id", *columns, *(["_from_t", "_to_t"] if whole else [])]:
                        wrong: str | None = f"{got.names} {got.message}"
                    else:
                        wrong = difference(got, (versions if whole else rows_as_of)(facts, columns, t))
                    self.counts["tables held to the record"] += 1
                    if wrong:
                        self.findings.append(f"{role} as of {basis}: {table}{clause}: {wrong}")

    def judge(self, query: Query, varve: Client, reference: Client, where: str) -> None:
        theirs = re.sub(r"⟦(\w+) (\d+)⟧", r"(SELECT * FROM \1_all WHERE held(_from_t, _to_t, \2))", query.sql)
        theirs = re.sub(r"⟦(\w+)⟧", r"\1", re.sub(r"⟦(\w+) ALL⟧", r"\1_all", theirs))
        expected = reference.ask(re.sub("[⟪⟫]", '"', theirs), query.parameters)
        if len(expected.rows) > MOST_ROWS:
            return
        ours = re.sub(r"⟦(\w+) (\d+)⟧", r"\1 FOR SYSTEM_TIME AS OF \2", re.sub("[⟪⟫]", "", query.sql))
        ours = re.sub(r"⟦(\w+)⟧", r"\1", re.sub(r"⟦(\w+) ALL⟧", r"\1 FOR SYSTEM_TIME ALL", ours))
        got = varve.ask(ours, query.parameters)
        wrong = None
        if got.state in REFUSALS:
            outcome = "refused by both" if expected.state else "refused"
        elif any(answer.state and answer.state[:2] not in ("0A", "21", "22") for answer in (got, expected)):
            outcome = "refused by both"
            if not (got.state and expected.state) or got.state[:2] not in ("22", "42"):
                wrong = "different errors"
        elif got.state or expected.state:
            # Either may meet a division by zero or an overflow that the other's plan avoids.
            outcome = "failed in both" if got.state and expected.state else "failed in one"
        else:
            outcome = "agreed on rows" if got.rows else "agreed on none"
            if (got.names, got.types) != (expected.names, expected.types):
                wrong = f"columns {got.names} {got.types} where {expected.names} {expected.types} are right"
            wrong = wrong or difference(got, expected.rows, query.ordered)
        self.counts["wrong" if wrong else outcome] += 1
        errors = "".join(
            f"\n  {name}: {answer.state} {answer.message.splitlines()[0]}"
            for name, answer in (("Varve", got), ("PostgreSQL", expected))
            if answer.state
        )
        report = f"{where}: {wrong or outcome}\n  {ours} {query.parameters or ''}{errors}"
        if wrong:
            self.findings.append(report)
        elif self.verbose and outcome in ("refused", "failed in one"):
            print(report)

    def compare(self, role: str, basis: int, varve: Client, reference: Client, queries: int) -> None:
        history, random = self.history, Random(f"{self.seed} {role} {basis}")
        tables = {
            name: [(c, LETTERS[kind]) for c, kind in columns.items()] for name, columns in self.layout(basis).items()
        }
        moments = range(min(history.last_schema_t, basis), basis + 1)
        filled = [name for name in tables if reference.ok(f"SELECT 1 FROM {name} LIMIT 1").rows]
        generator = Generator(random, tables, filled, moments, sorted({fact.entity for fact in history.facts}))
        varve.ok(f"SET varve.as_of = '{basis}'")
        for number in range(queries):
            if number % 50 == 0:
                zone = random.choice(ZONES)
                for client in varve, reference:
                    client.ok(f"SET TimeZone = '{zone}'")
            self.judge(generator.draw(), varve, reference, f"{role} as of {basis} in {zone}")

    def layout(self, basis: int) -> dict[str, dict[str, str]]:
        return {"db_tx": TRANSACTIONS} | {
            table: {"_id": "bigint"} | {name: one.sql_type for name, one in columns.items()}
            for table, columns in self.history.tables(basis).items()
        }

    def load(self, reference: Client, basis: int, plain: Path, whole: Path) -> None:
        reference.ok("SET client_min_messages = error; DROP SCHEMA public CASCADE; CREATE SCHEMA public")
        reference.ok(
            "CREATE FUNCTION held(a bigint, b bigint, t int) RETURNS bool RETURN a <= t AND (b IS NULL OR b > t)"
        )
        for table, columns in self.layout(basis).items():
            if table == "db_tx":
                copy(reference, table, columns, whole / "*" / table)
            else:
                copy(reference, table, columns, plain / "*" / table)
                copy(reference, f"{table}_all", columns | {"_from_t": "bigint", "_to_t": "bigint"}, whole / "*" / table)
        reference.ok("ANALYZE")


def copy(reference: Client, table: str, columns: dict[str, str], folder: Path) -> None:
    """Makes a table of PostgreSQL's from one of an extract."""

    def text(name: str, kind: str) -> str:
        if name == "place":
            return "'[' || array_to_string([coalesce(x::text, 'nil') FOR x IN place], ' ') || ']'"
        return rf"'\x' || hex({name})" if kind == "bytea" else f'"{name}"::text'

    with duckdb.connect() as duck:
        duck.execute("SET TimeZone = 'UTC'")
        rows = duck.execute(f"SELECT {', '.join(map(text, columns, columns.values()))} FROM '{folder}/*.parquet'")
        values = ", ".join(f"({', '.join(map(quote, row))})" for row in rows.fetchall())
    declared = ", ".join(f'"{name}" {kind}' for name, kind in columns.items())
    reference.ok(f"CREATE TABLE {table} ({declared})" + (f"; INSERT INTO {table} VALUES {values}" if values else ""))


def try_seed(seed: int, queries: int, verbose: bool, reference: Client) -> bool:
    random = Random(seed)
    with (
        cluster("--importing", "--index-after", 150) as nodes,
        tempfile.TemporaryDirectory(prefix="varve-check-") as scratch,
    ):
        history = History(random, nodes.peers()[0])
        history.write_past()
        cli("rights", "enable", "--dir", nodes.folder)
        history.restrict()
        cli("import", "--dir", nodes.folder, "--finish")
        trial, address = Trial(seed, history, verbose), nodes.nodes("peer")[0]["sql"]
        pasts = [random.randrange(history.first_t + 60, history.t) for _ in ROLES]
        bases = dict(zip(ROLES, [history.t, history.t - random.randrange(30), *pasts], strict=False))

        def prepare(role: str) -> str:
            flags = ["--dir", nodes.folder, *(word for group in ROLES[role] for word in ("--group", group))]
            numbers = [one for one in history.attributes.values() if one.sql_type == "numeric"]
            decimals = [f"--decimal={one.form()[0]}=text" for one in numbers if min(one.forms) <= bases[role]]
            for name, more in ("plain", []), ("whole", ["--history"]):
                to = Path(scratch, f"{role}-{name}")
                cli("extract", *flags, "--to", to, "--as-of", bases[role], *decimals, *more)
            return cli("token", "add", role, "--role", "read", *flags).stdout.strip()

        with ThreadPoolExecutor(1) as pool:
            for role, token in zip(ROLES, pool.map(prepare, ROLES), strict=True):
                client = connect(address, token)
                trial.hold_to_record(role, client)
                trial.load(reference, bases[role], Path(scratch, f"{role}-plain"), Path(scratch, f"{role}-whole"))
                trial.compare(role, bases[role], client, reference, queries // len(ROLES))
    for finding in sorted(trial.findings, key=len)[: None if verbose else 10]:
        print(f"WRONG: {finding}")
    print(f"Seed {seed}: {len(trial.findings)} findings. {dict(trial.counts)}", flush=True)
    # A Varve that refused everything would never be wrong.
    return not trial.findings and trial.counts["agreed on rows"] > queries / 2


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", nargs="*", type=int, default=[1])
    parser.add_argument("--queries", type=int, default=2000, help="for each seed")
    parser.add_argument("--verbose", action="store_true", help="also show refusals, and errors of one side")
    args = parser.parse_args()
    with postgres() as reference:
        passed = [try_seed(seed, args.queries, args.verbose, reference) for seed in args.seeds]
    sys.exit(0 if all(passed) else 1)


if __name__ == "__main__":
    main()
