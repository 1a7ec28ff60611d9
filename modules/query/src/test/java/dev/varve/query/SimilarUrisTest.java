package dev.varve.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.DbConfig;
import dev.varve.model.text.Edn;
import dev.varve.query.ast.Steering;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two URIs that Java calls equal are two values in every part of a query. */
class SimilarUrisTest {
  private static final String RULES =
      "[[(link ?u) [_ :doc/url ?u]] [(link ?u) (link ?u) [_ :doc/blocked ?u]]]";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          (count ?u) . :where (or [_ :doc/url ?u] [_ :doc/blocked ?u])                          | [2]
          (count ?u) . :where (link ?u)                                                         | [2]
          (distinct ?u) . :where [_ :doc/url ?u]                                                | [#{#uri "a://B" #uri "a://b"}]
          ?u . :where [_ :doc/url ?u] (not-join [?u] [_ :doc/blocked ?u])                       | [#uri "a://b"]
          (count ?d) . :where [?d :doc/url ?u] (or-join [?u] [_ :doc/blocked ?u] (and [_ :doc/url ?u] [_ :doc/blocked ?u])) | [1]
          """)
  void theyAreKeptApart(String query, String answer) {
    Desk desk = new Desk(1, DbConfig.defaults());
    desk.transact(
        """
        [{:db/ident :doc/url :db/valueType :db.type/uri :db/cardinality :db.cardinality/one}
         {:db/ident :doc/blocked :db/valueType :db.type/uri :db/cardinality :db.cardinality/one}]
        """);
    desk.transact("[{:doc/url \"a://B\"} {:doc/url \"a://b\"} {:doc/blocked \"a://B\"}]");
    String text = "[:find " + query.replace(":where", ":in $ % :where") + "]";

    assertThat(
            Edn.print(
                Desk.ask(desk.datalog(Steering.NONE), desk.live.latest(), text, RULES).toList()))
        .isEqualTo(answer);
  }

  @Test
  void lookupRefsThatAreFetchedTogetherEachFindTheirOwnHolder() {
    Desk desk = new Desk(1, DbConfig.defaults());
    desk.transact(
        "[{:db/ident :doc/url :db/valueType :uri :db/cardinality :one :db/unique :identity}]");
    desk.transact("[{:doc/url \"a://B\"} {:doc/url \"a://b\"}]");
    Object refs = Edn.parse("[[:doc/url #uri \"a://B\"] [:doc/url #uri \"a://b\"]]");
    String text = "[:find [?u ...] :in $ [?d ...] :where [?d :doc/url ?u]]";

    assertThat(
            Edn.print(
                Desk.ask(desk.datalog(Steering.NONE), desk.live.latest(), text, refs).toList()))
        .isEqualTo("[#uri \"a://B\" #uri \"a://b\"]");
  }
}
