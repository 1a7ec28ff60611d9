package dev.varve.transactor.pipeline;

import dev.varve.runtime.Unit;
import dev.varve.tx.protocol.TxProtocol;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The last session of each importer that one writer has heard from. Thread-safe. */
final class ImportSessions {
  /** Past this many, the one that has been idle longest is forgotten, and starts again. */
  private static final int MOST = 4096;

  /** From the least lately used. */
  private final Map<String, ImportSession> byName = new LinkedHashMap<>(16, 0.75f, true);

  /** Returns a call's session, which a first call begins. */
  synchronized ImportSession of(TxProtocol.Load call, Supplier<ImportSession> begin) {
    ImportSession last = byName.get(call.name());
    if (call.call() != 0 || (last != null && last.session == call.session())) {
      return find(call.name(), call.session());
    }
    if (last != null) {
      last.stop();
    } else if (byName.size() >= MOST) {
      byName.values().stream()
          .filter(ImportSession::isIdle)
          .findFirst()
          .ifPresent(byName.values()::remove);
    }
    ImportSession begun = begin.get();
    byName.put(call.name(), begun);
    return begun;
  }

  synchronized ImportSession find(String name, long session) {
    ImportSession found = byName.get(name);
    if (found == null || found.session != session) {
      throw ImportSession.startAgain();
    }
    return found;
  }

  /** Completes once every call that now has one of these keys is answered. */
  CompletableFuture<Unit> answered(List<String> keys) {
    Set<String> wanted = new HashSet<>(keys);
    return Unit.all(all().stream().flatMap(session -> session.callsWith(wanted)).toList())
        .exceptionally(_ -> Unit.UNIT);
  }

  void stop() {
    all().forEach(ImportSession::stop);
  }

  private synchronized List<ImportSession> all() {
    return List.copyOf(byName.values());
  }
}
