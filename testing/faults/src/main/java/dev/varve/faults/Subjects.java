package dev.varve.faults;

import dev.varve.api.Basis;
import dev.varve.api.Fact;
import dev.varve.api.Transaction;
import dev.varve.faults.check.Answer;
import dev.varve.faults.check.Entry;
import dev.varve.model.Instants;
import dev.varve.model.Keyword;
import dev.varve.model.TxRequest;
import dev.varve.oracle.JsonShape;
import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.ClaimsSchema;
import dev.varve.oracle.load.Reports;
import dev.varve.oracle.load.Scale;
import dev.varve.oracle.load.StandardLoad;
import dev.varve.oracle.load.Tx;
import dev.varve.oracle.load.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How the checker's subjects are kept in the database: the standard load's claims, and registers.
 */
record Subjects(StandardLoad load) {
  static final String PULL = "pull";
  static final String HISTORY = "history";
  static final String TOTALS = "totals";
  static final List<String> REGISTERS = List.of("R0", "R1", "R2", "R3", "R4");

  /** The only subject whose numbers come back. */
  static final String RETURNING_REGISTER = "R5";

  /** Only the test that a peer works swaps this one, so that a slow peer has no race to lose. */
  static final String PROBED_REGISTER = "R6";

  private static final String USER = "user";
  private static final String NAME = "register/name";
  private static final String VALUE = "register/value";
  private static final List<Object> WHOLE_REGISTER = List.of("*");

  /** A write, and what it means to the checker. */
  record Intent(TxRequest request, String key, String subject, long from, long to, long content) {}

  static Subjects of(long seed, int openClaims) {
    return new Subjects(StandardLoad.of(new Scale(seed, openClaims, openClaims * 250L)));
  }

  static boolean isRegister(String subject) {
    return REGISTERS.contains(subject)
        || subject.equals(RETURNING_REGISTER)
        || subject.equals(PROBED_REGISTER);
  }

  /** Returns the transactions that come before the first write, to be committed in order. */
  List<TxRequest> setup() {
    List<TxRequest> requests = new ArrayList<>();
    for (long t = 1; t <= load.past().setupT(); t++) {
      Tx tx = load.past().transaction(t);
      // The last operation sets a past instant, which a live database refuses.
      requests.add(TxRequest.of(tx.data().subList(0, tx.data().size() - 1)).withKey(tx.key()));
    }
    String one = "db/cardinality";
    requests.add(
        TxRequest.of(
                List.of(
                    Map.of(
                        "db/ident",
                        NAME,
                        "db/valueType",
                        "string",
                        one,
                        "one",
                        "db/unique",
                        "identity"),
                    Map.of("db/ident", VALUE, "db/valueType", "long", one, "one")))
            .withKey("setup-register-schema"));
    requests.add(
        TxRequest.of(
                Stream.concat(REGISTERS.stream(), Stream.of(RETURNING_REGISTER, PROBED_REGISTER))
                    .map(name -> Map.of(NAME, name))
                    .toList())
            .withKey("setup-registers"));
    return requests;
  }

  Intent write(Write write) {
    Tx tx = load.stories().transaction(write);
    return intent(tx, write.claim().number(), write.version() - 1L, write.version());
  }

  static Intent swap(String register, long from, long to) {
    return swap(register, from, to, register + "v" + to);
  }

  /** Returns a register to a number that it has held. */
  static Intent swapBack(String register, long from, long to) {
    return swap(register, from, to, register + "v" + to + "after" + from);
  }

  private static Intent swap(String register, long from, long to, String key) {
    List<@Nullable Object> swap =
        Arrays.asList("db/cas", List.of(NAME, register), VALUE, from == 0 ? null : from, to);
    return intent(new Tx(List.of(swap), key, "swapper"), register, from, to);
  }

  /** Asks a peer about a subject, and holds the result against the model. */
  Answer.Found read(Target target, String subject, String view, Basis basis) {
    if (isRegister(subject)) {
      Target.Reply reply = target.pull(WHOLE_REGISTER, List.of(NAME, subject), basis);
      return found(reply, number(reply.result(), VALUE), reply.result() != null);
    }
    if (Listings.VIEWS.contains(view)) {
      return Listings.read(load, target, subject, view, basis);
    }
    Claim claim = Claim.parse(subject);
    if (view.equals(TOTALS)) {
      return totals(claim, target.query(Reports.TOTALS_QUERY, subject, basis));
    }
    if (view.equals(HISTORY)) {
      return chain(target.history(claim.lookupRef(), ClaimsSchema.VERSION, basis));
    }
    Target.Reply reply = target.pull(ClaimsSchema.WHOLE_CLAIM, claim.lookupRef(), basis);
    int version = (int) number(reply.result(), ClaimsSchema.VERSION);
    long expected = Digests.meaning(load.stories().view(claim, version));
    return found(reply, version, Digests.meaning(reply.result()) == expected);
  }

  /** Reads a transaction of the log as the checker sees it. */
  static Entry entry(Transaction transaction) {
    String key = "";
    long from = 0;
    long to = 0;
    long content = Digests.assertion(USER, String.valueOf(transaction.provenance().user()));
    for (Fact fact : transaction.facts()) {
      String attribute = fact.a().text();
      if (attribute.equals("db/txKey")) {
        key = (String) fact.v();
      } else if (attribute.equals(VALUE) || attribute.equals(ClaimsSchema.VERSION)) {
        if (fact.added()) {
          to = (Long) fact.v();
        } else {
          from = (Long) fact.v();
        }
      }
      content += fact.added() ? Digests.assertion(attribute, fact.v()) : 0;
    }
    int mark = key.indexOf('v');
    return new Entry(
        transaction.t(),
        Instants.toMicros(transaction.provenance().instant()),
        key,
        key.startsWith("setup-") ? null : key.substring(0, Math.max(mark, 0)),
        from,
        to,
        content);
  }

  /** Every attempt carries JSON's types, so that it is the same data on any kind of peer. */
  private static Intent intent(Tx tx, String subject, long from, long to) {
    List<?> data = (List<?>) JsonShape.of(tx.data());
    TxRequest request = TxRequest.of(data).withKey(tx.key()).withUser(tx.user());
    long content = Digests.asserted(data) + Digests.assertion(USER, tx.user());
    return new Intent(request, tx.key(), subject, from, to, content);
  }

  private Answer.Found totals(Claim claim, Target.Reply reply) {
    List<?> rows = (List<?>) Objects.requireNonNull(reply.result());
    int version = rows.isEmpty() ? 0 : ((Number) ((List<?>) rows.getFirst()).get(1)).intValue();
    List<Object> expected = new ArrayList<>();
    load.reports()
        .totals(claim, version)
        .forEach((kind, sum) -> expected.add(List.of(kind, version, sum)));
    return found(reply, version, Digests.exact(rows) == Digests.exact(expected));
  }

  /** A whole history asserts each version once, and retracts every one but the last. */
  private static Answer.Found chain(Target.Reply reply) {
    List<?> rows = (List<?>) Objects.requireNonNull(reply.result());
    long[] last = new long[2];
    boolean whole = true;
    for (Object item : rows) {
      List<?> row = (List<?>) item;
      whole &= row.getFirst().equals(++last[row.getLast().equals(true) ? 1 : 0]);
    }
    return found(reply, last[1], whole && last[0] == Math.max(0, last[1] - 1));
  }

  private static Answer.Found found(Target.Reply reply, long value, boolean whole) {
    return new Answer.Found(reply.t(), value, Digests.exact(reply.result()), whole);
  }

  static long number(@Nullable Object result, String attribute) {
    if (!(result instanceof Map<?, ?> entity)) {
      return 0;
    }
    Object value = entity.get(entity.containsKey(attribute) ? attribute : new Keyword(attribute));
    return value instanceof Number number ? number.longValue() : 0;
  }
}
