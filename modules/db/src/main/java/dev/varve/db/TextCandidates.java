package dev.varve.db;

import com.carrotsearch.hppc.LongArrayList;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.TextRead;
import dev.varve.model.Datom;
import dev.varve.model.Scan;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Joins what the full-text index proposes with the matches among the texts that it lacks. */
final class TextCandidates {
  private static final int CHARACTERS_PER_STEP = 256;

  private TextCandidates() {}

  /** As {@link Db#candidates}, given the attribute's datoms in transactions imagined after t. */
  static long @Nullable [] of(TieredDb db, TextRead read, long t, List<Datom> speculative) {
    long indexedT = Math.min(t, db.runs().indexedT());
    TextRead.Proposal proposal = db.runs.readBlocking(runs -> runs.propose(read, indexedT));
    if (proposal == null) {
      return null;
    }
    LongArrayList found = proposal.entities();
    Scan all = Scan.attribute(read.a());
    for (RunRef run : proposal.unindexed()) {
      long lastT = Math.min(indexedT, run.lastT());
      addMatches(db.scanner.history(all, run.afterT(), lastT, List.of(), null), read, found);
    }
    addMatches(db.scanner.history(all, indexedT, t, speculative, null), read, found);
    return found.size() > read.most() ? null : sortedSet(found.toArray());
  }

  private static void addMatches(Iterator<Datom> datoms, TextRead read, LongArrayList found) {
    while (found.size() <= read.most() && datoms.hasNext()) {
      Datom datom = datoms.next();
      String text = (String) datom.v();
      read.work().accept(1 + text.length() / CHARACTERS_PER_STEP);
      if (datom.added() && read.search().matches(text)) {
        found.add(datom.e());
      }
    }
  }

  private static long[] sortedSet(long[] entities) {
    Arrays.sort(entities);
    int size = 0;
    for (long e : entities) {
      if (size == 0 || entities[size - 1] != e) {
        entities[size++] = e;
      }
    }
    return Arrays.copyOf(entities, size);
  }
}
