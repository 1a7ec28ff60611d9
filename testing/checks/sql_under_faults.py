#!/usr/bin/env python3
"""SQL's past is the same on every peer while nodes fail, and a prepared statement never outlives its rights.

Claims change while each kind of node is killed or paused. Both peers are asked about random past moments, by number and
by date, and held to a record of the writes. The manual's four reports are then held to PostgreSQL, loaded from that
record. Last, one prepared statement runs after a withholding, a move, a revocation and a restore. It needs psycopg.
"""

import os
import re
import signal
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from pathlib import Path
from random import Random
from threading import Event
from typing import Any, NamedTuple

from http_support import Findings, components, run, write
from sql_support import Answer, Client, connect, postgres, quote
from varve import Cluster, attribute, cli, cluster, frozen, new_identity

START = datetime(2023, 1, 1, tzinfo=UTC)
TOTALS = "SELECT status, count(*), sum(reserve) FROM claim GROUP BY 1 ORDER BY 1"
MINE = "SELECT number, reserve FROM claim WHERE number IN ('C-0', 'C-1') ORDER BY 1"
TRY_AGAIN = ("08006", "53000", "55000", "57014", "57P01", "58000")
SCHEMA = [
    attribute("claim/number", "string", unique="identity"),
    attribute("claim/status", "string", index=True),
    attribute("claim/lossDate", "instant"),
    attribute("claim/reserve", "bigdec"),
    components("claim/payments"),
    attribute("payment/amount", "bigdec"),
]


class Change(NamedTuple):
    t: int
    instant: datetime
    claim: int
    status: str
    reserve: Decimal
    paid: Decimal


def dated(instant: datetime) -> list[str]:
    return ["db/add", "db/tx", "db/txInstant", instant.isoformat()]


def loss_date(claim: int) -> str:
    return (START - timedelta(days=20 * claim)).isoformat()


def change_claims(nodes: Cluster, record: list[Change], done: Event) -> None:
    random, peer = Random(1), nodes.peers()[0]
    while not done.wait(0.1):
        instant = START + timedelta(hours=30 * (len(record) + 1))
        # Each reserve is new, so each change begins a version.
        reserve = Decimal(random.randrange(1000) * 10_000 + len(record)) / 100
        claim, status, paid = random.randrange(40), random.choice(["open", "closed"]), Decimal(random.randrange(999))
        facts = {"number": f"C-{claim}", "status": status, "lossDate": loss_date(claim), "reserve": f"{reserve:.2f}"}
        data = {f"claim/{name}": value for name, value in facts.items()} | {
            "claim/payments": [{"payment/amount": str(paid)}]
        }
        reply = write(peer, [data, dated(instant)])
        assert reply.status == 200, reply
        record.append(Change(reply.body["t"], instant, claim, status, Decimal(f"{reserve:.2f}"), paid))


def totals(record: list[Change]) -> list[tuple[str, ...]]:
    claims = {change.claim: change for change in record}.values()
    by_status = {status: [one.reserve for one in claims if one.status == status] for status in ("closed", "open")}
    return [(status, str(len(reserves)), str(sum(reserves))) for status, reserves in by_status.items() if reserves]


def ask_the_past(address: str, token: str, record: list[Change], done: Event) -> tuple[Counter[str], list[str]]:
    random, client, counts, wrong = Random(address), None, Counter[str](), []
    while not done.wait(0.02):
        # The last change's date is not settled before the next one is saved.
        past = record[: random.randrange(1, len(record) - 1)] if len(record) > 2 else None
        if not past:
            continue
        try:
            client = client or connect(address, token)
        except ConnectionError:
            continue
        moment = random.choice([past[-1].t, past[-1].instant.isoformat()])
        answer = client.ask(f"SET varve.as_of = '{moment}'; {TOTALS}")
        counts[answer.state or "answered"] += 1
        if answer.state in TRY_AGAIN:
            client = None
        elif answer.rows != totals(past):
            wrong.append(f"as of {moment}: {answer}")
    return counts, wrong


def fail_each_role(nodes: Cluster) -> None:
    """The first peer takes the writes, so it is only paused."""
    writer = next(node for node in nodes.nodes("transactor") if node.get("active"))
    with frozen(nodes.nodes("peer")[0]["pid"]):
        time.sleep(2)
    for node in writer, nodes.nodes("relay")[0], nodes.nodes("storage")[0], nodes.nodes("peer")[1]:
        with frozen(node["pid"]):
            time.sleep(2)
        os.kill(node["pid"], signal.SIGKILL)
        time.sleep(2)
        cli("start", "--dir", nodes.folder, node["name"])
        time.sleep(2)


def load(reference: Client, record: list[Change]) -> None:
    """A claim's id is its number here, and a payment's is its transaction's. No report shows an id."""

    def table(name: str, columns: str, rows: list[tuple[Any, ...]]) -> None:
        values = (", ".join(quote(None if cell is None else str(cell)) for cell in row) for row in rows)
        reference.ok(f"CREATE TABLE {name} ({columns}); INSERT INTO {name} VALUES ({'), ('.join(values)})")

    def end(change: Change) -> int | None:
        return next((later.t for later in record if later.claim == change.claim and later.t > change.t), None)

    span = "_from_t bigint, _to_t bigint"
    claims = [(c.claim, f"C-{c.claim}", c.status, loss_date(c.claim), c.reserve, c.t, end(c)) for c in record]
    table("claim_all", f"_id bigint, number text, status text, lossDate timestamptz, reserve numeric, {span}", claims)
    table("claim_payments_all", f"_id bigint, value bigint, {span}", [(c.claim, c.t, c.t, None) for c in record])
    table("payment", "_id bigint, amount numeric", [(c.t, c.paid) for c in record])
    transactions = [(c.t, c.instant, None, None) for c in record]
    table("db_tx", "t bigint, txInstant timestamptz, txUser text, txReason text", transactions)
    reference.ok("CREATE VIEW claim AS SELECT * FROM claim_all WHERE _to_t IS NULL")


def compare_reports(findings: Findings, clients: list[Client], record: list[Change]) -> None:
    section = Path("docs/guide/sql.md").read_text().split("## Four reports")[1].split("\n## ")[0]
    reports = re.findall(r"(?s)```sql\n(.*?)```", section)
    findings.control(len(reports) == 4, "the manual has four reports", len(reports))
    with postgres() as reference:
        load(reference, record)
        for number, report in enumerate(reports, 1):
            expected = reference.ok(report.replace(" FOR SYSTEM_TIME ALL", "_all"))
            findings.control(len(expected.rows) > 1, f"report {number} has rows")
            answers = [client.ok(report).rows for client in clients]
            findings.expect(answers == [expected.rows] * 2, f"report {number} is PostgreSQL's on both peers", answers)


def prepare(address: str, token: str, options: str = "") -> Client:
    client = connect(address, token, options)
    client.connection.prepare(b"mine", MINE.encode())
    return client


def again(client: Client, t: int) -> Answer:
    answer = client.reach(t)
    return answer if answer.state else client.read(client.connection.exec_prepared(b"mine", []))


def change_rights(findings: Findings, nodes: Cluster, address: str) -> None:
    def save(*data: Any) -> int:
        return int(write(nodes.peers()[0], list(data)).body["t"])

    def token(name: str, folder: Path) -> str:
        return cli("token", "add", name, "--role", "read", "--group", "clerks", "--dir", folder).stdout.strip()

    cli("import", "--dir", nodes.folder, "--finish")
    cli("rights", "enable", "--dir", nodes.folder)
    save(["db/setPolicy", [{"group": "clerks", "read": ["claim/*"], "where": ["claim/status", "open"]}]])
    past = save(*({"claim/number": f"C-{n}", "claim/status": "open", "claim/reserve": f"-{n + 1}"} for n in range(2)))
    secret = token("ann", nodes.folder)
    ann = prepare(address, secret, f"-c varve.as_of={past}")
    findings.control(again(ann, past).rows == [("C-0", "-1"), ("C-1", "-2")], "a clerk sees both open claims")
    seen = again(ann, save(["db/withhold", ["claim/number", "C-0"], "claim/reserve", past]))
    findings.expect(seen.rows == [("C-0", None), ("C-1", "-2")], "a withheld reserve is NULL", seen)
    t = save({"claim/number": "C-1", "claim/status": "closed"})
    findings.expect((seen := again(ann, t)).rows == [("C-0", None)], "a claim that has moved is gone", seen)
    cli("token", "revoke", "ann", "--dir", nodes.folder)
    findings.expect((seen := again(ann, t)).state in ("28P01", "08006"), "a revoked token ends it", seen)

    with tempfile.TemporaryDirectory(prefix="varve-check-") as scratch:
        backup, folder = Path(scratch, "backup"), Path(scratch, "restored")
        cli("backup", "--dir", nodes.folder, "--to", backup)
        cli("down", "--dir", nodes.folder)
        identity = new_identity(cli("restore", "--from", backup, "--dir", folder, "--port", 0, "--storage", 1))
        with cluster(folder=folder) as restored:
            address = restored.nodes("peer")[0]["sql"]
            bob = prepare(address, token("bob", folder), f"-c varve.as_of={past} -c varve.db={identity}")
            findings.expect((seen := again(bob, t)).rows == [("C-0", None)], "a restore keeps both hidden", seen)
            host, port = address.rsplit(":", 1)
            try:
                refusal = repr(Client(host=host, port=port, dbname="varve", user="ann", password=secret))
            except ConnectionError as error:
                refusal = str(error)
            findings.expect("unauthorized" in refusal, "a restore does not bring the token back", refusal)


def main() -> None:
    findings, record, done = Findings(), list[Change](), Event()
    with cluster("--importing", "--index-after", 500) as nodes, ThreadPoolExecutor(3) as pool:
        token, addresses = (nodes.folder / "token").read_text().strip(), [node["sql"] for node in nodes.nodes("peer")]
        nodes.peers()[0].ok("transact", data=[*SCHEMA, dated(START)])
        writes = pool.submit(change_claims, nodes, record, done)
        readers = [pool.submit(ask_the_past, address, token, record, done) for address in addresses]
        try:
            fail_each_role(nodes)
        finally:
            done.set()
        writes.result()
        for number, (counts, wrong) in enumerate((reader.result() for reader in readers), 1):
            findings.control(counts["answered"] >= 100, f"peer {number} answered often: {dict(counts)}")
            findings.expect(not wrong, f"peer {number} agreed with the record of {len(record)} writes", wrong)
        options = f"-c varve.as_of={record[-1].t}"
        compare_reports(findings, [connect(address, token, options) for address in addresses], record)
        change_rights(findings, nodes, addresses[1])
    findings.finish()


if __name__ == "__main__":
    run(main)
