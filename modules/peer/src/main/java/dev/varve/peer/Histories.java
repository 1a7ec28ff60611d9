package dev.varve.peer;

import dev.varve.api.Change;
import dev.varve.api.HistoryRequest;
import dev.varve.api.Provenance;
import dev.varve.db.Db;
import dev.varve.db.Names;
import dev.varve.db.changes.Changes;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Histories and diffs as rows that say who made each change. */
final class Histories {
  /** A cursor's place is the transaction at which to go on, then the rows of it to skip. */
  private static final Pattern PLACE = Pattern.compile("(\\d{1,18})-(\\d{1,9})");

  private Histories() {}

  static HistoryRequest.Page page(
      Db newest, Function<Cursor, Db> atBasis, Numbering numbering, HistoryRequest request) {
    Db db = newest;
    Changes.Start start = Changes.Start.at(request.fromT());
    if (request.cursor() != null) {
      Cursor cursor = Cursor.parse(request.cursor(), PLACE, "a history");
      db = atBasis.apply(cursor);
      start =
          new Changes.Start(
              Long.parseLong(cursor.place().group(1)), Integer.parseInt(cursor.place().group(2)));
    }
    Attribute only = request.attribute() == null ? null : db.attribute(request.attribute());
    long e = subject(db, request.entity());
    if (e == Ids.NONE || (request.attribute() != null && only == null)) {
      return new HistoryRequest.Page(db.t(), List.of(), null);
    }
    Changes.Page page =
        Changes.history(
            db,
            e,
            only == null ? Scan.ANY : only.id(),
            request.components(),
            start,
            request.limit());
    Changes.Start next = page.next();
    return new HistoryRequest.Page(
        db.t(),
        changes(db, page.datoms()),
        next == null ? null : numbering.cursor(Cursor.bare(db, next.t() + "-" + next.skipped())));
  }

  /** A lookup ref whose value has passed to another entity leads from the one to the other. */
  static List<Change> diff(Db earlier, Db later, Object entity) {
    long e = subject(later, entity);
    List<Datom> holders =
        entity instanceof List<?> ref ? holders(new ViewDb(later, -1, true), ref) : List.of();
    Set<Long> before = new HashSet<>();
    for (Datom datom : holders) {
      if (datom.t() <= earlier.t() && !before.remove(datom.e())) {
        before.add(datom.e());
      }
    }
    return changes(
        later,
        before.isEmpty() || before.contains(e)
            ? Changes.diff(earlier, later, e)
            : Changes.diffOfHolders(earlier, later, keptByLast(holders, e)));
  }

  /** The last holder of a value goes on standing for it, though it has lost the value. */
  private static List<Datom> keptByLast(List<Datom> holders, long last) {
    Datom latest =
        holders.reversed().stream().filter(datom -> datom.e() == last).findFirst().orElseThrow();
    return holders.stream().filter(datom -> datom.added() || !datom.equals(latest)).toList();
  }

  /** Resolves an entity. A lookup ref that finds nothing now stands for its value's last holder. */
  static long subject(Db db, Object entity) {
    return Names.known(new ViewDb(db, -1, true)).resolve(entity);
  }

  /** Returns the history of a lookup ref's value, oldest first. */
  private static List<Datom> holders(Db db, List<?> ref) {
    Attribute attribute = db.attribute(Objects.requireNonNull(ref.getFirst()));
    Object value =
        attribute == null
            ? null
            : Names.known(db).coerce(attribute, Objects.requireNonNull(ref.getLast()));
    List<Datom> holders = new ArrayList<>();
    if (attribute != null && value != null) {
      db.history(Scan.value(attribute.id(), value), 0).forEachRemaining(holders::add);
    }
    holders.sort(Changes.ORDER);
    return holders;
  }

  /** Takes datoms in the order of their transactions. */
  private static List<Change> changes(Db db, List<Datom> datoms) {
    Map<Long, Provenance> provenances = Changes.stamps(db, datoms, Provenance::of);
    Schema schema = db.schema();
    List<Change> changes = new ArrayList<>(datoms.size());
    Provenance provenance = null;
    long lastT = -1;
    for (Datom datom : datoms) {
      if (provenance == null || datom.t() != lastT) {
        lastT = datom.t();
        provenance = Objects.requireNonNull(provenances.get(lastT));
      }
      changes.add(new Change(FactRows.fact(schema, datom), provenance));
    }
    return Collections.unmodifiableList(changes);
  }
}
