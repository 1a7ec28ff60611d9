package dev.varve.relay;

import dev.varve.db.Db;
import dev.varve.db.history.History;
import dev.varve.db.lists.Field;
import dev.varve.db.lists.Sieve;
import dev.varve.feed.Follower;
import dev.varve.feed.RelayProtocol.Datoms;
import dev.varve.feed.RelayProtocol.Holders;
import dev.varve.feed.RelayProtocol.Values;
import dev.varve.feed.RelayProtocol.Verdicts;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Position;
import dev.varve.model.Schema;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Hurry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Answers what a query asks about a list of entities: which hold a common value, and single values
 * of each. Neither needs their families to be sent, or a closed one to be fetched. Thread-safe.
 */
final class ListServer {
  /** How long a relay that is a little behind its peer may take to catch up. */
  private static final Duration CATCH_UP = Duration.ofMillis(400);

  /** So many entities are sieved quickly enough for a network thread. */
  private static final int FEW_ENTITIES = 4096;

  private final Host host;
  private final RelayDb db;
  private final Follower follower;
  private final Admission batches;

  ListServer(Host host, RelayDb db, Follower follower, Admission batches) {
    this.host = host;
    this.db = db;
    this.follower = follower;
    this.batches = batches;
  }

  CompletableFuture<Datoms> values(Values request) {
    return reach(request.t())
        .thenCompose(newest -> values(request, newest.schema().asOf(request.t())));
  }

  CompletableFuture<Verdicts> holders(Holders request) {
    return reach(request.t())
        .thenCompose(_ -> {
          Verdicts quick =
              request.entities().length <= FEW_ENTITIES
                  ? Hurry.attempt(() -> verdicts(request))
                  : null;
          return quick != null
              ? CompletableFuture.completedFuture(quick)
              : batches.spawn(() -> verdicts(request));
        });
  }

  /** Reads the families in memory on this thread, and leaves the rest to another. */
  private CompletableFuture<Datoms> values(Values request, Schema schema) {
    List<Datom> datoms = new ArrayList<>();
    List<Field> absent = new ArrayList<>();
    History entity = null;
    long lastE = Ids.NONE;
    for (Field field : request.fields()) {
      if (field.e() != lastE) {
        lastE = field.e();
        entity = db.families.read(Ids.family(lastE), lastE);
      }
      if (entity == null) {
        absent.add(field);
      } else {
        datoms.addAll(entity.facts(field.e(), field.a(), request.t(), schema));
      }
    }
    if (absent.isEmpty()) {
      return CompletableFuture.completedFuture(new Datoms(datoms));
    }
    return batches.spawn(() -> {
      int[] soon = request.soon().stream().mapToInt(a -> a).toArray();
      Map<Field, List<Datom>> searched = host.await(db.tiered.values(absent, soon, request.t()));
      absent.forEach(field -> datoms.addAll(searched.getOrDefault(field, List.of())));
      return new Datoms(datoms);
    });
  }

  private Verdicts verdicts(Holders request) {
    long[] entities = request.entities();
    Sieve sieve = db.tiered.sieve(request.value(), request.t(), entities.length);
    Verdicts verdicts = new Verdicts(new BitSet(entities.length), new BitSet(entities.length));
    for (int place = 0; place < entities.length; place++) {
      if (sieve.admits(entities[place])) {
        verdicts.possible().set(place);
        verdicts.certain().set(place, sieve.vouchesFor(entities[place]));
      }
    }
    return verdicts;
  }

  /** Completes with the newest value, once that has reached t. */
  private CompletableFuture<Db> reach(long t) {
    return follower
        .within(new Position(t, Position.NEVER, false), CATCH_UP, true)
        .thenApply(_ -> {
          Db newest = follower.view().db();
          if (newest.t() < t) {
            throw new VarveException(
                ErrorCode.NOT_READY,
                host.name() + " is at transaction " + newest.t() + ", and lacks " + t);
          }
          return newest;
        });
  }
}
