package dev.varve.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Basis;
import dev.varve.api.Change;
import dev.varve.api.Fact;
import dev.varve.api.HistoryRequest;
import dev.varve.api.Provenance;
import dev.varve.bench.Evidence.Statement;
import dev.varve.model.Keyword;
import dev.varve.oracle.JsonShape;
import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.ClaimsSchema;
import dev.varve.oracle.load.Row;
import dev.varve.oracle.load.Scale;
import dev.varve.oracle.load.StandardLoad;
import dev.varve.oracle.load.Write;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Plants wrong answers, each of which must be caught. */
class CheckerTest {
  private static final StandardLoad LOAD = StandardLoad.of(new Scale(1, 10, 1000));
  private static final Claim CLAIM = new Claim(0, 1);

  private final List<Statement> evidence = new ArrayList<>();
  private final Checker checker = new Checker(LOAD, evidence::add);

  @Test
  void aRightAnswerPassesAsJavaValuesAndAsJson() {
    Basis basis = Basis.NEWEST.asOf(LOAD.past().instant(tOf(2)));
    assertThat(checker.checkClaim(CLAIM, basis, new Target.Pulled(tOf(2), view(2)))).isEqualTo(2);
    Map<?, ?> json =
        Json.MAPPER.readValue(Json.MAPPER.writeValueAsString(JsonShape.of(view(2))), Map.class);
    assertThat(checker.checkClaim(CLAIM, basis, new Target.Pulled(tOf(2), json))).isEqualTo(2);
    assertThat(evidence).isEmpty();
  }

  @Test
  void aChangedMissingOrExtraValueIsCaught() {
    List<Consumer<Map<String, Object>>> plants =
        List.of(
            claim -> claim.put("claim/paid", ((BigDecimal) claim.get("claim/paid")).setScale(3)),
            claim -> claim.remove("claim/line"),
            claim -> claim.put("claim/other", 1L),
            claim -> claim.put(ClaimsSchema.ADJUSTER, Map.of("adjuster/name", "Nobody")),
            claim ->
                claim.put(
                    ClaimsSchema.PARTIES,
                    Collections.nCopies(2, ((List<?>) claim.get(ClaimsSchema.PARTIES)).getFirst())),
            claim -> components(claim).removeLast(),
            claim -> ((Map<?, ?>) components(claim).getFirst()).clear());
    for (Consumer<Map<String, Object>> plant : plants) {
      Map<String, Object> claim = view(2);
      plant.accept(claim);
      assertWrong(Basis.NEWEST, tOf(2), claim);
    }
  }

  @Test
  void aConsistentAnswerFromTheWrongMomentIsCaught() {
    assertWrong(Basis.NEWEST, tOf(2), view(1));
    assertWrong(Basis.NEWEST, tOf(2) - 1, view(2));
    assertWrong(Basis.NEWEST, tOf(1), null);
    assertWrong(Basis.NEWEST.atLeast(tOf(2)), tOf(1), view(1));
    assertWrong(Basis.NEWEST.asOf(tOf(1)), tOf(2), view(2));
    assertWrong(Basis.NEWEST.asOf(LOAD.past().instant(tOf(2)).minusNanos(1000)), tOf(2), view(2));
  }

  @Test
  void anAnswerAfterTheImportIsLeftForTheAudit() {
    long t = LOAD.past().lastT() + 5;
    checker.checkClaim(CLAIM, Basis.NEWEST, new Target.Pulled(t, view(1)));
    assertThat(evidence).containsExactly(new Statement(false, CLAIM, 1, t, Evidence.NO_DATE));
  }

  @Test
  void aHistoryWithAMissingRowOrAnotherUserIsCaught() {
    Provenance provenance =
        new Provenance(LOAD.past().instant(tOf(1)), "peer", LOAD.stories().user(CLAIM), null);
    Map<Object, Long> ids = new HashMap<>();
    Function<Object, Long> id = owner -> ids.computeIfAbsent(owner, _ -> (long) ids.size());
    List<Change> rows = new ArrayList<>();
    for (Row row : LOAD.stories().history(CLAIM, 1).getFirst()) {
      Object v = ClaimsSchema.isRef(row.attribute()) ? id.apply(row.value()) : row.value();
      rows.add(
          new Change(
              new Fact(id.apply(row.owner()), new Keyword(row.attribute()), v, tOf(1), true),
              provenance));
    }
    checker.checkHistory(
        CLAIM, Basis.NEWEST, new HistoryRequest.Page(tOf(1), rows, null, List.of()));
    Provenance forged = new Provenance(provenance.instant(), "peer", "someone", null);
    for (List<Change> planted :
        List.of(
            rows.subList(1, rows.size()),
            rows.stream().map(row -> new Change(row.fact(), forged)).toList())) {
      assertThatThrownBy(() ->
              checker.checkHistory(
                  CLAIM, Basis.NEWEST, new HistoryRequest.Page(tOf(1), planted, null, List.of())))
          .isInstanceOf(WrongAnswer.class);
    }
  }

  private void assertWrong(Basis basis, long t, Map<String, Object> claim) {
    assertThatThrownBy(() -> checker.checkClaim(CLAIM, basis, new Target.Pulled(t, claim)))
        .isInstanceOf(WrongAnswer.class);
  }

  private static List<?> components(Map<String, Object> claim) {
    return (List<?>)
        claim.get(
            claim.keySet().stream()
                .filter(link -> ClaimsSchema.keyUnder(link) != null)
                .findFirst()
                .orElseThrow());
  }

  private static Map<String, Object> view(int version) {
    return LOAD.stories().view(CLAIM, version);
  }

  private static long tOf(int version) {
    return LOAD.past().tOf(LOAD.schedule().tickOf(new Write(CLAIM, version)));
  }
}
