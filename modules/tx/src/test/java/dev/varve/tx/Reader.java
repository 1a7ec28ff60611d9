package dev.varve.tx;

import dev.varve.db.Db;
import dev.varve.model.Scan;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** A function that makes a test's reads and changes nothing, and a predicate that reads a list. */
public final class Reader implements TxFunction, EntityPredicate {
  private static final Map<Object, Consumer<Db>> READS = new ConcurrentHashMap<>();

  /** Returns an operation that makes some reads. */
  static String call(Consumer<Db> reads) {
    String id = UUID.randomUUID().toString();
    READS.put(id, reads);
    return "[test/reader \"" + id + "\"]";
  }

  @Override
  public String name() {
    return "test/reader";
  }

  @Override
  public List<?> apply(Db before, List<?> arguments) {
    READS.get(arguments.getFirst()).accept(before);
    return List.of();
  }

  /** Accepts an entity that has ever had a code. */
  @Override
  public boolean test(Db after, long entity) {
    return after.history(Scan.entity(entity, after.attribute("claim/codes").id()), 0).hasNext();
  }
}
