#!/usr/bin/env python3
"""An audit table that is exported by the manual's \\copy loads so that each claim ends as its source has it.

Two transactions overlap, and the one that began first changes the claim last. The audit table has the usual
now() as its time, and a serial number. The check takes the \\copy from the manual. The load may be refused instead.
"""

import re
from pathlib import Path

from http_support import Findings, run
from loading_support import Postgres, desk, postgres
from varve import attribute

TABLES = """
DROP TABLE IF EXISTS audit, claim;
CREATE TABLE claim (id int PRIMARY KEY, status text);
CREATE TABLE audit (txid bigint, at timestamptz, who text, op text, tbl text, old jsonb, new jsonb, seq bigserial);
CREATE OR REPLACE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO audit VALUES (txid_current(), now(), user, left(TG_OP, 1), TG_TABLE_NAME, to_jsonb(OLD), to_jsonb(NEW));
  RETURN NULL; END $$;
CREATE TRIGGER note AFTER INSERT OR UPDATE OR DELETE ON claim FOR EACH ROW EXECUTE FUNCTION note();
INSERT INTO claim VALUES (1, 'open');
"""
MAPPING = {
    "transaction": "txid",
    "instant": "at",
    "user": "who",
    "key": "id",
    "empty": "retract",
    "change": {"column": "op", "insert": "I", "update": "U", "delete": "D"},
    "columns": {"id": "claim/id", "status": "claim/status"},
}
APPROVE, PAY = (f"UPDATE claim SET status = '{status}' WHERE id = 1" for status in ("approved", "paid"))


def change(source: Postgres, overlaps: bool) -> None:
    other = f'\\! psql -X -q -h {source.folder} -U postgres -c "{APPROVE}"'
    steps = ["BEGIN", other, PAY, "COMMIT"] if overlaps else [other, "BEGIN", PAY, "COMMIT"]
    source.psql(*(part for step in steps for part in ("-c", step)))


def main() -> None:
    findings = Findings()
    recipe = re.search(r"^(\\copy .*) TO 'claim.csv'(.*)$", Path("docs/guide/csv.md").read_text(), re.MULTILINE)
    assert recipe, "the manual has no \\copy"
    with postgres() as source:
        for overlaps in (False, True):
            source.sql(TABLES)
            change(source, overlaps)
            truth = source.psql("-Atc", "SELECT status FROM claim").decode().strip()
            text = source.sql(f"{recipe[1]} TO STDOUT{recipe[2]}")
            with desk("--importing") as at:
                at.define(attribute("claim/id", "long", unique="identity"), attribute("claim/status", "string"))
                done = at.load(text, MAPPING)
                saved = at.records("claim", "status")
            seen = f"the source has {truth}, and Varve has {saved}; {done}"
            if overlaps:
                findings.expect(done.refused or saved == [(truth,)], "transactions that overlap", seen)
            else:
                findings.control(saved == [(truth,)] == [("paid",)], "transactions in turn", seen)
    findings.finish()


if __name__ == "__main__":
    run(main)
