package dev.varve.db.changes;

import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;
import dev.varve.db.Batches;
import dev.varve.db.Db;
import dev.varve.db.Snapshot;
import dev.varve.db.history.HeapSize;
import dev.varve.db.memory.Allowance;
import dev.varve.db.memory.ReadAhead;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.Values;
import dev.varve.model.VarveException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What changed in an entity and its components, when, and by whom. */
public final class Changes {
  /** The most rows in a page or a diff, and the most entities that one call visits. */
  public static final int MAX_ROWS = 500_000;

  /** What a row takes besides its datom, once the caller has given it a name and an author. */
  private static final long ROW_BYTES = 72;

  /** A transaction's own facts are few, so more of them share a round trip than claims could. */
  private static final int STAMPS_AT_ONCE = 2048;

  /**
   * More rows of one transaction than this are skipped in walks of their own, of some size each.
   */
  private static final int MOST_SKIPPED_IN_PAGE = 100_000;

  private static final long SKIPPED_BYTES = 16 << 20;

  private static final Comparator<Datom> BY_ENTITY = Index.EAVT.historyOrder();

  /** Oldest first; then by entity and attribute, retractions before assertions, and by value. */
  public static final Comparator<Datom> ORDER =
      (x, y) -> x.t() != y.t() ? Long.compare(x.t(), y.t()) : BY_ENTITY.compare(x, y);

  /** Where a page starts: at transaction t, after so many of its rows. */
  public record Start(long t, int skipped) {
    public static Start at(long t) {
      return new Start(t, 0);
    }
  }

  /**
   * Some of a history.
   *
   * @param next where the next page of the same database value starts, or null on the last
   */
  public record Page(List<Datom> datoms, @Nullable Start next) {}

  private Changes() {}

  /**
   * Lists the assertions and retractions about an entity up to the value's t, in {@link #ORDER}.
   *
   * @param a the only attribute wanted, or {@link Scan#ANY}
   * @param components whether to list the changes to the whole, as {@link WholeHistory} has them
   * @throws VarveException too large, if the page would pass {@link #MAX_ROWS}; or as {@link
   *     Allowance#take} does
   */
  public static Page history(Db db, long e, int a, boolean components, Start start, int limit) {
    if (!isValid(start, limit)) {
      throw VarveException.invalid(
          "a page of history needs a limit of at least 1 and a start of at least 0");
    }
    try (Allowance allowance = db.allowance()) {
      ReadAhead ahead =
          db instanceof Snapshot snapshot && snapshot.isSaved()
              ? allowance.readAhead()
              : new ReadAhead(0);
      ReadAhead.Key key = new ReadAhead.Key(db.t(), e, a, components, start.t(), start.skipped());
      ReadAhead.Rows rows = ahead.take(key);
      if (rows == null || !rows.hold(limit)) {
        rows = read(db, key, limit, rows == null ? 0 : ahead.limitBytes);
      }
      List<Datom> datoms = rows.datoms();
      int to = rows.place() + Math.min(limit, datoms.size() - rows.place());
      requireFew(to - rows.place());
      allowance.take((to - rows.place()) * (rows.bytes() / Math.max(1, datoms.size()) + ROW_BYTES));
      List<Datom> page = List.copyOf(datoms.subList(rows.place(), to));
      if (to == datoms.size()) {
        return new Page(page, null);
      }
      long nextT = datoms.get(to).t();
      Start next = new Start(nextT, rows.before(to, nextT));
      ahead.keep(
          new ReadAhead.Key(db.t(), e, a, components, next.t(), next.skipped()),
          rows.from(to).hold(limit) ? rows.from(to) : ReadAhead.Rows.NONE);
      return new Page(page, next);
    }
  }

  static boolean isValid(Start start, int limit) {
    return limit >= 1 && start.t() >= 0 && start.skipped() >= 0;
  }

  /** Reads a page, and as far beyond it as some spare memory holds, if that can be had. */
  private static ReadAhead.Rows read(Db db, ReadAhead.Key page, int limit, long spareBytes) {
    boolean isFar = page.skipped() > MOST_SKIPPED_IN_PAGE;
    try {
      return read(db, page, limit, spareBytes, isFar);
    } catch (VarveException e) {
      boolean isTooLarge = e.code() == ErrorCode.TOO_LARGE;
      if (spareBytes > 0 && (isTooLarge || e.code() == ErrorCode.OVERLOADED)) {
        return read(db, page, limit, 0);
      }
      if (isTooLarge && !isFar && page.skipped() > 0) {
        return read(db, page, limit, 0, true);
      }
      throw e;
    }
  }

  /** Takes whether to go past the skipped rows first, so that they are not held beside the page. */
  private static ReadAhead.Rows read(
      Db db, ReadAhead.Key page, int limit, long spareBytes, boolean skipsApart) {
    int left = page.skipped();
    OldestRows.Floor floor = null;
    while (skipsApart && left > 0) {
      ReadAhead.Rows some = walk(db, page, floor, 1, SKIPPED_BYTES);
      int count = Math.min(left, some.datoms().size());
      if (count == 0) {
        return some;
      }
      Datom last = some.datoms().get(count - 1);
      floor = new OldestRows.Floor(last, some.before(count, last.t()));
      left -= count;
    }
    ReadAhead.Rows rows = walk(db, page, floor, 1L + left + Math.min(limit, MAX_ROWS), spareBytes);
    return rows.from(Math.min(left, rows.datoms().size()));
  }

  private static ReadAhead.Rows walk(
      Db db, ReadAhead.Key page, OldestRows.@Nullable Floor floor, long wanted, long spareBytes) {
    try (Allowance allowance = db.allowance()) {
      Batches batches = new Batches(db, allowance);
      Supplier<OldestRows> listeners =
          () -> new OldestRows(page.a(), page.startT(), floor, wanted, spareBytes, allowance);
      return hear(batches, page.e(), page.a(), page.components(), listeners).sorted();
    }
  }

  /** Returns a listener that has heard the rows of a history, and perhaps others. */
  static <L extends WholeHistory.Listener> L hear(
      Batches batches, long e, int a, boolean components, Supplier<L> listeners) {
    if (components) {
      return WholeHistory.read(batches, Map.of(e, Periods.ALWAYS), listeners);
    }
    L heard = listeners.get();
    for (Scan part : WholeHistory.parts(batches, Scan.entity(e, a))) {
      Iterator<Datom> rows = batches.db.history(part, heard.firstT() - 1);
      (part.a() == Scan.ANY ? rows : WholeHistory.whileWanted(rows, heard)).forEachRemaining(heard);
    }
    return heard;
  }

  /**
   * Returns what leads from an entity with its components in one value to the same in a later one,
   * in {@link #ORDER}. Each row is the last in the whole's history about a fact that only one of
   * them has.
   */
  public static List<Datom> diff(Db earlier, Db later, long e) {
    return diff(earlier, later, Map.of(e, Periods.ALWAYS));
  }

  /**
   * As {@link #diff(Db, Db, long)}, for whichever entity held a unique value at each time.
   *
   * @param holders the history of that value, oldest first
   */
  public static List<Datom> diffOfHolders(Db earlier, Db later, List<Datom> holders) {
    return diff(
        earlier,
        later,
        holders.stream()
            .collect(
                groupingBy(Datom::e, collectingAndThen(mapping(Datom::t, toList()), Periods::of))));
  }

  private static List<Datom> diff(Db earlier, Db later, Map<Long, Periods> roots) {
    if (earlier.t() > later.t()) {
      throw VarveException.invalid(
          "a diff goes forward in time, not from t = " + earlier.t() + " to " + later.t());
    }
    try (Allowance allowance = later.allowance()) {
      return WholeHistory.read(
              new Batches(later, allowance), roots, () -> new Net(earlier.t(), allowance))
          .sorted();
    }
  }

  /**
   * Reads the instant, author, user and reason of the transactions that wrote some rows, fetching
   * them together. The rows are counted meanwhile, since a crowd may be waiting with large ones.
   *
   * @param make is given a transaction's number and those of its datoms
   */
  public static <S> Map<Long, S> stamps(
      Db db, List<Datom> rows, BiFunction<Long, List<Datom>, S> make) {
    LongHashSet seen = new LongHashSet();
    LongArrayList transactions = new LongArrayList();
    long lastT = -1;
    for (Datom row : rows) {
      if (row.t() != lastT && seen.add(row.t())) {
        transactions.add(row.t());
      }
      lastT = row.t();
    }
    return stamps(db, transactions, HeapSize.ofDatoms(rows), make);
  }

  /** As above, for distinct transactions whose rows take so many bytes. */
  public static <S> Map<Long, S> stamps(
      Db db, LongArrayList transactions, long rowBytes, BiFunction<Long, List<Datom>, S> make) {
    LongArrayList entities = new LongArrayList(transactions.size());
    for (int i = 0; i < transactions.size(); i++) {
      entities.add(Ids.transaction(transactions.get(i)));
    }
    Map<Long, S> stamps = HashMap.newHashMap(entities.size());
    try (Allowance ofRows = db.allowance();
        Allowance allowance = ofRows.part()) {
      ofRows.take(rowBytes);
      Batches batches = new Batches(db, allowance);
      batches.forEach(
          entities,
          STAMPS_AT_ONCE,
          e -> {
            List<Datom> stamp = stamp(batches.db, e);
            for (Datom datom : stamp) {
              allowance.take(datom);
            }
            stamps.put(Ids.t(e), make.apply(Ids.t(e), stamp));
          });
    }
    return Collections.unmodifiableMap(stamps);
  }

  /** Takes only what the transaction itself wrote, so that a later one cannot alter the record. */
  private static List<Datom> stamp(Db db, long e) {
    long t = Ids.t(e);
    if (t < 0 || t > db.t()) {
      throw VarveException.invalid("there is no transaction " + t + " as of t = " + db.t());
    }
    List<Datom> own = new ArrayList<>(4);
    boolean hasInstant = false;
    for (Iterator<Datom> all = db.history(Scan.entity(e, Scan.ANY), t - 1); all.hasNext(); ) {
      Datom datom = all.next();
      if (datom.t() == t && isOfStamp(datom.a())) {
        own.add(datom);
        hasInstant |= datom.a() == BuiltIns.TX_INSTANT;
      }
    }
    if (t > 0 && !hasInstant) {
      throw VarveException.corrupt("transaction " + t + " has no instant");
    }
    return own;
  }

  public static boolean isOfStamp(int a) {
    return a == BuiltIns.TX_INSTANT
        || a == BuiltIns.TX_AUTHOR
        || a == BuiltIns.TX_USER
        || a == BuiltIns.TX_REASON;
  }

  static void requireFew(int rows) {
    if (rows > MAX_ROWS) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "the changes asked for span more than "
              + MAX_ROWS
              + " rows or entities: ask for fewer at a time");
    }
  }

  /** Keeps the net of the rows after some transaction. */
  private static final class Net implements WholeHistory.Listener {
    private final Map<List<Object>, Datom> odd = new LinkedHashMap<>();
    private final long afterT;
    private final Allowance allowance;
    private int longest;

    Net(long afterT, Allowance allowance) {
      this.afterT = afterT;
      this.allowance = allowance;
    }

    /**
     * A fact's rows alternate, so an even number of them cancels out. A decimal that comes back
     * with another scale is another fact here, since a pull shows the scale.
     */
    @Override
    public void accept(Datom row) {
      if (row.t() > afterT) {
        odd.compute(
            List.of(row.e(), row.a(), row.v(), Values.key(row.v())),
            (unused, before) -> before == null ? row : null);
        if (odd.size() > longest) {
          longest++;
          allowance.take(row);
          allowance.take(ROW_BYTES);
        }
      }
    }

    @Override
    public long firstT() {
      return afterT + 1;
    }

    List<Datom> sorted() {
      requireFew(odd.size());
      List<Datom> rows = new ArrayList<>(odd.values());
      TimeOrder.sort(rows);
      return Collections.unmodifiableList(rows);
    }
  }
}
