#!/usr/bin/env python3
"""Two exports within their limits are sent or clearly refused, by a peer within 768 MiB."""

import re
from pathlib import Path

from http_support import Findings, run
from memory_support import at_once, load_documents, request, watched

EACH = 11  # Documents of 3 MB, which is under the 34 MiB of an export.
LIMIT_MIB = 768


def main() -> None:
    findings = Findings()
    with watched(findings) as nodes:
        load_documents(nodes, 2 * EACH)
        peer, pid = nodes.reader, nodes.pid("peer-2")
        exports = [
            request(peer, "export", transactions=list(range(t, t + EACH)), timeoutMs=60_000) for t in (3, 3 + EACH)
        ]
        alone = at_once(peer, exports[:1])
        findings.control(alone == {"200": 1}, "one export is sent", alone)
        outcomes = sum((at_once(peer, exports) for _ in range(5)), start=type(alone)())
        memory = Path(f"/proc/{pid}/status")
        peak = re.search(r"VmHWM:\s+(\d+)", memory.read_text()) if memory.exists() else None
        peak_mib = int(peak[1]) >> 10 if peak else 0
        nodes.step("two exports at once, five times", outcomes, {"200", "503 overloaded"})
        findings.expect(peak_mib <= LIMIT_MIB, f"the peer stays within {LIMIT_MIB} MiB", peak_mib)
    findings.finish(f"{dict(outcomes)}; the peer's peak was {peak_mib} MiB; {nodes.figure()}")


if __name__ == "__main__":
    run(main)
