package dev.varve.sim;

import dev.varve.api.Database;
import dev.varve.api.Fact;
import dev.varve.api.HistoryRequest;
import dev.varve.api.Query;
import dev.varve.model.Index;
import dev.varve.model.text.Edn;
import dev.varve.oracle.JsonShape;
import dev.varve.oracle.reference.Datom;
import dev.varve.oracle.reference.ReferenceDb;
import dev.varve.oracle.reference.Snapshot;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** A read, as a database value answers it and as the model does. Order is left out of answers. */
record Question(
    String name, Function<Database, String> ask, BiFunction<ReferenceDb, Long, String> expect) {
  private static final List<Object> WHOLE =
      List.of("*", Map.of("claim/party", List.of("party/name")));
  private static final List<String> ATTRIBUTES =
      List.of(
          "claim/number",
          "claim/reserve",
          "claim/status",
          "claim/notes",
          "note/body",
          "party/name");

  static Question random(RandomGenerator random) {
    List<Object> claim = Claims.claim(random.nextInt(Claims.CLAIMS));
    String attribute = Chance.among(random, ATTRIBUTES);
    String status = Chance.among(random, Claims.STATUSES);
    boolean inPeer = attribute.startsWith("claim/n");
    return switch (random.nextInt(12)) {
      case 0 ->
          pull(
              List.of("*", Map.of("claim/_party", List.of("claim/number"))),
              List.of("party/id", random.nextLong(Claims.PARTIES)));
      case 1 ->
          scan(
              "AEVT " + attribute,
              db -> db.datoms(Index.AEVT, attribute),
              Snapshot::facts,
              d -> d.a().equals(attribute));
      case 2 ->
          scan(
              "history of " + attribute,
              db -> db.history().datoms(Index.AEVT, attribute),
              Snapshot::history,
              d -> d.a().equals(attribute));
      case 3 ->
          scan(
              "AVET " + status,
              db -> db.datoms(Index.AVET, "claim/status", status),
              Snapshot::facts,
              d -> d.v().equals(status));
      case 4 ->
          scan(
              "reserves",
              db -> db.indexRange("claim/reserve", 0L, null),
              Snapshot::facts,
              d -> d.a().equals("claim/reserve"));
      case 5 -> history(claim);
      case 6 -> notesOfClaims(status, inPeer);
      case 7 -> claimsOfParty(ATTRIBUTES.indexOf(attribute) % Claims.PARTIES, status, inPeer);
      default -> pull(WHOLE, claim);
    };
  }

  static Question claim(int number) {
    return pull(WHOLE, Claims.claim(number));
  }

  static Question everything() {
    return scan("everything", db -> db.history().datoms(Index.EAVT), Snapshot::history, _ -> true);
  }

  private static Question pull(List<Object> pattern, List<Object> entity) {
    return new Question(
        "pull " + entity,
        db -> canonical(db.pull(pattern, entity)),
        (model, t) -> canonical(model.pull(t, pattern, entity)));
  }

  static Question history(List<Object> claim) {
    return new Question(
        "history of " + claim,
        db ->
            db.entity(claim) == null
                ? ""
                : ofFacts(
                    db.history(HistoryRequest.of(claim).withComponents()).changes().stream()
                        .map(row -> row.fact())
                        .toList()),
        (model, t) -> {
          Long e = model.asOf(t).resolve(claim);
          return e == null ? "" : ofDatoms(model.history(t, e, true).stream());
        });
  }

  private static Question notesOfClaims(String status, boolean inPeer) {
    String query =
        "[:find ?number ?id :where [?c :claim/status :"
            + status
            + "] [?c :claim/number ?number]"
            + " [?c :claim/notes ?note] [?note :note/id ?id]]";
    return new Question(
        "notes of claims that are " + status,
        db ->
            canonical(
                db.query(
                        inPeer
                            ? Query.of(Objects.requireNonNull(Edn.parse(query)))
                            : Query.of(query))
                    .value()),
        (model, t) -> {
          List<Datom> facts = model.asOf(t).facts();
          BiFunction<Object, String, Stream<Object>> values =
              (e, a) ->
                  facts.stream().filter(d -> e.equals(d.e()) && d.a().equals(a)).map(Datom::v);
          List<Object> rows = new ArrayList<>();
          for (Datom fact : facts) {
            if (fact.v().equals(status)) {
              Object number = values.apply(fact.e(), "claim/number").findAny().orElseThrow();
              values
                  .apply(fact.e(), "claim/notes")
                  .flatMap(note -> values.apply(note, "note/id"))
                  .forEach(id -> rows.add(List.of(number, id)));
            }
          }
          return canonical(rows);
        });
  }

  /** A peer that has a relay asks it for this list. */
  static Question claimsOfParty(long party, String status) {
    return claimsOfParty(party, status, false);
  }

  /** A query that is given as data is never sent to a relay. */
  static Question claimsOfParty(long party, String status, boolean inPeer) {
    String query =
        "[:find ?number ?reserve :where [?p :party/id "
            + party
            + "] [?c :claim/party ?p] [?c :claim/status :"
            + status
            + "] [?c :claim/number ?number] [?c :claim/reserve ?reserve]]";
    return new Question(
        "claims of party " + party + " that are " + status,
        db ->
            canonical(
                db.query(
                        inPeer
                            ? Query.of(Objects.requireNonNull(Edn.parse(query)))
                            : Query.of(query))
                    .value()),
        (model, t) -> {
          Long wanted = model.asOf(t).resolve(List.of("party/id", party));
          Map<Object, Map<String, Object>> entities = new HashMap<>();
          for (Datom fact : model.asOf(t).facts()) {
            entities.computeIfAbsent(fact.e(), _ -> new HashMap<>()).put(fact.a(), fact.v());
          }
          return canonical(
              entities.values().stream()
                  .filter(claim ->
                      wanted != null
                          && wanted.equals(claim.get("claim/party"))
                          && status.equals(claim.get("claim/status"))
                          && claim.containsKey("claim/reserve"))
                  .map(claim -> List.of(claim.get("claim/number"), claim.get("claim/reserve")))
                  .toList());
        });
  }

  private static Question scan(
      String name,
      Function<Database, Iterable<Fact>> read,
      Function<Snapshot, List<Datom>> source,
      Predicate<Datom> wanted) {
    return new Question(
        name,
        db -> ofFacts(read.apply(db)),
        (model, t) -> ofDatoms(source.apply(model.asOf(t)).stream().filter(wanted)));
  }

  static String ofFacts(Iterable<Fact> facts) {
    return ofDatoms(
        StreamSupport.stream(facts.spliterator(), false)
            .map(f -> new Datom(f.e(), f.a().text(), JsonShape.of(f.v()), f.t(), f.added())));
  }

  /** Leaves out the schema and the transactions' own facts, which the model holds otherwise. */
  static String ofDatoms(Stream<Datom> datoms) {
    return datoms
        .filter(d -> !d.a().startsWith("db"))
        .map(Datom::toString)
        .sorted()
        .toList()
        .toString();
  }

  private static String canonical(@Nullable Object tree) {
    Stream<String> parts =
        switch (tree) {
          case null -> Stream.of();
          case Map<?, ?> map ->
              map.entrySet().stream()
                  .map(e -> JsonShape.of(e.getKey()) + "=" + canonical(e.getValue()));
          case Collection<?> items -> items.stream().map(Question::canonical);
          default -> Stream.of(JsonShape.of(tree).toString());
        };
    return parts.sorted().toList().toString();
  }

  @Override
  public String toString() {
    return name;
  }
}
