package dev.varve.peer.write;

import dev.varve.model.VarveException;
import dev.varve.peer.write.WriterSearch.Route;
import dev.varve.tx.Verdicts;
import dev.varve.tx.protocol.KeyGraph;
import dev.varve.tx.protocol.TxProtocol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Knows which of a peer's unanswered writes name the keys of earlier ones. Thread-safe.
 *
 * <p>Such a write says so in its offer, and the writer hands it back rather than refuse it while an
 * earlier one may still be saved. It leaves only behind those, so a chain keeps its order and stays
 * in flight together, however often its first is sent again.
 *
 * <p>A large write takes a second connection. So that none overtakes another, its followers take
 * that too, and none leaves by it while one before it is on its way by the first.
 */
final class Chains {
  private enum State {
    UNANSWERED,
    SAVED,
    REFUSED,
    /** Its caller was told to try again. */
    GIVEN_UP
  }

  /** One write. */
  final class Link {
    private final String key;
    private final long call;
    private final List<String> namedKeys;
    private final boolean isLarge;
    private final Runnable send;
    private final List<Link> before = new ArrayList<>(0);
    private final List<Link> followers = new ArrayList<>(0);
    private State state = State.UNANSWERED;

    /** The writer that has its last offer, until that comes back. */
    private @Nullable Route route;

    private long lastOffer;
    private boolean isApart;
    private boolean wasHandedBack;
    private boolean followsRefusal;

    private Link(String key, long call, List<String> namedKeys, boolean isLarge, Runnable send) {
      this.key = key;
      this.call = call;
      this.namedKeys = namedKeys;
      this.isLarge = isLarge;
      this.send = send;
    }

    /** If it may not, it is sent again once one before it leaves or ends. */
    boolean mayLeave(Route to) {
      synchronized (Chains.this) {
        boolean goesApart = goesApart();
        for (Link earlier : before) {
          if (earlier.state == State.UNANSWERED
              && (!to.equals(earlier.route)
                  || earlier.isApart != goesApart
                  || (wasHandedBack && earlier.lastOffer < lastOffer))) {
            return false;
          }
        }
        return true;
      }
    }

    private boolean goesApart() {
      for (Link earlier : before) {
        if (earlier.state == State.UNANSWERED && earlier.isApart) {
          return true;
        }
      }
      return isLarge;
    }

    /** Tells whether its last offer takes the second connection. */
    boolean isApart() {
      synchronized (Chains.this) {
        return isApart;
      }
    }

    /** Tells whether it was handed back behind one that this peer will not send again. */
    boolean isStranded() {
      synchronized (Chains.this) {
        return wasHandedBack
            && before.stream().anyMatch(earlier -> earlier.state == State.GIVEN_UP);
      }
    }

    /** Makes an offer, which is given the writes before it that are not settled. */
    CompletableFuture<TxProtocol.Answer> leave(
        Route to, Function<List<TxProtocol.Pending>, CompletableFuture<TxProtocol.Answer>> offer) {
      List<TxProtocol.Pending> pending = new ArrayList<>(0);
      List<Link> next;
      long number;
      synchronized (Chains.this) {
        for (Link earlier : before) {
          followsRefusal |=
              earlier.state == State.REFUSED
                  || (earlier.followsRefusal && earlier.state != State.SAVED);
          if (earlier.state == State.UNANSWERED || earlier.state == State.GIVEN_UP) {
            pending.add(new TxProtocol.Pending(earlier.key, earlier.call, earlier.followsRefusal));
          }
        }
        next = List.copyOf(followers);
        number = ++offers;
        lastOffer = number;
        route = to;
        isApart = goesApart();
        wasHandedBack = false;
      }
      CompletableFuture<TxProtocol.Answer> reply = offer.apply(pending);
      next.forEach(follower -> follower.send.run());
      return reply.whenComplete((answer, unused) -> cameBack(number, answer));
    }

    private void cameBack(long number, TxProtocol.@Nullable Answer answer) {
      synchronized (Chains.this) {
        if (number == lastOffer) {
          // A ticket of another epoch says only that the writer is new.
          wasHandedBack =
              answer != null
                  && route != null
                  && answer.ticket().epoch() == route.epoch()
                  && answer.result() == null
                  && answer.refusal() == null;
          route = null;
        }
      }
    }

    /** Hears what its caller was told. */
    void end(@Nullable Throwable failure) {
      List<Link> next;
      synchronized (Chains.this) {
        if (failure == null) {
          state = State.SAVED;
        } else {
          state = Verdicts.isVerdict(VarveException.from(failure)) ? State.REFUSED : State.GIVEN_UP;
        }
        List<Link> sameKey = unanswered.get(key);
        if (sameKey != null && sameKey.remove(this)) {
          givenUp.note(key, state == State.GIVEN_UP);
          namedByGivenUp.put(key, state == State.GIVEN_UP ? namedKeys : List.of());
          if (sameKey.isEmpty()) {
            unanswered.remove(key);
          }
        }
        next = List.copyOf(followers);
        before.clear();
        followers.clear();
      }
      next.forEach(follower -> follower.send.run());
    }
  }

  // Guarded by this, as are the fields of the links.
  private final Map<String, List<Link>> unanswered = new HashMap<>();
  private final GivenUpKeys givenUp = new GivenUpKeys();
  private final KeyGraph namedByGivenUp = new KeyGraph();
  private long offers;

  /** Returns a link of no chain, for a request that cannot save its key or have it refused. */
  Link inquiry(String key, boolean isLarge) {
    return new Link(key, 0, List.of(), isLarge, () -> {});
  }

  /**
   * Adds a write that has not left yet.
   *
   * @param send has it offered again, in its turn
   */
  synchronized Link add(
      String key, long call, List<String> namedKeys, boolean isLarge, Runnable send) {
    Link link = new Link(key, call, namedKeys, isLarge, send);
    List<String> ended = new ArrayList<>(0);
    for (String named : new LinkedHashSet<>(namedKeys)) {
      List<Link> inFlight = unanswered.get(named);
      if (inFlight != null) {
        link.before.addAll(inFlight);
      } else if (givenUp.contains(named)) {
        ended.add(named);
      }
    }
    for (String named : namedByGivenUp.outsideRings(key, ended)) {
      Link earlier = new Link(named, 0, List.of(), false, () -> {});
      earlier.state = State.GIVEN_UP;
      link.before.add(earlier);
    }
    link.before.forEach(earlier -> earlier.followers.add(link));
    unanswered.computeIfAbsent(key, unused -> new ArrayList<>(1)).add(link);
    return link;
  }
}
