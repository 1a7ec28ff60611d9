package dev.varve.tx;

import dev.varve.db.Db;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The frequent reads of the database that a transaction follows. A rehearsal notes their answers in
 * the plan, and the real application uses each note unless its subject has changed since.
 */
final class Reads {
  /** The answers at a plan's basis. */
  static final class Notes {
    private final Map<UniqueValue, Long> holders = new HashMap<>();
    private final Map<Field, List<Datom>> facts = new HashMap<>();
    private final Map<Long, Integer> nextMembers = new HashMap<>();
  }

  private record Field(long e, int a) {}

  final Db db;
  private final Notes notes;
  private final long basisT;

  /** Null in a rehearsal, whose database is the plan's own. */
  private final @Nullable RecentChanges recent;

  Reads(Db db, Plan plan, @Nullable RecentChanges recent) {
    this.db = db;
    this.notes = plan.notes;
    this.basisT = plan.basisT;
    this.recent = recent;
  }

  long holder(int a, Object v) {
    return holder(new UniqueValue(a, v), v);
  }

  long holder(UniqueValue value, Object v) {
    long changedT = recent == null ? 0 : recent.lastT(value);
    return read(notes.holders, value, changedT, _ -> db.lookup(value.a(), v));
  }

  List<Datom> facts(long e, int a) {
    return read(notes.facts, new Field(e, a), changedT(Ids.family(e)), _ -> db.facts(e, a));
  }

  int nextMember(long family) {
    return read(notes.nextMembers, family, changedT(family), db::nextMember);
  }

  private long changedT(long family) {
    return recent == null ? 0 : recent.lastTOfFamily(family);
  }

  private <K, V> V read(Map<K, V> noted, K key, long changedT, Function<K, V> fresh) {
    if (recent == null) {
      return noted.computeIfAbsent(key, fresh);
    }
    V answer = changedT > basisT ? null : noted.get(key);
    return answer == null ? fresh.apply(key) : answer;
  }
}
