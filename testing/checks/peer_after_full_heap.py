#!/usr/bin/env python3
"""Once an application has outlasted a full heap, its Connection works again, or the JVM has ended.

The control fills only half of the heap, for four rounds. This is a race, so the check can pass by luck.
"""

import itertools
import subprocess
import threading

from host_support import jar, java, jdk, scratch, with_varve
from http_support import Findings, run, write
from varve import attribute, cluster

PROGRAM = """
import dev.varve.api.*;
import dev.varve.model.*;
import java.nio.file.Path;
import java.util.*;

public class FullHeap {
  static Object[] held;

  static void fill(long mostBytes) {
    long end = System.nanoTime() + 2_000_000_000L;
    for (int size = 1 << 16; System.nanoTime() < end; ) {
      try {
        for (; mostBytes > 0; mostBytes -= size) held = new Object[] {held, new byte[size]};
      } catch (OutOfMemoryError e) {
        size = Math.max(8, size / 4);
      }
    }
    held = null;
  }

  static String failure(Connection connection, int tries) throws Exception {
    try {
      connection.transact(List.of(Map.of("visit/n", 2L)));
      connection.db(Basis.NEWEST.synced());
      return null;
    } catch (VarveException e) {
      Thread.sleep(500);
      return tries == 1 ? e.code() + ": " + e.getMessage() : failure(connection, tries - 1);
    }
  }

  public static void main(String[] args) throws Exception {
    Connection connection = dev.varve.peer.Varve.connect(Path.of(args[0]));
    connection.subscribe(connection.db().t(), transaction -> {});
    connection.db(Basis.NEWEST.synced()).within(java.time.Duration.ofSeconds(60)).datoms(Index.AEVT, "visit/n").forEach(fact -> {});
    String said = "works after every round";
    for (int round = 1; round <= (args[1].equals("full") ? 40 : 4); round++) {
      fill(args[1].equals("full") ? Long.MAX_VALUE : Runtime.getRuntime().maxMemory() / 2);
      String failure = failure(connection, 4);
      if (failure != null) {
        try (Connection fresh = dev.varve.peer.Varve.connect(Path.of(args[0]))) {
          said = "dead after round " + round + ", while a new connection "
              + (failure(fresh, 2) == null ? "works" : "fails") + "; stale: "
              + connection.status().isStale() + "; " + failure;
        }
        try {
          connection.close();
        } catch (RuntimeException e) {
          said += "; close throws " + e;
        }
        break;
      }
    }
    System.out.println(said);
    Runtime.getRuntime().halt(0);
  }
}
"""


def main() -> None:
    findings = Findings()
    with scratch() as folder, cluster("--storage", 1, "--peers", 1, "--transactors", 1) as running:
        (folder / "FullHeap.java").write_text(PROGRAM)
        compiler = [jdk() / "bin/javac", "-proc:none", "-cp", jar(), "-d", folder, folder / "FullHeap.java"]
        subprocess.run(compiler, check=True)
        (peer,) = running.peers()
        write(peer, [attribute("visit/n", "long"), attribute("visit/note", "string")])
        stop = threading.Event()

        def trickle() -> None:
            for n in itertools.count():
                if stop.wait(0.01):
                    return
                write(peer, [{"visit/note": "x" * (400_000 if n % 20 == 0 else 1)}])

        def outcome(how: str) -> str:
            path = with_varve(folder)
            return java(path, "FullHeap", running.folder, how, flags=("-Xmx400m",), timeout_s=240)[1][-1]

        writer = threading.Thread(target=trickle, daemon=True)
        writer.start()
        try:
            findings.control(outcome("half").startswith("works"), "it works after the heap was half full")
            said = outcome("full")
        finally:
            stop.set()
            writer.join()
        findings.expect(not said.startswith(("dead", "not finished")), "and after the heap was full", said)
    findings.finish(said)


if __name__ == "__main__":
    run(main)
