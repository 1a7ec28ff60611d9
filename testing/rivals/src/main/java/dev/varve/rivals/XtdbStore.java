package dev.varve.rivals;

import clojure.java.api.Clojure;
import clojure.lang.IDeref;
import clojure.lang.IFn;
import clojure.lang.IPersistentMap;
import clojure.lang.IPersistentSet;
import clojure.lang.Keyword;
import clojure.lang.PersistentHashSet;
import clojure.lang.PersistentVector;
import clojure.lang.RT;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * XTDB 1 in this process, on RocksDB, with a document for each entity. Its log and documents are
 * synced.
 */
final class XtdbStore implements Store, Store.Reader {
  private static final Object WORKLIST =
      Clojure.read(
          "{:find [c r] :in [a] :where [[c :claim/adjuster a] [c :claim/status \"open\"] [c :claim/reserve r]]}");
  private static final Keyword ID = Keyword.intern("xt/id");
  private static final Keyword CHILDREN = Keyword.intern("claim/children");
  private static final Keyword PUT = Keyword.intern("xtdb.api/put");
  private static final Keyword TX = Keyword.intern("xtdb.api/tx");
  private static final Keyword TX_TIME = Keyword.intern("xtdb.api/tx-time");
  private static final Keyword VALID_TIME = Keyword.intern("xtdb.api/valid-time");

  private final FactModel<Keyword> model = new FactModel<>(Keyword::intern);
  private final IFn submit = api("submit-tx-async");
  private final IFn openDb = api("open-db");
  private final IFn db = api("db");
  private final IFn entity = api("entity");
  private final IFn query = api("q");
  private final Object[] receipts = new Object[MAX_TXS];
  private final Map<Integer, IPersistentSet> children = new HashMap<>();
  private final ExecutorService acknowledgments = Executors.newSingleThreadExecutor();
  private final Path directory;
  private final Object node;

  XtdbStore(Path directory) {
    this.directory = directory;
    String settings =
        """
        {:blocks {:xtdb/module xtdb.rocksdb/->lru-block-cache :cache-size 8589934592}
         :xtdb/tx-log {:kv-store %s}
         :xtdb/document-store {:kv-store %s :document-cache {:cache-size 4194304}}
         :xtdb/index-store {:kv-store %s :cav-cache {:cache-size 2097152}
                            :canonical-buffer-cache {:cache-size 2097152}}}\
        """
            .formatted(kv("log", true), kv("docs", true), kv("index", false));
    node = api("start-node").invoke(Clojure.read(settings));
  }

  @Override
  public CompletableFuture<?> submit(Workload.Tx tx) {
    IPersistentSet ids = children.getOrDefault(tx.claim(), PersistentHashSet.EMPTY);
    for (Workload.Row row : tx.rows()) {
      ids = row.isClaim() ? ids : (IPersistentSet) ids.cons(row.values()[0]);
    }
    children.put(tx.claim(), ids);
    List<Object> puts = new ArrayList<>();
    for (Workload.Row row : tx.rows()) {
      IPersistentMap document = row.isClaim() ? RT.map(CHILDREN, ids) : RT.map();
      for (int field = 0; field < row.values().length; field++) {
        document =
            document.assoc(
                field == 0 ? ID : model.attributes.get(row.kind()).get(field), row.values()[field]);
      }
      puts.add(RT.vector(PUT, document));
    }
    IDeref pending = (IDeref) submit.invoke(node, PersistentVector.create(puts));
    return CompletableFuture.runAsync(
        () -> receipts[tx.index()] = pending.deref(), acknowledgments);
  }

  @Override
  public void catchUp() {
    api("sync").invoke(node);
  }

  /** Compacts fully, and leaves out the write-ahead logs, which are transient. */
  @Override
  public long tidy() throws RocksDBException, IOException {
    for (String part : List.of("index-store", "tx-log", "document-store")) {
      Object store = field(node, part);
      Object kv =
          field(Objects.requireNonNullElse(field(store, "document-store"), store), "kv-store");
      IFn family = (IFn) field(kv, "->column-family-handle");
      for (Object handle :
          LongStream.range(0, 128).mapToObj(id -> family.invoke((Object) id)).distinct().toList()) {
        ((RocksDB) field(kv, "db")).compactRange((ColumnFamilyHandle) handle);
      }
    }
    try (Stream<Path> files = Files.walk(directory)) {
      return files
          .filter(file -> file.toString().endsWith(".sst"))
          .mapToLong(file -> file.toFile().length())
          .sum();
    }
  }

  @Override
  public List<String> ways() {
    return List.of("entity");
  }

  @Override
  public Reader reader(String way) {
    return this;
  }

  @Override
  public Object claim(String number, int basis) throws IOException {
    try (Closeable snapshot = (Closeable) openDb.invoke(node, basis(basis))) {
      List<Object> documents = new ArrayList<>(List.of(entity.invoke(snapshot, number)));
      for (Object id : (Set<?>) RT.get(documents.getFirst(), CHILDREN)) {
        documents.add(entity.invoke(snapshot, id));
      }
      return documents;
    }
  }

  @Override
  public List<? extends List<?>> entities(Object claim) {
    return ((List<?>) claim)
        .stream()
            .map(document ->
                ((Map<?, ?>) document)
                    .values().stream().filter(value -> !(value instanceof Set)).toList())
            .toList();
  }

  @Override
  @SuppressWarnings("unchecked")
  public Collection<List<?>> worklist(long adjuster, int basis) {
    return (Collection<List<?>>) query.invoke(db.invoke(node, basis(basis)), WORKLIST, adjuster);
  }

  @Override
  public void close() throws IOException {
    ((Closeable) node).close();
  }

  /** With the valid time as well as the transaction, XTDB seeks straight to the version. */
  private Object basis(int tx) {
    return tx == NOW
        ? RT.map()
        : RT.map(TX, receipts[tx], VALID_TIME, RT.get(receipts[tx], TX_TIME));
  }

  private String kv(String name, boolean synced) {
    return "{:xtdb/module xtdb.rocksdb/->kv-store :db-dir \"%s\" :sync? %s :block-cache :blocks :enable-filters? true}"
        .formatted(directory.resolve(name), synced);
  }

  private static Object field(Object record, String name) {
    return RT.get(record, Keyword.intern(name));
  }

  private static IFn api(String name) {
    Clojure.var("clojure.core", "require").invoke(Clojure.read("xtdb.api"));
    return Clojure.var("xtdb.api", name);
  }
}
