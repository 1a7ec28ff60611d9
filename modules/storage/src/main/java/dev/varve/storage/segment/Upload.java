package dev.varve.storage.segment;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Timer;
import dev.varve.runtime.Unit;
import dev.varve.storage.SegmentId;
import dev.varve.storage.segment.Keepers.Keeper;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One put. It sends to the shard's owners, and to the next keeper in the ranking for each that is
 * down or refuses, so three copies exist even then. Repair later moves a stand-in's copy home.
 *
 * <p>It completes once two failure domains have a synced copy. A stand-in comes from a zone that
 * has no copy while there is one to try. Otherwise its copy is a spare, which a put can do without.
 */
final class Upload {
  private static final Duration MAX_BACKOFF = Duration.ofSeconds(2);

  /**
   * The slowest link that the log allows for, shared by three copies each of a run and a stretch.
   */
  private static final int SLOW_BYTES_PER_MS = 4000 / 6;

  private final Host host;
  private final Roster roster;
  private final SegmentClientConfig config;
  private final SegmentId id;
  private final CompletableFuture<Unit> result = new CompletableFuture<>();
  private final long startNs;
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
    private final long sentNs = host.nowNs();
    private final Keepers keepers = roster.keepers();
    private final SegmentProtocol.Put put;
    private final int needed = keepers.safeDomains();
    private final List<Keeper> untried = new ArrayList<>();
    private final List<Keeper> passedOver = new ArrayList<>();
    private final List<Keeper> pending = new ArrayList<>();
    private final CompletableFuture<Unit> allAnswered = new CompletableFuture<>();
    private final List<Keeper> confirmed = new ArrayList<>();
    private boolean refused;
    private boolean slow;
    private boolean abandoned;

    Round(int number, byte[] file) {
      this.number = number;
      this.put = new SegmentProtocol.Put(keepers.version(), id, file);
    }

    void start() {
      List<Keeper> takers = keepers.takers(id.shard()).toList();
      takers.forEach(roster::probe);
      List<Keeper> up = takers.stream().filter(keeper -> !roster.health(keeper).down()).toList();
      Timer timer = host.schedule(config.standInDelay(), () -> step(this::widen));
      allAnswered.thenRun(timer::cancel);
      step(() -> {
        if (keepers.areSafe(up)) {
          takers.stream().filter(keeper -> !up.contains(keeper)).forEach(passedOver::add);
        }
        // Megabytes are queued for a keeper that is down only if the put cannot do without it.
        Stream.concat(up.stream(), keepers.areSafe(up) ? Stream.empty() : takers.stream())
            .distinct()
            .sorted(Comparator.comparing(keeper -> refusals.containsKey(keeper.name())))
            .forEachOrdered(keeper -> {
              if (untried.stream().filter(k -> k.zone().equals(keeper.zone())).count()
                  < 2L * keepers.copies()) {
                untried.add(keeper);
              }
            });
        return keepers.copies();
      });
    }

    private int widen() {
      slow = true;
      // One that seemed down may have answered its probe, and be the only way into a second zone.
      passedOver.stream().filter(keeper -> !roster.health(keeper).down()).forEach(untried::add);
      pending.forEach(keeper -> roster.health(keeper).late(sentNs));
      return needed - keepers.domainsOf(confirmed);
    }

    private int answered(Keeper keeper, boolean spare, @Nullable String refusal) {
      pending.remove(keeper);
      if (refusal == null) {
        confirmed.add(keeper);
        refusals.remove(keeper.name());
        return 0;
      }
      if (spare) {
        return 0;
      }
      refused = true;
      if (roster.keepers().version() != keepers.version()) {
        return 0;
      }
      refusals.put(keeper.name(), refusal);
      return 1;
    }

    /** Takes the first keeper of the failure domain that is furthest from having a copy. */
    private Keeper takeNext() {
      Keeper next =
          Collections.min(
              untried,
              Comparator.comparingLong((Keeper keeper) -> sharing(keeper, confirmed))
                  .thenComparingLong(keeper -> sharing(keeper, pending)));
      untried.remove(next);
      return next;
    }

    private long sharing(Keeper keeper, List<Keeper> others) {
      return others.stream()
          .map(keepers::failureDomain)
          .filter(keepers.failureDomain(keeper)::equals)
          .count();
    }

    private boolean isSpare(Keeper keeper) {
      return sharing(keeper, confirmed) + (slow ? 0 : sharing(keeper, pending)) > 0
          && !keepers.owners(id.shard()).contains(keeper);
    }

    /** Makes a change under the lock, and then sends to as many more keepers as it returns. */
    private void step(IntSupplier change) {
      List<Runnable> afterwards = new ArrayList<>();
      synchronized (Upload.this) {
        for (int more = change.getAsInt(); more > 0 && !untried.isEmpty(); more--) {
          Keeper target = takeNext();
          boolean spare = isSpare(target);
          pending.add(target);
          afterwards.add(() -> send(target, spare));
        }
        if (pending.isEmpty()) {
          afterwards.add(() -> allAnswered.complete(Unit.UNIT));
        }
        if (keepers.areSafe(confirmed)) {
          afterwards.add(() -> result.complete(Unit.UNIT));
        } else if (!abandoned && (pending.isEmpty() || (slow && refused))) {
          // A keeper that refused may accept long before a slow one answers.
          abandoned = true;
          String trouble =
              "%s needs %d synced copies%s and has %d: %s"
                  .formatted(
                      id,
                      needed,
                      keepers.hasZones() ? " in different zones" : "",
                      keepers.domainsOf(confirmed),
                      refusals);
          afterwards.add(() -> retry(trouble));
        }
      }
      afterwards.forEach(Runnable::run);
    }

    private void send(Keeper keeper, boolean spare) {
      host.metrics()
          .counter("segment_client_put_bytes", "Bytes of segments sent to keepers")
          .add(put.file().length);
      roster
          .callApart(
              keeper,
              spare ? SegmentProtocol.PUT_SPARE : SegmentProtocol.PUT,
              put,
              config.putPatience().plusMillis(put.file().length / SLOW_BYTES_PER_MS))
          .whenComplete((receipt, thrown) -> {
            if (thrown == null) {
              roster.hear(receipt.keepers());
              step(() -> answered(keeper, spare, receipt.refusal()));
              return;
            }
            VarveException failure = VarveException.from(thrown);
            switch (failure.code()) {
              case INVALID, FORBIDDEN, GONE -> result.completeExceptionally(failure);
              default -> step(() -> answered(keeper, spare, failure.getMessage()));
            }
          });
    }

    private void retry(String trouble) {
      if (host.nowNs() - startNs >= config.putPatience().toNanos()) {
        result.completeExceptionally(new VarveException(ErrorCode.UNAVAILABLE, trouble));
        return;
      }
      roster.refresh();
      host.schedule(
          roster.backoff(number + 2, MAX_BACKOFF),
          () -> {
            if (!result.isDone()) {
              new Round(number + 1, put.file()).start();
            }
          });
    }
  }
}
