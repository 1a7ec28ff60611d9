package dev.varve.peer;

import dev.varve.api.Fact;
import dev.varve.api.Provenance;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Schema;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Turns stored datoms into the rows that applications see. */
final class Rows {
  private Rows() {}

  static Fact fact(Schema schema, Datom datom) {
    return new Fact(
        datom.e(), schema.attributeOf(datom.a()).ident(), datom.v(), datom.t(), datom.added());
  }

  /** Reads the facts of a transaction's own entity. */
  static Provenance provenance(List<Datom> about) {
    Map<Integer, Object> values = new HashMap<>();
    about.forEach(datom -> values.put(datom.a(), datom.v()));
    return new Provenance(
        (Instant) Objects.requireNonNull(values.get(BuiltIns.TX_INSTANT)),
        (String) Objects.requireNonNull(values.get(BuiltIns.TX_AUTHOR)),
        (String) values.get(BuiltIns.TX_USER),
        (String) values.get(BuiltIns.TX_REASON));
  }
}
