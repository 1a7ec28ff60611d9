package dev.varve.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Change;
import dev.varve.api.Fact;
import dev.varve.api.HistoryRequest;
import dev.varve.api.Provenance;
import dev.varve.model.Instants;
import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.ClaimsSchema;
import dev.varve.oracle.load.Scale;
import dev.varve.oracle.load.StandardLoad;
import dev.varve.oracle.load.Write;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Takes a driver's reads from their drawing to the report, against a target that may lie. */
class ReadsTest {
  private static final StandardLoad LOAD = StandardLoad.of(new Scale(1, 100, 3000));

  @TempDir Path dir;

  @Test
  void aPlanHasTheSameRequestsAndEvidenceAsInEarlierReleases() throws IOException {
    TrueTarget target = new TrueTarget(LOAD);
    assertThat(wrongAnswers(target, 16)).isZero();
    List<String> evidence = new ArrayList<>();
    Evidence.read(
        dir.resolve("driver-0-answers" + Evidence.SUFFIX),
        statement -> evidence.add(statement.toString()),
        listing -> evidence.add(listing.toString()));

    // The figures are those of the driver of 0.7.0, which checked each answer as it came.
    assertThat(List.of(target.requests.size(), target.requests.hashCode()))
        .containsExactly(1317, -865348874);
    assertThat(List.of(evidence.size(), evidence.hashCode())).containsExactly(1985, -627166774);
  }

  @Test
  void aRehearsalCallsNothingOfThePeerAndLeavesTheRequestsAlone() throws IOException {
    TrueTarget plain = new TrueTarget(LOAD);
    TrueTarget rehearsed = new TrueTarget(LOAD);
    play(plain, 1, ReadsTest::readAll);
    play(
        rehearsed,
        1,
        seat -> {
          new Rehearsal(seat).round();
          assertThat(rehearsed.requests).isEmpty();
          readAll(seat);
        });
    assertThat(rehearsed.requests).isEqualTo(plain.requests);
    assertThat(report().wrongAnswers()).isZero();
  }

  @Test
  void aWrongValueIsCaughtInEachClaimThatIsRetold() throws IOException {
    List<Consumer<Map<Object, Object>>> lies =
        List.of(
            claim -> claim.compute("claim/paid", (_, paid) -> ((BigDecimal) paid).setScale(3)),
            claim -> claim.compute("claim/dueAt", (_, due) -> ((Instant) due).plusNanos(1000)),
            claim -> claim.compute("claim/line", (_, line) -> Set.of(line)),
            claim -> claim.remove("claim/line"),
            claim -> claim.put("claim/other", 1L),
            claim -> claim.put(ClaimsSchema.ADJUSTER, Map.of("adjuster/name", "Nobody")));
    for (Consumer<Map<Object, Object>> lie : lies) {
      ChangingClaims target = new ChangingClaims(lie);
      assertThat(wrongAnswers(target, 1)).isEqualTo(target.lies).isGreaterThan(500);
    }
    ChangingClaims target = new ChangingClaims(lies.getFirst());
    assertThat(wrongAnswers(target, 16)).isBetween(target.lies / 20, target.lies / 12);
  }

  @Test
  void aWrongBasisIsCaughtInEveryAnswer() throws IOException {
    TrueTarget target =
        new TrueTarget(LOAD) {
          @Override
          long t(Basis basis) {
            return super.t(basis) - (basis.asOfT() == null ? 0 : 1);
          }
        };
    assertThat(wrongAnswers(target, 16))
        .isEqualTo(target.requests.stream().filter(it -> !it.contains("asOfT=null")).count());
  }

  @Test
  void aNewestBasisThatGoesBackIsCaught() throws IOException {
    TrueTarget target =
        new TrueTarget(LOAD) {
          @Override
          long t(Basis basis) {
            return super.t(basis) - (basis.equals(Basis.NEWEST) ? requests.size() / 500 * 20 : 0);
          }
        };
    assertThat(wrongAnswers(target, 16)).isPositive();
  }

  @Test
  void aWrongVersionIsCaughtThoughTheAnswerIsNotRetold() throws IOException {
    TrueTarget target =
        new TrueTarget(LOAD) {
          @Override
          int version(Claim claim, long t) {
            return super.version(claim, t) - (t < load.past().lastT() ? 1 : 0);
          }
        };
    wrongAnswers(target, 1_000_000);
    assertThat(report().problems().keySet())
        .contains("whole claim: WrongAnswer", "history: WrongAnswer", "Datalog: WrongAnswer");
  }

  @Test
  void aWrongHistoryIsCaught() throws IOException {
    List<UnaryOperator<Change>> lies =
        List.of(
            c -> new Change(c.fact(), new Provenance(c.provenance().instant(), "peer", "x", null)),
            c ->
                new Change(
                    new Fact(c.fact().e(), c.fact().a(), c.fact().v(), c.fact().t(), false),
                    c.provenance()));
    for (UnaryOperator<Change> lie : lies) {
      TrueTarget target = changingHistories(changes -> changes.set(1, lie.apply(changes.get(1))));
      assertThat(wrongAnswers(target, 1)).isEqualTo(count(target, "history"));
    }
    TrueTarget unordered =
        changingHistories(changes -> {
          Fact fact = changes.get(1).fact();
          Fact early = new Fact(fact.e(), fact.a(), fact.v(), fact.t() - 1, fact.added());
          changes.set(1, new Change(early, changes.get(1).provenance()));
        });
    assertThat(wrongAnswers(unordered, 16)).isEqualTo(count(unordered, "history"));
  }

  @Test
  void aMissingRowIsCaught() throws IOException {
    TrueTarget target =
        new TrueTarget(LOAD) {
          @Override
          public Found query(String edn, Object argument, Basis basis) {
            Found found = super.query(edn, argument, basis);
            return new Found(found.t(), found.rows().stream().skip(1).toList());
          }
        };
    assertThat(wrongAnswers(target, 1)).isGreaterThan(count(target, "TOTALS"));
  }

  @Test
  void anOwnWriteThatIsNotThereIsCaught() throws IOException {
    long t = LOAD.past().lastT();
    Write last = LOAD.schedule().at(LOAD.scale().pastTicks() - 1);
    Write unsaved = LOAD.schedule().at(LOAD.scale().pastTicks() + 10);
    play(
        new TrueTarget(LOAD),
        16,
        seat -> {
          Reads reads = new Reads(seat);
          reads.ownWrite(last, t, 0, _ -> {});
          reads.ownWrite(unsaved, t, 0, _ -> {});
          reads.ownWrite(last, t + 10, 0, _ -> {});
        });
    assertThat(report().wrongAnswers()).isEqualTo(2);
  }

  private static final class ChangingClaims extends TrueTarget {
    private final Consumer<Map<Object, Object>> lie;
    long lies;

    ChangingClaims(Consumer<Map<Object, Object>> lie) {
      super(LOAD);
      this.lie = lie;
    }

    @Override
    public Pulled pull(Claim claim, Basis basis) {
      Pulled right = super.pull(claim, basis);
      if (right.claim() == null) {
        return right;
      }
      Map<Object, Object> changed = new HashMap<>(right.claim());
      lie.accept(changed);
      lies++;
      return new Pulled(right.t(), changed);
    }
  }

  private static TrueTarget changingHistories(Consumer<List<Change>> lie) {
    return new TrueTarget(LOAD) {
      @Override
      public HistoryRequest.Page history(Claim claim, Basis basis) {
        HistoryRequest.Page right = super.history(claim, basis);
        List<Change> changes = new ArrayList<>(right.changes());
        if (changes.isEmpty()) {
          requests.removeLast();
        } else {
          lie.accept(changes);
        }
        return new HistoryRequest.Page(right.t(), changes, null, List.of());
      }
    };
  }

  private static long count(TrueTarget target, String kind) {
    return target.requests.stream().filter(request -> request.startsWith(kind)).count();
  }

  private long wrongAnswers(Target target, int retellOneIn) throws IOException {
    play(target, retellOneIn, ReadsTest::readAll);
    assertThat(report().problems().keySet()).allMatch(problem -> problem.endsWith("WrongAnswer"));
    return report().wrongAnswers();
  }

  private Report report() throws IOException {
    return new RunFolder(dir).report(new Report.Range(), Summary.WINDOW_SECONDS);
  }

  private static void readAll(Seat seat) {
    Reads reads = new Reads(seat);
    Arrivals arrivals = new Arrivals(seat.plan(), 0, 1);
    for (long ns = arrivals.getAsLong(); ns != Long.MAX_VALUE; ns = arrivals.getAsLong()) {
      reads.draw(ns).run();
    }
  }

  private void play(Target target, int retellOneIn, Consumer<Seat> reads) throws IOException {
    Plan plan = plan(Instant.parse("2030-01-01T00:00:00Z"), retellOneIn);
    new RunFolder(dir).save(plan);
    // By this clock no read is late, so none is refused.
    RunClock clock = new RunClock(plan(Instant.now().plusSeconds(3600), 1));
    try (Tally tally = new Tally(plan, 0, dir.resolve("driver-0" + Tally.SUFFIX));
        Evidence evidence = new Evidence(dir.resolve("driver-0" + Evidence.SUFFIX));
        Transcript transcript = new Transcript(dir, "driver-0", retellOneIn)) {
      reads.accept(
          new Seat(0, plan, LOAD, target, clock, tally, evidence, transcript, new DriverMeter()));
      tally.sampled(plan.endNs() - 1, 0, 0);
    }
  }

  private static Plan plan(Instant start, int retellOneIn) {
    return new Plan(
        LOAD.scale(),
        LOAD.scale().pastTicks(),
        Instants.toMicros(start),
        List.of(
            new Stage(4, 100, 100, false),
            new Stage(6, 100, 100, false),
            new Stage(3, 100, 200, true)),
        0,
        2,
        retellOneIn,
        true,
        false,
        0,
        32,
        List.of("a:1"),
        List.of());
  }
}
