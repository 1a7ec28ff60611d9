package dev.varve.storage.access;

import dev.varve.runtime.Revocations;
import dev.varve.runtime.Unit;
import dev.varve.storage.tail.TailClient;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The lines of the access list that one node has seen under a {@link Seal}. Thread-safe. */
final class SealedLines {
  private final TailClient tail;
  private final UUID database;
  private final Revocations revoked;
  private final @Nullable X509Certificate authority;
  private final Set<String> sealed = ConcurrentHashMap.newKeySet();
  private volatile boolean required;
  private volatile boolean seen;

  /** The last list whose lines were all sealed. It is asked about every second, and may be long. */
  private volatile AccessList whollySealed = AccessList.EMPTY;

  /** Takes no authority if every line is to count. */
  SealedLines(
      TailClient tail, UUID database, Revocations revoked, @Nullable X509Certificate authority) {
    this.tail = tail;
    this.database = database;
    this.revoked = revoked;
    this.authority = authority;
    this.required = authority != null && Seal.isRequiredBy(authority);
    sealed.add(AccessList.RIGHTS_REQUIRED); // It lets nobody in.
  }

  /** Tells whether it needs a seal, and has never seen a valid one. */
  boolean isAwaited() {
    return required && !seen;
  }

  boolean has(String line) {
    return !required || sealed.contains(line);
  }

  AccessList filter(AccessList list) {
    return !required || hasAll(list) ? list : list.withTokens(this::has);
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean hasAll(AccessList list) {
    if (list != whollySealed && !sealed.containsAll(list.tokens())) {
      return false;
    }
    whollySealed = list;
    return true;
  }

  /** Asks the log group for the seal, unless it knows all their lines. It never fails. */
  CompletableFuture<Unit> lookUp(List<AccessList> lists, AccessList revocations) {
    X509Certificate trusted = authority;
    if (trusted == null || !(required || Seal.isRequired(trusted, revocations))) {
      return Unit.done();
    }
    // It starts to check only after it has looked, or it would refuse signed lines meanwhile.
    return (seen && lists.stream().allMatch(this::hasAll) ? Unit.done() : fetch(trusted))
        .thenApply(done -> {
          required = true;
          return done;
        });
  }

  private CompletableFuture<Unit> fetch(X509Certificate trusted) {
    return tail.glance(Seal.REF, 0)
        .thenAccept(answers ->
            answers.stream()
                .flatMap(answer -> Stream.ofNullable(answer.newer()))
                .flatMap(ref -> Seal.linesIn(ref, database, trusted, revoked::contains).stream())
                .forEach(signed -> {
                  sealed.addAll(signed);
                  seen = true;
                }))
        .handle((unused, unused2) -> Unit.UNIT);
  }
}
