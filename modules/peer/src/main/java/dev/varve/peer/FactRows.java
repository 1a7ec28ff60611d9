package dev.varve.peer;

import dev.varve.api.Fact;
import dev.varve.model.Datom;
import dev.varve.model.Schema;

/** Turns stored datoms into the rows that applications see. */
final class FactRows {
  private FactRows() {}

  static Fact fact(Schema schema, Datom datom) {
    return new Fact(
        datom.e(), schema.attributeOf(datom.a()).ident(), datom.v(), datom.t(), datom.added());
  }
}
