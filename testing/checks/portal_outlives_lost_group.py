#!/usr/bin/env python3
"""Each further fetch of a query's rows takes the newest rights (docs/guide/sql-clients.md, "Tokens and rights").

A person signs in with a provider's token, opens a portal on diagnoses, and fetches ten rows, as JDBC does with a fetch size.
The admin then runs `varve provider set` again, so that the person's group `nurses` no longer counts, or so that they are no
admin. No later fetch may show a diagnosis. The control takes the same right away by `db/setPolicy`.

The connection may instead be ended, as it is if the peer happens to look while the provider is being replaced. So the two
cases are tried in turn, 24 times at most.
"""

from collections.abc import Callable

from host_support import scratch
from http_support import Findings, post, run, seconds_until
from rights_support import Key, enable_rights, provider
from varve import Peer, attribute, cli
from wire_support import SYNC, Answer, bind, books, execute, parse

STAFF = {"group": "staff", "read": ["claim/number"]}
NURSES = {"group": "nurses", "read": ["claim/*"]}
FLAGS = {"nurses": "--group", "operators": "--admin"}
QUERY = "SELECT number, diagnosis FROM claim ORDER BY 1"
TRIES = 24


def diagnoses(answer: Answer) -> int:
    return sum(row[1] is not None for row in answer.rows)


def check() -> None:
    findings, leaks = Findings(), dict.fromkeys(FLAGS, 0)
    with scratch() as folder, provider(key := Key(folder / "key.pem", "k1")) as corp, books() as db:
        db.save([attribute("claim/number", "string"), attribute("claim/diagnosis", "string")])
        db.save([{"claim/number": f"C-{n:03}", "claim/diagnosis": f"Diagnosis {n}"} for n in range(100)])
        enable_rights(db.running)
        db.save([["db/setPolicy", [STAFF, NURSES]]])

        def trust_only(group: str) -> None:
            named = ("--issuer", corp.issuer, "--audience", "varve", "--read", "staff", FLAGS[group], group)
            cli("provider", "set", "corp", "--dir", db.running.folder, *named)

        def fetch_across(group: str, take_away: Callable[[], object]) -> Answer:
            token = key.sign(corp.claims("nia", "staff", group))

            def over_http() -> list | None:
                return post(
                    Peer(db.node["url"], token), "query", query="[:find [?d ...] :where [_ :claim/diagnosis ?d]]"
                ).result

            seconds_until(lambda: bool(over_http()), 20)
            sql = db.connect(token)
            sql.ask("BEGIN")
            first = sql.exchange(parse(QUERY) + bind(portal="p") + execute("p", 10) + SYNC)
            take_away()
            is_hidden = seconds_until(lambda: over_http() == [], 20) is not None
            fresh = db.connect(token).ask(QUERY)
            if diagnoses(first) != 10 or not is_hidden or len(fresh.rows) != 100 or diagnoses(fresh):
                raise RuntimeError(f"the right was not given and taken: first {first}, and then {fresh}")
            return sql.exchange(execute("p", 1000) + SYNC)

        trust_only("nurses")
        later = fetch_across("nurses", lambda: db.save([["db/setPolicy", [STAFF]]]))
        findings.control(not diagnoses(later), "once the rule is removed, a further fetch shows no diagnosis", later)
        db.save([["db/setPolicy", [STAFF, NURSES]]])
        for n in range(TRIES):
            group, other = list(FLAGS)[n % 2], list(FLAGS)[1 - n % 2]
            later = fetch_across(group, lambda: trust_only(other))
            leaks[group] += not findings.expect(
                not diagnoses(later),
                f"once {FLAGS[group]} {group} is dropped, a further fetch shows no diagnosis",
                later,
            )
            if all(leaks.values()):
                break
    findings.finish(f"portals that went on with hidden facts, by the group that was lost: {leaks}")


run(check)
