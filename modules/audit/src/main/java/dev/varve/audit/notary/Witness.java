package dev.varve.audit.notary;

import dev.varve.db.Db;
import dev.varve.db.memory.Allowance;
import dev.varve.index.run.verify.KeyedDigest;
import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A database value that notes all that the indexes tell one export, so that it can be held against
 * the log afterwards. It gives only what it can note: entities' whole histories, and the schema.
 * For one thread.
 */
final class Witness implements Db {
  private static final Comparator<Datom> ORDER =
      Comparator.comparingInt(Datom::a).thenComparingLong(Datom::t).thenComparing(Datom::added);

  /**
   * What was read.
   *
   * @param entities sorted
   * @param digests of those entities' facts, by transaction
   */
  record Testimony(long[] entities, NavigableMap<Long, Long> digests, KeyedDigest key) {
    /** Tells whether a transaction's facts about the entities are just those that were read. */
    boolean agreesWith(Frame frame) {
      ToLongFunction<Datom> digest = key.ofDatoms();
      long sum = 0;
      for (Frame.Cursor at = frame.cursor(); at.next(); ) {
        sum += Arrays.binarySearch(entities, at.e()) >= 0 ? digest.applyAsLong(at.datom()) : 0;
      }
      return sum == digests.getOrDefault(frame.t(), 0L);
    }
  }

  private final Db db;
  private final Schema schema;
  private final KeyedDigest key;
  private final ToLongFunction<Datom> digest;
  private final Map<Long, Long> byEntity = new HashMap<>();
  private final NavigableMap<Long, Long> byT = new TreeMap<>();
  private final Set<Integer> attributes = new TreeSet<>();
  private int unfinished;

  Witness(Host host, Db db) {
    this.db = db;
    this.schema = db.schema();
    this.key = new KeyedDigest(host);
    this.digest = key.ofDatoms();
  }

  /** Returns an attribute's name, and notes that the export rests on it. */
  String name(int a) {
    attributes.add(a);
    return schema.attributeOf(a).ident().text();
  }

  /** Ends the reading. It adds the histories of the attributes, which the schema must follow. */
  Testimony close() {
    List.copyOf(attributes).forEach(this::checkDefinition);
    if (unfinished > 0) {
      throw new IllegalStateException("a history was read only in part");
    }
    long[] entities = byEntity.keySet().stream().mapToLong(e -> e).sorted().toArray();
    long builtIn =
        BuiltIns.DATOMS.stream().filter(d -> byEntity.containsKey(d.e())).mapToLong(digest).sum();
    if (builtIn != byT.getOrDefault(0L, 0L)) {
      throw Exporter.unsound("an index has other built-in facts");
    }
    return new Testimony(entities, byT.tailMap(0L, false), key);
  }

  private void checkDefinition(int a) {
    Object ident = null;
    List<Long> flips = new ArrayList<>();
    for (Iterator<Datom> facts = history(Scan.entity(a, Scan.ANY), -1); facts.hasNext(); ) {
      Datom fact = facts.next();
      if (fact.a() == BuiltIns.IDENT && fact.added()) {
        ident = fact.v();
      } else if (fact.a() == BuiltIns.IS_COMPONENT && fact.v().equals(true)) {
        flips.add(fact.t());
      }
    }
    Attribute attribute = schema.attributeOf(a);
    if (!attribute.ident().equals(ident) || !flips.equals(attribute.componentFlips())) {
      throw Exporter.unsound("an index misstates what attribute " + a + " is");
    }
  }

  @Override
  public Iterator<Datom> history(Scan scan, long afterT) {
    if (afterT >= 0 || !scan.equals(Scan.entity(scan.firstE(), Scan.ANY))) {
      throw unnoted();
    }
    return new Reading(scan.firstE(), db.history(scan, afterT));
  }

  /** One pass over an entity's history. A later pass must give the same as the first. */
  private final class Reading implements Iterator<Datom> {
    private final long e;
    private final Iterator<Datom> datoms;
    private final boolean isFirst;
    private @Nullable Datom last;
    private long sum;
    private boolean ended;

    Reading(long e, Iterator<Datom> datoms) {
      this.e = e;
      this.datoms = datoms;
      this.isFirst = !byEntity.containsKey(e);
      unfinished++;
    }

    @Override
    public boolean hasNext() {
      if (!ended && !datoms.hasNext()) {
        ended = true;
        unfinished--;
        if (byEntity.computeIfAbsent(e, _ -> sum) != sum) {
          throw Exporter.unsound("an index gives two histories of entity " + e);
        }
      }
      return !ended;
    }

    @Override
    public Datom next() {
      Datom datom = datoms.next();
      if (datom.e() != e
          || datom.t() < 0
          || datom.t() > t()
          || (last != null && ORDER.compare(last, datom) > 0)) {
        throw Exporter.unsound("an index has the history of entity " + e + " out of order");
      }
      last = datom;
      long one = digest.applyAsLong(datom);
      sum += one;
      if (isFirst) {
        attributes.add(datom.a());
        byT.merge(datom.t(), one, Long::sum);
        Exporter.requireFewToRead(byT.size());
      }
      return datom;
    }
  }

  @Override
  public long t() {
    return db.t();
  }

  @Override
  public Schema schema() {
    return schema;
  }

  @Override
  public CompletableFuture<Unit> prefetch(List<Scan> scans) {
    return db.prefetch(scans);
  }

  @Override
  public Allowance allowance() {
    return db.allowance();
  }

  @Override
  public Db asOf(long earlierT) {
    throw unnoted();
  }

  @Override
  public Db with(Frame frame) {
    throw unnoted();
  }

  @Override
  public @Nullable Attribute attribute(Object name) {
    throw unnoted();
  }

  @Override
  public long entity(Keyword ident) {
    throw unnoted();
  }

  @Override
  public long resolve(Object entity) {
    throw unnoted();
  }

  @Override
  public @Nullable Object coerce(Attribute attribute, Object given) {
    throw unnoted();
  }

  @Override
  public long lookup(int a, Object v) {
    throw unnoted();
  }

  @Override
  public List<Datom> facts(long e) {
    throw unnoted();
  }

  @Override
  public List<Datom> facts(long e, int a) {
    throw unnoted();
  }

  @Override
  public Iterator<Integer> attributesOf(long e) {
    throw unnoted();
  }

  @Override
  public Iterator<Datom> scan(Scan scan) {
    throw unnoted();
  }

  @Override
  public long estimate(Scan scan) {
    throw unnoted();
  }

  @Override
  public CompletableFuture<Long> tAt(long instantMicros, List<Scan> lookups) {
    throw unnoted();
  }

  @Override
  public long nextFamily() {
    throw unnoted();
  }

  @Override
  public int nextMember(long family) {
    throw unnoted();
  }

  private static UnsupportedOperationException unnoted() {
    return new UnsupportedOperationException("an export reads only whole histories");
  }
}
