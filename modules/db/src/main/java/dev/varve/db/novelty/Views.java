package dev.varve.db.novelty;

import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.cursors.LongCursor;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.varve.db.history.Datoms;
import dev.varve.db.history.HeapSize;
import dev.varve.db.history.Key;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.Search;
import dev.varve.model.Values;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Novelty in the order of a scan. A chunk's datoms of one attribute are sorted when a scan first
 * needs them, and kept while there is room. Thread-safe.
 *
 * <p>A decoded datom can take fifteen times what it does in its frame, so one scan uses views of
 * half that room at most. It reads the other frames as they are, which is slower.
 */
public final class Views {

  /** Names a chunk without holding on to it. */
  private record Name(long firstT, Index index, int a) {
    @Override
    public int hashCode() {
      return Objects.hash(firstT, index.name(), a);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Name that
          && firstT == that.firstT
          && index == that.index
          && a == that.a;
    }
  }

  private record View(long lastT, List<Datom> datoms, long heapBytes) {}

  /** A frame of so many datoms is worth a stream of its own. */
  private static final int LONG_FRAME = 256;

  private static final int MOST_LINKED = 1 << 15;
  private static final int LEAST_PART_BYTES = 1024;

  private final Cache<Name, View> views;
  private final long scanBytes;

  public Views(long maxBytes) {
    scanBytes = maxBytes / 2;
    views =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(maxBytes)
            .<Name, View>weigher(
                (unused, view) -> Math.clamp(view.heapBytes(), 0, Integer.MAX_VALUE))
            .build();
  }

  public void resize(long maxBytes) {
    views.policy().eviction().orElseThrow().setMaximum(maxBytes);
  }

  /** Forgets the views of dropped chunks. */
  public void keepOnly(Novelty novelty) {
    long firstT = novelty.chunks().length == 0 ? Long.MAX_VALUE : novelty.chunks()[0].firstT;
    views.asMap().keySet().removeIf(name -> name.firstT() < firstT);
  }

  /**
   * Adds streams, each in history order, that together hold a scan's novelty in a stretch.
   *
   * @param buffered hears of each datom that is decoded ahead for this scan alone
   */
  public void open(
      Tiers now,
      Scan scan,
      long afterT,
      long upToT,
      Consumer<Datom> buffered,
      List<Iterator<Datom>> out) {
    boolean byEntity = scan.index() == Index.EAVT;
    if (byEntity && (scan.firstE() == scan.lastE() || isWithinFamily(scan))) {
      openLinked(now.novelty(), scan, afterT, upToT, buffered, out);
      return;
    }
    long roomBytes = scanBytes;
    List<List<Frame>> unsorted = new ArrayList<>();
    for (Chunk chunk : now.novelty().chunks()) {
      List<Frame> frames = chunk.frames(afterT, upToT);
      if (frames.isEmpty() || (scan.a() != Scan.ANY && chunk.datomsOf(scan.a()) == 0)) {
        continue;
      }
      if (byEntity) {
        frames.forEach(frame -> out.add(within(frame, scan)));
        continue;
      }
      long lastT = frames.getLast().t();
      View view = view(chunk, scan, lastT, now.schema(), roomBytes);
      if (view == null) {
        roomBytes = 0;
        unsorted.add(frames);
      } else {
        roomBytes -= view.heapBytes();
        out.add(within(view.datoms(), scan, afterT, lastT));
      }
    }
    if (!unsorted.isEmpty()) {
      openUnsorted(unsorted, scan, now.schema(), out);
    }
  }

  /** Sorts what the links lead to. Once that is much, a frame that has many more is streamed. */
  private static void openLinked(
      Novelty novelty,
      Scan scan,
      long afterT,
      long upToT,
      Consumer<Datom> buffered,
      List<Iterator<Datom>> out) {
    Key key =
        scan.firstE() == scan.lastE() ? Key.entity(scan.firstE()) : Key.holding(scan.firstE());
    List<Datom> linked = new ArrayList<>();
    LongHashSet streamed = new LongHashSet(0);
    novelty.visit(
        key.link(),
        () -> scan,
        afterT,
        upToT,
        datom -> {
          if (linked.size() >= MOST_LINKED
              && linked.get(linked.size() - LONG_FRAME).t() == datom.t()) {
            streamed.add(datom.t());
            return true;
          }
          buffered.accept(datom);
          return linked.add(datom);
        });
    for (LongCursor t : streamed) {
      for (Chunk chunk : novelty.chunks()) {
        chunk.frames(t.value - 1, t.value).forEach(frame -> out.add(within(frame, scan)));
      }
    }
    linked.removeIf(datom -> streamed.contains(datom.t()));
    linked.sort(Index.EAVT.historyOrder());
    out.add(linked.iterator());
  }

  /** One attribute of a frame is in AEVT order already. */
  private void openUnsorted(
      List<List<Frame>> chunks, Scan scan, Schema schema, List<Iterator<Datom>> out) {
    Predicate<Frame> streams =
        frame -> scan.index() == Index.AEVT && frame.datomCount() >= LONG_FRAME;
    chunks.forEach(
        frames -> frames.stream().filter(streams).forEach(frame -> out.add(within(frame, scan))));
    out.add(
        new SortedInPasses(
            visitor ->
                chunks.stream()
                    .flatMap(List::stream)
                    .filter(streams.negate())
                    .forEach(frame ->
                        decode(
                            frame,
                            scan,
                            schema,
                            datom -> {
                              if (scan.contains(datom)) {
                                visitor.accept(datom);
                              }
                              return true;
                            })),
            scan.index().historyOrder(),
            Math.max(LEAST_PART_BYTES, scanBytes / 2)));
  }

  /** Shows a visitor what a scan's view has of a frame. Returns false if the visitor did. */
  static boolean decode(Frame frame, Scan scan, Schema schema, Predicate<Datom> visitor) {
    for (Frame.Cursor at = frame.cursor(); at.next(); ) {
      if ((scan.a() == Scan.ANY || at.a() == scan.a())
          && (scan.index() != Index.VAET || Datoms.isRef(at.a(), schema))
          && !visitor.test(at.datom())) {
        return false;
      }
    }
    return true;
  }

  public static boolean isWithinFamily(Scan scan) {
    return !Ids.isTransaction(scan.firstE())
        && Ids.family(scan.firstE()) == Ids.family(scan.lastE());
  }

  /** Returns null if the view would take more than there is room for. */
  private @Nullable View view(Chunk chunk, Scan scan, long upToT, Schema schema, long roomBytes) {
    Name name = new Name(chunk.firstT, scan.index(), scan.a());
    View known = Objects.requireNonNullElse(views.getIfPresent(name), new View(0, List.of(), 128));
    if (known.heapBytes() > roomBytes
        || (scan.a() != Scan.ANY
            && (long) HeapSize.DATOM_BYTES * chunk.datomsOf(scan.a()) > roomBytes)) {
      return null;
    }
    if (known.lastT() >= upToT) {
      return known;
    }
    List<Datom> datoms = new ArrayList<>(known.datoms());
    long[] heapBytes = {known.heapBytes()};
    Predicate<Datom> adds =
        datom -> {
          heapBytes[0] += HeapSize.ofDatom(datom);
          return heapBytes[0] <= roomBytes && datoms.add(datom);
        };
    for (Frame frame : chunk.frames(known.lastT(), upToT)) {
      if (!decode(frame, scan, schema, adds)) {
        return null;
      }
    }
    datoms.sort(scan.index().historyOrder());
    View view = new View(upToT, datoms, heapBytes[0]);
    views.put(name, view);
    return view;
  }

  private static Iterator<Datom> within(List<Datom> view, Scan scan, long afterT, long upToT) {
    int start = Search.first(view.size(), place -> side(view.get(place), scan) >= 0);
    int end = Search.first(view.size(), place -> side(view.get(place), scan) > 0);
    Iterator<Datom> stretch = view.subList(start, Math.max(start, end)).iterator();
    return new Datoms.Source() {
      @Override
      public @Nullable Datom advance() {
        Datom datom = Datoms.poll(stretch);
        while (datom != null
            && !(datom.t() > afterT && datom.t() <= upToT && scan.contains(datom))) {
          datom = Datoms.poll(stretch);
        }
        return datom;
      }
    };
  }

  /** Tells whether a datom of a view sorts before a scan, among its datoms or after it. */
  private static int side(Datom datom, Scan scan) {
    if (scan.index() == Index.AEVT) {
      return datom.e() < scan.firstE() ? -1 : datom.e() > scan.lastE() ? 1 : 0;
    }
    if (scan.from() != null && Values.compare(datom.v(), scan.from().value()) < 0) {
      return -1;
    }
    return scan.to() != null && Values.compare(datom.v(), scan.to().value()) > 0 ? 1 : 0;
  }

  /** A frame is in EAVT order already. */
  private static Iterator<Datom> within(Frame frame, Scan scan) {
    Frame.Cursor at = frame.cursor();
    return new Datoms.Source() {
      @Override
      public @Nullable Datom advance() {
        while (at.next() && at.e() <= scan.lastE()) {
          if (at.e() >= scan.firstE() && (scan.a() == Scan.ANY || at.a() == scan.a())) {
            Datom datom = at.datom();
            if (scan.contains(datom)) {
              return datom;
            }
          }
        }
        return null;
      }
    };
  }
}
