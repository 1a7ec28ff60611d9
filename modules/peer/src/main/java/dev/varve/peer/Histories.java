package dev.varve.peer;

import dev.varve.api.Change;
import dev.varve.api.Diff;
import dev.varve.api.Fact;
import dev.varve.api.HistoryRequest;
import dev.varve.api.Provenance;
import dev.varve.db.Db;
import dev.varve.db.Names;
import dev.varve.db.PastHolders;
import dev.varve.db.changes.Changes;
import dev.varve.db.changes.EarlierRows;
import dev.varve.db.changes.HistoryQuery;
import dev.varve.feed.QueryProtocol;
import dev.varve.feed.QueryProtocol.HistoryRows;
import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.ByteReader;
import dev.varve.model.Datom;
import dev.varve.model.Instants;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.ValueCodec;
import dev.varve.peer.relayed.RelayedQueries;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Histories and diffs as rows that say who made each change. */
final class Histories {
  /**
   * A cursor's place is the transaction at which to go on, and then the rows of it to skip. Under a
   * policy, the first page's start and a checksum of all the rows so far follow.
   */
  private static final Pattern PLACE =
      Pattern.compile("(\\d{1,18})-(\\d{1,9})(?:-(\\d{1,18})-(\\d{1,10}))?");

  private Histories() {}

  static HistoryRequest.Page page(PeerDatabase asked, HistoryRequest request) {
    if (request.cursor() == null) {
      return page(asked, query(request, Changes.Start.at(request.fromT())), request.fromT(), 0);
    }
    Cursor cursor = Cursor.parse(request.cursor(), PLACE, "a history");
    Matcher place = cursor.place();
    PeerDatabase basis = asked.at(cursor);
    HistoryQuery query =
        query(
            request,
            new Changes.Start(Long.parseLong(place.group(1)), Integer.parseInt(place.group(2))));
    boolean followsRows = !query.start().equals(Changes.Start.at(0));
    boolean hasSum = place.group(3) != null;
    long firstT = hasSum ? Long.parseLong(place.group(3)) : 0;
    int given = hasSum ? (int) Long.parseLong(place.group(4)) : 0;
    // Rights follow the newest facts, so rows can come and go even at a cursor's basis.
    if (hasSum
        ? query.sumOfEarlier(basis.db(), firstT) != given
        : followsRows && basis.isFiltered()) {
      throw Cursor.rowsMoved();
    }
    return page(basis, query, firstT, given);
  }

  private static HistoryQuery query(HistoryRequest request, Changes.Start start) {
    return new HistoryQuery(
        request.entity(), request.attribute(), request.components(), start, request.limit());
  }

  private static HistoryRequest.Page page(
      PeerDatabase basis, HistoryQuery query, long firstT, int sumOfEarlier) {
    HistoryRequest.Page relayed = fromRelay(basis, query);
    if (relayed != null) {
      return relayed;
    }
    Db db = basis.db();
    HistoryQuery.Result<Provenance> result = query.run(db, Provenance::of);
    List<Datom> rows = result.page().datoms();
    Changes.Start next = result.page().next();
    String sum =
        next != null && basis.isFiltered()
            ? "-" + firstT + "-" + Integer.toUnsignedString(sumOfEarlier + EarlierRows.sumOf(rows))
            : "";
    return new HistoryRequest.Page(
        db.t(),
        changes(db.schema(), rows, result.stamps()),
        cursor(basis, next, sum),
        result.otherHolders());
  }

  private static @Nullable String cursor(
      PeerDatabase basis, Changes.@Nullable Start next, String sum) {
    return next == null
        ? null
        : basis.numbering().cursor(Cursor.bare(basis.db(), next.t() + "-" + next.skipped() + sum));
  }

  private static HistoryRequest.@Nullable Page fromRelay(PeerDatabase basis, HistoryQuery query) {
    RelayedQueries relays = basis.relays();
    byte[] names =
        relays == null
            ? null
            : Queries.encoded("", Arrays.asList(query.entity(), query.attribute()));
    HistoryRows found =
        relays == null || names == null
            ? null
            : relays
                .history(new QueryProtocol.AskHistory(basis.forRelay(), query, names))
                .orElse(null);
    if (found == null) {
      return null;
    }
    basis.foundAt(found.t());
    return new HistoryRequest.Page(
        found.t(),
        changes(basis.db().schema(), found),
        cursor(basis, found.next(), ""),
        found.otherHolders());
  }

  private static List<Change> changes(Schema schema, HistoryRows found) {
    Change[] changes = new Change[found.count()];
    ByteReader in = found.rows();
    Provenance provenance = null;
    long t = -1;
    long e = 0;
    for (int i = 0; i < changes.length; i++) {
      long step = in.readVarLong();
      t += step;
      e += in.readSigned();
      int head = in.readVarInt();
      if (provenance == null || step > 0) {
        provenance = provenance(found.stamps());
      }
      Keyword a = schema.attributeOf(head >> 1).ident();
      changes[i] = new Change(new Fact(e, a, ValueCodec.read(in), t, (head & 1) != 0), provenance);
    }
    return Collections.unmodifiableList(Arrays.asList(changes));
  }

  private static Provenance provenance(ByteReader in) {
    Instant instant = Instants.ofMicros(in.readSigned());
    String author = "";
    String user = null;
    String reason = null;
    for (int end = in.readLength() + in.position(); in.position() < end; ) {
      int a = in.readVarInt();
      String text = (String) ValueCodec.read(in);
      author = a == BuiltIns.TX_AUTHOR ? text : author;
      user = a == BuiltIns.TX_USER ? text : user;
      reason = a == BuiltIns.TX_REASON ? text : reason;
    }
    return new Provenance(instant, author, user, reason);
  }

  /** A lookup ref whose value has passed to another entity leads from the one to the other. */
  static Diff diff(Db earlier, Db later, Object entity) {
    long e = HistoryQuery.subject(later, entity);
    List<Datom> holders = entity instanceof List<?> ref ? holders(later, ref) : List.of();
    Set<Long> before = new HashSet<>();
    for (Datom datom : holders) {
      if (datom.t() <= earlier.t() && !before.remove(datom.e())) {
        before.add(datom.e());
      }
    }
    List<Datom> datoms =
        before.isEmpty() || before.contains(e)
            ? Changes.diff(earlier, later, e)
            : Changes.diffOfHolders(earlier, later, keptByLast(holders, e));
    return new Diff(
        changes(later.schema(), datoms, Changes.stamps(later, datoms, Provenance::of)),
        PastHolders.others(later, entity));
  }

  /** The last holder of a value goes on standing for it, though it has lost the value. */
  private static List<Datom> keptByLast(List<Datom> holders, long last) {
    Datom latest =
        holders.reversed().stream().filter(datom -> datom.e() == last).findFirst().orElseThrow();
    return holders.stream().filter(datom -> datom.added() || !datom.equals(latest)).toList();
  }

  /** Returns the history of a lookup ref's value, oldest first. */
  private static List<Datom> holders(Db db, List<?> ref) {
    Attribute attribute = db.attribute(Objects.requireNonNull(ref.getFirst()));
    Object value =
        attribute == null
            ? null
            : Names.ofHistory(db).coerce(attribute, Objects.requireNonNull(ref.getLast()));
    List<Datom> holders = new ArrayList<>();
    if (attribute != null && value != null) {
      db.history(Scan.value(attribute.id(), value), 0).forEachRemaining(holders::add);
    }
    holders.sort(Changes.ORDER);
    return holders;
  }

  /** Takes datoms in the order of their transactions. */
  private static List<Change> changes(
      Schema schema, List<Datom> datoms, Map<Long, Provenance> provenances) {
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
