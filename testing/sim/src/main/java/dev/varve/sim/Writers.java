package dev.varve.sim;

import static dev.varve.sim.Invariant.CONFLICTS_ARE_REAL;
import static dev.varve.sim.Invariant.NO_INTERNAL_ERROR;
import static dev.varve.sim.Invariant.ONE_HISTORY;
import static dev.varve.sim.Invariant.REFUSED_MEANS_NOT_SAVED;

import dev.varve.api.Basis;
import dev.varve.api.Sender;
import dev.varve.index.refusal.RefusedKey;
import dev.varve.model.BuiltIns;
import dev.varve.model.ConflictException;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.simhost.SimHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Clients that write, swap, and send requests again, from any peer. */
final class Writers {
  private static final int RESEND_WINDOW = 20;

  private final Rig rig;
  private final RandomGenerator random;
  private final List<Write> keyed = new ArrayList<>();
  private final List<Write> refused = new ArrayList<>();
  private long serial = 1000;
  private final int paceMs;
  private boolean resting;

  Writers(Rig rig) {
    this.rig = rig;
    this.random = rig.world.random();
    this.paceMs = Chance.among(random, 200, 1000, 1000, 3000);
  }

  void rest(boolean rest) {
    resting = rest;
  }

  /** Returns the level that storage must have for each key whose last attempt was refused. */
  Map<RefusedKey.Name, Long> refusedLevels() {
    Map<RefusedKey.Name, Long> levels = new HashMap<>();
    for (Write write : refused) {
      RefusedKey.Name name = RefusedKey.Name.of(Objects.requireNonNull(write.request.key()));
      levels.put(name, RefusedKey.at(name, Objects.requireNonNull(write.attempt)).level());
    }
    return levels;
  }

  Write prepare(List<Object> data, boolean withKey) {
    return rig.model.register(data, withKey, rig.ledger.shownT());
  }

  /** Writes in bursts, whether or not earlier requests have been answered. */
  void run(Rig.Client client) {
    SimHost host = client.host();
    while (true) {
      // The model's cost grows with the square of the log, so a long log slows the writers.
      Duration pause = Chance.upTo(random, 5, paceMs / 5, paceMs);
      host.await(host.delay(pause.multipliedBy(1 + rig.model.t() / 150)));
      for (int left = resting ? 0 : Chance.among(random, 1, 1, 1, 1, 2, 6); left > 0; left--) {
        rig.spawn(host, () -> writeOnce(client));
      }
    }
  }

  private void writeOnce(Rig.Client client) {
    Duration timeout =
        Duration.ofMillis(Chance.among(random, 2, 100, 1500, 1500, 5000, 5000, 5000));
    if (!keyed.isEmpty() && random.nextInt(4) == 0) {
      int window = random.nextInt(4) == 0 ? keyed.size() : Math.min(keyed.size(), RESEND_WINDOW);
      Write earlier = keyed.get(keyed.size() - 1 - random.nextInt(window));
      // A write that was only refused is left so, to be sure that it never shows up.
      if (earlier.callsInDoubt > 0) {
        rig.referee.count(
            earlier.savedT > 0 ? "write resent, saved before" : "write resent, in doubt");
        send(client, earlier, timeout);
      }
      return;
    }
    if (!refused.isEmpty() && random.nextInt(4) == 0) {
      Write earlier = Chance.among(random, refused);
      rig.spawn(client.host(), () -> replay(client, earlier, timeout));
    }
    Write write = prepare(data(client), random.nextInt(5) > 0);
    if (write.request.key() != null) {
      keyed.add(write);
      write.attempt = random.nextBoolean() ? Long.valueOf(0) : null;
    }
    if (send(client, write, timeout) == ErrorCode.UNKNOWN_OUTCOME && write.request.key() != null) {
      tempt(write);
    }
  }

  /**
   * Makes a swap that is in doubt conflict on another peer, and then makes it possible again, in
   * case its first attempt is still on its way.
   */
  private void tempt(Write write) {
    String peer = Chance.among(random, rig.setup.peers());
    if (write.request.data().getFirst() instanceof List<?> swap
        && swap.getFirst().equals("db/cas")
        && rig.isConnected(peer)) {
      Rig.Client client = rig.client(peer);
      List<Object> away = List.of(List.of("db/add", swap.get(1), swap.get(2), serial++));
      List<Object> back = List.of(List.of("db/add", swap.get(1), swap.get(2), swap.get(3)));
      rig.spawn(
          client.host(),
          () -> {
            send(client, prepare(away, true), Basis.DEFAULT_TIMEOUT);
            if (send(client, write, Basis.DEFAULT_TIMEOUT) == ErrorCode.CONFLICT) {
              rig.referee.count("write in doubt settled by a conflict");
              send(client, prepare(back, true), Basis.DEFAULT_TIMEOUT);
            }
          });
    }
  }

  /** Makes a refused swap possible, delivers a late copy of it, and may then send it anew. */
  private void replay(Rig.Client client, Write write, Duration timeout) {
    if (write.request.data().getFirst() instanceof List<?> swap
        && swap.getFirst().equals("db/cas")) {
      List<Object> back = List.of(List.of("db/add", swap.get(1), swap.get(2), swap.get(3)));
      send(client, prepare(back, true), Basis.DEFAULT_TIMEOUT);
    }
    rig.referee.count("refused write delivered again");
    send(client, write, timeout);
    if (write.isRefused && random.nextInt(4) == 0) {
      rig.referee.count("refused write sent anew");
      write.attempt = Objects.requireNonNull(write.attempt) + 1;
      write.isRefused = false;
      refused.remove(write);
      send(client, write, timeout);
    }
  }

  private List<Object> data(Rig.Client client) {
    int number = random.nextInt(random.nextBoolean() ? 2 : Claims.CLAIMS);
    int kind = random.nextInt(30);
    if (kind == 0) {
      return List.of(List.of("db/retractEntity", Claims.claim(number)));
    }
    // The reserve as this peer knows it, which may be long out of date.
    Map<String, Object> seen =
        rig.model.reference().pull(client.t(), List.of("claim/reserve"), Claims.claim(number));
    return kind < 12 && seen != null && seen.get("claim/reserve") instanceof Long reserve
        ? Claims.swap(number, reserve, serial++)
        : Claims.change(random, number, serial++);
  }

  /** Makes one call and checks its reply. Returns null if it succeeded. */
  @Nullable ErrorCode send(Rig.Client client, Write write, Duration timeout) {
    Referee referee = rig.referee;
    Write.Start start = new Write.Start(rig.ledger.shownT(), write.attempt, client.isAdmin());
    write.mayBeRefused.add(start);

    int unknownBefore = write.unknownCalls;
    write.callsInDoubt++;
    int call = write.calls++;
    if (!write.isRefused) {
      write.maySave.add(call);
    }
    Long attempt = write.attempt;
    Sender sender = new Sender(null, null, null, Duration.ZERO, attempt);
    try {
      TxResult result =
          client
              .host()
              .await(
                  client
                      .peer()
                      .transactFor(sender, write.request, timeout)
                      .thenApply(client::acknowledged));
      Frame frame = Objects.requireNonNull(rig.ledger.frame(result.t()));
      referee.require(
          ONE_HISTORY,
          frame.datoms().stream()
              .anyMatch(d -> d.a() == BuiltIns.TX_USER && d.v().equals(write.request.user())),
          "%s is acknowledged as %s, which is another request",
          write,
          result);

      write.mayBeRefused.remove(start);
      referee.count("write acknowledged");
      return null;
    } catch (VarveException e) {
      referee.count("write " + e.code().label());
      switch (e.code()) {
        case UNKNOWN_OUTCOME -> {
          write.unknownCalls++;
          return e.code();
        }
        case CONFLICT -> {
          boolean isCopy =
              ((ConflictException) e).detail().reason() == ConflictException.Reason.REFUSED_BEFORE;
          referee.require(
              CONFLICTS_ARE_REAL, !isCopy || attempt != null, "%s gave no attempt: %s", write, e);
          if (!(isCopy && attempt != null && write.mayBeForbidden(attempt))) {
            rig.model.conflicted(write, write.earliestCause(start), rig.ledger.proposedT());
          }
          if (attempt != null && attempt.equals(write.attempt) && !write.isRefused) {
            write.isRefused = true;
            write.maySave.clear();
            refused.add(write);
          }
          write.maySave.headSet(call).clear();
          // A late conflict may be heard after a call that was made anew has saved the key.
          write.settle(write.savedT == 0 ? unknownBefore : 0);
        }
        case UNAVAILABLE, OVERLOADED -> write.mayBeRefused.remove(start);
        case FORBIDDEN ->
            referee.require(
                NO_INTERNAL_ERROR, e.getMessage().contains("db/index"), "%s failed: %s", write, e);
        default -> referee.require(NO_INTERNAL_ERROR, false, "%s failed: %s", write, e);
      }
      write.callsInDoubt--;
      write.maySave.remove(call);
      referee.require(
          REFUSED_MEANS_NOT_SAVED,
          write.savedT == 0 || !write.maySave.isEmpty(),
          "%s is saved as %d, and was refused: %s",
          write,
          write.savedT,
          e);
      return e.code();
    }
  }
}
