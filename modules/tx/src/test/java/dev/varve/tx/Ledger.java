package dev.varve.tx;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.db.LiveDb;
import dev.varve.db.TieredDb;
import dev.varve.db.scan.NoRuns;
import dev.varve.index.run.Runs;
import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.ConflictException;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Instants;
import dev.varve.model.Keyword;
import dev.varve.model.Position;
import dev.varve.model.Scan;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import dev.varve.tx.cache.CurrentValueCache;
import dev.varve.tx.protocol.EncodedRequest;
import dev.varve.tx.reads.Answers;
import dev.varve.tx.reads.Reading;
import dev.varve.tx.rules.Plan;
import dev.varve.tx.rules.RecentChanges;
import dev.varve.tx.rules.Stamp;
import dev.varve.tx.rules.Turns;
import dev.varve.tx.rules.TxRules;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A database in memory that takes transactions in EDN and shows the facts of each. An id is shown
 * as family.member, or as its ident.
 */
final class Ledger {
  static final String CLAIMS =
      """
      {"db/ident" "claim/number" "db/valueType" "string" "db/cardinality" "one" "db/unique" "identity"}
      {"db/ident" "claim/alias" "db/valueType" "string" "db/cardinality" "one" "db/unique" "identity"}
      {"db/ident" "claim/code" "db/valueType" "long" "db/cardinality" "one" "db/unique" "value"}
      {"db/ident" "claim/status" "db/valueType" "keyword" "db/cardinality" "one"}
      {"db/ident" "claim/amount" "db/valueType" "bigdec" "db/cardinality" "one"}
      {"db/ident" "claim/tags" "db/valueType" "string" "db/cardinality" "many"}
      {"db/ident" "claim/related" "db/valueType" "ref" "db/cardinality" "many"}
      {"db/ident" "claim/notes" "db/valueType" "ref" "db/cardinality" "many" "db/isComponent" true}
      {"db/ident" "note/body" "db/valueType" "string" "db/cardinality" "one"}
      {"db/ident" "review/of" "db/valueType" "ref" "db/cardinality" "one" "db/unique" "identity"}
      """;
  static final long NOW_MICROS = Instants.toMicros(Instant.parse("2025-01-01T00:00:00Z"));

  final SimWorld world = new SimWorld(1);
  final Host host = world.host("ledger", Role.TRANSACTOR);
  final TxRules rules;
  final RecentChanges recent = new RecentChanges(8);
  final LiveDb live;
  private final CurrentValueCache present;
  Author author = new Author("ann", true);
  Position position;
  TxResult last;
  boolean asRehearsed;
  private long rulesT;

  Ledger(boolean isLive) {
    this(isLive, 1 << 20);
  }

  /** Takes the memory for its summary of the present, or 0 to read only the database. */
  Ledger(boolean isLive, long presentBytes) {
    this(isLive, presentBytes, new NoRuns());
  }

  /** Starts at the end of some runs. */
  Ledger(boolean isLive, long presentBytes, Runs runs) {
    TieredDb tiered =
        new TieredDb(
            host, runs, () -> CompletableFuture.completedFuture(runs), DbConfig.defaults());
    present = new CurrentValueCache(tiered, runs, presentBytes, host);
    live = presentBytes == 0 ? tiered : present;
    rules = new TxRules(presentBytes == 0 ? null : present);
    position = Position.start(isLive);
  }

  /** Starts with some transactions. */
  Ledger(String... transactions) {
    this(true);
    for (String operations : transactions) {
      tx(operations);
    }
  }

  /** Has its summary take an attribute's index for one that the indexer has yet to build. */
  void lackIndex(String attribute) {
    Integer a = db().attribute(attribute).id();
    InvocationHandler lacking =
        (_, method, given) ->
            method.getName().equals("lacksIndex")
                ? a.equals(given[0])
                : method.invoke(new NoRuns(), given);
    present.adopt(
        (Runs)
            Proxy.newProxyInstance(
                Runs.class.getClassLoader(), new Class<?>[] {Runs.class}, lacking));
  }

  static TxRequest request(String operations) {
    return TxRequest.of(Edn.parseAll(operations));
  }

  Db db() {
    return live.latest();
  }

  Frame commit(TxRequest request) {
    return commit(rules.plan(db(), EncodedRequest.of(request), null, author.viewer()));
  }

  Frame commit(Plan plan) {
    return commit(rules.apply(db(), plan, stamp(), recent));
  }

  private Stamp stamp() {
    return new Stamp(author, position, NOW_MICROS);
  }

  /** Tells whether a plan still says what its request means. */
  boolean holds(Plan plan, long rulesT) {
    return plan.holdsAt(Reading.beside(db(), present.tiered(), new Answers()), rulesT);
  }

  /** Plans a request, which then goes through a writer's stages as a test says. */
  Sent send(String operations) {
    return new Sent(EncodedRequest.of(request(operations)));
  }

  /** A request on its way. */
  final class Sent {
    private final EncodedRequest request;
    Plan plan;

    private Sent(EncodedRequest request) {
      this.request = request;
      this.plan = rules.plan(db(), request, null, author.viewer());
    }

    /** As in a transactor, a refusal here counts for nothing. */
    Sent rehearse() {
      try {
        rules.rehearse(db(), plan, recent, author, true);
      } catch (VarveException e) {
        if (!Verdicts.isVerdict(e)) {
          throw e;
        }
      }
      return this;
    }

    boolean isHeavy() {
      return plan.wantedRoom() != Answers.Room.SMALL;
    }

    Sent prepare() {
      plan =
          new Turns(rules)
              .prepare(
                  db(),
                  request,
                  plan,
                  rulesT,
                  stamp(),
                  recent,
                  isHeavy() ? Answers.Room.LARGE : Answers.Room.SMALL);
      return this;
    }

    /** Gives it a turn on this ledger's database, or on one that stands for it. Saves nothing. */
    Optional<TxRules.Outcome> turn(Db db) {
      return new Turns(rules).take(db, request, plan, rulesT, stamp(), recent);
    }
  }

  Frame commit(TxRules.Outcome outcome) {
    rulesT = outcome.changedRules() ? outcome.frame().t() : rulesT;
    Frame frame = outcome.frame();
    live.append(frame);
    position = new Position(frame.t(), frame.instantMicros(), position.live());
    last = outcome.result();
    asRehearsed = outcome.asRehearsed();
    return frame;
  }

  /** Commits, and returns the facts besides those that every transaction has. */
  List<String> tx(String operations) {
    return show(
        commit(request(operations)).datoms().stream()
            .filter(fact -> fact.a() != BuiltIns.TX_INSTANT && fact.a() != BuiltIns.TX_AUTHOR)
            .toList());
  }

  VarveException failure(TxRequest request) {
    try {
      throw new AssertionError("accepted: " + show(commit(request).datoms()));
    } catch (VarveException e) {
      return e;
    }
  }

  /** Returns the code, or a conflict's reason, and the message. */
  String refusal(String operations) {
    VarveException e = failure(request(operations));
    return (e instanceof ConflictException c ? c.detail().reason().label() : e.code().label())
        + " "
        + e.getMessage();
  }

  ConflictException.Detail conflict(String operations) {
    return ((ConflictException) failure(request(operations))).detail();
  }

  List<String> show(List<Datom> facts) {
    return facts.stream().map(this::show).toList();
  }

  private String show(Datom fact) {
    Attribute attribute = db().schema().attributeOf(fact.a());
    return "%s%s %s %s"
        .formatted(
            fact.added() ? "+" : "-",
            name(fact.e()),
            attribute.ident().text(),
            attribute.isRef() ? name((Long) fact.v()) : fact.v());
  }

  private String name(long e) {
    Keyword ident = db().schema().ident(e);
    if (ident != null) {
      return ident.toString();
    }
    return Ids.isTransaction(e) ? "tx" + Ids.t(e) : Ids.family(e) + "." + Ids.member(e);
  }

  void keep(List<Scan> reads) {
    present.loadAll(entitiesAmong(reads), _ -> {});
  }

  static List<Scan> entitiesAmong(List<Scan> reads) {
    return reads.stream().filter(scan -> scan.index() == Index.EAVT).toList();
  }
}
