package dev.varve.index.run.read;

import dev.varve.index.run.Runs;
import dev.varve.index.run.format.PackedDatoms;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.Search;
import dev.varve.model.VarveException;
import dev.varve.runtime.Unit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Makes {@link Runs#latest}. It reads the newest run that may have each datom, and then twice as
 * many runs in each round for those that are still missing. Most searches end in the first or
 * second.
 */
public final class LatestSearch {
  /**
   * An entity with more datoms than this in a round is sought in every run, attribute by attribute.
   */
  private static final int MAX_DATOMS = 4096;

  /** Some seeks of one entity, by their places, that have found nothing after {@code upToT}. */
  private record Group(long e, List<Integer> places, long upToT) {}

  private final Runs runs;
  private final List<Runs.Seek> seeks;
  private final @Nullable Datom[] found;
  private final List<Group> giants = new ArrayList<>(0);
  private long foundBytes;

  private LatestSearch(Runs runs, List<Runs.Seek> seeks) {
    this.runs = runs;
    this.seeks = seeks;
    this.found = new Datom[seeks.size()];
  }

  public static CompletableFuture<List<Datom>> of(Runs runs, List<Runs.Seek> seeks, long upToT) {
    LatestSearch search = new LatestSearch(runs, seeks);
    List<Group> groups = new ArrayList<>();
    for (int place = 0; place < seeks.size(); place++) {
      search.add(place, upToT, groups);
    }
    return search
        .round(groups, 1)
        .thenApply(unused -> Arrays.stream(search.found).filter(Objects::nonNull).toList());
  }

  /** Neighbouring seeks of an entity that start in the same run share a read. */
  private void add(int place, long upToT, List<Group> groups) {
    Runs.Seek seek = seeks.get(place);
    long startT = runs.reachBack(seek.e(), seek.a(), upToT, 0);
    if (startT <= seek.afterT()) {
      return;
    }
    for (int i = groups.size() - 1; i >= 0 && groups.get(i).e() == seek.e(); i--) {
      if (groups.get(i).upToT() == startT) {
        groups.get(i).places().add(place);
        return;
      }
    }
    groups.add(new Group(seek.e(), new ArrayList<>(List.of(place)), startT));
  }

  private CompletableFuture<Unit> round(List<Group> groups, int runCount) {
    return groups.isEmpty()
        ? seekGiants()
        : fetch(
            groups,
            groups.stream().map(group -> read(group, runCount)).toList(),
            new ArrayList<>(),
            runCount);
  }

  private CompletableFuture<Unit> fetch(
      List<Group> groups, List<Runs.Read> reads, List<Group> left, int runCount) {
    return runs.fetch(reads, MAX_DATOMS)
        .thenCompose(results -> {
          int done = results.size();
          for (int i = 0; i < done; i++) {
            if (results.get(i).complete()) {
              take(
                  groups.get(i),
                  PackedDatoms.byEntity(results.get(i).datoms()),
                  reads.get(i).afterT(),
                  left);
            } else {
              giants.add(groups.get(i));
            }
          }
          return done == groups.size()
              ? round(left, 2 * runCount)
              : fetch(
                  groups.subList(done, groups.size()),
                  reads.subList(done, reads.size()),
                  left,
                  runCount);
        });
  }

  /** A first member's unique value has blocks of its own in AEVT, far smaller than EAVT's. */
  private Runs.Read read(Group group, int runCount) {
    long e = group.e();
    long afterT = group.upToT();
    for (int place : group.places()) {
      Runs.Seek seek = seeks.get(place);
      afterT =
          Math.min(
              afterT,
              Math.max(seek.afterT(), runs.reachBack(e, seek.a(), group.upToT(), runCount)));
    }
    int a = group.places().size() == 1 ? seeks.get(group.places().getFirst()).a() : Scan.ANY;
    Attribute attribute = runs.schema().attribute(a);
    boolean name = attribute != null && attribute.isUnique() && Ids.member(e) == 0;
    return new Runs.Read(
        name ? Scan.attribute(a).entities(e, e) : Scan.entity(e, a), afterT, group.upToT(), false);
  }

  private void take(Group group, PackedDatoms datoms, long afterT, List<Group> left) {
    for (int place : group.places()) {
      int a = seeks.get(place).a();
      int end = Search.first(datoms.size(), i -> datoms.a(i) > a);
      if (end > 0 && datoms.a(end - 1) == a) {
        settle(place, datoms, end - 1);
      } else {
        add(place, afterT, left);
      }
    }
  }

  /** Seeks in every run, for one entity at a time, since its blocks may be very large. */
  private CompletableFuture<Unit> seekGiants() {
    CompletableFuture<Unit> done = Unit.done();
    for (Group group : giants) {
      for (int place : group.places()) {
        done =
            done.thenCompose(unused -> runs.last(group.e(), seeks.get(place).a(), group.upToT()))
                .thenApply(last -> {
                  if (!last.isEmpty()) {
                    settle(place, PackedDatoms.of(last), 0);
                  }
                  return Unit.UNIT;
                });
      }
    }
    return done;
  }

  private void settle(int place, PackedDatoms datoms, int i) {
    foundBytes += datoms.valueBytes(i);
    if (foundBytes > Runs.BATCH_BYTES) {
      throw new VarveException(
          ErrorCode.TOO_LARGE, "these values are too large to be fetched together");
    }
    Datom datom = datoms.get(i);
    if (datom.t() > seeks.get(place).afterT()) {
      found[place] = datom;
    }
  }
}
