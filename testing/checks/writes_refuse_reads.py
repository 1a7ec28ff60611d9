#!/usr/bin/env python3
"""Writes that wait for a writer, within their own limit, do not stop a Java peer's reads."""

import subprocess

from host_support import jar, java, jdk, scratch, with_varve
from http_support import Findings, run
from varve import attribute, cluster

PROGRAM = """
import dev.varve.api.*;
import dev.varve.model.*;
import dev.varve.peer.Varve;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.atomic.*;

public class WaitingWrites {
  public static void main(String[] args) throws Exception {
    Connection connection = Varve.connect(Path.of(args[0]));
    connection.transact("[{:claim/number 0}]");
    Database known = connection.db();
    Object claim = List.of("claim/number", 0L);
    known.pull("[*]", claim);
    int writes = Integer.parseInt(args[1]);
    signal("-STOP", args);
    AtomicInteger ended = new AtomicInteger();
    AtomicInteger begun = new AtomicInteger();
    String seen = "";
    int answered = 0;
    try {
      for (long i = 1; i <= writes; i++) {
        TxRequest request = TxRequest.of(List.of(Map.of("claim/number", i)));
        Thread.startVirtualThread(() -> {
          begun.incrementAndGet();
          try {
            connection.transact(request);
          } catch (VarveException e) {
          } finally {
            ended.incrementAndGet();
          }
        });
      }
      while (begun.get() < writes) Thread.sleep(10);
      for (int i = 0; i < 10; i++) {
        Thread.sleep(100);
        try {
          known.pull("[*]", claim);
          connection.db();
          answered++;
        } catch (VarveException e) {
          seen = e.code() + ": " + e.getMessage();
        }
      }
      System.out.println(answered + " of 10 reads answered, " + (writes - ended.get()) + " writes waiting " + seen);
    } finally {
      signal("-CONT", args);
    }
    Runtime.getRuntime().halt(0);
  }

  static void signal(String which, String[] args) throws Exception {
    for (int i = 2; i < args.length; i++) {
      new ProcessBuilder("sh", "-c", "kill " + which + " " + args[i]).start().waitFor();
    }
  }
}
"""


def main() -> None:
    findings = Findings()
    with scratch() as folder, cluster() as running:
        source = folder / "WaitingWrites.java"
        source.write_text(PROGRAM)
        javac = [jdk() / "bin/javac", "-proc:none", "-cp", jar(), "-d", folder, source]
        subprocess.run(javac, check=True)
        running.peers()[0].ok("transact", data=[attribute("claim/number", "long", unique="identity")])
        pids = [node["pid"] for node in running.nodes("transactor")]

        def beside(writes: int) -> str:
            arguments = (running.folder, writes, *pids)
            return java(with_varve(folder), "WaitingWrites", *arguments, timeout_s=90)[1][-1]

        few = beside(15_000)
        findings.control(few.startswith("10 of 10"), "reads beside 15,000 waiting writes", few)
        most = beside(18_000)
        findings.expect(most.startswith("10 of 10"), "reads beside 18,000 waiting writes", most)
    findings.finish(most)


if __name__ == "__main__":
    run(main)
