package dev.varve.tx.functions;

import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A schema that tells when it gives a call {@link Ids#NONE}. */
final class WatchedSchema extends Schema {
  private final Schema schema;
  private final Runnable foundNothing;

  WatchedSchema(Schema schema, Runnable foundNothing) {
    this.schema = schema;
    this.foundNothing = foundNothing;
  }

  @Override
  public long entity(Keyword ident) {
    long e = schema.entity(ident);
    if (e == Ids.NONE) {
      foundNothing.run();
    }
    return e;
  }

  @Override
  public Schema asOf(long basis) {
    return new WatchedSchema(schema.asOf(basis), foundNothing);
  }

  @Override
  public Schema with(Iterable<Datom> datoms) {
    return new WatchedSchema(schema.with(datoms), foundNothing);
  }

  @Override
  public long t() {
    return schema.t();
  }

  @Override
  public Size size() {
    return schema.size();
  }

  @Override
  public long heapBytes() {
    return schema.heapBytes();
  }

  @Override
  public @Nullable Attribute attribute(long id) {
    return schema.attribute(id);
  }

  @Override
  public @Nullable Attribute attribute(Keyword name) {
    return schema.attribute(name);
  }

  @Override
  public Attribute attributeOf(int id) {
    return schema.attributeOf(id);
  }

  @Override
  public List<Attribute> attributes() {
    return schema.attributes();
  }

  @Override
  public List<Attribute> attributeHistory() {
    return schema.attributeHistory();
  }

  @Override
  public @Nullable Keyword ident(long e) {
    return schema.ident(e);
  }

  @Override
  public Set<Keyword> names(long e) {
    return schema.names(e);
  }

  @Override
  public boolean wasEverNamed(long e) {
    return schema.wasEverNamed(e);
  }
}
