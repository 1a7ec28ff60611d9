package dev.varve.storage.segment;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Timer;
import dev.varve.runtime.Unit;
import dev.varve.storage.SegmentId;
import dev.varve.storage.segment.Keepers.Keeper;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One put. It sends to the shard's owners, and to the next keeper in the ranking for each that is
 * down or refuses, so three copies exist even then. Repair later moves a stand-in's copy home.
 */
final class Upload {
  private static final int CONFIRMATIONS = 2;
  private static final Duration MAX_BACKOFF = Duration.ofSeconds(2);

  private final Host host;
  private final Roster roster;
  private final SegmentClientConfig config;
  private final SegmentId id;
  private final CompletableFuture<Unit> result = new CompletableFuture<>();
  private final long startNs;
  private final Set<String> confirmed = new HashSet<>();
  private final Map<String, String> refusals = new TreeMap<>();

  Upload(Host host, Roster roster, SegmentClientConfig config, SegmentId id) {
    this.host = host;
    this.roster = roster;
    this.config = config;
    this.id = id;
    this.startNs = host.nowNs();
  }

  CompletableFuture<Unit> start(byte[] file) {
    new Round(0, file).start();
    return result;
  }

  /** One attempt under one keeper list. */
  private final class Round {
    private final int number;
    private final Keepers keepers = roster.keepers();
    private final SegmentProtocol.Put put;
    private final int needed = Math.min(CONFIRMATIONS, keepers.copies());
    private final Deque<Keeper> untried = new ArrayDeque<>();
    private int pending;

    Round(int number, byte[] file) {
      this.number = number;
      this.put = new SegmentProtocol.Put(keepers.version(), id, file);
    }

    void start() {
      List<Keeper> takers = keepers.takers(id.shard()).toList();
      takers.forEach(roster::probe);
      List<Keeper> up = takers.stream().filter(keeper -> !roster.health(keeper).down()).toList();
      List<Keeper> first = new ArrayList<>();
      synchronized (Upload.this) {
        confirmed.clear();
        // Megabytes are queued for a keeper that is down only if the put cannot do without it.
        Stream.concat(up.stream(), up.size() < needed ? takers.stream() : Stream.empty())
            .distinct()
            .sorted(Comparator.comparing(keeper -> refusals.containsKey(keeper.name())))
            .limit(2L * keepers.copies())
            .forEach(keeper -> (first.size() < keepers.copies() ? first : untried).add(keeper));
        pending = first.size();
      }
      Timer slow = host.schedule(config.standInDelay(), this::widen);
      result.whenComplete((_, _) -> slow.cancel());
      first.forEach(this::send);
    }

    private void widen() {
      List<Keeper> standIns = new ArrayList<>();
      synchronized (Upload.this) {
        while (pending > 0 && confirmed.size() + standIns.size() < needed && !untried.isEmpty()) {
          standIns.add(untried.remove());
        }
        pending += standIns.size();
      }
      standIns.forEach(this::send);
    }

    private void send(Keeper keeper) {
      host.metrics()
          .counter("segment_client_put_bytes", "Bytes of segments sent to keepers")
          .add(put.file().length);
      roster
          .call(keeper, SegmentProtocol.PUT, put, config.putPatience())
          .whenComplete((receipt, thrown) -> {
            if (thrown == null) {
              roster.learn(receipt.keepers());
              answered(keeper, receipt.refusal());
              return;
            }
            VarveException failure = VarveException.from(thrown);
            switch (failure.code()) {
              case INVALID, FORBIDDEN, GONE -> result.completeExceptionally(failure);
              default -> answered(keeper, failure.getMessage());
            }
          });
    }

    private void answered(Keeper keeper, @Nullable String refusal) {
      boolean outdated = roster.keepers().version() != keepers.version();
      Keeper standIn = null;
      boolean enough;
      boolean exhausted;
      synchronized (Upload.this) {
        if (refusal == null) {
          confirmed.add(keeper.name());
          refusals.remove(keeper.name());
        } else if (!outdated) {
          refusals.put(keeper.name(), refusal);
          standIn = untried.poll();
        }
        pending -= standIn == null ? 1 : 0;
        enough = confirmed.size() >= needed;
        exhausted = pending == 0;
      }
      if (standIn != null) {
        send(standIn);
      }
      if (enough) {
        result.complete(Unit.UNIT);
      } else if (exhausted && !result.isDone()) {
        retry();
      }
    }

    private void retry() {
      if (host.nowNs() - startNs < config.putPatience().toNanos()) {
        roster.refresh();
        host.schedule(
            roster.backoff(number + 2, MAX_BACKOFF),
            () -> new Round(number + 1, put.file()).start());
        return;
      }
      String message;
      synchronized (Upload.this) {
        message =
            "%s needs %d synced copies and has %d: %s"
                .formatted(id, needed, confirmed.size(), refusals);
      }
      result.completeExceptionally(new VarveException(ErrorCode.UNAVAILABLE, message));
    }
  }
}
