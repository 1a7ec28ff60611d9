#!/usr/bin/env python3
"""What PostgreSQL exports is loaded exactly, or refused whole.

Random histories, with transactions that overlap, are exported and loaded by the manual's recipe, and must equal
their source after every transaction. Tables of awkward texts are exported in each of psql's ways.
"""

import argparse
import json
import random
import re
import subprocess
from decimal import Decimal
from pathlib import Path
from typing import Any

from http_support import Findings, run
from loading_support import Desk, Postgres, desk, postgres
from varve import attribute

TABLES = """
DROP TABLE IF EXISTS audit, exposure, claim;
CREATE TABLE claim (id int PRIMARY KEY, status text, number text UNIQUE DEFERRABLE, legacy_code text);
CREATE TABLE exposure (
  id int PRIMARY KEY, claim_id int REFERENCES claim ON UPDATE CASCADE ON DELETE CASCADE, reserve numeric);
CREATE TABLE audit (txid bigint, at timestamptz, who text, op text, tbl text, old jsonb, new jsonb, seq bigserial);
CREATE OR REPLACE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO audit VALUES (txid_current(), now(), user, left(TG_OP, 1), TG_TABLE_NAME, to_jsonb(OLD), to_jsonb(NEW));
  RETURN NULL; END $$;
CREATE TRIGGER note AFTER INSERT OR UPDATE OR DELETE ON claim FOR EACH ROW EXECUTE FUNCTION note();
CREATE TRIGGER note AFTER INSERT OR UPDATE OR DELETE ON exposure FOR EACH ROW EXECUTE FUNCTION note();
"""
# A and B are numbers, and S a status.
STATEMENTS = [
    *["INSERT INTO claim VALUES (A, S, 'C-B')", "INSERT INTO exposure VALUES (A, B, A.B0)"] * 3,
    *["UPDATE exposure SET claim_id = B WHERE id = A", "UPDATE claim SET status = S WHERE id = A"] * 2,
    "UPDATE exposure SET claim_id = NULL, reserve = NULL WHERE id = A",
    "UPDATE exposure SET claim_id = B WHERE claim_id = A; DELETE FROM claim WHERE id = A",
    "UPDATE claim SET id = B WHERE id = A",
    "UPDATE exposure SET id = B WHERE id = A",
    "UPDATE claim SET number = (SELECT number FROM claim c WHERE c.id = A + B - claim.id) WHERE id IN (A, B)",
    "DELETE FROM claim WHERE number = 'C-B'; INSERT INTO claim VALUES (A, S, 'C-B')",
    "DELETE FROM claim WHERE id = A",
    "DELETE FROM exposure WHERE id = A",
]
STATUSES = ["NULL", "''", "'open'", "'NULL'", "'#N/A'", "e'a,\\n\"b\"'", "'''7'"]
STATE = """SELECT json_build_array((SELECT max(seq) FROM audit),
  (SELECT jsonb_agg(jsonb_build_array(id, status, number)) FROM claim),
  (SELECT jsonb_agg(jsonb_build_array(id, claim_id, reserve::text)) FROM exposure))"""
TEXTS = [
    *["plain", "two words", "Zoë", " padded ", "a,b", "a;b", "a|b", "a\tb", "two\nlines", "High St\nLeeds, UK"],
    *['"As is"', '"', 'Dent of 3"', '"Roof is gone', "C:\\claims", "C:\\new", "'tis", "007", "=1+1", "1.2E+11"],
]
EXPORTS = {
    "commas.csv": ("-c", "COPY notes TO STDOUT (FORMAT csv, HEADER)"),
    "quoted.csv": ("-c", "COPY notes TO STDOUT (FORMAT csv, HEADER, DELIMITER ';', FORCE_QUOTE *)"),
    "psql.csv": ("--csv", "-c", "TABLE notes"),
    "tabs.tsv": ("-c", "COPY notes TO STDOUT (FORMAT csv, HEADER, DELIMITER e'\\t')"),
    "text.tsv": ("-c", "COPY notes TO STDOUT (HEADER)"),
    "bars.txt": ("-A", "-Pfooter=off", "-c", "TABLE notes"),
}


class Session:
    """A psql that stays open. A statement that fails, or would wait for the other session, is left out."""

    def __init__(self, source: Postgres) -> None:
        line = ["psql", "-XqAt", "-v", "ON_ERROR_ROLLBACK=on", "-h", str(source.folder), "-U", "postgres"]
        self.process = subprocess.Popen(
            line, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
        )
        self.ask("SET lock_timeout = 1; BEGIN")

    def ask(self, sql: str) -> str:
        assert self.process.stdin and self.process.stdout
        print(f"{sql};\n\\echo .", file=self.process.stdin, flush=True)
        return "".join(iter(self.process.stdout.readline, ".\n"))


def live_through(source: Postgres, dice: random.Random, count: int) -> dict[int, Any]:
    """Returns the state after each transaction, by its last change. One is always open beside the one that ends."""
    source.sql(TABLES)
    sessions = [Session(source), Session(source)]
    states: dict[int, Any] = {}

    def change(session: Session) -> None:
        values = {"A": dice.randint(1, 6), "B": dice.randint(1, 6), "S": dice.choice(STATUSES)}
        session.ask(re.sub(r"\b[ABS](?=\b|0)", lambda found: str(values[found[0]]), dice.choice(STATEMENTS)))

    while len(states) < count:
        for _ in range(dice.randint(0, 4)):
            change(dice.choice(sessions))
        ending = dice.choice(sessions)
        marker = 100 + len(states)
        ending.ask(f"INSERT INTO claim VALUES ({marker}); DELETE FROM claim WHERE id = {marker - 1}")
        last, claims, exposures = json.loads(ending.ask(f"COMMIT; {STATE}; BEGIN"))
        states[last] = (claims or [], [[e, c, r and Decimal(r)] for e, c, r in exposures or []])
    for session in sessions:
        session.process.communicate(timeout=30)
    return states


def state(at: Desk, t: int) -> Any:
    def pulled(key: str, pattern: str) -> Any:
        return at.query(f"[:find [(pull ?e {pattern}) ...] :where [?e :{key}]]", asOf=t)

    claims = pulled("claim/id", "[:claim/id :claim/status :claim/number]")
    links = at.query("[:find ?x ?c :where [?p :claim/exposures ?e] [?e :exposure/id ?x] [?p :claim/id ?c]]", asOf=t)
    exposures = [
        [one["exposure/id"], parent, one.get("exposure/reserve") and Decimal(str(one["exposure/reserve"]))]
        for one in pulled("exposure/id", "[:exposure/id :exposure/reserve]")
        for parent in [c for x, c in links if x == one["exposure/id"]] or [None]
    ]
    return [[one.get(f"claim/{name}") for name in ("id", "status", "number")] for one in claims], exposures


def replay(findings: Findings, source: Postgres, at: Desk, seed: int, count: int) -> None:
    page = Path("docs/guide/csv.md").read_text()
    mapping = json.loads(page.split("```json")[1].split("```")[0])
    mapping["files"]["claim.csv"]["columns"]["number"] = "claim/number"
    claims = page.split("```sql\n")[1].split("\n")[0].replace("'claim.csv'", "STDOUT")
    exposures = claims.replace("claim", "exposure").replace("r.*", "r.*" + page.split("and add `")[1].split("`")[0])
    states = live_through(source, random.Random(seed), count)
    at.define(
        attribute("claim/id", "long", unique="identity"),
        attribute("claim/number", "string", unique="identity"),
        attribute("claim/status", "string"),
        attribute("claim/exposures", "ref") | {"db/cardinality": "many", "db/isComponent": True},
        attribute("exposure/id", "long", unique="identity"),
        attribute("exposure/reserve", "bigdec"),
    )
    start = at.t()
    files = [at.file("claim.csv", source.sql(claims)), at.file("exposure.csv", source.sql(exposures))]
    flags = ["--key", "history", "--mapping", at.file("mapping.json", mapping), *files]
    tried = at.run("import", "--dry-run", *flags)
    findings.expect(tried.code == 0, "the dry run finds no fault", tried.said[:2000])
    done = at.run("import", *flags)
    findings.expect(done.code == 0 and done.saved == count, f"{count} transactions are saved", done)
    wrong = [
        (t, theirs, ours)
        for t, theirs in zip(range(start + 1, start + done.saved + 1), states.values(), strict=False)
        if [sorted(rows, key=lambda row: row[0]) for rows in theirs]
        != (ours := [sorted(rows, key=lambda row: row[0]) for rows in state(at, t)])
    ]
    findings.expect(not wrong, "each leaves PostgreSQL's state", wrong[:1])
    assert at.run("import", "--finish").code == 0


def export(findings: Findings, source: Postgres, at: Desk, seed: int, count: int) -> None:
    dice = random.Random(seed)
    for number in range(count):
        notes = ["plain", *dice.sample(TEXTS, 4)]
        source.sql(
            "DROP TABLE IF EXISTS notes; CREATE TABLE notes AS SELECT id, note"
            f" FROM json_array_elements_text($j${json.dumps(notes)}$j$) WITH ORDINALITY AS r(note, id)"
        )
        for name, how in EXPORTS.items():
            space = f"{name[:-4]}{number}"
            at.define(attribute(f"{space}/id", "long", unique="identity"), attribute(f"{space}/note", "string"))
            text = source.psql(*how).decode().replace("id", f"{space}/id", 1).replace("note", f"{space}/note", 1)
            done = at.load(text, None, "--csv", name=name)
            saved = at.records(space, "id", "note")
            holds = saved == list(enumerate(notes, 1)) or (done.refused and not name.endswith(".csv"))
            findings.expect(holds, f"{name} of {notes}: {'refused' if done.refused else 'loaded'}", f"{saved}; {done}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--transactions", type=int, default=300)
    parser.add_argument("--tables", type=int, default=2)
    options = parser.parse_args()
    findings = Findings()
    with postgres() as source, desk("--importing", "--storage", 1, "--transactors", 1, "--peers", 1) as at:
        replay(findings, source, at, options.seed, options.transactions)
        export(findings, source, at, options.seed, options.tables)
    findings.finish()


if __name__ == "__main__":
    run(main)
