package dev.varve.relay.serve;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.Search;
import dev.varve.runtime.Host;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * The datoms that shaped the schema, from which peers build theirs. They are read from the database
 * when a peer first lacks them. Thread-safe.
 */
final class SchemaLog {
  /** The datoms up to t, oldest first. */
  private record Known(long t, List<Datom> datoms) {}

  private final Host host;
  private CompletableFuture<Known> reading =
      CompletableFuture.completedFuture(new Known(0, List.of()));
  private Known known = new Known(0, List.of());

  SchemaLog(Host host) {
    this.host = host;
  }

  /** Returns those in a database value that came after some t. */
  CompletableFuture<List<Datom>> after(long afterT, Db db) {
    long t = db.schema().t();
    if (t <= afterT) {
      return CompletableFuture.completedFuture(List.of());
    }
    return reaching(db)
        .thenCompose(read -> {
          if (read.t < t) {
            return after(afterT, db);
          }
          List<Datom> all = read.datoms;
          return CompletableFuture.completedFuture(
              all.subList(
                  Search.first(all.size(), i -> all.get(i).t() > afterT),
                  Search.first(all.size(), i -> all.get(i).t() > t)));
        });
  }

  /** Returns what is known, or else a read that is under way, which may be of an earlier value. */
  private synchronized CompletableFuture<Known> reaching(Db db) {
    if (reading.state() == Future.State.SUCCESS) {
      known = reading.resultNow();
    }
    Known before = known;
    if (before.t >= db.schema().t()) {
      return CompletableFuture.completedFuture(before);
    }
    if (reading.isDone()) {
      reading = host.spawn(() -> extend(before, db.asOf(db.schema().t())));
    }
    return reading;
  }

  private static Known extend(Known before, Db db) {
    List<Datom> datoms = new ArrayList<>(before.datoms);
    for (Attribute attribute : Schema.BUILT_IN.attributes()) {
      if (BuiltIns.shapesSchema(attribute.id())) {
        db.history(Scan.attribute(attribute.id()), before.t).forEachRemaining(datoms::add);
      }
    }
    datoms.sort(Comparator.comparingLong(Datom::t));
    return new Known(db.t(), datoms);
  }
}
