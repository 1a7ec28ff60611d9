package dev.varve.tx;

import dev.varve.db.Db;
import dev.varve.db.history.Datoms;
import dev.varve.db.scan.NoRuns;
import dev.varve.index.run.Runs;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.Search;
import dev.varve.model.Values;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/** Runs that work out long series of datoms as they are read, after those of a small database. */
final class LargeRuns implements InvocationHandler {
  /** Datoms of one attribute whose entities, values and numbers never fall. */
  record Series(int size, IntFunction<Datom> at) {
    int first(Predicate<Datom> test) {
      return Search.first(size, i -> test.test(at.apply(i)));
    }
  }

  private record Part(Series series, int from, int to) {}

  /** How often storage would have been asked, and how many datoms that has given. */
  long reads;

  long datoms;

  Runnable beforeScan = () -> {};

  private final Db small;
  private final List<Datom> start = new ArrayList<>();
  private final List<Series> all;

  LargeRuns(Db small, List<Series> all) {
    this.small = small;
    this.all = all;
    small.history(Scan.all(Index.EAVT), 0).forEachRemaining(start::add);
  }

  Runs runs() {
    return (Runs)
        Proxy.newProxyInstance(Runs.class.getClassLoader(), new Class<?>[] {Runs.class}, this);
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] given) throws Exception {
    return switch (method.getName()) {
      case "indexedT" -> all.stream().mapToLong(one -> last(one).t()).max().orElseThrow();
      case "lastFamily" ->
          all.stream().mapToLong(one -> Ids.family(last(one).e())).max().orElseThrow();
      case "schema" -> small.schema();
      case "mayHoldFamily", "mayHoldValue", "mayHoldField" -> true;
      case "estimate" -> size((Runs.Read) given[0]);
      case "scan" -> scan((Runs.Read) given[0]);
      case "fetch" ->
          CompletableFuture.completedFuture(
              ((List<?>) given[0])
                  .stream().map(read -> fetch((Runs.Read) read, (Integer) given[1])).toList());
      case "last" -> last(Scan.entity((Long) given[0], (Integer) given[1]), (Long) given[2]);
      default -> method.invoke(new NoRuns(), given);
    };
  }

  private static Datom last(Series series) {
    return series.at.apply(series.size - 1);
  }

  private CompletableFuture<List<Datom>> last(Scan scan, long t) {
    reads++;
    Runs.Read read = new Runs.Read(scan, 0, t, false);
    List<Datom> found = new ArrayList<>(few(read));
    parts(read).forEach(part -> found.add(part.series.at.apply(part.to - 1)));
    return CompletableFuture.completedFuture(found.isEmpty() ? found : List.of(found.getLast()));
  }

  private Runs.Fetched fetch(Runs.Read read, int most) {
    reads++;
    List<Datom> found = new ArrayList<>();
    if (size(read) <= most) {
      scan(read).forEachRemaining(found::add);
    }
    return new Runs.Fetched(found, size(read) <= most);
  }

  private long size(Runs.Read read) {
    return few(read).size() + parts(read).stream().mapToLong(part -> part.to - part.from).sum();
  }

  private Iterator<Datom> scan(Runs.Read read) {
    beforeScan.run();
    reads++;
    List<Iterator<Datom>> streams = new ArrayList<>(List.of(few(read).iterator()));
    for (Part part : parts(read)) {
      streams.add(
          new Datoms.Source() {
            private int next = part.from;

            @Override
            public Datom advance() {
              datoms++;
              return next < part.to ? part.series.at.apply(next++) : null;
            }
          });
    }
    return Datoms.merge(streams, read.scan().index().historyOrder());
  }

  private List<Datom> few(Runs.Read read) {
    return Datoms.select(start, read.scan(), small.schema()).stream()
        .filter(datom -> datom.t() > read.afterT() && datom.t() <= read.upToT())
        .toList();
  }

  private List<Part> parts(Runs.Read read) {
    Scan scan = read.scan();
    List<Part> parts = new ArrayList<>();
    for (Series series : all) {
      int a = last(series).a();
      int from =
          series.first(datom ->
              datom.e() >= scan.firstE()
                  && datom.t() > read.afterT()
                  && (scan.from() == null || Values.compare(datom.v(), scan.from().value()) >= 0));
      int to =
          series.first(datom ->
              datom.e() > scan.lastE()
                  || datom.t() > read.upToT()
                  || (scan.to() != null && Values.compare(datom.v(), scan.to().value()) > 0));
      if (read.netOnly() && from == 0 && to > 1 && !series.at.apply(1).added()) {
        // Revisions cancel out.
        from = to - 1;
      }
      if (from < to
          && (scan.a() == Scan.ANY || scan.a() == a)
          && (scan.index() != Index.VAET || Datoms.isRef(a, small.schema()))) {
        parts.add(new Part(series, from, to));
      }
    }
    return parts;
  }
}
