#!/usr/bin/env python3
"""A token that worked before a move works after it, whichever copy of the operator's directory added it.

docs/operating/operations.md, "Moving to a larger cluster": "tokens and applications' certificates go on working".
It runs the commands that this section lists. They may refuse, or name the token that they leave out.
The trigger is a token that a second operator added from a copy of D. The control is one that was added from D.
"""

import re
from pathlib import Path

from backup_support import copy_operators_files
from host_support import scratch
from http_support import Findings, get, run
from operator_support import new_identity, running
from storage_support import note, said
from varve import Peer, cli


def answers(peer: Peer, token: str, **fields: str) -> str:
    return str(get(Peer(f"http://{peer.connection.host}:{peer.connection.port}", token), "schema", **fields))


def main() -> None:
    findings = Findings()
    section = Path("docs/operating/operations.md").read_text().partition("## Moving to a larger cluster")[2]
    commands = [line.split() for line in re.findall(r"(?m)^varve ([^#\n]+)", section.partition("\n## ")[0])]
    with scratch() as files:
        places = {"D": files / "D", "B": files / "B", "D2": files / "D2"}
        with running(places["D"], "--port", 0, "--storage", 1) as peer:
            (files / "copy").mkdir()
            copy_operators_files(places["D"], files / "copy")
            own = cli("token", "add", "intake", "--role", "write", "--dir", places["D"]).stdout.strip()
            other = cli("token", "add", "payments", "--role", "write", "--dir", files / "copy").stdout.strip()
            before = [answers(peer, token) for token in (own, other)]
            findings.control(
                all(reply.startswith("200") for reply in before), "both tokens work before the move", before
            )
            steps = {}
            for verb, *words in (words for words in commands if words[0] != "up"):
                ports = ["--port", 0] if verb == "restore" else []
                steps[verb] = cli(verb, *(places.get(word, word) for word in words), *ports, check=False)
                note(f"{verb}: {said(steps[verb])}")
        if any(step.returncode or "payments" in step.stdout + step.stderr for step in steps.values()):
            findings.expect(
                any("payments" in step.stdout + step.stderr for step in steps.values()), "the move names the token"
            )
        else:
            with running(places["D2"]) as peer:
                after = [answers(peer, token, db=new_identity(steps["restore"])) for token in (own, other)]
            findings.control(after[0].startswith("200"), "the token that D added works after the move", after[0])
            findings.expect(after[1].startswith("200"), "the token that the copy added works after the move", after[1])
    findings.finish()


if __name__ == "__main__":
    run(main)
