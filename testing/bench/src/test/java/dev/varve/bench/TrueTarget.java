package dev.varve.bench;

import dev.varve.api.Basis;
import dev.varve.api.Change;
import dev.varve.api.Fact;
import dev.varve.api.HistoryRequest;
import dev.varve.api.PeerStatus;
import dev.varve.api.Provenance;
import dev.varve.model.Keyword;
import dev.varve.model.TxResult;
import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.ClaimsSchema;
import dev.varve.oracle.load.Past;
import dev.varve.oracle.load.Reports;
import dev.varve.oracle.load.Row;
import dev.varve.oracle.load.StandardLoad;
import dev.varve.oracle.load.Tx;
import dev.varve.oracle.load.Write;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Answers from the generator, as a database would that commits one write before each read. */
class TrueTarget implements Target {
  final List<String> requests = new ArrayList<>();
  final StandardLoad load;
  private final Past past;
  private long newestT;

  TrueTarget(StandardLoad load) {
    this.load = load;
    past = load.past();
    newestT = past.lastT();
  }

  private void note(String request, Basis basis) {
    requests.add(
        request + " asOfT=" + basis.asOfT() + " " + basis.asOfInstant() + " " + basis.minT());
  }

  long t(Basis basis) {
    newestT++;
    Instant date = basis.asOfInstant();
    if (date == null) {
      return basis.asOfT() != null ? basis.asOfT() : newestT;
    }
    long t = past.lastT();
    while (past.instant(t).isAfter(date)) {
      t--;
    }
    return t;
  }

  int version(Claim claim, long t) {
    return load.schedule().version(claim, past.ticksAt(t));
  }

  @Override
  public Pulled pull(Claim claim, Basis basis) {
    note("pull " + claim, basis);
    long t = t(basis);
    int version = version(claim, t);
    return new Pulled(t, version == 0 ? null : load.stories().view(claim, version));
  }

  @Override
  public HistoryRequest.Page history(Claim claim, Basis basis) {
    note("history " + claim, basis);
    long t = t(basis);
    Map<Object, Long> ids = new HashMap<>();
    Function<Object, Long> id = owner -> ids.computeIfAbsent(owner, _ -> (long) ids.size());
    List<Change> changes = new ArrayList<>();
    int version = 0;
    for (List<Row> rows : load.stories().history(claim, version(claim, t))) {
      long madeT = past.tOf(load.schedule().tickOf(new Write(claim, ++version)));
      Provenance provenance =
          new Provenance(past.instant(madeT), "peer", load.stories().user(claim), null);
      for (Row row : rows) {
        Object v = ClaimsSchema.isRef(row.attribute()) ? id.apply(row.value()) : row.value();
        Fact fact =
            new Fact(id.apply(row.owner()), new Keyword(row.attribute()), v, madeT, row.added());
        changes.add(new Change(fact, provenance));
      }
    }
    return new HistoryRequest.Page(t, changes, null, List.of());
  }

  @Override
  public Found query(String edn, Object argument, Basis basis) {
    Question question =
        List.of(Question.values()).stream().filter(q -> q.edn.equals(edn)).findAny().orElseThrow();
    note(question + " " + argument, basis);
    long t = t(basis);
    List<Object> rows = new ArrayList<>();
    if (question == Question.TOTALS) {
      Claim claim = Claim.parse((String) argument);
      long version = version(claim, t);
      load.reports()
          .totals(claim, (int) version)
          .forEach((kind, sum) -> rows.add(List.of(kind, version, sum)));
      return new Found(t, rows);
    }
    boolean worklist = question == Question.WORKLIST;
    int person =
        IntStream.iterate(0, i -> i + 1)
            .filter(i ->
                (worklist ? load.people().adjuster(i) : load.people().party(i))
                    .key()
                    .equals(argument))
            .findFirst()
            .orElseThrow();
    Reports.Versions versions = load.reports().after(past.ticksAt(t));
    for (String number :
        worklist
            ? load.reports().worklist(person, versions)
            : load.reports().claimsOf(person, versions)) {
      Claim claim = Claim.parse(number);
      Map<String, Object> view = load.stories().view(claim, version(claim, t));
      view.keySet().retainAll(List.of(ClaimsSchema.VERSION, "claim/dueAt", "claim/outstanding"));
      rows.add(List.of(number, view));
    }
    return new Found(t, rows);
  }

  @Override
  public TxResult transact(Tx tx) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long knownT() {
    return newestT;
  }

  @Override
  public Optional<PeerStatus> status() {
    return Optional.empty();
  }

  @Override
  public void close() {}
}
