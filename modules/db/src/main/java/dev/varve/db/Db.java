package dev.varve.db;

import dev.varve.db.history.Sieve;
import dev.varve.db.memory.Allowance;
import dev.varve.index.run.TextRead;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.runtime.Unit;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The database as of one transaction. Immutable and thread-safe. A method blocks while it fetches
 * what is not cached.
 */
public interface Db {
  long t();

  /** Returns the schema as of t. */
  Schema schema();

  /** Returns the database as of an earlier transaction, or this one. */
  Db asOf(long earlierT);

  /** Returns the database as it would be after the next transaction, which nobody else sees. */
  Db with(Frame frame);

  /**
   * Resolves an attribute's name, written as a keyword or a string, or its id. Names given after t
   * count, so that today's pattern works on any date.
   *
   * @return the attribute as of t, or null if it was created later and so reads as absent
   * @throws dev.varve.model.VarveException invalid, if it is unknown today too
   */
  @Nullable Attribute attribute(Object name);

  /**
   * As {@link #attribute}, but for one that was created after t it returns today's definition. Only
   * its types count: its id is none of this value's.
   */
  default @Nullable Attribute attributeEver(Object name) {
    return attribute(name);
  }

  /**
   * Resolves an ident as {@link #attribute} does a name, so one that was given after t counts.
   *
   * @return {@link dev.varve.model.Ids#NONE} if its entity had no ident yet at t
   * @throws dev.varve.model.VarveException invalid, if it is unknown today too
   */
  long entity(Keyword ident);

  /**
   * Resolves an id, an ident or a lookup ref as of t. An id is returned as it is.
   *
   * @return {@link dev.varve.model.Ids#NONE} if the ident or the lookup ref finds nothing
   */
  long resolve(Object entity);

  /**
   * Reads what a caller wrote as a value of an attribute, resolving refs, in tuples too.
   *
   * @return null if it refers to an entity that does not exist as of t
   * @throws dev.varve.model.VarveException invalid, if it cannot be of the attribute's type
   */
  @Nullable Object coerce(Attribute attribute, Object given);

  /** Returns the holder of a unique value, or {@link dev.varve.model.Ids#NONE}. */
  long lookup(int a, Object v);

  /** Returns the datoms that hold for an entity, by attribute and value. */
  List<Datom> facts(long e);

  /** Returns the datoms that hold for an entity's attribute, by value. */
  List<Datom> facts(long e, int a);

  /** Streams the attributes that an entity has, in no set order, without holding their values. */
  Iterator<Integer> attributesOf(long e);

  /** Tells whether any fact holds for an entity. */
  default boolean exists(long e) {
    return attributesOf(e).hasNext();
  }

  /** Streams the datoms that hold, in the order that the index's name spells. */
  Iterator<Datom> scan(Scan scan);

  /** As {@link #scan(Scan)}, but it may leap over entities that a sieve rules out. */
  default Iterator<Datom> scan(Scan scan, Sieve sieve) {
    return scan(scan);
  }

  /**
   * Returns a sieve for the entities that hold a value, which is open unless the value is common
   * and asked about enough to repay a fetch, for which this may wait.
   *
   * @param candidates how many entities the caller will read to test for the value, if it is open
   */
  default Sieve sieve(int a, Object v, int candidates) {
    return Sieve.OPEN;
  }

  /**
   * Lists, in order, every entity that has had a matching text up to t, and perhaps others. The
   * caller must read and test their texts.
   *
   * @return null if there are too many or there is no index, so that the caller has to scan
   */
  default long @Nullable [] candidates(TextRead read) {
    return null;
  }

  /** Streams every assertion and retraction in ({@code afterT}, t], in history order. */
  Iterator<Datom> history(Scan scan, long afterT);

  /** Estimates, without reading storage, how many datoms a scan walks through. */
  long estimate(Scan scan);

  /**
   * Fetches together what these short scans need, so that reading them afterwards finds it cached:
   * entities, single values and the refs to an entity. The future is already complete if nothing
   * was missing, or if the value reads through a relay, which it calls on this thread.
   */
  CompletableFuture<Unit> prefetch(List<Scan> scans);

  /**
   * As {@link #prefetch}, giving this same value for one thread's brief use. That keeps what was
   * fetched, which a full cache might not. Where the scans ask many families for a few single
   * values each, only those are fetched.
   */
  default CompletableFuture<Db> pinned(List<Scan> scans, Allowance allowance) {
    return prefetch(scans).thenApply(unused -> this);
  }

  /** Finds the last transaction up to t whose instant is at or before this one, or 0. */
  default CompletableFuture<Long> tAt(long instantMicros) {
    return tAt(instantMicros, List.of());
  }

  /**
   * As {@link #tAt(long)}, and in the same round trip fetches for these look-ups as {@link
   * #prefetch} does. Where a look-up is cached already, it fetches for the entity found.
   */
  CompletableFuture<Long> tAt(long instantMicros, List<Scan> lookups);

  /** Opens a share of the memory for reads, for a caller that builds a result of any size. */
  Allowance allowance();

  /** Returns the lowest family above every one that has ever had a datom. For the newest t only. */
  long nextFamily();

  /** Returns the lowest member above every one of a family that has ever had a datom. */
  int nextMember(long family);
}
