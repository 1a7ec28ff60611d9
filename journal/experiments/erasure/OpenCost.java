import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.peer.Varve;
import dev.varve.seal.Opened;
import dev.varve.seal.Opener;
import dev.varve.seal.Seal;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import org.postgresql.ds.PGConnectionPoolDataSource;

/** Reads twin claims of about 300 facts in turn: one with its personal data in clear, one sealed. */
public class OpenCost {
  static final int CLAIMS = 300;
  static final String PATTERN = "[* {:claim/parties [*]}]";
  static Connection varve;
  static Seal seal;

  public static void main(String[] args) throws Exception {
    var source = new PGConnectionPoolDataSource();
    source.setUrl(System.getenv("VARVE_KEYS"));
    var pooled = source.getPooledConnection();
    var keys = new org.postgresql.ds.PGSimpleDataSource() {
      @Override public java.sql.Connection getConnection() throws java.sql.SQLException { return pooled.getConnection(); }
    };
    byte[] master = Files.readAllBytes(Path.of(System.getenv("VARVE_MASTER_KEY")));
    varve = Varve.connect(Path.of(System.getenv("VARVE_DIR")));
    seal = new Seal(varve, keys, master);
    if (args[0].equals("load")) {
      load();
    } else {
      boolean notes = args[0].equals("notes");
      boolean writes = args.length > 1;
      if (writes) {
        Thread.ofPlatform().daemon().start(() -> { while (true) { varve.transact(List.of()); LockSupport.parkNanos(2_000_000); } });
      }
      Random random = new Random(1);
      // The sides: in clear, sealed and not opened, sealed and opened. Short turns share the noise.
      int rounds = 2_000, reads = writes ? 1 : 50;
      long[][] ns = new long[3][rounds];
      for (int round = -1_500; round < rounds; round++) {
        for (int turn = 0; turn < 3; turn++) {
          int side = Math.floorMod(turn + round, 3);
          if (writes) LockSupport.parkNanos(3_000_000);
          long began = System.nanoTime();
          for (int i = 0; i < reads; i++) read(random.nextInt(CLAIMS), side, notes);
          ns[side][Math.max(round, 0)] = System.nanoTime() - began;
        }
      }
      double[] us = Arrays.stream(ns).mapToDouble(side -> Arrays.stream(side).sorted().toArray()[rounds / 2] / 1e3 / reads).toArray();
      System.out.printf("%s: clear %.1f us, not opened %.1f, opened %.1f, ratio %.3f%n", List.of(args), us[0], us[1], us[2], us[2] / us[0]);
      seal = new Seal(varve, keys, master);
      long began = System.nanoTime();
      for (int i = 0; i < CLAIMS; i++) read(i, 2, notes);
      System.out.printf("  with no key cached: %.0f us%n", (System.nanoTime() - began) / 1e3 / CLAIMS);
    }
    System.exit(0);
  }

  /** Both sides take the same values out of the result, and check each. */
  static void read(int n, int side, boolean notes) {
    boolean sealed = side > 0;
    Database db = varve.db();
    Map<?, ?> claim = db.pull(PATTERN, List.of("claim/number", (sealed ? "S-" : "C-") + n));
    Opener opener = side == 2 ? seal.opener(db, claim) : null;
    UUID person = null;
    for (Object each : (List<?>) claim.get("claim/parties")) {
      Map<?, ?> party = (Map<?, ?>) each;
      person = (UUID) party.get("party/person");
      check(opener, person, party, sealed ? "party/sealed-name" : "party/name", 20);
      check(opener, person, party, sealed ? "party/sealed-address" : "party/address", 50);
    }
    for (Object note : notes ? (List<?>) claim.get("claim/notes") : List.of()) {
      check(opener, (UUID) ((Map<?, ?>) note).get("note/about"), (Map<?, ?>) note, sealed ? "note/sealed-text" : "note/text", 200);
    }
  }

  static void check(Opener opener, UUID person, Map<?, ?> entity, String attribute, int length) {
    Object value = entity.get(attribute);
    if (opener == null && value instanceof dev.varve.model.Bytes) return;
    String text = opener == null ? (String) value : ((Opened.Clear) opener.open(person, attribute, value)).text();
    if (text.length() != length) throw new AssertionError(text);
  }

  static void load() {
    List<Object> schema = new ArrayList<>();
    for (String line : List.of("party/person uuid", "party/name string", "party/address string", "party/sealed-name bytes",
        "party/sealed-address bytes", "note/about uuid", "note/text string", "note/sealed-text bytes", "payment/amount bigdec",
        "payment/code long", "payment/kind keyword", "payment/serial long")) {
      schema.add(Map.of("db/ident", line.split(" ")[0], "db/valueType", line.split(" ")[1], "db/cardinality", "one"));
    }
    schema.add(Map.of("db/ident", "claim/number", "db/valueType", "string", "db/cardinality", "one", "db/unique", "identity"));
    for (String ref : List.of("claim/parties", "claim/notes", "claim/payments")) {
      schema.add(Map.of("db/ident", ref, "db/valueType", "ref", "db/cardinality", "many", "db/isComponent", !ref.endsWith("parties")));
    }
    varve.transact(schema);
    Random random = new Random(2);
    long sealing = 0;
    for (int n = 0; n < CLAIMS; n++) {
      for (boolean sealed : new boolean[] {false, true}) {
        List<Object> parties = new ArrayList<>(), notes = new ArrayList<>(), payments = new ArrayList<>();
        long began = System.nanoTime();
        for (int p = 0; p < 3; p++) {
          UUID person = UUID.randomUUID();
          Map<String, Object> party = new HashMap<>(Map.of("db/id", "p" + p, "party/person", person));
          put(party, sealed, person, "party", "name", 20, random);
          put(party, sealed, person, "party", "address", 50, random);
          parties.add(party);
          for (int i = 0; i < 3; i++) {
            Map<String, Object> note = new HashMap<>(Map.of("note/about", person));
            put(note, sealed, person, "note", "text", 200, random);
            notes.add(note);
          }
        }
        sealing += sealed ? System.nanoTime() - began : 0;
        for (int i = 0; i < 52; i++) {
          payments.add(Map.of("payment/amount", BigDecimal.valueOf(random.nextInt(1_000_000), 2), "payment/code", random.nextInt(50),
              "payment/kind", "kind/k" + random.nextInt(4), "payment/serial", i));
        }
        varve.transact(List.of(Map.of("claim/number", (sealed ? "S-" : "C-") + n, "claim/parties", parties, "claim/notes", notes, "claim/payments", payments)));
      }
    }
    System.out.printf("sealing a value: %.0f us%n", sealing / 1e3 / CLAIMS / 15);
  }

  static void put(Map<String, Object> entity, boolean sealed, UUID person, String kind, String name, int length, Random random) {
    String text = random.ints(length, 'a', 'z').collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append).toString();
    String attribute = kind + (sealed ? "/sealed-" : "/") + name;
    entity.put(attribute, sealed ? seal.seal(person, attribute, text) : text);
  }
}
