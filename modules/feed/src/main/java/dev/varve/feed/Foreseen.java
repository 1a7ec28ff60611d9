package dev.varve.feed;

import dev.varve.index.run.Runs;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The last few {@link Sequels} that a relay sent, until the peer asks for them. Thread-safe. */
final class Foreseen {
  private static final int MOST_ANSWERS = 128;
  private static final int MOST_DATOMS = 1 << 16;

  private final LinkedHashMap<Runs.Read, Runs.Fetched> answers = new LinkedHashMap<>();
  private int datoms;

  synchronized void put(RunsProtocol.Answer answer) {
    if (answers.putIfAbsent(answer.read(), answer.fetched()) == null) {
      datoms += answer.fetched().datoms().size();
    }
    while (answers.size() > MOST_ANSWERS || datoms > MOST_DATOMS) {
      datoms -= answers.pollFirstEntry().getValue().datoms().size();
    }
  }

  /** Hands over the answers that it has for some reads. */
  synchronized Map<Runs.Read, Runs.Fetched> take(List<Runs.Read> reads, int maxDatoms) {
    Map<Runs.Read, Runs.Fetched> taken = new HashMap<>();
    for (int i = 0; i < reads.size() && reads.size() <= MOST_ANSWERS; i++) {
      Runs.Fetched answer = answers.remove(reads.get(i));
      if (answer != null) {
        datoms -= answer.datoms().size();
        taken.put(
            reads.get(i),
            answer.datoms().size() <= maxDatoms ? answer : new Runs.Fetched(List.of(), false));
      }
    }
    return taken;
  }
}
