package example;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.model.Bytes;
import dev.varve.model.TxRequest;
import dev.varve.peer.Varve;
import dev.varve.seal.Opened;
import dev.varve.seal.Opener;
import dev.varve.seal.Seal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.postgresql.ds.PGSimpleDataSource;

/** Saves, shows and finds a claimant whose name is sealed. */
public final class Claimant {
  private static final String SCHEMA =
      """
      [{:db/ident :party/person :db/valueType "uuid" :db/cardinality "one" :db/unique "identity"}
       {:db/ident :party/name :db/valueType "bytes" :db/cardinality "one" :db/index true}
       {:db/ident :claim/number :db/valueType "string" :db/cardinality "one" :db/unique "identity"}
       {:db/ident :claim/parties :db/valueType "ref" :db/cardinality "many"}]""";

  record Party(UUID person, Bytes name) {}

  record Claim(String number, List<Party> parties) {}

  private Claimant() {}

  public static void main(String[] args) throws IOException {
    // A server would use a pool.
    PGSimpleDataSource keys = new PGSimpleDataSource();
    keys.setUrl(System.getenv("VARVE_KEYS"));
    byte[] masterKey = Files.readAllBytes(Path.of(System.getenv("VARVE_MASTER_KEY")));
    try (Connection varve = Varve.connect(Path.of(System.getenv("VARVE_DIR")))) {
      Seal seal = new Seal(varve, keys, masterKey);
      Database db = varve.db(Basis.NEWEST.synced());
      if (args.length == 4 && args[0].equals("add")) {
        add(varve, seal, args[1], UUID.fromString(args[2]), args[3]);
      } else if (args.length == 2 && args[0].equals("show")) {
        show(db, seal, args[1]);
      } else if (args.length == 2 && args[0].equals("find")) {
        System.out.println("Parties with that name: " + seal.find(db, "party/name", args[1]).size());
      } else {
        System.err.println("Usage: Claimant add CLAIM PERSON NAME | show CLAIM | find NAME");
        System.exit(2);
      }
    }
  }

  private static void add(Connection varve, Seal seal, String number, UUID person, String name) {
    varve.transact(SCHEMA);
    Map<String, Object> party =
        Map.of("party/person", person, "party/name", seal.seal(person, "party/name", name));
    varve.transact(
        TxRequest.of(List.of(Map.of("claim/number", number, "claim/parties", List.of(party))))
            .withKey(number + "/" + person));
  }

  private static void show(Database db, Seal seal, String number) {
    Claim claim = db.pull(Claim.class, List.of("claim/number", number));
    if (claim == null) {
      throw new IllegalArgumentException("there is no claim " + number);
    }
    Opener opener = seal.opener(db, claim);
    for (Party party : claim.parties()) {
      Opened name = opener.open(party.person(), "party/name", party.name());
      System.out.println(claim.number() + ": " + name);
      if (name instanceof Opened.Unavailable(String why)) {
        System.err.println(why);
      }
    }
  }
}
