#!/usr/bin/env python3
"""After the key store is restored, "erased subjects stay erased", on an application that is cut off from Varve too.

The application is paused while a person is erased and her key destroyed. The key store is restored from before that,
the cluster stops, and the application wakes over five minutes after the erasure. It must not open her name.
The control is an application that woke while the cluster was still up. With `--quick` nothing waits five minutes.
"""

import os
import signal
import sys
import time
import uuid

from http_support import Findings, run
from small_support import sealed
from varve import cli


def main() -> None:
    found = Findings()
    with sealed(0) as stores, stores.application() as cut_off, stores.application() as control:
        ann = str(uuid.uuid4())
        assert cut_off.ask("save", ann, "party/name", "Ann") == "saved"
        assert cut_off.ask("pull", ann, "party/name") == "true"
        backup = stores.keys.dump()
        os.kill(cut_off.process.pid, signal.SIGSTOP)
        stores.seal("erase", ann, "request-1", "--user", "u-1")
        erased = time.monotonic()
        swept = stores.seal("sweep")
        found.control("destroyed 1 key" in swept.stdout, "her key is destroyed", swept.stdout + swept.stderr)
        stores.keys.restore(backup)
        shown = control.ask("open", ann, "party/name")
        found.control("Erased" in shown, "an application that reaches Varve reads her as erased", shown)
        cli("down", "--dir", stores.running.folder)
        os.kill(cut_off.process.pid, signal.SIGCONT)
        time.sleep(0 if "--quick" in sys.argv else 305 - (time.monotonic() - erased))
        shown = cut_off.ask("open", ann, "party/name")
        found.expect("Clear" not in shown, "one that is cut off does not open her name", shown)
    found.finish(f"{time.monotonic() - erased:.0f} s after the erasure it read {shown}")


if __name__ == "__main__":
    run(main)
