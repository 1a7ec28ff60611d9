package dev.varve.node;

import dev.varve.api.Connection;
import dev.varve.model.text.Edn;
import java.nio.file.Path;

/** A small embedded database for the tests of queries, whose answers are compared as EDN. */
final class Claims implements AutoCloseable {
  static final String SCHEMA =
      """
      [{:db/ident :claim/number :db/valueType :db.type/string :db/cardinality :db.cardinality/one :db/unique :db.unique/identity}
       {:db/ident :claim/status :db/valueType :db.type/keyword :db/cardinality :db.cardinality/one :db/index true}
       {:db/ident :claim/adjuster :db/valueType :db.type/ref :db/cardinality :db.cardinality/one}
       {:db/ident :claim/reserve :db/valueType :db.type/bigdec :db/cardinality :db.cardinality/one :db/index true}
       {:db/ident :claim/days :db/valueType :db.type/long :db/cardinality :db.cardinality/one}
       {:db/ident :claim/loss :db/valueType :db.type/instant :db/cardinality :db.cardinality/one}
       {:db/ident :claim/tags :db/valueType :db.type/string :db/cardinality :db.cardinality/many}
       {:db/ident :claim/score :db/valueType :db.type/double :db/cardinality :db.cardinality/one}
       {:db/ident :desk/name :db/valueType :db.type/string :db/cardinality :db.cardinality/one :db/unique :db.unique/identity}
       {:db/ident :desk/above :db/valueType :db.type/ref :db/cardinality :db.cardinality/one}]\
      """;

  final Connection varve;

  /** The schema is t = 1, the claims t = 2, and C-1 closes at t = 3. */
  Claims(Path directory) {
    varve = Embedded.open(directory);
    varve.transact(SCHEMA);
    varve.transact(
        """
        [{:db/id "head" :desk/name "head"} {:db/id "east" :desk/name "east" :desk/above "head"} {:db/id "port" :desk/name "port" :desk/above "east"}
         {:claim/number "C-1" :claim/status :open :claim/adjuster "east" :claim/reserve 100.50M :claim/days 0 :claim/score 1e16
          :claim/loss #inst "2024-01-10T00:00:00Z" :claim/tags ["hail" "roof"]}
         {:claim/number "C-2" :claim/status :open :claim/adjuster "east" :claim/reserve 100.50M :claim/days 4 :claim/score 1.0
          :claim/loss #inst "2024-03-10T00:00:00Z" :claim/tags ["hail"]}
         {:claim/number "C-3" :claim/status :open :claim/adjuster "port" :claim/reserve 7.25M :claim/days 5 :claim/score -1e16}]\
        """);
    varve.transact("[[:db/add [:claim/number \"C-1\"] :claim/status :closed]]");
  }

  String ask(String query, Object... args) {
    return Edn.print(varve.db().query(query, args));
  }

  @Override
  public void close() {
    varve.close();
  }
}
