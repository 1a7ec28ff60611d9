package example;

import dev.varve.api.Basis;
import dev.varve.api.Change;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.HistoryRequest;
import dev.varve.model.ConflictException;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.peer.Varve;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;

/** Raises the reserve of one of the demo's claims, and shows that the past is still there. */
public final class Reserve {
  private static final String RESERVE =
      "[:find ?reserve . :in $ ?claim :where [?claim :claim/reserve ?reserve]]";

  private Reserve() {}

  public static void main(String[] args) {
    if (args.length != 3) {
      System.err.println("Usage: Reserve CLUSTER_DIRECTORY CLAIM_NUMBER AMOUNT");
      System.exit(2);
    }
    List<String> claim = List.of("claim/number", args[1]);
    try (Connection connection = Varve.connect(Path.of(args[0]))) {
      long t = raise(connection, claim, new BigDecimal(args[2])).t();

      Database db = connection.db();
      System.out.println("Before: " + db.asOf(t - 1).query(RESERVE, claim));
      System.out.println("After: " + db.asOf(t).query(RESERVE, claim));
      for (Change change : db.history(HistoryRequest.of(claim).only("claim/reserve")).changes()) {
        if (change.fact().added()) {
          System.out.printf(
              "%s  %s  %s%n",
              change.provenance().instant(), change.fact().v(), change.provenance().reason());
        }
      }
    }
  }

  /** Reads here, and swaps on the writer. If someone else got there first, it reads again. */
  private static TxResult raise(Connection connection, List<String> claim, BigDecimal amount) {
    while (true) {
      if (!(connection.db(Basis.NEWEST.synced()).query(RESERVE, claim) instanceof BigDecimal old)) {
        throw new IllegalArgumentException(claim + " has no reserve");
      }
      try {
        return connection.transact(
            TxRequest.of(List.of(List.of("db/cas", claim, "claim/reserve", old, old.add(amount))))
                .withUser(System.getProperty("user.name"))
                .withReason("Raised by " + amount));
      } catch (ConflictException e) {
        System.err.println("Trying again: " + e.getMessage());
      }
    }
  }
}
