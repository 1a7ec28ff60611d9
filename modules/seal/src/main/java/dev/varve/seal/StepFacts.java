package dev.varve.seal;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.Query;
import dev.varve.model.Keyword;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.seal.Standing.Step;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The steps as Varve keeps them. The key store obeys these facts, so each step is signed: otherwise
 * whoever may write to Varve could lift a hold or destroy a key.
 */
record StepFacts(Connection varve, KeyStore.Settings settings) {
  private static final String SCHEMA =
      """
      [{:db/ident :seal/signature :db/valueType "string" :db/cardinality "one" :db/unique "identity"}
       {:db/ident :seal/subject :db/valueType "uuid" :db/cardinality "one" :db/index true}
       {:db/ident :seal/at :db/valueType "instant" :db/cardinality "one"}
       {:db/ident :seal/action :db/valueType "string" :db/cardinality "one"}
       {:db/ident :seal/reference :db/valueType "string" :db/cardinality "one"}
       {:db/ident :seal/user :db/valueType "string" :db/cardinality "one"}]\
      """;

  private static final String STEPS =
      """
      [:find ?signature ?subject ?at ?action ?reference ?user :in $ %s
       :where [?s :seal/subject ?subject] [?s :seal/signature ?signature] [?s :seal/at ?at]
              [?s :seal/action ?action] [?s :seal/reference ?reference] [?s :seal/user ?user]]\
      """;

  private record Named(UUID subject) {}

  /** Returns those subjects of which there is an erasure, be it cancelled or unsigned. */
  static List<UUID> everErased(Database db, List<UUID> subjects) {
    String query =
        """
        [:find ?subject :in $ [?subject ...]
         :where [?s :seal/subject ?subject] [?s :seal/action "ERASE"]]\
        """;
    return subjects.isEmpty() || !hasSchema(db)
        ? List.of()
        : db.query(Named.class, query, subjects).stream().map(Named::subject).toList();
  }

  /** Returns every acknowledged step of a subject, or with null of all subjects. */
  Set<Step> read(@Nullable UUID subject) {
    Database db = varve.db(Basis.NEWEST.synced());
    // A restore may have gone back to before the schema.
    if (!hasSchema(db)) {
      varve.transact(SCHEMA);
      db = varve.db();
    }
    return read(db, subject);
  }

  Set<Step> read(Database db, @Nullable UUID subject) {
    Set<Step> steps = new HashSet<>();
    for (Object found :
        subject == null
            ? db.stream(Query.of(STEPS.formatted("")))
            : db.query(Query.of(STEPS.formatted("?subject"), subject))) {
      if (found instanceof List<?> row) {
        String text = "%2$s\n%3$s\n%4$s\n%5$s\n%6$s".formatted(row.toArray());
        if (signature(text).equals(row.getFirst())) {
          steps.add(Step.parse(text));
        }
      }
    }
    return steps;
  }

  /** The signature is the step's identity, so writing one twice changes nothing. */
  void write(Step step) {
    Map<String, Object> facts = new HashMap<>();
    facts.put("seal/signature", signature(step.text()));
    facts.put("seal/subject", step.subject());
    facts.put("seal/at", step.at());
    facts.put("seal/action", step.action().name());
    facts.put("seal/reference", step.reference());
    facts.put("seal/user", step.user());
    varve.transact(TxRequest.of(List.of(facts)).withUser(step.user()));
  }

  private static boolean hasSchema(Database db) {
    if (db.isFiltered()) {
      throw VarveException.invalid("a Seal needs the plain connection: a view may hide erasures");
    }
    return db.schema().attribute(Keyword.of("seal/signature")) != null;
  }

  private String signature(String text) {
    return HexFormat.of().formatHex(settings.hash("step", text));
  }
}
