package dev.varve.seal;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.Fact;
import dev.varve.model.ErrorCode;
import dev.varve.model.Index;
import dev.varve.model.Keyword;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.seal.Graces.Grace;
import dev.varve.seal.Standing.Action;
import dev.varve.seal.Standing.Step;
import dev.varve.seal.Standing.Steps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * The steps and graces as one value of Varve has them. The key store obeys these facts, so whoever
 * may write to Varve must not be able to add one or take one away: each is signed, and is read from
 * the history.
 */
record StepFacts(Database db) {
  private static final int SUBJECTS_A_QUERY = 2_000;
  private static final String SIGNATURE = "seal/signature";
  private static final String SUBJECT = "seal/subject";
  private static final String SECONDS = "seal/grace-seconds";
  private static final String REPEAT = "seal/repeat";
  private static final List<Map<String, Object>> SCHEMA =
      List.of(
          attribute(SIGNATURE, "string", Map.of("db/unique", "identity")),
          attribute(SUBJECT, "uuid", Map.of("db/index", true)),
          attribute("seal/at", "instant", Map.of()),
          attribute("seal/action", "string", Map.of()),
          attribute("seal/reference", "string", Map.of()),
          attribute("seal/user", "string", Map.of()),
          attribute(SECONDS, "long", Map.of("db/index", true)),
          attribute(REPEAT, "string", Map.of()));

  private static final Kind STEP =
      new Kind("step", List.of(SUBJECT, "seal/at", "seal/action", "seal/reference", "seal/user"));
  private static final Kind GRACE = new Kind("grace", List.of("seal/at", SECONDS));

  /** What is signed: the label, and the values of the fields with a line for each. */
  private record Kind(String label, List<String> fields) {
    String signature(Secret secret, String text) {
      return HexFormat.of().formatHex(secret.hash(label, text));
    }

    /** The signature is the entity's identity, so writing one twice changes nothing. */
    Map<String, Object> entity(Secret secret, String text, Object... values) {
      Map<String, Object> facts = new HashMap<>(Map.of(SIGNATURE, signature(secret, text)));
      for (int i = 0; i < values.length; i++) {
        facts.put(fields.get(i), values[i]);
      }
      return facts;
    }
  }

  /** An entity as some transaction left it, which is not yet known to be the library's. */
  private record Version(
      String text, @Nullable Object signature, @Nullable Object repeat, boolean isLast) {
    /** A withdrawal reads as a cancellation, and only its signature tells it from one. */
    Stream<Version> readings() {
      String withdrawal = text.replaceFirst("\nCANCEL\n", "\nWITHDRAW\n");
      return Stream.of(this, new Version(withdrawal, signature, repeat, isLast)).distinct();
    }
  }

  /** Steps that have been read, and count only once the store's secret has checked them. */
  record Unchecked(List<Version> versions) {
    Written check(Secret secret) {
      List<Version> readings = versions.stream().flatMap(Version::readings).toList();
      Map<Step, Boolean> steps = new HashMap<>(signed(STEP, secret, readings, Step::parse));
      for (Version version : versions) {
        if (version.repeat instanceof String signed) {
          String text = signed.substring(0, Math.max(0, signed.lastIndexOf('\n')));
          if (signed.equals(signedRepeat(secret, text))) {
            steps.put(Step.parse(text).repeated(), true);
          }
        }
      }
      return new Written(
          steps.keySet().stream().collect(Collectors.groupingBy(Step::subject)), steps);
    }
  }

  /** Every step of some subjects that was ever written, and whether it still reads as it was. */
  record Written(Map<UUID, List<Step>> bySubject, Map<Step, Boolean> intact) {
    /** Returns the steps of a row's subject in both stores. */
    Steps with(KeyStore.Row row) {
      return Steps.of(row.steps(), bySubject.getOrDefault(row.subject(), List.of()));
    }

    List<Step> lacks(Steps steps) {
      return steps.oldestFirst().stream().filter(it -> !intact.getOrDefault(it, false)).toList();
    }
  }

  private record Found(long entity) {}

  StepFacts {
    if (db.isFiltered()) {
      throw VarveException.invalid("a Seal needs the plain connection: a view may hide erasures");
    }
  }

  /** Reads all that has been acknowledged, and is ready to be written to. */
  static StepFacts newest(Connection varve) {
    StepFacts facts = new StepFacts(varve.db(Basis.NEWEST.synced()));
    // A restore may have gone back to before the schema.
    var missing = SCHEMA.stream().filter(it -> !facts.has("" + it.get("db/ident"))).toList();
    if (missing.isEmpty()) {
      return facts;
    }
    varve.transact(missing);
    return new StepFacts(varve.db());
  }

  /**
   * Returns how long ago the peer was last known to have every step. It needs no writer. Call it
   * before taking the value.
   */
  static Duration age(Connection varve) {
    Duration age = varve.status().basisAge();
    if (age.compareTo(KeyCache.LIFE) >= 0) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          "this peer has been behind for %d s, so it cannot tell who is erased"
              .formatted(age.toSeconds()));
    }
    return age;
  }

  /** Streams the subjects that have ever had a step. One with several comes several times. */
  Stream<UUID> subjects() {
    return everAsserted(SUBJECT).map(fact -> (UUID) fact.v());
  }

  Unchecked steps(Collection<UUID> subjects) {
    List<UUID> all = has(SUBJECT) ? List.copyOf(subjects) : List.of();
    String query = "[:find ?s :in $ [?subject ...] :where [?s :seal/subject ?subject]]";
    List<Found> found = new ArrayList<>();
    for (int from = 0; from < all.size(); from += SUBJECTS_A_QUERY) {
      List<UUID> some = all.subList(from, Math.min(all.size(), from + SUBJECTS_A_QUERY));
      found.addAll(db.history().query(Found.class, query, some));
    }
    return new Unchecked(versions(STEP, found.stream().map(Found::entity)));
  }

  /** Returns every grace that was ever written, and whether it still reads as it was. */
  Map<Grace, Boolean> graces(Secret secret) {
    List<Version> versions = versions(GRACE, everAsserted(SECONDS).map(Fact::e).distinct());
    return signed(GRACE, secret, versions, Grace::parse);
  }

  /** A repeat is no step to an auditor, so it is a fact of the subject's first step. */
  static TxRequest request(Secret secret, Step step, Steps all) {
    if (!step.isRepeat()) {
      return request(secret, step);
    }
    Map<String, Object> first = entity(secret, all.oldestFirst().getFirst());
    first.put(REPEAT, signedRepeat(secret, step.text()));
    return TxRequest.of(List.of(first)).withUser(step.user());
  }

  static TxRequest request(Secret secret, Step step) {
    return TxRequest.of(List.of(entity(secret, step))).withUser(step.user());
  }

  static TxRequest request(Secret secret, Grace it) {
    return TxRequest.of(List.of(GRACE.entity(secret, it.text(), it.since(), it.seconds())));
  }

  private static Map<String, Object> entity(Secret secret, Step it) {
    Action shown = it.action() == Action.WITHDRAW ? Action.CANCEL : it.action();
    Object[] values = {it.subject(), it.at(), shown.name(), it.reference(), it.user()};
    return STEP.entity(secret, it.text(), values);
  }

  private static String signedRepeat(Secret secret, String text) {
    return text + "\n" + HexFormat.of().formatHex(secret.hash("repeat", text));
  }

  private static Map<String, Object> attribute(String name, String type, Map<String, ?> more) {
    Map<String, Object> attribute = new TreeMap<>(more);
    attribute.putAll(Map.of("db/ident", name, "db/valueType", type, "db/cardinality", "one"));
    return attribute;
  }

  /** Returns why Varve would refuse a request, as it does in a dated import, or null. */
  @Nullable String refusal(TxRequest request) {
    try {
      var unused = db.with(request);
      return null;
    } catch (VarveException e) {
      if (isRefusal(e)) {
        return e.getMessage();
      }
      throw e;
    }
  }

  static boolean isRefusal(VarveException e) {
    return Set.of(ErrorCode.INVALID, ErrorCode.FORBIDDEN, ErrorCode.CONFLICT).contains(e.code());
  }

  private Stream<Fact> everAsserted(String attribute) {
    Iterable<Fact> facts = db.history().datoms(Index.AVET, attribute);
    return StreamSupport.stream(facts.spliterator(), false).filter(Fact::added);
  }

  private List<Version> versions(Kind kind, Stream<Long> entities) {
    List<Version> versions = new ArrayList<>();
    entities.forEach(entity -> {
      TreeMap<Long, List<Fact>> changes = new TreeMap<>();
      for (Fact fact : db.history().datoms(Index.EAVT, entity)) {
        changes.computeIfAbsent(fact.t(), unused -> new ArrayList<>()).add(fact);
      }
      Map<Long, Object> values = new HashMap<>();
      Function<String, @Nullable Object> value = name -> values.get(id(Keyword.of(name)));
      changes.forEach((t, facts) -> {
        for (Fact fact : facts) {
          if (fact.added()) {
            values.put(id(fact.a()), fact.v());
          } else {
            values.remove(id(fact.a()), fact.v());
          }
        }
        String text =
            kind.fields.stream()
                .map(value)
                .map(Objects::toString)
                .collect(Collectors.joining("\n"));
        Object repeat = has(REPEAT) ? value.apply(REPEAT) : null;
        versions.add(
            new Version(text, value.apply(SIGNATURE), repeat, t.equals(changes.lastKey())));
      });
    });
    return versions;
  }

  private static <T> Map<T, Boolean> signed(
      Kind kind, Secret secret, List<Version> versions, Function<String, T> parser) {
    return versions.stream()
        .filter(version -> kind.signature(secret, version.text).equals(version.signature))
        .collect(
            Collectors.toMap(
                version -> parser.apply(version.text), Version::isLast, Boolean::logicalOr));
  }

  /** An attribute that has been renamed answers to both names. */
  private long id(Keyword attribute) {
    return db.schema().entity(attribute);
  }

  private boolean has(String attribute) {
    return db.schema().attribute(Keyword.of(attribute)) != null;
  }
}
