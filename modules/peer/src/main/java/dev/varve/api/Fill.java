package dev.varve.api;

import dev.varve.model.Attribute;
import dev.varve.model.ConflictException;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Index;
import dev.varve.model.Keyword;
import dev.varve.model.TxRequest;
import dev.varve.model.Unfilled;
import dev.varve.model.VarveException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.StreamSupport;

/**
 * Gives a composite to the entities that are older than it, by ordinary transactions. Each swaps a
 * source's value for itself, so it undoes no other write.
 */
public final class Fill {
  /**
   * What a fill did.
   *
   * @param filled how many entities lacked the composite, and lack it no more
   * @param refused why each of the others could not have it. A fill stops at {@link #MOST_REFUSED}
   */
  public record Result(long filled, Map<Long, VarveException> refused) {}

  public static final int MOST_REFUSED = 100;

  private static final int ENTITIES_AT_ONCE = 1000;

  private final Connection connection;
  private final String reason;
  private final Map<Long, VarveException> refused = new LinkedHashMap<>();
  private long filled;

  private Fill(Connection connection, Keyword composite) {
    this.connection = connection;
    this.reason = "Filling in " + composite.text();
  }

  /** Blocks until it is done. After a failure, running it again fills what is left. */
  public static Result run(Connection connection, String composite) {
    Database db = connection.db(Basis.NEWEST.synced());
    Attribute attribute = db.schema().attribute(Keyword.of(composite));
    if (attribute == null || attribute.tupleAttributes().isEmpty()) {
      throw VarveException.invalid(
          composite + " is not a composite: first define it with db/tupleAttrs");
    }
    Fill fill = new Fill(connection, attribute.ident());
    Iterator<Datom> lacking = Unfilled.of(attribute, a -> facts(db, a)).iterator();
    while (fill.mayGoOn() && lacking.hasNext()) {
      List<Datom> batch = new ArrayList<>();
      while (batch.size() < ENTITIES_AT_ONCE && lacking.hasNext()) {
        batch.add(lacking.next());
      }
      fill.swap(batch);
    }
    return new Result(fill.filled, Collections.unmodifiableMap(fill.refused));
  }

  private static Iterator<Datom> facts(Database db, int a) {
    Iterable<Fact> facts = db.datoms(Index.AEVT, db.schema().attributeOf(a).ident());
    return StreamSupport.stream(facts.spliterator(), false)
        .map(fact -> new Datom(fact.e(), a, fact.v(), fact.t(), true))
        .iterator();
  }

  private boolean mayGoOn() {
    return refused.size() < MOST_REFUSED;
  }

  /** Halves a transaction that is refused, until it has found the entities that are the cause. */
  private void swap(List<Datom> sources) {
    if (sources.isEmpty() || !mayGoOn()) {
      return;
    }
    List<Object> swaps = new ArrayList<>();
    for (Datom fact : sources) {
      swaps.add(List.of("db/cas", fact.e(), (long) fact.a(), fact.v(), fact.v()));
    }
    try {
      connection.transact(TxRequest.of(swaps).withReason(reason));
      filled += sources.size();
    } catch (VarveException e) {
      if (e.code() != ErrorCode.CONFLICT && e.code() != ErrorCode.TOO_LARGE) {
        throw e;
      }
      boolean isOvertaken =
          e instanceof ConflictException conflict
              && conflict.detail().reason() == ConflictException.Reason.CAS;
      List<Datom> left = isOvertaken ? unchanged(sources) : sources;
      filled += sources.size() - left.size();
      if (sources.size() > 1) {
        swap(left.subList(0, left.size() / 2));
        swap(left.subList(left.size() / 2, left.size()));
      } else if (!left.isEmpty()) {
        refused.put(left.getFirst().e(), e);
      }
    }
  }

  /**
   * Leaves out each source that another write has changed, since that derived the composite. Late
   * in a long fill there are many, and halving would take several transactions to find each.
   */
  private List<Datom> unchanged(List<Datom> sources) {
    Database now = connection.db(Basis.NEWEST.synced());
    List<Datom> left = new ArrayList<>();
    for (Datom source : sources) {
      for (Fact fact : now.datoms(Index.EAVT, source.e(), (long) source.a())) {
        if (fact.t() == source.t()) {
          left.add(source);
        }
      }
    }
    return left;
  }
}
