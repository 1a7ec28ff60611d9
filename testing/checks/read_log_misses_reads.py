#!/usr/bin/env python3
"""`mentions` finds the reads that asked for a value, or showed it as a whole short text (docs/operating/security.md).

One SQL query asks for a name with an apostrophe, which SQL doubles. A history and a diff show a transaction's user and
reason. The controls are the same SQL with a plain name, the same name in Datalog, and the same user shown by a query.
"""

import os
import subprocess

from http_support import Findings, post, run
from rights_support import saved, with_token
from varve import attribute, cli, cluster


def check() -> None:
    findings = Findings()
    with cluster("--peers", 1, "--transactors", 1) as running:
        admin, port = running.peers()[0], running.nodes("peer")[0]["sql"].split(":")[-1]
        saved(admin, [attribute("party/name", "string", index=True), attribute("party/diagnosis", "string")])
        parties = [{"db/id": name, "party/name": name, "party/diagnosis": "Whiplash"} for name in ("O'Brien", "Okafor")]
        okafor = post(admin, "transact", data=parties, user="adjuster-7", reason="matter-17").body["tempids"]["Okafor"]
        token = cli("token", "add", "abe", "--role", "read", "--dir", running.folder).stdout.strip()
        abe = with_token(admin, token)

        def calls(value: str) -> list[str]:
            return [row["call"] for row in post(admin, "reads", client="abe", mentions=[value]).result]

        for literal in ("'O''Brien'", "'Okafor'"):
            line = [
                "psql",
                "-XAt",
                "-h",
                "127.0.0.1",
                "-p",
                port,
                "varve",
                "-c",
                f"SELECT diagnosis FROM party WHERE name = {literal}",
            ]
            shown = subprocess.run(
                line, env=os.environ | {"PGPASSWORD": token}, capture_output=True, text=True, timeout=60
            ).stdout
            findings.control(shown.strip() == "Whiplash", f"SQL shows the diagnosis of {literal}", shown)
        post(abe, "query", query="""[:find ?d . :where [?p :party/name "O'Brien"] [?p :party/diagnosis ?d]]""")
        findings.control(
            "sql" in calls("Okafor") and "/v1/query" in calls("O'Brien"),
            "the plain name and the Datalog query are found",
        )
        findings.expect("sql" in calls("O'Brien"), "the SQL query for O'Brien is found", calls("O'Brien"))

        post(abe, "query", query="[:find ?u ?r :where [?tx :db/txUser ?u] [?tx :db/txReason ?r]]")
        replies = {
            "/v1/history": post(abe, "history", entity=okafor),
            "/v1/diff": post(abe, "diff", entity=okafor, **{"from": 0}),
        }
        for value in ("adjuster-7", "matter-17"):
            findings.control("/v1/query" in calls(value), f"a query that showed {value} is found")
            for call, reply in replies.items():
                findings.control(value in reply.result[0].values(), f"{call} shows {value}", reply)
                findings.expect(call in calls(value), f"the {call} that showed {value} is found", calls(value))
    findings.finish()


run(check)
