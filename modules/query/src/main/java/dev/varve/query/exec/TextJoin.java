package dev.varve.query.exec;

import dev.varve.db.Db;
import dev.varve.db.memory.Hold;
import dev.varve.index.run.TextRead;
import dev.varve.index.text.TextSearch;
import dev.varve.model.Attribute;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.query.ast.Probe;
import dev.varve.query.budget.Budget;
import dev.varve.query.builtin.FullText;
import dev.varve.query.rows.Rows;
import dev.varve.query.value.Entity;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Narrows a pattern whose value a full-text search will test to the entities that the index
 * proposes. Like {@link Hints}, it saves work and decides nothing.
 */
final class TextJoin {
  /** Planning looks no further than this, since another clause may well select more. */
  static final int MOST_TO_PLAN = 1 << 12;

  static final int MOST_TO_JOIN = 1 << 20;

  private record Lookup(int a, Object typed, int most, long @Nullable [] entities) {}

  private final Db db;
  private final Budget budget;
  private final Term entity;
  private final Term search;
  private @Nullable Lookup last;

  TextJoin(Db db, Budget budget, Term entity, Term search) {
    this.entity = entity;
    this.db = db;
    this.budget = budget;
    this.search = search;
  }

  /** Returns the entities to read for a probe, or null if there are more, or it has to scan. */
  long @Nullable [] candidates(Probe probe, int most) {
    Attribute attribute = probe.attribute();
    if (attribute == null || attribute.type() != ValueType.STRING) {
      return null;
    }
    Object typed = Objects.requireNonNull(search.in(probe.row()));
    if (last == null
        || last.a() != attribute.id()
        || !last.typed().equals(typed)
        || (last.entities() == null && last.most() < most)) {
      last = new Lookup(attribute.id(), typed, most, lookUp(attribute.id(), typed, most));
    }
    return last.entities();
  }

  private long @Nullable [] lookUp(int a, Object typed, int most) {
    TextSearch parsed;
    try {
      parsed = FullText.search(typed);
    } catch (VarveException e) {
      // The test itself reports a bad search, if its row turns out to count.
      return null;
    }
    try (var unused = budget.allowance().scope()) {
      Hold room = budget.allowance().hold();
      return db.candidates(
          new TextRead(a, parsed, most, bytes -> count(room, bytes), budget::work));
    }
  }

  /** Gives a reader a probe for each candidate, in batches. Returns false if it has to scan. */
  boolean join(Probe probe, Consumer<List<Probe>> reader) {
    long[] entities = candidates(probe, MOST_TO_JOIN);
    if (entities == null) {
      return false;
    }
    try (var unused = budget.allowance().scope()) {
      count(budget.allowance().hold(), (long) Long.BYTES * entities.length);
      for (int next = 0; next < entities.length; ) {
        List<Probe> batch = new ArrayList<>();
        while (next < entities.length && batch.size() < PatternJoin.FETCH_TOGETHER) {
          long e = entities[next++];
          @Nullable Object[] row = probe.row().clone();
          if (Rows.unify(row, entity, new Entity(e))) {
            batch.add(new Probe(row, e, probe.attribute(), null));
          }
        }
        try (var unused2 = budget.allowance().scope()) {
          reader.accept(batch);
        }
      }
    }
    return true;
  }

  private static void count(Hold room, long bytes) {
    if (bytes >= Hold.LARGE_BYTES) {
      room.growTo(bytes);
    }
  }
}
