package dev.varve.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import dev.varve.query.ast.Steering;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs random queries by random plans and under changing estimates, with each argument in any of
 * its spellings, over decimals and URIs that have twins.
 */
class AnySpellingTest {
  private static final int DESKS = 3;
  private static final List<String> STATUSES = List.of("open", "closed", "held");
  private static final List<String> URIS = List.of("a://B/%2f", "a://b/%2f", "a://b/%2F");
  private static final Instant START = Instant.parse("2024-03-01T10:00:00Z");
  private static final Pattern VARIABLE = Pattern.compile("\\?\\w+");

  /** The variables that are not found, or whose arguments would show as they were written. */
  private static final List<String> HIDDEN =
      List.of("?c", "?o", "?y", "?attribute", "?source", "?big", "?rate", "?pair", "?most");

  private static final String RULES =
      """
      [[(under ?a ?b) [(identity ?a) ?b]] [(under ?a ?b) [?m :desk/above ?a] (under ?m ?b)]
       [(owed ?c ?v) [?c :claim/reserve ?v]] [(owed ?c ?v) [?c :claim/fee ?v]]
       [(worded ?c ?v ?t) (owed ?c ?v) [(str ?v) ?t]] [(worded ?c ?v ?t) [?c :claim/fee ?v] [(str "fee") ?t]]
       [(share ?c ?q) [?c :claim/days ?n] [(quot 12 ?n) ?q]] [(share ?c ?q) [?c :claim/tags ?q]]
       [(shares ?c ?q) (share ?c ?q)] [(shares ?c ?q) [?c :claim/parts ?p] (shares ?p ?q)]
       [(linked ?u ?c) [?c :claim/link ?u]] [(linked ?u ?c) (linked ?u ?p) [?c :claim/parts ?p]]]
      """;

  private static final List<String> CLAUSES =
      List.of(
          "[?c :claim/adjuster ?desk]",
          "[?c :claim/adjuster ?d] [(= ?d ?desk)]",
          "[?c :claim/adjuster ?d] (under ?desk ?d)",
          "[(get-else $ ?c :claim/adjuster 0) ?desk]",
          "[?c :claim/key ?k] [(untuple ?k) [?desk ?s]]",
          "[(tuple ?desk ?status) ?k] [?c :claim/key ?k]",
          "[?c :claim/status ?status]",
          "[(get-else $ ?c :claim/status ?status) ?s]",
          "(not [?c :claim/status ?status])",
          "[?c :claim/reserve ?amount]",
          "[?c :claim/reserve ?r] [(> ?r ?amount)]",
          "[?c :claim/limit ?l] [(tuple \"USD\" ?amount) ?most] [(<= ?l ?most)]",
          "[?c :claim/due ?at] [(< ?at ?due)]",
          "[?c :claim/link ?link]",
          "[?c :claim/source ?source]",
          "[?c :claim/source ?src] (not-join [?src] [?o :claim/source ?src] [?o :claim/days 1])",
          "[?c :claim/days ?days]",
          "[?c :claim/big ?b] [(>= ?b ?big)]",
          "[?c :claim/uuid ?uuid]",
          "(not [?c :claim/bytes ?bytes])",
          "[?c :claim/symbol ?symbol]",
          "[?c :claim/score ?score]",
          "[?c :claim/rate ?f] [(<= ?f ?rate)]",
          "[?c ?attribute ?value]",
          "[(identity ?pair) [?e ?w]] [?c :claim/adjuster ?e] [?c :claim/status ?w]",
          "[$list ?e2 ?w2] [?c :claim/adjuster ?e2] [?c :claim/status ?w2]",
          "(linked ?u ?c)",
          "[?c :claim/link ?u] (not-join [?u] [?o :claim/link ?u] [?o :claim/days 1])",
          "[?c :claim/reserve ?r] [_ :claim/fee ?r] [(str ?r) ?text]",
          "(owed ?c ?r) [_ :claim/fee ?r] [(* ?r 2) ?twice]",
          "(owed ?c ?r) (owed _ ?r)",
          "(worded ?c ?r ?word) [_ :claim/reserve ?r]",
          "[?c :claim/status :held] (shares ?c ?q)",
          "[?c :claim/days ?x] [(pos? ?x)] (share ?c ?q)",
          "[?c :claim/days ?x] [(pos? ?x)] (not-join [?x] [(quot 12 ?x) ?y] [(> ?y 4)])");

  /** The spellings of one argument, of which the first is Java's own. */
  private record Argument(String name, List<Object> spellings) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void noAnswerDependsOnASpellingOrAnEstimate(long seed) {
    Random random = new Random(seed);
    Desk desk = filled(random);
    Db db = desk.live.latest();
    Datalog planned = desk.datalog(Steering.NONE);
    Datalog forced = desk.datalog(Desk.atRandom(random));
    int found = 0;
    for (int round = 0; round < 240; round++) {
      List<String> clauses = new ArrayList<>(CLAUSES);
      Collections.shuffle(clauses, random);
      String where = String.join(" ", clauses.subList(0, random.nextInt(1, 4)));
      List<Argument> arguments =
          arguments(db, random).stream().filter(one -> where.contains(one.name())).toList();
      String query = query(where, arguments, random);
      String expected = outcome(planned, db, query, arguments, List::getFirst);
      for (Datalog other : List.of(planned, planned, forced, forced)) {
        assertThat(outcome(other, unsteady(db, random), query, arguments, all -> any(all, random)))
            .as("%s with %s", query, arguments)
            .isEqualTo(expected);
      }
      found += expected.startsWith("[[") ? 1 : 0;
    }
    assertThat(found).isGreaterThan(120);
  }

  private static List<Argument> arguments(Db db, Random random) {
    int desk = random.nextInt(DESKS);
    Keyword ident = new Keyword("desk/d" + desk);
    String status = any(STATUSES, random);
    long amount = random.nextInt(4);
    Instant due = START.plusSeconds(3600L * random.nextInt(8));
    String link = any(URIS, random);
    List<Object> names =
        List.of(
            db.resolve(ident),
            ident,
            ident.toString(),
            List.of("desk/number", desk),
            List.of(":desk/number", "" + desk),
            List.of("db/ident", ident.text()));
    List<Object> statuses = List.of(new Keyword(status), status, ":" + status);
    List<Object> pairs =
        names.stream()
            .<Object>flatMap(name -> statuses.stream().map(one -> List.of(name, one)))
            .toList();
    int n = random.nextInt(3);
    BigDecimal tenths = BigDecimal.valueOf(n + 1, 1);
    Keyword attribute = new Keyword("claim/tags");
    return List.of(
        new Argument("?desk", names),
        new Argument("?status", statuses),
        new Argument("?pair", pairs),
        new Argument("$list", pairs.stream().<Object>map(List::of).toList()),
        new Argument(
            "?attribute",
            List.of(attribute, attribute.text(), attribute.toString(), db.resolve(attribute))),
        new Argument(
            "?source",
            List.of(
                List.of(URI.create(link), BigDecimal.valueOf(amount)),
                List.of(link, amount),
                List.of(link, amount + ".00"))),
        new Argument("?days", List.of(amount, "" + amount, BigDecimal.valueOf(amount).setScale(1))),
        new Argument("?big", List.of(BigInteger.valueOf(n), n, "" + n)),
        new Argument(
            "?uuid",
            List.of(uuid(n), uuid(n).toString(), uuid(n).toString().toUpperCase(Locale.ROOT))),
        new Argument("?bytes", List.of(new byte[] {(byte) n}, base64(n))),
        new Argument("?symbol", List.of(new Symbol("a/s" + n), "a/s" + n)),
        new Argument("?score", List.of(tenths.doubleValue(), tenths)),
        new Argument("?rate", List.of(tenths.floatValue(), tenths.doubleValue(), tenths)),
        new Argument("?amount", List.of(BigDecimal.valueOf(amount), amount, "" + amount)),
        new Argument(
            "?due", List.of(due, due.toString(), due.atOffset(ZoneOffset.ofHours(-5)).toString())),
        new Argument("?link", List.of(URI.create(link), link)));
  }

  /** A name comes back as it was given, and a number that is only compared keeps its type. */
  private static String query(String where, List<Argument> arguments, Random random) {
    List<String> shown =
        VARIABLE
            .matcher(where)
            .results()
            .map(match -> match.group())
            .distinct()
            .filter(name -> !HIDDEN.contains(name))
            .filter(name -> !name.equals("?amount") || where.contains("?amount]"))
            .map(name -> name.equals("?desk") ? "(pull ?desk [:db/id]) (max ?desk)" : name)
            .toList();
    return "[:find %s %s :in $ %% %s :where [?c :claim/number] %s]"
        .formatted(
            String.join(" ", shown),
            random.nextBoolean() ? "?c" : "(count ?c)",
            String.join(" ", arguments.stream().map(Argument::name).toList()),
            where);
  }

  private static String outcome(
      Datalog datalog,
      Db db,
      String query,
      List<Argument> arguments,
      Function<List<Object>, Object> spell) {
    List<Object> args = new ArrayList<>(List.of(RULES));
    arguments.forEach(one -> args.add(spell.apply(one.spellings())));
    try {
      return Edn.print(Desk.ask(datalog, db, query, args.toArray()).toList());
    } catch (VarveException e) {
      assertThat(e.getMessage()).startsWith("[(quot 12 ").contains("by zero");
      return "failed";
    }
  }

  /** Returns the same value, with an estimate that is different at each call. */
  private static Db unsteady(Db db, Random random) {
    return (Db)
        Proxy.newProxyInstance(
            Db.class.getClassLoader(),
            new Class<?>[] {Db.class},
            (_, method, args) -> {
              try {
                return method.getName().equals("estimate")
                    ? (Object) (1L << random.nextInt(20))
                    : method.invoke(db, args);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  private static Desk filled(Random random) {
    Desk desk = new Desk(random.nextLong(), DbConfig.defaults());
    desk.transact(
        """
        [{:db/ident :claim/fee :db/valueType "bigdec" :db/cardinality "one"}
         {:db/ident :claim/due :db/valueType "instant" :db/cardinality "one" :db/index true}
         {:db/ident :claim/link :db/valueType "uri" :db/cardinality "one" :db/index true}
         {:db/ident :claim/source :db/valueType "tuple" :db/tupleTypes ["uri" "bigdec"] :db/cardinality "one" :db/index true}
         {:db/ident :claim/big :db/valueType "bigint" :db/cardinality "one" :db/index true}
         {:db/ident :claim/uuid :db/valueType "uuid" :db/cardinality "one"}
         {:db/ident :claim/bytes :db/valueType "bytes" :db/cardinality "one"}
         {:db/ident :claim/symbol :db/valueType "symbol" :db/cardinality "one"}
         {:db/ident :claim/score :db/valueType "double" :db/cardinality "one"}
         {:db/ident :claim/rate :db/valueType "float" :db/cardinality "one" :db/index true}
         {:db/ident :claim/limit :db/valueType "tuple" :db/tupleTypes ["string" "bigdec"] :db/cardinality "one"}
         {:db/ident :claim/key :db/valueType "tuple" :db/tupleAttrs [:claim/adjuster :claim/status] :db/cardinality "one"}]
        """);
    for (int i = 0; i < DESKS; i++) {
      desk.transact(
          "[{:db/ident :desk/d%d :desk/number %d %s}]"
              .formatted(i, i, i == 0 ? "" : ":desk/above :desk/d" + (i - 1)));
    }
    for (int i = 0; i < 30; i++) {
      desk.transact(
          """
          [{:claim/number %d %s :claim/adjuster :desk/d%d :claim/reserve %s :claim/fee %s :claim/limit ["USD" %s]
            :claim/due "%s" :claim/link "%s" :claim/days %d :claim/tags %d %s}]
          """
              .formatted(
                  i,
                  i % 5 == 0 ? "" : ":claim/status :" + any(STATUSES, random),
                  random.nextInt(DESKS),
                  decimal(random),
                  decimal(random),
                  decimal(random),
                  START.plusSeconds(3600L * random.nextInt(8)),
                  any(URIS, random),
                  i % 15,
                  random.nextInt(5),
                  i % 7 == 3 ? ":claim/parts [[:claim/number " + (i - 1) + "]]" : ""));
      int n = random.nextInt(3);
      desk.transact(
          """
          [{:claim/number %d :claim/source ["%s" %s] :claim/big %d :claim/uuid "%s" :claim/bytes "%s"
            :claim/symbol a/s%d :claim/score 0.%d :claim/rate 0.%d}]
          """
              .formatted(
                  i, any(URIS, random), decimal(random), n, uuid(n), base64(n), n, n + 1, n + 1));
      if (i == 20) {
        desk.index();
      }
    }
    return desk;
  }

  private static UUID uuid(int n) {
    return new UUID(-1, n);
  }

  private static String base64(int n) {
    return Base64.getEncoder().encodeToString(new byte[] {(byte) n});
  }

  private static String decimal(Random random) {
    return BigDecimal.valueOf(random.nextInt(4)).setScale(random.nextInt(4)) + "M";
  }

  private static <T> T any(List<T> items, Random random) {
    return items.get(random.nextInt(items.size()));
  }
}
