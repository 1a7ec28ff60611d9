package dev.varve.db.novelty;

import dev.varve.db.history.Datoms;
import dev.varve.db.history.HeapSize;
import dev.varve.db.history.Key;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.Search;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The frames that follow the runs, oldest first. Only the last chunk grows, so a reader that names
 * a stretch of time sees an immutable value.
 *
 * @param linked the attributes whose values have links in every chunk: refs, and whatever has been
 *     indexed. It only grows, and is replaced, never changed
 * @param fullBytes the heap taken by all chunks but the last
 */
public record Novelty(Chunk[] chunks, BitSet linked, long fullBytes) {
  private static final int MAX_GROWTH = 16;
  private static final long MOST_LINGERING_BYTES = 1 << 20;

  /** What {@link #changes} counts as a step: bytes of a value, or datoms that it passes over. */
  private static final int BYTES_PER_STEP = 256;

  private static final int SKIPPED_PER_STEP = 16;

  Novelty(Chunk[] chunks, BitSet linked) {
    this(
        chunks,
        linked,
        Arrays.stream(chunks, 0, Math.max(0, chunks.length - 1)).mapToLong(Chunk::heapBytes).sum());
  }

  public static Novelty empty(Schema schema) {
    return new Novelty(new Chunk[0], linkedIn(schema, new BitSet()));
  }

  /**
   * Adds a frame whose links have been read. Chunks grow with novelty, since a lookup probes each.
   * A follower whose heap ran out just after this offers the same frame again, which is passed
   * over.
   */
  public Novelty append(Frame frame, Links links, int chunkLinks) {
    if (chunks.length > 0 && chunks[chunks.length - 1].lastT() == frame.t()) {
      return this;
    }
    if (chunks.length > 0 && chunks[chunks.length - 1].hasRoom(links)) {
      chunks[chunks.length - 1].append(frame, links);
      return this;
    }
    Chunk[] more = Arrays.copyOf(chunks, chunks.length + 1);
    int capacity = Math.clamp(sum(Chunk::links) / 3, chunkLinks, MAX_GROWTH * chunkLinks);
    more[chunks.length] = new Chunk(frame.t(), Math.max(capacity, links.size));
    more[chunks.length].append(frame, links);
    return new Novelty(more, linked);
  }

  /** Follows a new schema, linking every frame again if an attribute in use gains an index. */
  public Novelty under(Schema schema, int chunkLinks) {
    BitSet wanted = linkedIn(schema, linked);
    if (wanted.stream().noneMatch(a -> !linked.get(a) && datomsOf(a) > 0)) {
      return new Novelty(chunks, wanted);
    }
    Novelty relinked = new Novelty(new Chunk[0], wanted);
    Links links = new Links();
    for (Chunk chunk : chunks) {
      for (Frame frame : chunk.frames(0, chunk.lastT())) {
        links.read(frame, schema, wanted);
        relinked = relinked.append(frame, links, chunkLinks);
      }
    }
    return relinked;
  }

  /**
   * Drops the chunks that hold nothing after t. A large one that holds both sides of it is closed,
   * or a trickle of frames would keep it for as long as it has room. Must not run beside {@link
   * #append}.
   */
  public Novelty after(long t) {
    for (Chunk chunk : chunks) {
      chunk.closed |= chunk.firstT <= t && chunk.heapBytes() > MOST_LINGERING_BYTES;
    }
    return new Novelty(
        Arrays.stream(chunks).filter(chunk -> chunk.lastT() > t).toArray(Chunk[]::new), linked);
  }

  /** Tells whether it holds every frame from t to the newest. */
  public boolean holds(long t) {
    return chunks.length > 0 && chunks[0].firstT <= t;
  }

  /** Returns a transaction, or null if it does not hold that one. */
  public @Nullable Frame frame(long t) {
    for (int i = chunks.length - 1; i >= 0; i--) {
      if (chunks[i].firstT <= t) {
        return t <= chunks[i].lastT() ? chunks[i].frames(t - 1, t).getFirst() : null;
      }
    }
    return null;
  }

  /** Returns a key's datoms in ({@code afterT}, {@code upToT}], in any order. */
  public List<Datom> read(Key key, long afterT, long upToT) {
    List<Datom> out = new ArrayList<>();
    visit(key.link(), key::scan, afterT, upToT, out::add);
    return out;
  }

  /** As {@link #read}, but gives up with null once the datoms or their values pass a limit. */
  public @Nullable List<Datom> readUpTo(
      Key key, long afterT, long upToT, int maxDatoms, long maxBytes) {
    List<Datom> out = new ArrayList<>();
    long[] bytes = {0};
    visit(
        key.link(),
        key::scan,
        afterT,
        upToT,
        datom -> {
          out.add(datom);
          bytes[0] += HeapSize.ofValue(datom.v());
          return out.size() <= maxDatoms && bytes[0] <= maxBytes;
        });
    return out.size() <= maxDatoms && bytes[0] <= maxBytes ? out : null;
  }

  /**
   * Returns a scan's datoms in ({@code afterT}, {@code upToT}], in history order. It follows links
   * where there are any, and otherwise walks the frames.
   *
   * @param affords is asked before each part of the work, with its steps. If it refuses one, this
   *     returns null
   */
  public @Nullable List<Datom> changes(
      Scan scan, Schema schema, long afterT, long upToT, LongPredicate affords) {
    List<Datom> found = new ArrayList<>(0);
    boolean[] isRefused = {false};
    Predicate<Datom> taker =
        datom -> {
          isRefused[0] |= !affords.test(1 + HeapSize.ofValue(datom.v()) / BYTES_PER_STEP);
          return !isRefused[0] && (!scan.contains(datom) || found.add(datom));
        };
    Key key = keyOf(scan);
    if (key != null) {
      if (!affords.test(links(key.link(), afterT, Integer.MAX_VALUE))) {
        return null;
      }
      visit(key.link(), () -> scan, afterT, upToT, taker);
    }
    for (int i = 0; key == null && i < chunks.length && !isRefused[0]; i++) {
      Chunk chunk = chunks[i];
      if (scan.a() == Scan.ANY || chunk.datomsOf(scan.a()) > 0) {
        isRefused[0] =
            !affords.test(chunk.datoms(afterT, upToT) / SKIPPED_PER_STEP)
                || !chunk.frames(afterT, upToT).stream()
                    .allMatch(frame -> Views.decode(frame, scan, schema, taker));
      }
    }
    return isRefused[0] ? null : found.isEmpty() ? found : Datoms.select(found, scan, schema);
  }

  /** Returns the key whose links lead to all of a scan's datoms, if there is one. */
  private @Nullable Key keyOf(Scan scan) {
    if (scan.index() == Index.EAVT || scan.index() == Index.AEVT) {
      return scan.firstE() == scan.lastE()
          ? Key.entity(scan.firstE())
          : Views.isWithinFamily(scan) ? Key.holding(scan.firstE()) : null;
    }
    Object value = scan.soleValue();
    if (scan.a() == Scan.ANY) {
      return scan.index() == Index.VAET && value instanceof Long target ? Key.refs(target) : null;
    }
    return value != null && linked.get(scan.a()) ? Key.value(scan.a(), value) : null;
  }

  /**
   * Follows a hash's links from newest to oldest, and shows a visitor the datoms that a scan
   * contains, until it returns false.
   */
  public void visit(
      long hash, Supplier<Scan> wanted, long afterT, long upToT, Predicate<Datom> visitor) {
    Scan scan = null;
    for (int i = chunks.length - 1; i >= 0; i--) {
      Chunk chunk = chunks[i];
      int link = chunk.firstT > upToT ? -1 : chunk.head(hash);
      for (; link >= 0 && chunk.t(link) > afterT; link = chunk.previous(link)) {
        if (chunk.t(link) <= upToT) {
          scan = scan == null ? wanted.get() : scan;
          if (scan.a() != Scan.ANY && chunk.datomsOf(scan.a()) == 0) {
            // An entity that is written all the time has many links to its other attributes.
            break;
          }
          if (!chunk.decode(link, scan, visitor)) {
            return;
          }
        }
      }
      if (chunk.firstT <= afterT + 1) {
        return;
      }
    }
  }

  /** Finds the last frame up to t that is at or before an instant, or returns -1. */
  public long tAt(long instantMicros, long upToT) {
    for (int i = chunks.length - 1; i >= 0; i--) {
      List<Frame> frames = chunks[i].frames(0, upToT);
      int earlier =
          Search.first(frames.size(), place -> frames.get(place).instantMicros() > instantMicros);
      if (earlier > 0) {
        return frames.get(earlier - 1).t();
      }
    }
    return -1;
  }

  /** Counts a hash's links after t, stopping at a limit. */
  public int links(long hash, long afterT, int limit) {
    int links = 0;
    for (Chunk chunk : chunks) {
      for (int link = chunk.head(hash);
          link >= 0 && chunk.t(link) > afterT && links < limit;
          link = chunk.previous(link)) {
        links++;
      }
    }
    return links;
  }

  public long datoms(long afterT, long upToT) {
    return sum(chunk -> chunk.datoms(afterT, upToT));
  }

  public long datomsOf(int a) {
    return sum(chunk -> chunk.datomsOf(a));
  }

  public long heapBytes() {
    return chunks.length == 0 ? 0 : fullBytes + chunks[chunks.length - 1].heapBytes();
  }

  private long sum(ToLongFunction<Chunk> figure) {
    long sum = 0;
    for (Chunk chunk : chunks) {
      sum += figure.applyAsLong(chunk);
    }
    return sum;
  }

  private static BitSet linkedIn(Schema schema, BitSet before) {
    BitSet linked = new BitSet();
    linked.or(before);
    for (Attribute attribute : schema.attributes()) {
      if (Key.hasValueKeys(attribute)) {
        linked.set(attribute.id());
      }
    }
    return linked;
  }
}
