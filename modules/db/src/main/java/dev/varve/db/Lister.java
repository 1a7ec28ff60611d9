package dev.varve.db;

import dev.varve.index.run.Listing;
import dev.varve.index.run.Runs;
import dev.varve.model.Datom;
import dev.varve.model.Scan;
import dev.varve.model.Values;
import dev.varve.runtime.Host;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Answers {@link Listing}s from the runs, for the peers on a machine. It keeps the long lists and
 * the sieves once, so that no peer need hold or fetch either. Thread-safe.
 */
public final class Lister {
  /** A longer list gets no values, since the query may well stop early. */
  private static final int MOST_SORTED = 1024;

  private final TieredDb source;
  private final KnownValues known;

  /** Takes what {@link TieredDb} does, and a table of values that others may use too. */
  public Lister(
      Host host,
      Runs first,
      Supplier<CompletableFuture<Runs>> newestRuns,
      DbConfig config,
      KnownValues known) {
    this.source =
        new TieredDb(host, first, newestRuns, null, config, host.metrics().withoutGauges());
    this.known = known;
  }

  /** Takes runs that reach the listing's t. Blocks. */
  public Listing.Found list(Runs runs, Listing listing) {
    source.adopt(runs);
    Db db = source.latest().asOf(listing.t());
    Key key = Key.value(listing.of().a(), listing.of().v());
    History list =
        Objects.requireNonNull(source.host.await(source.cache.load(List.of(key), db.t())).get(key));
    if (list.isGiant()) {
      return Listing.Found.NOTHING;
    }
    List<Sieve> sieves = new ArrayList<>();
    for (Listing.Value test : listing.wish().tests()) {
      Sieve kept = db.sieve(test.a(), test.v(), 0);
      sieves.add(kept.equals(Sieve.OPEN) ? db.sieve(test.a(), test.v(), list.datoms()) : kept);
    }
    Sieve all = sieves.stream().reduce(Sieve::and).orElse(Sieve.OPEN);
    List<Datom> sure = new ArrayList<>();
    List<Datom> doubtful = new ArrayList<>();
    Set<Long> spared = new LinkedHashSet<>(listing.spared());
    list.facts(key.scan(), all, db.t(), db.schema())
        .forEachRemaining(member -> {
          (allVouch(sieves, member.e()) ? sure : doubtful).add(member);
          spared.remove(member.e());
        });
    // The asker will read these, which may repay finer sieves.
    for (Listing.Value test :
        doubtful.isEmpty() ? List.<Listing.Value>of() : listing.wish().tests()) {
      db.sieve(test.a(), test.v(), doubtful.size());
    }
    spared.forEach(e -> doubtful.addAll(list.facts(e, listing.of().a(), db.t(), db.schema())));
    List<Long> members =
        Stream.concat(sure.stream(), doubtful.stream())
            .map(Datom::e)
            .filter(Fields::canBeSearched)
            .toList();
    return new Listing.Found(true, sure, doubtful, values(members, listing.wish(), db.t()));
  }

  private static boolean allVouch(List<Sieve> sieves, long e) {
    for (Sieve sieve : sieves) {
      if (!sieve.vouchesFor(e)) {
        return false;
      }
    }
    return true;
  }

  private List<Datom> values(List<Long> members, Listing.Wish wish, long t) {
    if (members.size() <= wish.rows()) {
      return lastDatoms(members, wish.shown(), t);
    }
    if (wish.sortedBy() == Scan.ANY || members.size() > MOST_SORTED) {
      return List.of();
    }
    List<Datom> values = lastDatoms(members, List.of(wish.sortedBy()), t);
    Comparator<Datom> order = Comparator.comparing(Datom::v, Values::compare);
    List<Long> page =
        values.stream()
            .filter(Datom::added)
            .sorted(wish.descending() ? order.reversed() : order)
            .limit(wish.rows())
            .map(Datom::e)
            .toList();
    values.addAll(
        lastDatoms(page, wish.shown().stream().filter(a -> a != wish.sortedBy()).toList(), t));
    return values;
  }

  private List<Datom> lastDatoms(List<Long> entities, List<Integer> attributes, long t) {
    List<Runs.Seek> seeks = new ArrayList<>(entities.size() * attributes.size());
    for (long e : entities) {
      attributes.forEach(a -> seeks.add(new Runs.Seek(e, a, 0)));
    }
    Iterator<Datom> found =
        source.host.await(source.runs.read(runs -> known.latest(runs, seeks, t))).iterator();
    List<Datom> all = new ArrayList<>(seeks.size());
    Datom next = Datoms.poll(found);
    for (Runs.Seek seek : seeks) {
      if (next != null && next.e() == seek.e() && next.a() == seek.a()) {
        all.add(next);
        next = Datoms.poll(found);
      } else {
        all.add(new Datom(seek.e(), seek.a(), false, 0, false));
      }
    }
    return all;
  }
}
