package dev.varve.relay;

import dev.varve.db.Db;
import dev.varve.db.TieredDb;
import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.feed.CacheFile.Kind;
import dev.varve.feed.RelayProtocol.Status;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.codec.ByteWriter;
import java.util.BitSet;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * What a read of a held family needs besides, in the relay's file. Thread-safe, but {@link #share},
 * {@link #publish} and {@link #clear} must be called under the {@link RelayDb}'s lock.
 *
 * <ul>
 *   <li>A <em>hint</em> names the entity that was last seen with a unique value. The peer checks it
 *       against that entity's family, so it needs no fetch and is never withdrawn.
 *   <li>A <em>small family</em> lies in the table itself, and is not extended. It enters when it
 *       has been brought up to date, and leaves before the t of a change to it is published.
 * </ul>
 */
final class SharedHistories {
  /** A history that takes more heap would not fit a record of the table. */
  private static final int MOST_SMALL_BYTES = 2 << 10;

  /** A family that a peer had to call for, with its history up to t if that is small. */
  record Answered(long family, @Nullable History small, long t) {}

  final BlockingQueue<Answered> answered = new ArrayBlockingQueue<>(4096);
  final ReferredFamilies referred = new ReferredFamilies();

  private final SharedCache file;
  private final TieredDb tiered;
  private final BitSet familyTopic = new BitSet();
  private long publishedT;

  SharedHistories(SharedCache file, TieredDb tiered) {
    this.file = file;
    this.tiered = tiered;
    familyTopic.set(Key.family(0).topic());
    publishedT = tiered.latest().t();
  }

  /** Takes note of datoms that a held family has gained. */
  void noteHeld(long family, History gained) {
    Schema schema = tiered.schema();
    for (Datom fact : gained.facts(Ids.of(family, 0), Scan.ANY, gained.lastT(), schema)) {
      if (isUnique(schema.attribute(fact.a()))) {
        hint(Key.value(fact.a(), fact.v()), fact.e());
      }
    }
    referred.add(Multiget.referredBy(family, gained, schema));
  }

  /** Takes note of a key's history up to t, which was sent to a peer. */
  void noteAnswered(Key key, History history, long t, boolean held) {
    if (key.kind() == Key.Kind.FAMILY) {
      if (held || isSmall(history)) {
        answered.offer(new Answered(key.id(), held ? null : history, t));
      }
    } else if (key.kind() == Key.Kind.VALUE && isUnique(tiered.schema().attribute(key.id()))) {
      hint(key, history.lastEntity(t));
    }
  }

  /** Puts in a family that is not held, if it is small, given its history up to {@code coversT}. */
  void share(long family, History fetched, long coversT) {
    Key key = Key.family(family);
    History history = isSmall(fetched) ? tiered.caughtUp(key, fetched, coversT) : null;
    if (history != null && isSmall(history)) {
      ByteWriter record = new ByteWriter(history.heapBytes());
      key.write(record);
      history.write(record);
      file.table.put(key.hash(), Kind.HISTORY, record);
    }
  }

  boolean has(long family) {
    return file.table.has(Key.family(family).hash());
  }

  /** Removes the small families that have changed, and then shows the newest value's status. */
  void publish(Db newest, Status status) {
    long[] changed = tiered.changedKeys(familyTopic, publishedT, newest.t(), Integer.MAX_VALUE);
    if (changed == null) {
      clear();
    } else {
      for (long hash : changed) {
        file.table.removeUnpaged(hash);
      }
    }
    file.news.publish(tiered, publishedT, status, file.table.epoch());
    publishedT = newest.t();
  }

  void clear() {
    file.table.clear();
    referred.clear();
  }

  private void hint(Key value, long e) {
    if (Ids.isOrdinary(e)) {
      file.table.put(value.hash(), Kind.HINT, new ByteWriter(Long.BYTES).writeVarLong(e));
    }
  }

  private static boolean isUnique(@Nullable Attribute attribute) {
    return attribute != null && attribute.isUnique();
  }

  private static boolean isSmall(History history) {
    return !history.isGiant() && history.heapBytes() <= MOST_SMALL_BYTES;
  }
}
