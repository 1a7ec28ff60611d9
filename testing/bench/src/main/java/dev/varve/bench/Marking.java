package dev.varve.bench;

import dev.varve.api.Basis;
import dev.varve.bench.Transcript.Entry;
import dev.varve.oracle.load.StandardLoad;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Checks every answer of a {@link Transcript}. That comes after the run and in another process, so
 * it takes nothing from the peers: no core, no heap and no time of their compilers.
 */
final class Marking {
  /** A file like a {@link Tally}, with a failure for each wrong answer and nothing else. */
  static final String SUFFIX = ".verdict";

  private final Checker thorough;
  private final Checker brief;
  private final QueryChecker thoroughRows;
  private final QueryChecker briefRows;

  private Marking(StandardLoad load, Evidence evidence) {
    thorough = new Checker(load, evidence::add, true);
    brief = new Checker(load, evidence::add, false);
    thoroughRows = new QueryChecker(load, thorough, evidence::add);
    briefRows = new QueryChecker(load, brief, evidence::add);
  }

  /** Leaves a verdict beside the transcript, and evidence of what only the log can prove. */
  static void run(Plan plan, StandardLoad load, Path transcript) throws IOException {
    String file = transcript.getFileName().toString();
    String name = file.substring(0, file.lastIndexOf('.')) + "-answers";
    try (Evidence evidence = new Evidence(transcript.resolveSibling(name + Evidence.SUFFIX));
        Tally verdict = new Tally(plan, transcript.resolveSibling(name + SUFFIX))) {
      Marking marking = new Marking(load, evidence);
      Transcript.read(
          transcript,
          entry -> {
            try {
              marking.check(entry);
            } catch (RuntimeException e) {
              verdict.failed(entry.asked().intendedNs(), e, kind(entry));
            }
          });
    }
  }

  private void check(Entry entry) {
    Transcript.Asked asked = entry.asked();
    Basis owed = asked.basis().atLeast(asked.leastT());
    Checker checker = entry.retold() ? thorough : brief;
    switch (entry) {
      case Entry.WholeClaim(_, _, var answer) -> {
        if (checker.checkClaim(asked.claim(), owed, answer) < asked.leastVersion()) {
          throw new WrongAnswer(
              "version %d of %s is missing at t = %d",
              asked.leastVersion(), asked.claim(), answer.t());
        }
      }
      case Entry.History(_, _, var answer) -> checker.checkHistory(asked.claim(), owed, answer);
      case Entry.Rows(_, var retold, var question, var answer) ->
          (retold ? thoroughRows : briefRows).check(question, asked.claim(), owed, answer);
    }
  }

  private static Measure kind(Entry entry) {
    return switch (entry) {
      case Entry.WholeClaim _ -> Measure.CLAIM;
      case Entry.History _ -> Measure.HISTORY;
      case Entry.Rows _ -> Measure.DATALOG;
    };
  }
}
