package dev.varve.datomic;

import datomic.Peer;
import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.Fact;
import dev.varve.db.DbConfig;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.node.Embedded;
import dev.varve.node.NodeConfig;
import dev.varve.peer.PeerConfig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/** A Varve database and a Datomic one that are given the same transactions. */
final class Twins implements AutoCloseable {
  /** Every map without a tempid carries this, so that the entities it makes can be paired. */
  static final Keyword SERIAL = Keyword.of("item/serial");

  private static final Set<String> BOOKKEEPING =
      Set.of(
          "db/txInstant", "db/txAuthor", "db/txKey", "db.install/attribute", "db.alter/attribute");

  private static final DbConfig CRAMPED =
      new DbConfig(96 << 10, 1 << 20, 1 << 10, 64, 64, 80 << 20);

  private final String uri = "datomic:mem://" + UUID.randomUUID();
  private final Translator translator = new Translator();
  private final Connection varve;
  private final datomic.Connection reference;

  /** Datomic's value as it was after each of Varve's transaction numbers. */
  private final List<datomic.Database> values = new ArrayList<>();

  private long lastSchemaChange;

  /**
   * Indexes often, so that reads meet several runs as well as novelty.
   *
   * @param cramped whether the peer is so small that these few facts need sieves and lists' fetches
   */
  Twins(Path directory, boolean cramped) {
    PeerConfig usual = PeerConfig.defaults();
    PeerConfig peer =
        cramped
            ? new PeerConfig(CRAMPED, usual.runs(), usual.feed(), usual.connectTimeout())
            : usual;
    varve = Embedded.open(directory, NodeConfig.defaults().withIndexAfter(150), peer);
    Peer.createDatabase(uri);
    reference = Peer.connect(uri);
    values.add(reference.db());
  }

  Translator translator() {
    return translator;
  }

  long t() {
    return values.size() - 1L;
  }

  Database varve() {
    return varve.db(Basis.NEWEST.atLeast(t()));
  }

  datomic.Database datomic() {
    return reference.db();
  }

  /** Tries a transaction without saving it. */
  Outcome tryInDatomic(List<?> data) {
    return Outcome.ofDatomic(() ->
        reference.db().with((List<?>) translator.toDatomic(data)) == null ? null : "accepted");
  }

  Outcome tryInVarve(List<?> data) {
    return Outcome.ofVarve(() -> varve().with(TxRequest.of(data)) == null ? null : "accepted");
  }

  Outcome saveInVarve(List<?> data) {
    return Outcome.ofVarve(() -> varve.transact(data));
  }

  /** The facts that one transaction became in each, and whether its entities pair up one to one. */
  record Saved(List<Fact> datomic, List<Fact> varve, boolean paired) {}

  /** Saves a transaction that both accept. */
  Saved save(List<?> data) {
    return save(data, new Restater.Restated(data, Map.of()));
  }

  /** Saves a transaction in Varve, and another form of it in Datomic. */
  Saved save(List<?> data, Restater.Restated restated) {
    List<?> theirs = (List<?>) translator.toDatomic(restated.data());
    TxResult result = varve.transact(data);
    Map<?, ?> report =
        (Map<?, ?>) Outcome.ofDatomic(() -> reference.transact(theirs).get()).answer();
    datomic.Database after = (datomic.Database) report.get(datomic.Connection.DB_AFTER);
    values.add(after);
    List<Fact> facts =
        varve.log(result.t(), result.t()).iterator().next().facts().stream()
            .filter(fact -> !BOOKKEEPING.contains(fact.a().text()))
            .toList();
    if (facts.stream().anyMatch(fact -> fact.a().namespace().equals("db"))) {
      lastSchemaChange = result.t();
    }

    boolean paired = translator.pair(Ids.transaction(result.t()), (Long) Peer.toTx(after.basisT()));
    Map<Object, Object> tempids = new HashMap<>((Map<?, ?>) report.get(datomic.Connection.TEMPIDS));
    restated
        .gone()
        .forEach((name, now) ->
            tempids.put(
                name,
                now instanceof Long ? now : restated.gone().getOrDefault(now, tempids.get(now))));
    for (Map.Entry<String, Long> tempid : result.tempids().entrySet()) {
      // An entity that ends up with no facts is in neither's datoms.
      paired &=
          tempids.remove(tempid.getKey()) instanceof Long id
              && translator.pair(tempid.getValue(), id);
    }
    paired &=
        tempids.keySet().stream()
            .noneMatch(name -> name instanceof String && !name.equals("datomic.tx"));
    for (Fact fact : facts) {
      if (fact.added() && fact.a().equals(SERIAL)) {
        for (datomic.Datom datom :
            after.datoms(datomic.Database.AVET, translator.toDatomic(SERIAL), fact.v())) {
          paired &= translator.pair(fact.e(), (Long) datom.e());
        }
      }
    }
    return new Saved(
        facts(after, (Iterable<?>) report.get(datomic.Connection.TX_DATA)), facts, paired);
  }

  /** Puts Datomic's datoms in Varve's terms, without what each records about transactions. */
  List<Fact> facts(datomic.Database db, Iterable<?> datoms) {
    List<Fact> facts = new ArrayList<>();
    for (Object item : datoms) {
      datomic.Datom datom = (datomic.Datom) item;
      datomic.Attribute attribute = db.attribute(datom.a());
      Keyword name = (Keyword) translator.toVarve(attribute.ident());
      Long tx = translator.varveId((Long) datom.tx());
      if (tx != null && !BOOKKEEPING.contains(name.text())) {
        Object value =
            attribute.valueType().equals(datomic.Attribute.TYPE_REF)
                ? entity(db, datom.v())
                : translator.toVarve(datom.v());
        facts.add(new Fact(entity(db, datom.e()), name, value, Ids.t(tx), datom.added()));
      }
    }
    return facts;
  }

  static boolean isCompared(Fact fact) {
    return fact.t() > 0 && !BOOKKEEPING.contains(fact.a().text());
  }

  /**
   * Returns both as of t. Datomic's own as-of reads the past with today's schema, so before a
   * change of schema the reference is the value that Datomic had at the time.
   *
   * @param sinceT 0 for no since view
   */
  View view(long t, long sinceT, boolean history) {
    datomic.Database then = values.get((int) t);
    datomic.Database basis =
        t == t() || t < lastSchemaChange ? then : reference.db().asOf(then.basisT());
    datomic.Database theirs = sinceT > 0 ? basis.since(values.get((int) sinceT).basisT()) : basis;
    Database ours = t == t() ? varve() : varve().asOf(t);
    ours = sinceT > 0 ? ours.since(sinceT) : ours;
    String kind =
        (t == t() ? "current" : t < lastSchemaChange ? "as-of, older schema" : "as-of")
            + (sinceT > 0 ? ", since" : "")
            + (history ? ", history" : "");
    theirs = history ? theirs.history() : theirs;
    return new View(
        kind,
        "<%s, (%d, %d]>".formatted(kind, sinceT, t),
        theirs,
        history ? ours.history() : ours,
        ordinaryFacts(theirs),
        ordinaryFacts(basis));
  }

  @Override
  public void close() {
    varve.close();
    Peer.deleteDatabase(uri);
  }

  private List<Fact> ordinaryFacts(datomic.Database db) {
    return facts(db, db.datoms(datomic.Database.EAVT)).stream()
        .filter(fact -> fact.a().namespace().equals("item"))
        .toList();
  }

  private long entity(datomic.Database db, Object id) {
    Long paired = translator.varveId(((Number) id).longValue());
    return paired != null
        ? paired
        : db.ident(id) == null
            ? Ids.NONE
            : Schema.BUILT_IN.entity((Keyword) translator.toVarve(db.ident(id)));
  }
}
