package dev.varve.feed;

import dev.varve.index.run.PackedDatoms;
import dev.varve.index.run.Runs;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Makes, on a relay, the reads that a peer will most likely ask for next: the family that holds a
 * unique value, and the small families that a family refers to. A cold claim then costs one
 * message, not three. These are ordinary reads, so a wrong guess costs only time.
 */
final class Sequels {
  private static final int MOST_FAMILY_DATOMS = 1 << 15;
  private static final int MOST_SHARED_FAMILIES = 16;
  private static final int MOST_SHARED_DATOMS = 64;

  private Sequels() {}

  /** Returns the sequels of a read that has been answered. Never fails. */
  static CompletableFuture<List<RunsProtocol.Answer>> of(
      Runs runs, Runs.Read read, Runs.Fetched fetched) {
    Scan scan = read.scan();
    Attribute attribute = runs.schema().attribute(scan.a());
    List<Datom> datoms = fetched.datoms();
    if (read.afterT() > 0 || datoms.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    if (scan.index() != Index.AVET
        || attribute == null
        || !attribute.isUnique()
        || Ids.isTransaction(datoms.getLast().e())) {
      return CompletableFuture.completedFuture(shared(runs, read, fetched));
    }
    Runs.Read holder = family(Ids.family(datoms.getLast().e()), read.upToT());
    return runs.fetch(List.of(holder), MOST_FAMILY_DATOMS)
        .thenApply(results -> {
          List<RunsProtocol.Answer> answers = shared(runs, holder, results.getFirst());
          answers.addAll(complete(List.of(holder), results));
          return answers;
        })
        .exceptionally(_ -> List.of());
  }

  /**
   * The peer may have these already, so they are not waited for. One that is not in memory is on
   * its way by the time that the peer asks.
   */
  private static List<RunsProtocol.Answer> shared(Runs runs, Runs.Read read, Runs.Fetched fetched) {
    List<RunsProtocol.Answer> answers = new ArrayList<>();
    long own = Ids.family(read.scan().firstE());
    if (!read.equals(family(own, read.upToT()))) {
      return answers;
    }
    PackedDatoms datoms = PackedDatoms.of(fetched.datoms());
    Schema schema = runs.schema();
    Set<Long> families = new LinkedHashSet<>();
    for (int i = 0; i < datoms.size() && families.size() < MOST_SHARED_FAMILIES; i++) {
      Attribute attribute = schema.attributeOf(datoms.a(i));
      if (attribute.isRef()
          && !attribute.component()
          && datoms.get(i).v() instanceof Long e
          && !Ids.isTransaction(e)) {
        families.add(Ids.family(e));
      }
    }
    families.remove(own);
    families.remove(Ids.SCHEMA_FAMILY);
    for (long family : families) {
      List<Runs.Read> one = List.of(family(family, read.upToT()));
      CompletableFuture<List<Runs.Fetched>> result = runs.fetch(one, MOST_SHARED_DATOMS);
      if (result.state() == Future.State.SUCCESS) {
        answers.addAll(complete(one, result.resultNow()));
      }
    }
    return answers;
  }

  private static List<RunsProtocol.Answer> complete(
      List<Runs.Read> one, List<Runs.Fetched> result) {
    return result.getFirst().complete()
        ? List.of(new RunsProtocol.Answer(one.getFirst(), result.getFirst()))
        : List.of();
  }

  private static Runs.Read family(long family, long upToT) {
    return new Runs.Read(Scan.family(family), 0, upToT, false);
  }
}
