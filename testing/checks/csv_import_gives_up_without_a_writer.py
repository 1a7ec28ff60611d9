#!/usr/bin/env python3
"""An import of CSV carries on while the writer is away, as any other import does.

By docs/guide/import.md, an import "gives up after three minutes without progress". Here the only transactor is
down for 15 s, and an import is started meanwhile, as when it is run again after a crash.
The control is the same data as JSON, at the same moment.
"""

import json
import subprocess
import time

from host_support import scratch
from http_support import Findings, post, run, write
from storage_support import Nodes
from varve import attribute, cluster

AWAY_S, ROWS = 15, 50


def check() -> None:
    findings = Findings()
    with scratch() as files, cluster("--transactors", 1, "--peers", 1) as running, Nodes(running) as nodes:
        peer = running.peers()[0]
        write(peer, [attribute(f"{kind}/id", "long", unique="identity") for kind in ("csv", "json")])
        (files / "rows.csv").write_text("csv/id\n" + "".join(f"{i}\n" for i in range(ROWS)))
        (files / "rows.json").write_text("".join(json.dumps([{"json/id": i}]) + "\n" for i in range(ROWS)))
        nodes.kill("transactor-1")
        began, ended = time.monotonic(), {}
        imports = {
            kind: subprocess.Popen(
                ["bin/varve", "import", "--dir", running.folder, "--key", kind, files / f"rows.{kind}"],
                stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
            )
            for kind in ("json", "csv")
        }  # fmt: skip
        try:
            while time.monotonic() < began + AWAY_S:
                time.sleep(0.1)
                ended |= {
                    k: time.monotonic() - began for k, p in imports.items() if p.poll() is not None and k not in ended
                }
            nodes.start("transactor-1")
            for kind, process in imports.items():
                said = process.communicate(timeout=100)[0]
                rows = post(peer, "query", query=f"[:find ?e :where [?e :{kind}/id]]", sync=True).result or []
                judge = findings.control if kind == "json" else findings.expect
                seen = f"exit {process.returncode} after {ended.get(kind, 0):.1f} s, {len(rows)} rows: {said}"
                judge(process.returncode == 0 and len(rows) == ROWS, f"the import of {kind} waits for the writer", seen)
        finally:
            for process in imports.values():
                process.kill()
    findings.finish()


run(check)
