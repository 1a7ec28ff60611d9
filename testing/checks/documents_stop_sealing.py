#!/usr/bin/env python3
"""Documents in another `bytes` attribute do not make `seal` and `find` fail.

docs/guide/personal-data.md: they are UNAVAILABLE if "the key store is down or lacks the key, or the peer is five minutes
behind". The trigger is 2 GB of unsealed scans since the last sweep. The controls are the same calls before the scans,
and after a sweep. Each is the first of an application that has just started.
A call is also wrong if it takes over 1 s and three times the slower call after the sweep.
"""

import subprocess
import time
import uuid

from host_support import jar, java, jdk
from http_support import Findings, run
from privacy_support import SCHEMA, App, stores
from rights_support import Program, saved
from varve import attribute, cluster

SCANS = """
import java.util.*;
public class Scans {
  public static void main(String[] a) {
    var varve = dev.varve.peer.Varve.connect(java.nio.file.Path.of(a[0]));
    for (int i = 0; i < 2000; i++) {
      byte[] scan = new byte[1_000_000];
      java.nio.ByteBuffer.wrap(scan).putInt(i);
      varve.transact(List.of(Map.of("doc/scan", dev.varve.model.Bytes.copyOf(scan))));
    }
    System.exit(0);
  }
}
"""


def check(is_new: bool = False) -> None:
    findings, ann = Findings(), uuid.uuid4()
    with stores() as both, cluster("--storage", 1, "--peers", 1, "--transactors", 1) as running:
        keys = both.key_store()
        saved(running.peers()[0], [*SCHEMA, attribute("doc/scan", "bytes")])

        def first(*words: object) -> tuple[str, float]:
            line = [jdk() / "bin/java", "--enable-native-access=ALL-UNNAMED", "-Xmx1g", "-cp"]
            line += [f"{both.classes}:{jar()}", "ErasingApp", running.folder, both.master]
            with subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
                app = App(Program(process))
                app.must("use", keys.url)
                began = time.monotonic()
                seen = app(*words)[:110], round(time.monotonic() - began, 2)
                process.kill()
            print(words[0], seen)
            return seen

        def calls() -> list[tuple[object, ...]]:
            return [("seal", uuid.uuid4() if is_new else ann, "Ann"), ("find", "Ann")]

        first("init", 7)
        first("add", ann, "Ann")
        controls = [first(*call) for call in calls()]
        (both.folder / "Scans.java").write_text(SCANS)
        done, _ = java(str(jar()), str(both.folder / "Scans.java"), running.folder, timeout_s=400)
        findings.control(done, "the scans are saved")
        triggered = [first(*call) for call in calls()]
        first("sweep")
        controls += [first(*call) for call in calls()]
        findings.control(not any(it.startswith("ERROR") for it, _ in controls), "the calls work otherwise", controls)
        limit = max(1, 3 * max(seconds for _, seconds in controls[2:]))
        for call, (answer, seconds) in zip(calls(), triggered, strict=True):
            holds = not answer.startswith("ERROR") and seconds < limit
            findings.expect(holds, f"{call[0]} works beside the scans", (answer, seconds))
    findings.finish()


if __name__ == "__main__":
    run(check)
