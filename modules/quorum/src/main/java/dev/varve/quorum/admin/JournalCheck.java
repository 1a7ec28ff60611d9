package dev.varve.quorum.admin;

import dev.varve.model.VarveException;
import dev.varve.quorum.client.QuorumCall.Electorate;
import dev.varve.quorum.journal.JournalFormat;
import dev.varve.quorum.journal.LogFiles;
import dev.varve.quorum.protocol.Protocol;
import dev.varve.runtime.Host;
import dev.varve.runtime.Timer;
import dev.varve.runtime.Unit;
import dev.varve.storage.tail.Group.Member;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Has members read their journals from their devices.
 *
 * <p>A read may take minutes, so silence does not show that a call was lost. After pauses that
 * double, a member that answers a probe is asked again, and one that does not is given up.
 */
final class JournalCheck {
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration FIRST_PAUSE = Duration.ofSeconds(3);

  private final Electorate electorate;
  private final Host host;

  JournalCheck(Electorate electorate) {
    this.electorate = electorate;
    this.host = electorate.host();
  }

  /**
   * Returns a reason for each member whose journal was not found sound. Blocks.
   *
   * @param enough tells whether the sound ones so far make it needless to wait for the rest
   */
  Map<String, String> unsound(List<Member> members, Predicate<Set<String>> enough) {
    Map<String, CompletableFuture<List<String>>> open = new TreeMap<>();
    for (Member member : members) {
      CompletableFuture<List<String>> faults = new CompletableFuture<>();
      open.put(member.name(), faults);
      ask(member, faults, FIRST_PAUSE);
    }
    Set<String> sound = new TreeSet<>();
    Map<String, String> unsound = new TreeMap<>();
    while (!open.isEmpty() && !enough.test(sound)) {
      host.await(CompletableFuture.anyOf(open.values().toArray(CompletableFuture[]::new)));
      open.forEach((name, faults) -> {
        if (faults.isDone()) {
          faults.resultNow().stream()
              .findFirst()
              .ifPresentOrElse(why -> unsound.put(name, why), () -> sound.add(name));
        }
      });
      open.keySet().removeIf(name -> sound.contains(name) || unsound.containsKey(name));
    }
    open.forEach((name, faults) -> {
      faults.cancel(false);
      unsound.put(name, "it was not waited for");
    });
    return unsound;
  }

  private void ask(Member member, CompletableFuture<List<String>> faults, Duration pause) {
    host.network()
        .call(electorate.view().address(member), LogFiles.INSPECT, Unit.UNIT, READ_TIMEOUT)
        .thenApply(found ->
            found.files().stream().filter(why -> why.startsWith(JournalFormat.DIRECTORY)).toList())
        .exceptionally(JournalCheck::reason)
        .thenAccept(faults::complete);
    Timer next = host.schedule(pause, () -> askAgainIfUp(member, faults, pause.multipliedBy(2)));
    faults.whenComplete((_, _) -> next.cancel());
  }

  private void askAgainIfUp(Member member, CompletableFuture<List<String>> faults, Duration pause) {
    electorate
        .call(member, Protocol.PROBE, Unit.UNIT)
        .whenComplete((_, failure) -> {
          if (failure != null) {
            faults.complete(reason(failure));
          } else if (!faults.isDone()) {
            ask(member, faults, pause);
          }
        });
  }

  private static List<String> reason(Throwable failure) {
    return List.of(VarveException.from(failure).getMessage());
  }
}
