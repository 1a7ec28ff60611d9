#!/usr/bin/env python3
"""A writer of the release before cannot guard keyed rows with a second identity. The refusal says to upgrade it.

Saved rows are passed over, and not said to have changed. The control has no second identity, and so needs no guard.
"""

import json
import subprocess
import tempfile
from pathlib import Path

from http_support import Findings, run
from upgrade_support import earlier_release
from varve import attribute


def main() -> None:
    findings = Findings()
    with tempfile.TemporaryDirectory(prefix="varve-files-") as name:
        files = Path(name)
        old, new = earlier_release(files) / "bin/varve", Path("bin/varve").resolve()

        def call(program: Path, command: str, *args: str) -> tuple[int, str]:
            done = subprocess.run([program, command, "--dir", "D", *args], cwd=files, capture_output=True, text=True)
            return done.returncode, (done.stdout + done.stderr)[-400:].strip()

        try:
            assert call(old, "up", "--port", "0", "--storage", "1", "--transactors", "1", "--peers", "1")[0] == 0
            for space in ("value", "identity"):
                judge = findings.control if space == "value" else findings.expect
                schema = [
                    attribute(f"{space}/id", "string", unique="identity"),
                    attribute(f"{space}/mail", "string", unique=space),
                ]
                (files / "schema.json").write_text(json.dumps(schema))
                assert call(old, "transact", "schema.json")[0] == 0
                # The requests that 0.7.0 makes of these rows.
                saved = [[{"db/id": "0", f"{space}/id": one, f"{space}/mail": f"{one}@x"}] for one in "ab"]
                (files / "saved.json").write_text("\n".join(map(json.dumps, saved)))
                assert call(old, "transact", "--key", space, "saved.json")[0] == 0
                (files / "m.json").write_text(json.dumps({"key": f"{space}/id"}))
                rows = f"{space}/id,{space}/mail\na,a@x\nb,b@x\n"
                load = ("--key", space, "--mapping", "m.json", "rows.csv")
                (files / "rows.csv").write_text(rows)
                code, said = call(new, "transact", *load)
                judge(code == 0, f"unique by {space}: transact passes over saved rows", said)
                (files / "rows.csv").write_text(rows + "c,c@x\n")
                for command in ("transact", "import"):
                    code, said = call(new, command, *load)
                    holds = code == 0 if space == "value" else "Upgrade the transactors" in said and "mend" not in said
                    judge(holds, f"unique by {space}: {command} saves a new row, or names the cause", said)
        finally:
            call(old, "down")
    findings.finish()


if __name__ == "__main__":
    run(main)
