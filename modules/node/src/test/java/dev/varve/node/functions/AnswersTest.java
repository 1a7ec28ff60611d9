package dev.varve.node.functions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.db.TieredDb;
import dev.varve.db.rights.PolicyCache;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.model.TxRequest;
import dev.varve.model.Viewer;
import dev.varve.model.text.Edn;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import dev.varve.tx.Place;
import dev.varve.tx.functions.Extensions;
import dev.varve.tx.functions.FunctionRunner;
import dev.varve.tx.rules.TxRules;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class AnswersTest {
  private final TieredDb live =
      TieredDb.empty(new SimWorld(1).host("writer", Role.TRANSACTOR), DbConfig.defaults());

  private final int body;

  AnswersTest() {
    commit("[{:db/ident :note/body :db/valueType :string :db/cardinality :one}]");
    commit("[{:note/body \"hail\"} {:note/body \"secret\"}]");
    commit("[[:db/enableRights]]");
    body = live.latest().attribute("note/body").id();
  }

  @Test
  void aHiddenFactThatIsOnlyReadAheadForbidsNothing() {
    withhold();
    assertThat(ask(new Wire.FactsOfEach(List.of(Ids.of(1, 0), Ids.of(2, 0)), body)))
        .contains("hail")
        .doesNotContain("secret");
    assertThat(ask(new Wire.Page(0, Scan.attribute(body), null, 0)))
        .contains("hail", "more=true")
        .doesNotContain("secret");
    assertThatThrownBy(() -> ask(new Wire.Page(1, Scan.attribute(body), null, 1)))
        .hasMessageContaining("the policy hides from this caller");
  }

  @Test
  void norDoesOneThatOnlyTheLastRunRead() {
    Habits habits = new Habits();
    Wire.Request call = new Wire.Request(Wire.Kind.FUNCTION, "test", List.of());
    Wire.Read read =
        new Wire.Read(
            List.of(), new Wire.OfDb(Wire.DbMethod.FACTS, List.of(Ids.of(2, 0), (long) body)));
    Habits.Run last = habits.new Run(call, new Answers(live.latest()));
    last.answer(read);
    last.end();
    assertThat(habits.new Run(call, new Answers(live.latest())).foresee()).hasSize(1);
    withhold();

    assertThat(run(answers -> habits.new Run(call, answers).foresee())).isEqualTo("[]");
    assertThatThrownBy(() ->
            run(answers -> {
              Habits.Run next = habits.new Run(call, answers);
              next.foresee();
              return next.answer(read);
            }))
        .hasMessageContaining("the policy hides from this caller");
  }

  @Test
  void aLookUpThatFindsNothingCountsOnlyIfThisRunMakesIt() {
    Habits habits = new Habits();
    Wire.Request call = new Wire.Request(Wire.Kind.FUNCTION, "test", List.of());
    Wire.Read read =
        new Wire.Read(List.of(), new Wire.OfDb(Wire.DbMethod.RESOLVE, List.of(":no/such")));
    Habits.Run last = habits.new Run(call, new Answers(live.latest()));
    last.answer(read);
    last.end();

    new FunctionRunner(new Extensions(_ -> {}), null)
        .run(
            null,
            calls -> {
              Habits.Run next = habits.new Run(call, new Answers(calls.watched(live.latest())));
              assertThat(next.foresee()).isEmpty();
              assertThat(calls.foundNothing()).isFalse();
              next.answer(read);
              return assertThat(calls.foundNothing()).isTrue();
            });
  }

  @Test
  void soDoTheSchemasAndThatOfCoerce() {
    Habits habits = new Habits();
    Wire.Request call = new Wire.Request(Wire.Kind.FUNCTION, "test", List.of());
    Keyword unknown = Keyword.of("no/such");
    Wire.Question coerce = new Wire.Coerce(live.latest().attribute("db/unique"), unknown);
    for (int runs = 0; runs < 2; runs++) {
      new FunctionRunner(new Extensions(_ -> {}), null)
          .run(
              null,
              calls -> {
                Habits.Run run = habits.new Run(call, new Answers(calls.watched(live.latest())));
                run.foresee();
                RemoteSchema schema =
                    new RemoteSchema(asked -> run.answer(new Wire.Read(List.of(), asked)), 3);
                assertThat(schema.attribute(unknown)).isNull();
                assertThat(schema.attribute(Keyword.of("note/body")).id()).isEqualTo(body);
                assertThat(calls.foundNothing() || calls.coercedNothing()).isFalse();
                assertThat(schema.entity(unknown)).isEqualTo(Ids.NONE);
                run.answer(new Wire.Read(List.of(), coerce));
                run.end();
                return assertThat(calls.foundNothing() && calls.coercedNothing()).isTrue();
              });
    }
  }

  private void withhold() {
    commit("[[:db/withhold " + Ids.of(2, 0) + " :note/body 2]]");
  }

  private String ask(Wire.Question question) {
    return run(answers -> answers.to(new Wire.Read(List.of(), question)));
  }

  private String run(Function<Answers, Object> call) {
    Db whole = live.latest();
    Db strict = new PolicyCache().rights(whole, Viewer.of("abe")).strict(whole);
    return new FunctionRunner(new Extensions(_ -> {}), null)
        .run(
            null,
            calls ->
                calls.guarded(
                    "test", Place.DATA, () -> call.apply(new Answers(calls.watched(strict)))))
        .toString();
  }

  private void commit(String edn) {
    TxRequest request = TxRequest.of((List<?>) Edn.parse(edn));
    live.append(new TxRules().speculate(live.latest(), request, "test", 1, true));
  }
}
