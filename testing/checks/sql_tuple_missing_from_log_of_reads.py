#!/usr/bin/env python3
"""A search of the log of reads for a claim's number finds each caller who was shown that number.

The number is inside a tuple. In the controls it is read over HTTP, and as a plain column in SQL.
"""

from http_support import Findings, add_token, post, run
from rights_support import with_token
from small_support import psql, saved, small, sql_port
from varve import attribute


def main() -> None:
    found = Findings()
    with small() as (running, peer):
        saved(peer, [
            attribute("payment/claim", "string"), attribute("payment/sequence", "long"),
            attribute("payment/id", "tuple", tupleAttrs=["payment/claim", "payment/sequence"]),
        ])  # fmt: skip
        saved(peer, [{"payment/claim": "C-1001", "payment/sequence": 1}])
        tokens = {name: add_token(running, name, "read") for name in ("http", "column", "tuple")}
        port = sql_port(running)
        shown = {
            "http": str(
                post(with_token(peer, tokens["http"]), "query", query="[:find ?id :where [_ :payment/id ?id]]")
            ),
            "column": psql(port, "SELECT claim FROM payment", tokens["column"]).stdout,
            "tuple": psql(port, "SELECT id FROM payment", tokens["tuple"]).stdout,
        }
        found.control(all("C-1001" in text for text in shown.values()), "all three were shown the number", shown)
        readers = {row["client"] for row in post(peer, "reads", mentions=["C-1001"]).result}
        found.control({"http", "column"} <= readers, "two of them are found", readers)
        found.expect(
            "tuple" in readers,
            "so is the one whom SQL showed the tuple",
            f"shown {shown['tuple']!r}; found {sorted(readers)}",
        )
    found.finish()


if __name__ == "__main__":
    run(main)
