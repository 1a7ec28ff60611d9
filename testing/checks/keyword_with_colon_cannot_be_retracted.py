#!/usr/bin/env python3
"""A keyword that JSON shows can be sent back, and then means that same value.

docs/guide/data-model.md: "A value that does not fit is refused", and a keyword is given "with or without a colon".

Java's `new Keyword(":tag/fraud")`, and EDN's `#keyword ":tag/fraud"`, keep the colon as a part of the name.
In the control the same text has no colon. Refusing the write, or dropping the colon, passes.
"""

import http.client

from http_support import Findings, many, post, run, write
from varve import Peer, attribute, cluster


def transact_edn(peer: Peer, data: str) -> int:
    connection = http.client.HTTPConnection(peer.connection.host, peer.connection.port, timeout=60)
    connection.request(
        "POST", "/v1/transact", f"{{:timeoutMs 30000 :data {data}}}", peer.headers | {"Content-Type": "application/edn"}
    )
    return connection.getresponse().status


def main() -> None:
    findings = Findings()
    with cluster("--storage", 1, "--transactors", 1, "--peers", 1) as running:
        (peer,) = running.peers()
        write(peer, [attribute("claim/number", "string", unique="identity"), many("claim/tags", "keyword")])
        for number, text, judge in (("C-1", "tag/fraud", findings.control), ("C-2", ":tag/fraud", findings.expect)):
            claim = ["claim/number", number]
            status = transact_edn(peer, f'[{{:claim/number "{number}" :claim/tags #keyword "{text}"}}]')
            if status == 400:
                judge(text.startswith(":"), f"{text} is refused")
                continue
            (shown,) = post(peer, "pull", entity=claim, pattern=["claim/tags"]).result["claim/tags"]
            found = post(
                peer,
                "query",
                query="[:find [?n ...] :in $ ?t :where [?c :claim/tags ?t] [?c :claim/number ?n]]",
                args=[shown],
            ).result
            judge(number in found, f"a query for {shown}, as JSON showed it, finds the claim", found)
            reply = write(peer, [["db/retract", claim, "claim/tags", shown]])
            left = post(peer, "pull", entity=claim, pattern=["claim/number", "claim/tags"]).result
            judge(
                "claim/tags" not in left,
                f"retracting {shown} removes it",
                f"the write gave {reply.status}, and left {left}",
            )
    findings.finish()


if __name__ == "__main__":
    run(main)
