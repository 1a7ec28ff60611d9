package dev.varve.storage.tail;

import dev.varve.model.Batch;
import dev.varve.model.ErrorCode;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Timer;
import dev.varve.storage.LogTail;
import dev.varve.storage.RefReader;
import dev.varve.storage.tail.TailProtocol.Frames;
import dev.varve.storage.tail.TailProtocol.Peeked;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/** Reads the committed log tail and refs from whichever member has them. Thread-safe. */
public final class TailClient implements LogTail, RefReader {
  private static final Duration ASK_AGAIN_AFTER = Duration.ofMillis(700);

  private final Host host;
  private final GroupView view;
  private volatile long presentGeneration = -1;
  private final AtomicReference<Group.Member> favourite = new AtomicReference<>();

  public TailClient(Host host, Cluster cluster) {
    this.host = host;
    this.view = GroupView.of(host, cluster);
  }

  @Override
  public CompletableFuture<Batch> read(long afterT, int maxBytes) {
    return new Search<>(
            host, view, favourite, TailProtocol.READ, new TailProtocol.Read(afterT, maxBytes))
        .run(Math.min(maxBytes, TailProtocol.MAX_READ_BYTES))
        .thenApply(answers -> best(afterT, answers));
  }

  private static Batch best(long afterT, List<Frames> answers) {
    Position furthest = Position.start(false);
    boolean trimmed = false;
    for (Frames answer : answers) {
      Batch batch = answer.batch();
      if (batch == null) {
        trimmed = true;
      } else if (answer.suffices()) {
        return batch;
      } else {
        furthest = furthest.max(batch.end());
      }
    }
    if (trimmed) {
      throw new VarveException(
          ErrorCode.GONE, "transaction " + (afterT + 1) + " has been trimmed from the log tail");
    }
    return Batch.watermark(furthest);
  }

  /** Returns the members' answers, of which there is at least one. Usually only one is asked. */
  public CompletableFuture<List<TailProtocol.Glanced>> glance(String name, long knownVersion) {
    return new Search<>(
            host, view, favourite, TailProtocol.GLANCE, new TailProtocol.Glance(name, knownVersion))
        .run(0)
        .thenCompose(this::ofThePresentGroup);
  }

  /**
   * A former group's members would call a stale peer current, and an old access list the newest.
   */
  private CompletableFuture<List<TailProtocol.Glanced>> ofThePresentGroup(
      List<TailProtocol.Glanced> answers) {
    Group group = view.group();
    List<TailProtocol.Glanced> present =
        answers.stream()
            .filter(answer -> answer.group().generation() == group.generation())
            .toList();
    CompletableFuture<Boolean> isPresent =
        present.isEmpty() || group.generation() == presentGeneration
            ? CompletableFuture.completedFuture(!present.isEmpty())
            : Growth.isPresent(host, view, group, unused -> true, Growth.TIMEOUT);
    return isPresent.thenApply(confirmed -> {
      if (!confirmed) {
        throw new VarveException(
            ErrorCode.UNAVAILABLE, "the log nodes that answer have missed a change of the group");
      }
      presentGeneration = group.generation();
      return present;
    });
  }

  @Override
  public CompletableFuture<Ref> peek(String name) {
    CompletableFuture<Ref> found = search(name);
    askAgainLater(name, found);
    return found;
  }

  @Override
  public long generation() {
    return view.group().generation();
  }

  /** Questions that a passing fault has swallowed would otherwise be waited for to the end. */
  private void askAgainLater(String name, CompletableFuture<Ref> found) {
    Timer timer =
        host.schedule(
            ASK_AGAIN_AFTER,
            () -> {
              search(name).thenAccept(found::complete);
              askAgainLater(name, found);
            });
    found.whenComplete((unused, unused2) -> timer.cancel());
  }

  private CompletableFuture<Ref> search(String name) {
    return new Search<>(host, view, favourite, TailProtocol.PEEK, new TailProtocol.Peek(name))
        .run(0)
        .thenApply(answers -> newest(name, answers));
  }

  private static Ref newest(String name, List<Peeked> answers) {
    Ref newest = null;
    for (Peeked answer : answers) {
      Ref ref = answer.ref();
      if (ref != null && (newest == null || ref.version() > newest.version())) {
        newest = ref;
      }
    }
    if (newest == null) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE, "the log nodes are catching up, and none has the ref " + name);
    }
    return newest;
  }
}
