package dev.varve.seal;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.Query;
import dev.varve.model.Keyword;
import dev.varve.model.TxRequest;
import dev.varve.seal.KeyStore.Settings;
import java.time.Instant;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The steps as Varve keeps them. The key store obeys these facts, so each is signed: otherwise
 * whoever may write to Varve could lift a hold or destroy a key.
 */
final class StepFacts {
  private static final String SCHEMA =
      """
      [{:db/ident :seal/signature :db/valueType :db.type/string :db/cardinality :db.cardinality/one :db/unique :db.unique/identity}
       {:db/ident :seal/subject :db/valueType :db.type/uuid :db/cardinality :db.cardinality/one :db/index true}
       {:db/ident :seal/at :db/valueType :db.type/instant :db/cardinality :db.cardinality/one}
       {:db/ident :seal/action :db/valueType :db.type/string :db/cardinality :db.cardinality/one}
       {:db/ident :seal/reference :db/valueType :db.type/string :db/cardinality :db.cardinality/one}
       {:db/ident :seal/user :db/valueType :db.type/string :db/cardinality :db.cardinality/one}]\
      """;

  private static final String STEPS =
      """
      [:find ?signature ?subject ?at ?action ?reference ?user :in $ %s
       :where [?s :seal/subject ?subject] [?s :seal/signature ?signature] [?s :seal/at ?at]
              [?s :seal/action ?action] [?s :seal/reference ?reference] [?s :seal/user ?user]]\
      """;

  private final Connection varve;
  private final Settings settings;

  StepFacts(Connection varve, Settings settings) {
    this.varve = varve;
    this.settings = settings;
  }

  /** Returns every acknowledged step of a subject, or with null of all subjects. */
  Set<Step> read(@Nullable UUID subject) {
    Database db = varve.db(Basis.NEWEST.synced());
    Set<Step> steps = new HashSet<>();
    if (!hasSchema(db)) {
      return steps;
    }
    for (Object found :
        subject == null
            ? db.stream(Query.of(STEPS.formatted("")))
            : db.query(Query.of(STEPS.formatted("?subject"), subject))) {
      List<?> row = (List<?>) Objects.requireNonNull(found);
      if (!row.getFirst().equals(signature(row.subList(1, row.size())))) {
        LoggerFactory.getLogger(Seal.class)
            .warn("A step of {} in Varve has a wrong signature, and is passed over", row.get(1));
        continue;
      }
      Step.Action action = Step.Action.valueOf(((String) row.get(3)).toUpperCase(Locale.ROOT));
      steps.add(
          new Step(
              (UUID) row.get(1),
              (Instant) row.get(2),
              action,
              (String) row.get(4),
              (String) row.get(5)));
    }
    return steps;
  }

  /** A restore may have gone back to before the schema, so every writer is ready to add it. */
  void defineSchema() {
    if (!hasSchema(varve.db())) {
      varve.transact(SCHEMA);
    }
  }

  /** The signature is the step's identity, so writing one twice changes nothing. */
  void write(Step step) {
    defineSchema();
    String action = step.action().name().toLowerCase(Locale.ROOT);
    Map<String, Object> facts =
        Map.of(
            "seal/signature",
                signature(
                    List.of(step.subject(), step.at(), action, step.reference(), step.user())),
            "seal/subject", step.subject(),
            "seal/at", step.at(),
            "seal/action", action,
            "seal/reference", step.reference(),
            "seal/user", step.user());
    varve.transact(TxRequest.of(List.of(facts)).withUser(step.user()).withReason("seal/" + action));
  }

  private String signature(List<?> fields) {
    StringBuilder text = new StringBuilder();
    fields.forEach(field -> text.append(field.toString().length()).append(':').append(field));
    return HexFormat.of().formatHex(settings.hash("step", text.toString()));
  }

  private static boolean hasSchema(Database db) {
    return db.schema().attribute(Keyword.of("seal/signature")) != null;
  }
}
