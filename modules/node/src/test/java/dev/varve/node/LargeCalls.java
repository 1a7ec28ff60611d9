package dev.varve.node;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.ExportRequest;
import dev.varve.api.Fact;
import dev.varve.api.HistoryRequest;
import dev.varve.api.Import;
import dev.varve.api.ImportItem;
import dev.varve.api.Query;
import dev.varve.api.Subscription;
import dev.varve.model.Bytes;
import dev.varve.model.ErrorCode;
import dev.varve.model.Index;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.TxRequest;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.model.Viewer;
import dev.varve.peer.PeerConfig;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SequencedMap;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** The program that {@link SmallHeapTest} runs. It exits with 0 if every answer was right. */
final class LargeCalls {
  private static final int LARGEST = 3_000_000;
  private static final int ENTITIES_OF_LARGEST = 5;
  private static final int CROWD = 130;
  private static final Set<ErrorCode> PASSING =
      Set.of(
          ErrorCode.OVERLOADED,
          ErrorCode.TIMEOUT,
          ErrorCode.UNAVAILABLE,
          ErrorCode.UNKNOWN_OUTCOME);
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** An entity that holds so many values of one type, all saved by transaction t. */
  record Doc(ValueType type, int number, int count, long e, long t) {
    String attribute() {
      return "doc/" + type.label();
    }
  }

  /** Each kind of call, which returns how many of an entity's values it accounts for. */
  static final SequencedMap<String, ToLongBiFunction<Connection, Doc>> KINDS = kinds();

  private LargeCalls() {}

  public static void main(String[] args) {
    List<Doc> docs;
    NodeConfig eager = NodeConfig.embedded().withIndexAfter(1);
    try (Connection varve = Embedded.open(Path.of(args[0]), eager, PeerConfig.defaults())) {
      docs = load(varve);
    }
    RelayedLargeCalls.run(Path.of(args[0]), eager, docs);
    try (Connection varve = Embedded.open(Path.of(args[0]), eager, PeerConfig.defaults())) {
      makeAll(varve, docs);
    }
  }

  /** Makes the same calls as a user whose rule covers only some entities. */
  static final class OfAView {
    private OfAView() {}

    public static void main(String[] args) {
      NodeConfig eager = NodeConfig.embedded().withIndexAfter(1);
      try (Connection varve = Embedded.open(Path.of(args[0]), eager, PeerConfig.defaults())) {
        List<Doc> docs = load(varve);
        varve.transact(
            "[{:db/ident :doc/parts :db/valueType :ref :db/cardinality :many :db/isComponent true}]");
        varve.transact("[[:db/enableRights]]");
        varve.transact("[[:db/setPolicy [{:group \"*\" :write [*] :except [:doc/parts]}]]]");
        makeAll(varve.as(Viewer.of("ann")), docs);
      }
    }
  }

  private static void makeAll(Connection varve, List<Doc> docs) {
    leaveIteratorsOpen(varve, docs);
    KINDS.forEach((name, call) -> {
      long startNs = System.nanoTime();
      crowd(docs, name, doc -> call.applyAsLong(varve, doc));
      System.out.println(name + ": " + Duration.ofNanos(System.nanoTime() - startNs));
    });
  }

  /** Takes one step in each of many scans of the largest values, and then finishes some of them. */
  private static void leaveIteratorsOpen(Connection varve, List<Doc> docs) {
    List<Doc> largest = docs.stream().filter(doc -> doc.type() == ValueType.BYTES).toList();
    List<Iterator<Fact>> open = new ArrayList<>();
    for (int i = 0; i < CROWD; i++) {
      open.add(db(varve).datoms(Index.AEVT, largest.getFirst().attribute()).iterator());
      patiently(open.getLast()::next);
    }
    List<Long> rest = largest.stream().skip(1).map(Doc::e).toList();
    for (Iterator<Fact> facts : List.of(open.getFirst(), open.getLast())) {
      List<Long> seen = new ArrayList<>();
      patiently(() -> facts.forEachRemaining(fact -> seen.add(fact.e())));
      if (!seen.equals(rest)) {
        throw new AssertionError("a scan went on with " + seen + ", not " + rest);
      }
    }
  }

  /** Imports some entities for each type, each in a transaction of its own. */
  private static List<Doc> load(Connection varve) {
    varve.transact(
        List.of(
            Map.of(
                "db/ident",
                "doc/id",
                "db/valueType",
                "long",
                "db/cardinality",
                "one",
                "db/unique",
                "identity")));
    long t = varve.transact(Stream.of(ValueType.values()).map(LargeCalls::attribute).toList()).t();
    List<Doc> planned = new ArrayList<>();
    for (ValueType type : ValueType.values()) {
      for (int copy = 0; copy < (countOf(type) == 1 ? ENTITIES_OF_LARGEST : 1); copy++) {
        planned.add(new Doc(type, planned.size(), countOf(type), 0, ++t));
      }
    }
    List<Item> items = planned.stream().map(Item::new).toList();
    varve.importAll(Import.of("documents", items));
    Database db = db(varve);
    return planned.stream()
        .map(doc ->
            new Doc(
                doc.type(),
                doc.number(),
                doc.count(),
                db.entity(List.of("doc/id", doc.number())).id(),
                doc.t()))
        .toList();
  }

  private record Item(Doc doc) implements ImportItem {
    @Override
    public TxRequest request() {
      Random random = new Random(doc.number());
      List<Object> values =
          IntStream.range(0, doc.count()).mapToObj(i -> value(doc.type(), i, random)).toList();
      return TxRequest.of(List.of(Map.of("doc/id", doc.number(), doc.attribute(), values)));
    }

    @Override
    public int bytes() {
      return LARGEST;
    }
  }

  private static Map<String, Object> attribute(ValueType type) {
    Map<String, Object> attribute = new HashMap<>();
    attribute.put("db/ident", "doc/" + type.label());
    attribute.put("db/valueType", type.label());
    attribute.put("db/cardinality", "many");
    attribute.put("db/index", true);
    if (type == ValueType.TUPLE) {
      attribute.put("db/tupleType", "string");
    }
    return attribute;
  }

  /** A type whose values cannot be large has many of them. */
  private static int countOf(ValueType type) {
    return switch (type) {
      case STRING, BYTES, URI, TUPLE -> 1;
      case BOOLEAN -> 2;
      case KEYWORD, SYMBOL, BIGDEC, BIGINT -> 500;
      case REF, LONG, INSTANT, DATE, UUID, DOUBLE, FLOAT -> 5_000;
    };
  }

  private static Object value(ValueType type, int i, Random random) {
    return switch (type) {
      case STRING -> text(LARGEST, random);
      case BYTES -> Bytes.copyOf(bytes(LARGEST, random));
      case URI -> URI.create("data:," + text(LARGEST, random));
      case TUPLE -> List.of(text(LARGEST / 2, random), text(LARGEST / 2, random));
      case KEYWORD -> new Keyword("k" + text(4_000, random));
      case SYMBOL -> new Symbol("s" + text(4_000, random));
      case BIGDEC -> new BigDecimal(new BigInteger(3_300, random), 2);
      case BIGINT -> new BigInteger(3_300, random);
      case REF -> Map.of("doc/id", -1 - i);
      case LONG -> (long) i;
      case INSTANT -> Instant.ofEpochSecond(i);
      case DATE -> LocalDate.ofEpochDay(i);
      case UUID -> new UUID(i, random.nextLong());
      case DOUBLE -> (double) i;
      case FLOAT -> (float) i;
      case BOOLEAN -> i == 0;
    };
  }

  private static String text(int length, Random random) {
    return Base64.getUrlEncoder().encodeToString(bytes(length / 4 * 3, random));
  }

  private static byte[] bytes(int length, Random random) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  /** Of the calls that are refused, one for each type is then made alone. */
  static void crowd(List<Doc> docs, String name, ToLongFunction<Doc> call) {
    Map<ValueType, Doc> refused = new ConcurrentHashMap<>();
    Consumer<Doc> checked =
        doc -> {
          long seen = call.applyAsLong(doc);
          if (seen != doc.count()) {
            throw new AssertionError(name + " sees " + seen + " values of " + doc);
          }
        };
    try (ExecutorService threads =
        Executors.newThreadPerTaskExecutor(Thread.ofPlatform().factory())) {
      List<CompletableFuture<?>> calls = new ArrayList<>();
      for (int i = 0; i < CROWD; i++) {
        Doc doc = docs.get(i % docs.size());
        calls.add(
            CompletableFuture.runAsync(
                () -> {
                  if (isRefused(() -> checked.accept(doc))) {
                    refused.put(doc.type(), doc);
                  }
                },
                threads));
      }
      calls.forEach(CompletableFuture::join);
    }
    refused.values().forEach(doc -> patiently(() -> checked.accept(doc)));
  }

  private static boolean isRefused(Runnable call) {
    try {
      call.run();
      return false;
    } catch (RuntimeException e) {
      ErrorCode code = VarveException.from(e).code();
      if (!PASSING.contains(code)) {
        throw e;
      }
      return true;
    }
  }

  static void patiently(Runnable call) {
    long startNs = System.nanoTime();
    while (isRefused(call)) {
      if (System.nanoTime() - startNs > PATIENCE.toNanos()) {
        call.run();
      }
      LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
    }
  }

  private static SequencedMap<String, ToLongBiFunction<Connection, Doc>> kinds() {
    SequencedMap<String, ToLongBiFunction<Connection, Doc>> kinds = new LinkedHashMap<>();
    kinds.put("pull", (varve, doc) -> size(db(varve).pull("[*]", doc.e()), doc));
    kinds.put(
        "pullMany",
        (varve, doc) -> size(db(varve).pullMany("[*]", List.of(doc.e(), doc.e())).getLast(), doc));
    kinds.put(
        "since", (varve, doc) -> size(db(varve).since(doc.t() - 1).pull("[*]", doc.e()), doc));
    kinds.put(
        "entity",
        (varve, doc) -> ((List<?>) db(varve).entity(doc.e()).get(doc.attribute())).size());
    kinds.put(
        "datoms",
        (varve, doc) -> count(db(varve).datoms(Index.AEVT, doc.attribute(), doc.e()), doc));
    kinds.put(
        "indexRange",
        (varve, doc) ->
            db(varve).indexRange(doc.attribute(), null, null).iterator().hasNext()
                ? doc.count()
                : 0);
    kinds.put(
        "history",
        (varve, doc) ->
            db(varve).history(HistoryRequest.of(doc.e()).only(doc.attribute())).changes().size());
    kinds.put(
        "diff", (varve, doc) -> db(varve).diff(doc.e(), db(varve).asOf(doc.t() - 1)).size() - 1);
    kinds.put("query", (varve, doc) -> ((List<?>) db(varve).query(values(doc)).value()).size());
    kinds.put(
        "stream",
        (varve, doc) ->
            StreamSupport.stream(db(varve).stream(values(doc)).spliterator(), false).count());
    kinds.put(
        "with",
        (varve, doc) ->
            db(varve).with(retraction(doc)).after().entity(doc.e()) == null ? doc.count() : 0);
    kinds.put(
        "log", (varve, doc) -> count(varve.log(doc.t(), doc.t()).iterator().next().facts(), doc));
    kinds.put(
        "subscribe",
        (varve, doc) -> {
          CompletableFuture<Long> first = new CompletableFuture<>();
          try (Subscription subscription =
              varve.subscribe(doc.t() - 1, saved -> first.complete(count(saved.facts(), doc)))) {
            subscription.ended().whenComplete((_, failure) -> first.completeExceptionally(failure));
            return first.join();
          }
        });
    kinds.put(
        "checkpoint",
        (varve, doc) ->
            varve.checkpoint(patient().asOf(doc.t())).size() == doc.t() ? doc.count() : 0);
    kinds.put(
        "export",
        (varve, doc) ->
            varve
                        .export(patient(), ExportRequest.inclusion(doc.t()))
                        .transactions()
                        .getFirst()
                        .frame()
                        .t()
                    == doc.t()
                ? doc.count()
                : 0);
    kinds.put(
        "transact",
        (varve, doc) -> {
          varve.transactAsync(retraction(doc).withKey("drop " + doc.e()), null, PATIENCE).join();
          return varve.db().entity(doc.e()) == null ? doc.count() : 0;
        });
    return kinds;
  }

  private static Basis patient() {
    return Basis.NEWEST.within(PATIENCE);
  }

  private static Database db(Connection varve) {
    return varve.db().within(PATIENCE);
  }

  private static Query values(Doc doc) {
    return Query.of("[:find [?v ...] :in $ ?e :where [?e :" + doc.attribute() + " ?v]]", doc.e())
        .within(PATIENCE);
  }

  private static TxRequest retraction(Doc doc) {
    return TxRequest.of(List.of(List.of("db/retractEntity", doc.e())));
  }

  private static long size(Map<Keyword, Object> pulled, Doc doc) {
    return ((List<?>) pulled.get(new Keyword(doc.attribute()))).size();
  }

  private static long count(Iterable<Fact> facts, Doc doc) {
    return StreamSupport.stream(facts.spliterator(), false)
        .filter(fact -> fact.e() == doc.e() && fact.a().text().equals(doc.attribute()))
        .count();
  }
}
