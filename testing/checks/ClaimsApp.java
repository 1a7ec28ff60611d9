import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.Query;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.peer.Varve;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Scanner;

/**
 * The application of rolling_upgrade.py, which runs unchanged on either release's jar. It answers
 * each line of its input with a line of numbers, or with an error.
 */
public class ClaimsApp {
  public static void main(String[] args) {
    try (Connection varve = Varve.connect(Path.of(args[0]))) {
      System.out.println("ready");
      for (Scanner lines = new Scanner(System.in); lines.hasNextLine(); ) {
        try {
          System.out.println(answer(varve, args[1], lines.nextLine().split(" ")));
        } catch (VarveException e) {
          System.out.println("error " + e.code().label());
          e.printStackTrace();
        }
      }
    }
  }

  private static String answer(Connection varve, String query, String[] words) {
    String claim = words[1];
    long number = Long.parseLong(words[2]);
    if (words[0].equals("write")) {
      Object notes = List.of(Map.of("note/body", "Visit " + number));
      Object change = Map.of("claim/number", claim, "claim/reserve", number, "claim/notes", notes);
      return "" + varve.transact(TxRequest.of(List.of(change)).withKey(words[2])).t();
    }
    Database db =
        varve.db(number == 0 ? Basis.NEWEST.synced() : Basis.NEWEST.asOf(varve.bookmark(number)));
    if (words[0].equals("query")) {
      List<?> row = (List<?>) db.query(Query.of(query, claim)).value();
      return db.t() + " " + row.get(0) + " " + row.get(1);
    }
    Map<?, ?> found = db.pull("[*]", List.of("claim/number", claim));
    int notes = ((List<?>) found.get("claim/notes")).size();
    return db.t() + " " + found.get("claim/reserve") + " " + notes;
  }
}
