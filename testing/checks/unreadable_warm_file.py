#!/usr/bin/env python3
"""A writer whose saved current values can no longer be read passes them over, and commits the right facts.

The files in families/ are mapped. Cutting one short makes its pages fault, just as an unreadable sector does."""

import os
import shutil
import time

from http_support import Findings, await_indexing, components, post, run, seconds_until, write
from varve import attribute, cli, cluster

SCHEMA = [
    attribute("claim/number", "string", unique="identity"),
    attribute("claim/status", "string"),
    components("claim/notes"),
    attribute("note/body", "string"),
]
NUMBERS = ("sound", "first", "second", "third")


def check() -> None:
    found = Findings()
    with cluster("--transactors", 1, "--peers", 1, "--index-after", 1) as running:
        peer = running.peers()[0]
        data = running.folder / "transactor-1"

        def restart(forgetting: bool) -> None:
            cli("down", "--dir", running.folder, "transactor-1")
            if forgetting:
                (data / "present").unlink(missing_ok=True)
                shutil.rmtree(data / "families", ignore_errors=True)
            cli("start", "--dir", running.folder, "transactor-1")
            time.sleep(3)
            write(peer, [])

        def statuses(claim: int) -> list[str] | None:
            """Replays the log, which no reader can tidy."""
            history = post(peer, "history", entity=claim, attribute="claim/status", sync=True).result
            added = {row["v"] for row in history if row["added"]}
            return sorted(added - {row["v"] for row in history if not row["added"]})

        def close(claim: int) -> list[object]:
            steps = (
                [["db/cas", claim, "claim/status", "open", "open"]],
                [{"db/id": claim, "claim/notes": [{"note/body": "Called back"}]}],
                [["db/add", claim, "claim/status", "closed"]],
            )
            return [post(peer, "transact", data=step, timeoutMs=5000) for step in steps]

        write(peer, SCHEMA)
        claims = write(peer, [{"db/id": n, "claim/number": n, "claim/status": "new"} for n in NUMBERS]).body["tempids"]
        write(peer, [["db/cas", claim, "claim/status", "new", "open"] for claim in claims.values()])
        await_indexing(running)
        restart(forgetting=True)
        found.control(
            seconds_until((data / "present").exists, 30) is not None, "the transactor saves its current values"
        )
        restart(forgetting=False)

        replies = close(claims["sound"])
        sound = all(reply.status == 200 for reply in replies) and statuses(claims["sound"]) == ["closed"]
        found.control(sound, "with sound files a claim is closed", [str(reply) for reply in replies])
        files = list((data / "families").iterdir())
        found.control(bool(files), "there are files to damage")
        for file in files:
            os.truncate(file, 0)

        for number in NUMBERS[1:]:
            replies = close(claims[number])
            held = statuses(claims[number])
            found.expect(
                all(r.status == 200 for r in replies), f"the {number} claim takes writes", [r.body for r in replies]
            )
            found.expect(len(held) == 1, f"the {number} claim has one status", held)
    found.finish()


if __name__ == "__main__":
    run(check)
