package dev.varve.datomic;

import datomic.Database;
import datomic.Datom;
import dev.varve.datomic.Restater.Restated;
import dev.varve.model.Attribute;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.model.ValueType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Rewrites a transaction that both accept, where a retraction reaches further in one of them on
 * purpose. Only Datomic is asked what holds, so what Varve makes of the transaction has no say.
 */
final class Consequences {
  private static final Keyword RETRACT = Keyword.of("db/retract");
  private static final Keyword RETRACT_ENTITY = Keyword.of("db/retractEntity");

  private final Database db;
  private final Translator translator;
  private final Schema schema;
  private final Report report;

  Consequences(Twins twins, Report report) {
    this.db = twins.datomic();
    this.translator = twins.translator();
    this.schema = twins.varve().schema();
    this.report = report;
  }

  /** Returns data that is to have the effect in Datomic which the original has in Varve. */
  Restated spelledOut(Restated restated) {
    List<Object> data = new ArrayList<>();
    Set<Object> doomed = new HashSet<>();
    for (Object item : restated.data()) {
      if (item instanceof List<?> operation && onlyWritesAComposite(operation)) {
        report.difference(Difference.COMPOSITE_OF_AN_IDLE_RETRACTION);
        continue;
      }
      data.add(item);
      if (item instanceof List<?> operation && operation.getFirst().equals(RETRACT_ENTITY)) {
        addWithComponents(db.entid(translator.toDatomic(operation.get(1))), doomed);
      }
    }
    schema.attributes().forEach(attribute -> retractTuples(attribute, doomed, data));
    return new Restated(data, restated.gone());
  }

  /** Tells whether a retraction, sent alone, retracts nothing and yet asserts a composite. */
  private boolean onlyWritesAComposite(List<?> operation) {
    if (!operation.getFirst().equals(RETRACT)) {
      return false;
    }
    List<?> alone = (List<?>) translator.toDatomic(List.of(operation));
    if (!(Outcome.ofDatomic(() -> db.with(alone).get(datomic.Connection.TX_DATA)).answer()
        instanceof Collection<?> datoms)) {
      return false;
    }
    // The other datom is the transaction's instant.
    List<Datom> written =
        datoms.stream().map(Datom.class::cast).filter(one -> !one.e().equals(one.tx())).toList();
    return !written.isEmpty()
        && written.stream()
            .allMatch(one -> one.added() && !attribute(one).tupleAttributes().isEmpty());
  }

  private void addWithComponents(Object e, Set<Object> doomed) {
    if (e != null && doomed.add(e)) {
      for (Datom datom : db.datoms(Database.EAVT, e)) {
        if (db.attribute(datom.a()).isComponent()) {
          addWithComponents(datom.v(), doomed);
        }
      }
    }
  }

  /** Datomic leaves a tuple that refers to a retracted entity, unless it is told to retract it. */
  private void retractTuples(Attribute attribute, Set<Object> doomed, List<Object> data) {
    List<ValueType> types = attribute.tupleTypes();
    if (doomed.isEmpty()
        || !attribute.tupleAttributes().isEmpty()
        || !types.contains(ValueType.REF)) {
      return;
    }
    for (Datom datom : db.datoms(Database.AEVT, translator.toDatomic(attribute.ident()))) {
      List<?> tuple = (List<?>) datom.v();
      if (!doomed.contains(datom.e())
          && IntStream.range(0, tuple.size())
              .anyMatch(slot ->
                  types.get(types.size() == 1 ? 0 : slot) == ValueType.REF
                      && doomed.contains(tuple.get(slot)))) {
        report.difference(Difference.REF_IN_A_TUPLE);
        data.add(List.of(RETRACT, datom.e(), attribute.ident(), translator.toVarve(tuple)));
      }
    }
  }

  private Attribute attribute(Datom datom) {
    return schema.attribute((Keyword) translator.toVarve(db.ident(datom.a())));
  }
}
