package dev.varve.rivals;

import clojure.java.api.Clojure;
import clojure.lang.Keyword;
import datomic.Connection;
import datomic.Database;
import datomic.Datom;
import datomic.Peer;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Datomic's peer library on a database in memory, through its public API. That is its fastest form:
 * there is no transactor process, no disk and no segment to decode, and nothing is durable.
 */
final class DatomicStore implements Store {
  private static final String URI = "datomic:mem://rivals";
  private static final Object EVERYTHING = Clojure.read("[*]");
  private static final Object WORKLIST = Clojure.read(FactModel.WORKLIST);

  private final FactModel<Keyword> model = new FactModel<>(Keyword::intern);
  private final long[] ts = new long[MAX_TXS];
  private final BitSet links = new BitSet();
  private final Connection connection;

  DatomicStore() throws Exception {
    Peer.createDatabase(URI);
    connection = Peer.connect(URI);
    connection.transact((List<?>) Clojure.read(model.schema())).get();
    model.links.stream()
        .skip(1)
        .forEach(link -> links.set(((Number) connection.db().entid(link)).intValue()));
  }

  @Override
  public CompletableFuture<?> submit(Workload.Tx tx) throws Exception {
    Map<?, ?> report = connection.transactAsync(model.operations(tx)).get();
    ts[tx.index()] = ((Database) Objects.requireNonNull(report.get(Connection.DB_AFTER))).basisT();
    return CompletableFuture.completedFuture(true);
  }

  @Override
  public long tidy() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  @Override
  public List<String> ways() {
    return List.of("pull", "datoms");
  }

  @Override
  @SuppressWarnings("unchecked")
  public Reader reader(String way) {
    boolean pull = way.equals("pull");
    return new Reader() {
      @Override
      public Object claim(String number, int basis) {
        Database db = db(basis);
        Object ref = List.of(model.attributes.getFirst().getFirst(), number);
        return pull ? db.pull(EVERYTHING, ref) : walk(db, db.entid(ref), new ArrayList<>());
      }

      @Override
      public List<List<?>> entities(Object claim) {
        return pull ? FactModel.entities(claim) : (List<List<?>>) claim;
      }

      @Override
      public Collection<List<Object>> worklist(long adjuster, int basis) {
        return Peer.q(WORKLIST, db(basis), adjuster);
      }
    };
  }

  @Override
  public void close() {
    connection.release();
  }

  private List<List<?>> walk(Database db, Object e, List<List<?>> entities) {
    List<Object> values = new ArrayList<>();
    entities.add(values);
    for (Datom datom : db.datoms(Database.EAVT, e)) {
      if (links.get(((Number) datom.a()).intValue())) {
        walk(db, datom.v(), entities);
      } else {
        values.add(datom.v());
      }
    }
    return entities;
  }

  private Database db(int basis) {
    return basis == NOW ? connection.db() : connection.db().asOf(ts[basis]);
  }
}
