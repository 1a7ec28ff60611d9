#!/usr/bin/env python3
"""Peers and relays that hold claims which a recovery has lost never show them under the new identity.

relay-1 starts again with its saved cache, and peer-2 and relay-2 sleep through the recovery. The new database then
gives the same numbers to other changes of the same claims. A revoked token must not read a cached claim either.
"""

import contextlib
import http.client
import shutil
import signal
import time
from typing import Any

from http_support import Findings, components, run, seconds_until
from reads_support import Site, site
from varve import Peer, attribute, cli, new_identity

CLAIMS = 10
PATTERN = "[:claim/status {:claim/notes [:note/body]} {:claim/party [:party/name]}]"
QUERY = "[:find [?b ...] :in $ ?n :where [?c :claim/number ?n] [?c :claim/notes ?x] [?x :note/body ?b]]"
SLEEPERS = ("peer-2", "relay-2")
RESTARTED = ("peer-1", "relay-1", "transactor-1", "indexer-1")
SCHEMA = [attribute(name, "string") for name in ("claim/status", "note/body", "party/name")]
SCHEMA += [attribute("claim/number", "long", unique="identity"), attribute("party/id", "long", unique="identity")]
SCHEMA += [attribute("claim/party", "ref"), components("claim/notes")]


def ask(running: Site, peer: str, call: str, **body: Any) -> dict[str, Any] | None:
    with contextlib.suppress(OSError, http.client.HTTPException):
        status, reply = running.peer(peer).send(call, timeoutMs=1_000, **body)
        return reply if status == 200 else None
    return None


def change(running: Site, word: str, db: str | None = None) -> int:
    """Writes the word all over every claim, in one transaction."""
    party = {"party/id": 1, "party/name": word}
    data = [
        {"claim/number": n, "claim/status": word, "claim/notes": [{"note/body": word}], "claim/party": party}
        for n in range(CLAIMS)
    ]
    replies = []

    def is_saved() -> bool:
        revive(running)
        replies.append(ask(running, "peer-1", "transact", key=word, data=data, db=db))
        return replies[-1] is not None

    seconds_until(is_saved, 60)
    return replies[-1]["t"]


def revive(running: Site) -> None:
    for name, process in list(running.running.items()):
        if process.poll() is not None:
            print(name, "exited, and is started again")
            running.start(name)


def read_all(
    running: Site, peer: str, words: dict[int, str], db: str | None, claims: int = CLAIMS
) -> tuple[int, list[Any]]:
    """Returns how many reads were answered, and the wrong answers."""
    answered, wrong = 0, []
    for n in range(claims):
        basis = [{}, {"minT": max(words)}, *({"asOf": t} for t in words)][n % (len(words) + 2)] | {"db": db}
        entity = ["claim/number", n]
        for call, body in {
            "pull": {"entity": entity, "pattern": PATTERN},
            "query": {"query": QUERY, "args": [n]},
            "history": {"entity": entity, "components": True, "attribute": "note/body"},
        }.items():
            if reply := ask(running, peer, call, **body, **basis):
                answered += 1
                said = [word for t, word in words.items() if t <= reply["t"]]
                notes = [{"note/body": word} for word in said]
                got, wanted = reply["result"], said
                if call == "pull":
                    wanted = {"claim/status": said[-1], "claim/notes": notes, "claim/party": {"party/name": said[-1]}}
                else:
                    got = sorted(got) if call == "query" else [row["v"] for row in got]
                if got != wanted or reply["t"] > max(words):
                    wrong.append((call, basis, reply))
    return answered, wrong


def main() -> None:
    findings = Findings()
    with site(relays=2, peers=2, storage=3) as running:
        folder = running.folder
        running.peer().ok("transact", data=SCHEMA)
        kept = {change(running, "a-kept"): "a-kept"}
        running.kill("storage-3")
        running.signal("storage-2", signal.SIGSTOP)
        shutil.copytree(folder / "storage-2", folder / "old-disk")
        running.signal("storage-2", signal.SIGCONT)
        lost = kept | {change(running, word): word for word in ("b-lost", "c-lost")}
        running.kill("relay-1")
        shutil.rmtree(folder / "relay-1", ignore_errors=True)
        running.start("relay-1")
        saved = seconds_until(lambda: running.metrics("relay-1").get("relay_saves_total", 0) > 0, 40)
        findings.control(saved is not None, "relay-1 has saved its cache")
        for peer in "peer-1", "peer-2":
            for _ in range(3):
                answered, wrong = read_all(running, peer, lost, None, CLAIMS // 2)
            findings.control(answered == 3 * CLAIMS // 2 and not wrong, f"{peer} holds half the claims", wrong)

        for name in SLEEPERS:
            running.signal(name, signal.SIGSTOP)
        running.kill("storage-1", "storage-2", *RESTARTED)
        shutil.rmtree(folder / "storage-2")
        (folder / "old-disk").rename(folder / "storage-2")
        running.start("storage-2", "storage-3")
        time.sleep(5)
        db = new_identity(cli("recover", "--dir", folder, "--without", "storage-1"))
        running.start(*RESTARTED)
        words = kept | {change(running, word, db): word for word in ("b-new", "c-new")}
        findings.control(words.keys() == lost.keys(), "the lost numbers are given again", words)
        for name in SLEEPERS:
            running.signal(name, signal.SIGCONT)
            _, wrong = read_all(running, "peer-2", lost, running.database)
            findings.expect(not wrong, f"as {name} wakes, the old identity gives old answers or none", wrong)
        for peer in "peer-2", "peer-1":
            seen: list[Any] = []

            def is_back(peer: str = peer, seen: list[Any] = seen) -> bool:
                revive(running)
                answered, wrong = read_all(running, peer, words, db)
                seen.extend(wrong)
                return answered == 3 * CLAIMS

            findings.expect(seconds_until(is_back, 60) is not None, f"{peer} answers again")
            findings.expect(not seen, f"{peer} shows nothing that was lost", seen)

        token = cli("token", "add", "ann", "--dir", folder, "--role", "read").stdout.strip()
        reader = Peer(running.urls["peer-1"], token)
        claim = {"entity": ["claim/number", 0], "pattern": PATTERN, "db": db}
        reader.ok("pull", **claim)
        cli("token", "revoke", "ann", "--dir", folder)
        findings.expect(reader.send("pull", **claim)[0] == 401, "a revoked token reads no cached claim")
    findings.finish()


if __name__ == "__main__":
    run(main)
