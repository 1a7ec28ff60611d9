#!/usr/bin/env python3
"""`varve transact --dry-run` gives the verdict that the same command would get, and quotes no hidden value.

It tries the input "by the writer's own rules" (docs/guide/import.md), and "a refusal quotes no hidden value"
(docs/operating/rights.md). A dry run that refuses to start under a limited token is sound too.
The controls are the same commands without `--dry-run`, and an admin's dry run of a plain write.
"""

import json
import os
import subprocess

from http_support import Findings, run
from rights_support import POLICY, SCHEMA, enable_rights, saved, set_policy
from varve import cli, cluster


def check() -> None:
    findings = Findings()
    with cluster("--peers", 1, "--transactors", 1) as running:
        admin = running.peers()[0]
        saved(admin, SCHEMA)
        notes = {
            "claim/notes": [{"db/id": "card", "note/body": "Paid by card 4111"}],
            "claim/medical-notes": [{"db/id": "medical", "note/body": "Whiplash"}],
        }
        made = saved(
            admin,
            [
                {"claim/number": "C-1", "claim/region": "north"} | notes,
                {"db/id": "south", "claim/number": "C-2", "claim/region": "south"},
            ],
        )
        ids = made["tempids"]
        enable_rights(running)
        set_policy(admin, POLICY)
        saved(admin, [["db/withhold", ids["card"], "note/body", made["t"]]])
        ann = cli(
            "token",
            "add",
            "ann",
            "--dir",
            running.folder,
            "--role",
            "write",
            "--group",
            "adjusters",
            "--group",
            "north",
        ).stdout.strip()

        def transact(token: str | None, operation: list[object], *flags: str) -> tuple[int, str]:
            env = os.environ | ({"VARVE_TOKEN": token} if token else {})
            line = ["bin/varve", "transact", "--dir", str(running.folder), *flags, "-"]
            done = subprocess.run(
                line, input=json.dumps([operation]), env=env, capture_output=True, text=True, timeout=90
            )
            return done.returncode, done.stdout + done.stderr

        move = ["db/add", ids["south"], "claim/region", "north"]
        findings.control(transact(None, move, "--dry-run")[0] == 0, "an admin's dry run of a move has no fault")
        findings.control("forbidden" in transact(ann, move)[1], "Ann may not take a southern claim")
        code, said = transact(ann, move, "--dry-run")
        findings.expect(code != 0, "Ann's dry run of that fails", said)

        for who, token, note, secret in (("Ann", ann, "medical", "Whiplash"), ("an admin", None, "card", "card 4111")):
            swap = ["db/cas", ids[note], "note/body", "x", "y"]
            said = transact(token, swap)[1]
            findings.control(
                "forbidden" in said and secret not in said, f"{who} hears only forbidden of the {note} note", said
            )
            said = transact(token, swap, "--dry-run")[1]
            findings.expect(secret not in said, f"the dry run does not show {who} the {note} note", said)
    findings.finish()


run(check)
