package dev.varve.relay.serve;

import dev.varve.db.Fields;
import dev.varve.db.history.Field;
import dev.varve.db.history.History;
import dev.varve.feed.RelayProtocol.Datoms;
import dev.varve.feed.RelayProtocol.Values;
import dev.varve.feed.Timed;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.relay.store.RelayDb;
import dev.varve.runtime.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Gives a peer single values of a list of entities, for its pulls and its own queries. No family is
 * sent, and no closed one fetched. Thread-safe.
 */
public final class ListServer {
  /** A single value is read from one block or two. */
  private static final int FIELD_BYTES = 8 << 10;

  private final Host host;
  private final RelayDb db;
  private final Gate gate;

  public ListServer(Host host, RelayDb db, Gate gate) {
    this.host = host;
    this.db = db;
    this.gate = gate;
  }

  public CompletableFuture<Datoms> values(Timed<Values> call) {
    long t = call.request().t();
    return gate.reach(t).thenCompose(newest -> values(call, newest.db().schema().asOf(t)));
  }

  /** Reads the families in memory on this thread, and leaves the rest to another. */
  private CompletableFuture<Datoms> values(Timed<Values> call, Schema schema) {
    Values request = call.request();
    List<Datom> datoms = new ArrayList<>();
    List<Field> absent = new ArrayList<>();
    History entity = null;
    long lastE = Ids.NONE;
    long bytes = 0;
    for (Field field : request.fields()) {
      // Any member but the first comes with its whole family.
      if (field.e() != lastE
          && (Ids.member(lastE) == 0 || Ids.family(lastE) != Ids.family(field.e()))) {
        lastE = field.e();
        entity =
            Ids.member(lastE) == 0
                ? db.families.firstMember(Ids.family(lastE), Scan.ANY)
                : db.families.read(Ids.family(lastE));
      }
      if (entity == null) {
        absent.add(field);
      } else {
        for (Datom datom : entity.facts(field.e(), field.a(), request.t(), schema)) {
          bytes = Fields.counted(bytes, datom);
          datoms.add(datom);
        }
      }
    }
    if (absent.isEmpty()) {
      return CompletableFuture.completedFuture(new Datoms(datoms));
    }
    return gate.lists.spawn(
        call,
        Gate.TASK_BYTES + bytes + (long) absent.size() * FIELD_BYTES,
        () -> {
          Map<Field, List<Datom>> searched = host.await(db.tiered.values(absent, request.t()));
          absent.forEach(field -> datoms.addAll(searched.getOrDefault(field, List.of())));
          return new Datoms(datoms);
        });
  }
}
