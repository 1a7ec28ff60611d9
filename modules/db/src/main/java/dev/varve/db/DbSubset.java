package dev.varve.db;

import dev.varve.db.memory.Allowance;
import dev.varve.model.Attribute;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.runtime.Unit;
import java.util.Iterator;
import java.util.List;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.CompletableFuture;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Some of the facts of a database value, with its basis, schema and idents. Nothing here gives a
 * fact of the whole, except through the view's own reads.
 */
public interface DbSubset extends Db {
  /** Returns what this is a part of. Whoever shows a fact of it must apply the filter itself. */
  Db whole();

  @Override
  default long t() {
    return whole().t();
  }

  @Override
  default Schema schema() {
    return whole().schema();
  }

  @Override
  default @Nullable Attribute attribute(Object name) {
    return whole().attribute(name);
  }

  @Override
  default @Nullable Attribute attributeEver(Object name) {
    return whole().attributeEver(name);
  }

  @Override
  default long entity(Keyword ident) {
    return whole().entity(ident);
  }

  @Override
  default long resolve(Object entity) {
    return Names.resolve(this, entity);
  }

  @Override
  default @Nullable Object coerce(Attribute attribute, Object given) {
    return Names.coerce(this, attribute, given);
  }

  @Override
  default Iterator<Integer> attributesOf(long e) {
    return StreamSupport.stream(
            Spliterators.spliteratorUnknownSize(whole().attributesOf(e), Spliterator.ORDERED),
            false)
        .filter(a -> scan(Scan.entity(e, a)).hasNext())
        .iterator();
  }

  @Override
  default CompletableFuture<Unit> prefetch(List<Scan> scans) {
    return whole().prefetch(scans);
  }

  @Override
  default CompletableFuture<Long> tAt(long instantMicros, List<Scan> lookups) {
    return whole().tAt(instantMicros, lookups);
  }

  @Override
  default Allowance allowance() {
    return whole().allowance();
  }

  @Override
  default long nextFamily() {
    return whole().nextFamily();
  }

  @Override
  default int nextMember(long family) {
    return whole().nextMember(family);
  }
}
