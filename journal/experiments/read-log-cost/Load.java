package dev.varve.rivals;


import dev.varve.peer.*;
import dev.varve.model.*;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;

/** Loads the claims of bin/rivals into the cluster in a folder, and prints the last t. */
public class Load {
  public static void main(String[] a) throws Exception {
    var model = new FactModel<Keyword>(Keyword::new);
    var c = Varve.connect(Path.of(a[0]));
    c.transact(model.schema());
    var last = new HashMap<Integer, CompletableFuture<?>>();
    var room = new Semaphore(200);
    for (var tx : new Workload(5000).grow(30000)) {
      room.acquire();
      var before = last.getOrDefault(tx.claim(), CompletableFuture.completedFuture(null));
      var request = TxRequest.of(model.operations(tx));
      last.put(tx.claim(), before.thenCompose(_ -> c.transactAsync(request, null, java.time.Duration.ofMinutes(1))).whenComplete((_, _) -> room.release()));
    }
    last.values().forEach(CompletableFuture::join);
    System.out.println(c.db().t());
    System.exit(0);
  }
}
