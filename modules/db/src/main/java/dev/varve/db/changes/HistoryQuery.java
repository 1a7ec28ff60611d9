package dev.varve.db.changes;

import dev.varve.db.Db;
import dev.varve.db.Names;
import dev.varve.db.PastHolders;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Asks for a page of an entity's history, with who made each change.
 *
 * @param attribute the name of the only one wanted, or null
 */
public record HistoryQuery(
    Object entity, @Nullable Object attribute, boolean components, Changes.Start start, int limit) {
  /**
   * The page as of t, with what {@link Changes#stamps} made for each of its transactions.
   *
   * @param otherHolders see {@link PastHolders#others}
   */
  public record Result<S>(
      long t, Changes.Page page, Map<Long, S> stamps, List<Long> otherHolders) {}

  /** Resolves an entity. A lookup ref that finds nothing now stands for its value's last holder. */
  public static long subject(Db db, Object entity) {
    return Names.ofHistory(db).resolve(entity);
  }

  public HistoryQuery upTo(int rows) {
    return new HistoryQuery(entity, attribute, components, start, Math.min(limit, rows));
  }

  public <S> Result<S> run(Db db, BiFunction<Long, List<Datom>, S> stamp) {
    Changes.Page page = page(db);
    return new Result<>(
        db.t(), page, Changes.stamps(db, page.datoms(), stamp), PastHolders.others(db, entity));
  }

  public Changes.Page page(Db db) {
    Scan of = scan(db);
    return of == null
        ? new Changes.Page(List.of(), null)
        : Changes.history(db, of.firstE(), of.a(), components, start, limit);
  }

  /** Returns the {@link EarlierRows checksum} of the rows from a transaction up to this page. */
  public int sumOfEarlier(Db db, long firstT) {
    Scan of = scan(db);
    return of == null ? 0 : EarlierRows.sumOf(db, of.firstE(), of.a(), components, firstT, start);
  }

  /** Tells whether {@link Changes#history} takes its start and limit. */
  public boolean isValid() {
    return Changes.isValid(start, limit);
  }

  /** Returns its entity and attribute, or null if either does not exist in a value. */
  public @Nullable Scan scan(Db db) {
    Attribute only = attribute == null ? null : db.attribute(attribute);
    long e = subject(db, entity);
    return e == Ids.NONE || (attribute != null && only == null)
        ? null
        : Scan.entity(e, only == null ? Scan.ANY : only.id());
  }
}
