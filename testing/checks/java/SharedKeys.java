import dev.varve.api.Connection;
import dev.varve.model.ConflictException;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.peer.Varve;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Scanner;

/** For each line "CALL CLAIM", pays that claim if it is approved. Says when it began and ended. */
public class SharedKeys {
  public static void main(String[] args) {
    try (Connection varve = Varve.connect(Path.of(args[0]))) {
      System.out.println("> ready");
      for (Scanner in = new Scanner(System.in); in.hasNext(); ) {
        String call = in.next();
        String key = in.next();
        List<?> claim = List.of("claim/number", key);
        List<?> data =
            List.of(
                List.of("db/cas", claim, "claim/status", "approved", "paid"),
                List.of("db/add", claim, "claim/paid-by", call));
        var reply = varve.transactAsync(TxRequest.of(data).withKey(key), null, Duration.ofSeconds(5));
        System.out.println("> " + call + " begun");
        reply.whenComplete((saved, failure) -> System.out.println("> " + call + " " + label(failure)));
      }
    }
  }

  private static String label(Throwable failure) {
    if (failure == null) {
      return "saved";
    }
    VarveException e = VarveException.from(failure);
    return e instanceof ConflictException conflict ? conflict.detail().reason().label() : e.code().label();
  }
}
