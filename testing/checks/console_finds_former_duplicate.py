#!/usr/bin/env python3
"""The console's Find opens the record that has a value now, though a duplicate had it before the attribute was unique.

It needs chromium, which it drives over a pipe."""

import contextlib
import json
import os
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from host_support import scratch
from http_support import Findings, run, seconds_until, write
from varve import attribute, cluster

SETTLED = "document.querySelector('main')?.ariaBusy === 'false'"


@contextlib.contextmanager
def browser(profile: Path, url: str) -> Iterator[Callable[[str], Any]]:
    """Opens a page, and gives a way to evaluate JavaScript in it."""
    flags = "--headless --no-sandbox --disable-gpu --remote-debugging-pipe --disable-background-networking"
    flags += " --disable-component-update --no-first-run --no-proxy-server"
    process = subprocess.Popen(
        ["bash", "-c", f'exec "$@" {flags} 3<&0 4>&1 >/dev/null 2>&1', "-"]
        + [os.environ.get("CHROMIUM") or shutil.which("chromium"), f"--user-data-dir={profile}"]
        + ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "about:blank"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )

    def call(method: str, session: str | None = None, **params: Any) -> Any:
        number = time.monotonic_ns() % 2**30
        message = {"id": number, "method": method, "params": params} | ({"sessionId": session} if session else {})
        process.stdin.write(json.dumps(message).encode() + b"\0")
        process.stdin.flush()
        while True:
            text = b""
            while (byte := process.stdout.read(1)) != b"\0":
                if not byte:
                    raise RuntimeError("chromium has ended")
                text += byte
            if (reply := json.loads(text)).get("id") == number:
                return reply.get("result", {})

    try:
        target = call("Target.createTarget", url=url)["targetId"]
        session = call("Target.attachToTarget", targetId=target, flatten=True)["sessionId"]
        yield lambda js: call("Runtime.evaluate", session, expression=js).get("result", {}).get("value")
    finally:
        process.terminate()
        process.wait()
        time.sleep(1)


def find(page: Callable[[str], Any], value: str) -> str:
    page("location.hash = '#/find'")
    seconds_until(lambda: page(f"{SETTLED} && !!document.querySelector('form.search')"), 60)
    page(f"document.getElementById('q').value = '{value}'; document.querySelector('form.search').requestSubmit()")
    seconds_until(lambda: page(f"{SETTLED} && !!document.querySelector('table.record')"), 60)
    return str(page("document.querySelector('table.record').innerText"))


def main() -> None:
    findings = Findings()
    with scratch() as folder, cluster("--storage", 1, "--transactors", 1, "--peers", 1) as nodes:
        [peer] = nodes.peers()
        write(peer, [attribute("claim/number", "string"), attribute("claim/reserve", "bigdec")])
        write(peer, [{"claim/number": n, "claim/reserve": "4000.00"} for n in ("C-1", "C-2")])
        second = write(peer, [{"db/id": "d", "claim/number": "C-1", "claim/reserve": "15.00"}]).body["tempids"]["d"]
        # As docs/data-model.md advises: repair the data, and then add the constraint.
        write(peer, [["db/add", second, "claim/number", "C-3"]])
        unique = write(peer, [["db/add", ":claim/number", "db/unique", "identity"]])
        findings.control(unique.status == 200, "the number becomes unique", unique)
        pulled = peer.ok("pull", entity=["claim/number", "C-1"], pattern=["claim/reserve"])["result"]
        findings.control(pulled == {"claim/reserve": "4000.00"}, "a pull of C-1 has the reserve 4000.00", pulled)
        token = (nodes.folder / "token").read_text().strip()
        url = f"http://127.0.0.1:{peer.connection.port}/#token={token}"
        with browser(folder / "profile", url) as page:
            seconds_until(lambda: page(SETTLED), 90)
            shown = find(page, "C-2")
            findings.control("C-2" in shown and "4000.00" in shown, "Find opens C-2, which had no duplicate", shown)
            shown = find(page, "C-1")
            findings.expect("4000.00" in shown, "Find opens the record that is C-1 now", shown)
    findings.finish()


if __name__ == "__main__":
    run(main)
