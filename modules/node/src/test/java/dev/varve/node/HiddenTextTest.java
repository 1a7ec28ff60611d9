package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.db.TieredDb;
import dev.varve.db.rights.PolicyCache;
import dev.varve.index.run.TextRead;
import dev.varve.index.text.TextSearch;
import dev.varve.model.Ids;
import dev.varve.model.TxRequest;
import dev.varve.model.Viewer;
import dev.varve.model.text.Edn;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import dev.varve.tx.rules.TxRules;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A plan is made from the candidates of a search, so they must not confirm a guess. */
class HiddenTextTest {
  private static final long WITHHELD = Ids.of(1, 0);

  private final TieredDb live =
      TieredDb.empty(new SimWorld(1).host("peer", Role.PEER), DbConfig.defaults());

  @BeforeEach
  void withhold() {
    commit("[{:db/ident :note/body :db/valueType :string :db/cardinality :one :db/fulltext true}]");
    commit("[{:note/body \"sesame\"} {:note/body \"hail\"}]");
    commit("[[:db/enableRights]]");
    commit("[[:db/setPolicy [{:group \"auditors\" :read [\"*\"]}]]]");
    commit("[[:db/withhold " + WITHHELD + " :note/body 2]]");
  }

  @Test
  void aWithheldTextIsACandidateForEveryGuess() {
    for (String guess : List.of("sesame", "ses*", "swordfish")) {
      assertThat(candidates("auditors", guess, 10)).as(guess).containsExactly(WITHHELD);
      assertThat(candidates("auditors", guess, 0)).as(guess).isNull();
    }
    assertThat(candidates("auditors", "hail", 10)).containsExactly(WITHHELD, Ids.of(2, 0));
  }

  @Test
  void aHiddenAttributeHasNone() {
    assertThat(candidates("others", "hail", 10)).isEmpty();
  }

  private long @Nullable [] candidates(String group, String search, int most) {
    Db whole = live.latest();
    Db seen = new PolicyCache().rights(whole, Viewer.of("abe", group)).filter(indexed(whole));
    return seen.candidates(
        new TextRead(
            whole.attribute("note/body").id(), TextSearch.parse(search), most, _ -> {}, _ -> {}));
  }

  /** Stands in for a full-text index, without which there are no candidates at all. */
  private static Db indexed(Db db) {
    return (Db)
        Proxy.newProxyInstance(
            Db.class.getClassLoader(),
            new Class<?>[] {Db.class},
            (_, method, args) ->
                args != null && args[0] instanceof TextRead read
                    ? LongStream.of(WITHHELD, Ids.of(2, 0))
                        .filter(e ->
                            read.search().matches((String) db.facts(e, read.a()).getFirst().v()))
                        .toArray()
                    : method.invoke(db, args));
  }

  private void commit(String edn) {
    Db db = live.latest();
    live.append(
        new TxRules()
            .speculate(db, TxRequest.of((List<?>) Edn.parse(edn)), "test", db.t() + 1, true));
  }
}
