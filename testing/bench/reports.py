#!/usr/bin/env python3
"""Times quarter-end reports on Varve and on PostgreSQL, and checks that their answers agree.

reports.py load DIR FACTS   fills an importing cluster, and the database that psql reaches
reports.py run DIR [NAME…]  runs each report on both in turn, and prints the median seconds
"""

import csv
import http.client
import io
import json
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from datetime import UTC, datetime
from itertools import islice, zip_longest
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

VARVE = Path(__file__).resolve().parents[2] / "bin/varve"
ROUNDS = 5
ADJUSTERS = 4_000
CLAIMS_A_PAYEE = 4
CLAIMS_A_TRANSACTION = 50
CLAIMS_A_FILE = 100_000
FACTS_A_CLAIM = 50
FIRST_LOSS_S = 1_420_070_400
DAY_S = 86_400
ZONE = "America/New_York"

ATTRIBUTES = """
    adjuster/name:string:unique payee/name:string:unique claim/number:string:unique
    claim/lossDate:instant claim/status:keyword:index claim/line:keyword claim/adjuster:ref
    claim/exposures:ref:component exposure/coverage:keyword exposure/reserve:bigdec
    exposure/payments:ref:component payment/amount:bigdec payment/paidAt:instant
    payment/kind:keyword payment/payee:ref
"""
OPTIONS: dict[str, dict[str, Any]] = {
    "unique": {"db/unique": "identity"},
    "index": {"db/index": True},
    "component": {"db/isComponent": True, "db/cardinality": "many"},
}
TABLES = {
    "adjuster": "id bigint, name text",
    "payee": "id bigint, name text",
    "claim": "id bigint, number text, loss timestamptz, status text, line text, adjuster bigint",
    "exposure": "id bigint, claim bigint, coverage text, reserve numeric",
    "payment": "id bigint, exposure bigint, amount numeric, paid timestamptz, kind text, payee bigint",
}
INDEXES = """claim(number) claim(status) claim(adjuster) exposure(claim)
    payment(exposure) payment(payee)"""

PAYMENTS = "[?c :claim/exposures ?x] [?x :exposure/payments ?p] [?p :payment/amount ?amount]"
JOINED = "claim c join exposure x on x.claim = c.id join payment p on p.exposure = x.id"
REPORTS = {
    "loss-run": (
        f"""[:find ?number ?status ?adjuster (sum ?amount) (count ?p)
             :where [?c :claim/number ?number] [?c :claim/status ?status]
                    [?c :claim/adjuster ?a] [?a :adjuster/name ?adjuster] {PAYMENTS}]""",
        f"""select c.number, c.status, a.name, sum(p.amount), count(*)
            from {JOINED} join adjuster a on a.id = c.adjuster group by 1, 2, 3 order by 1""",
    ),
    "triangle": (
        f"""[:find ?accident ?age (sum ?amount) :with ?p
             :where [?c :claim/lossDate ?loss] [(year ?loss "{ZONE}") ?accident] {PAYMENTS}
                    [?p :payment/paidAt ?paid] [(year ?paid "{ZONE}") ?year]
                    [(- ?year ?accident) ?age]]""",
        f"""set timezone = '{ZONE}';
            select date_part('year', c.loss), date_part('year', p.paid) - date_part('year', c.loss),
                   sum(p.amount)
            from {JOINED} group by 1, 2 order by 1, 2""",
    ),
    "top-payees": (
        """[:find ?name (sum ?amount) :with ?p
            :where [?p :payment/amount ?amount] [?p :payment/payee ?y] [?y :payee/name ?name]
            :order-by [(sum ?amount) :desc] :limit 10]""",
        """select y.name, sum(p.amount) from payment p join payee y on y.id = p.payee
           group by 1 order by 2 desc, 1 limit 10""",
    ),
    "register": (
        f"[:find ?amount ?number :with ?p :where [?c :claim/number ?number] {PAYMENTS}]",
        f"select p.amount, c.number from {JOINED} order by 1, 2",
    ),
    "count": (
        "[:find (count ?p) (sum ?amount) :where [?p :payment/amount ?amount]]",
        "select count(*), sum(amount) from payment",
    ),
}


def psql(sql: str, data: str | None = None) -> str:
    command = ["psql", "--quiet", "--csv", "--tuples-only", "--command", sql]
    return subprocess.run(command, input=data, stdout=subprocess.PIPE, text=True, check=True).stdout


def varve(*args: object) -> str:
    command = [str(VARVE), *map(str, args)]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


def instant(seconds: float) -> str:
    return datetime.fromtimestamp(int(seconds), UTC).isoformat()


def claim_number(i: int) -> str:
    return f"C-{i * 7_919 % 99_999_989:08}"


def schema() -> Iterator[dict[str, Any]]:
    for ident, kind, *option in (attribute.split(":") for attribute in ATTRIBUTES.split()):
        plain = {"db/ident": ident, "db/valueType": kind, "db/cardinality": "one"}
        yield plain | (OPTIONS[option[0]] if option else {})


class Book:
    """Draws claims over ten years. Sizes, amounts and payees are skewed."""

    def __init__(self, claims: int) -> None:
        self.claims = claims
        self.payees = claims // CLAIMS_A_PAYEE
        self.draw = random.Random(1)
        self.ids = dict.fromkeys(TABLES, 0)
        self.lines: dict[str, list[str]] = {table: [] for table in TABLES}

    def row(self, table: str, *values: object) -> int:
        self.ids[table] += 1
        self.lines[table].append(",".join(map(str, (self.ids[table], *values))) + "\n")
        return self.ids[table]

    def person(self, table: str) -> dict[str, Any]:
        name = f"{table} {self.ids[table] + 1}"
        self.row(table, name)
        return {f"{table}/name": name}

    def amount(self) -> str:
        return f"{self.draw.lognormvariate(6.5, 1.5):.2f}"

    def claim(self, i: int) -> dict[str, Any]:
        loss = FIRST_LOSS_S + 3650 * DAY_S * i / self.claims - self.draw.expovariate(1 / DAY_S / 20)
        number = claim_number(i)
        status = "open" if self.draw.random() < 0.1 else "closed"
        line = self.draw.choice(["auto", "auto", "home", "liability"])
        adjuster = self.draw.randint(1, ADJUSTERS)
        key = self.row("claim", number, instant(loss), status, line, adjuster)
        return {
            "claim/number": number,
            "claim/lossDate": instant(loss),
            "claim/status": status,
            "claim/line": line,
            "claim/adjuster": ["adjuster/name", f"adjuster {adjuster}"],
            "claim/exposures": [self.exposure(key, loss) for _ in range(self.draw.randint(1, 3))],
        }

    def exposure(self, claim: int, loss: float) -> dict[str, Any]:
        coverage, reserve = self.draw.choice(["injury", "damage", "legal"]), self.amount()
        key = self.row("exposure", claim, coverage, reserve)
        count = min(500, round(self.draw.lognormvariate(0.85, 1)))
        return {
            "exposure/coverage": coverage,
            "exposure/reserve": reserve,
            "exposure/payments": [self.payment(key, loss) for _ in range(count)],
        }

    def payment(self, exposure: int, loss: float) -> dict[str, Any]:
        amount, paid = self.amount(), instant(loss + self.draw.expovariate(1 / DAY_S / 400))
        kind = "expense" if self.draw.random() < 0.3 else "indemnity"
        payee = 1 + int(self.payees * self.draw.random() ** 3)
        self.row("payment", exposure, amount, paid, kind, payee)
        return {
            "payment/amount": amount,
            "payment/paidAt": paid,
            "payment/kind": kind,
            "payment/payee": ["payee/name", f"payee {payee}"],
        }

    def save(self, folder: str, name: str, entities: list[dict[str, Any]]) -> None:
        with tempfile.NamedTemporaryFile("w", suffix=".jsonl") as file:
            for i in range(0, len(entities), CLAIMS_A_TRANSACTION):
                print(json.dumps(entities[i : i + CLAIMS_A_TRANSACTION]), file=file, flush=True)
            varve("import", "--dir", folder, "--key", name, file.name)
        for table, lines in self.lines.items():
            psql(f"copy {table} from stdin csv", "".join(lines))
            lines.clear()


def load(folder: str, facts: int) -> None:
    book = Book(facts // FACTS_A_CLAIM)
    for table, columns in TABLES.items():
        psql(f"create unlogged table {table} ({columns})")
    book.save(folder, "schema", list(schema()))
    book.save(folder, "adjusters", [book.person("adjuster") for _ in range(ADJUSTERS)])
    book.save(folder, "payees", [book.person("payee") for _ in range(book.payees)])
    for first in range(0, book.claims, CLAIMS_A_FILE):
        numbers = range(first, min(book.claims, first + CLAIMS_A_FILE))
        book.save(folder, f"claims-{first}", [book.claim(i) for i in numbers])
    varve("import", "--dir", folder, "--finish")
    for table in TABLES:
        psql(f"alter table {table} add primary key (id)")
    for index in INDEXES.split():
        psql(f"create index on {index}")
    psql("vacuum analyze")
    print(book.ids)


def timed(ask: Callable[[str], str], question: str, seconds: list[float]) -> str:
    start = time.monotonic()
    answer = ask(question)
    seconds.append(time.monotonic() - start)
    return answer


def run(folder: str, names: list[str]) -> None:
    nodes = json.loads(varve("status", "--dir", folder, "--json"))["nodes"]
    address = urlsplit(next(node["url"] for node in nodes if node["role"] == "peer")).netloc
    token = Path(folder, "token").read_text().strip()

    def ask(query: str) -> str:
        peer = http.client.HTTPConnection(address)
        body = json.dumps({"query": query, "csv": True, "timeoutMs": 600_000})
        peer.request("POST", "/v1/query", body, {"Authorization": f"Bearer {token}"})
        return peer.getresponse().read().decode()

    for name in names or REPORTS:
        ours: list[float] = []
        theirs: list[float] = []
        for _ in range(ROUNDS):
            answer = timed(ask, REPORTS[name][0], ours)
            expected = timed(psql, REPORTS[name][1], theirs)
        guarded = islice(csv.reader(io.StringIO(answer)), 1, None)
        rows = ([cell.removeprefix("'") for cell in row] for row in guarded)
        if any(a != b for a, b in zip_longest(rows, csv.reader(io.StringIO(expected)))):
            sys.exit(f"{name}: the answers differ:\n{answer[:300]}\n{expected[:300]}")
        print(
            f"{name}: {len(expected.splitlines()):,} rows; Varve {statistics.median(ours):.2f} s",
            f"(first {ours[0]:.2f}); PostgreSQL {statistics.median(theirs):.2f} s",
            flush=True,
        )


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["load", folder, facts]:
            load(folder, int(facts))
        case ["run", folder, *names]:
            run(folder, names)
        case _:
            sys.exit(__doc__)
