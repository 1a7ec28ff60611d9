package dev.varve.runtime;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Requests and replies between authenticated nodes of one database.
 *
 * <p>A request is delivered at most once, possibly long after its caller gave up. Requests from one
 * thread to one address usually arrive in order, but nothing may rely on that for safety.
 */
public interface Network {
  /** The largest request or reply, in bytes. */
  int MAX_MESSAGE = 96 << 20;

  /** A message over this size can take a slow link longer than a lease lasts. */
  int LARGE_MESSAGE = 2 << 20;

  /**
   * Who made a call, as its credentials say.
   *
   * @param era the number of its {@link Era}, or a negative one if it is held to none
   * @param origin that of its database, as in {@link Acquaintances}, if it knew it as it connected
   * @param isPreviousRelease whether it runs 0.6.0
   * @param isRevoked tells whether this node has by now heard that its certificate is revoked
   */
  record Caller(
      String name,
      Role role,
      long era,
      @Nullable UUID origin,
      boolean isPreviousRelease,
      BooleanSupplier isRevoked) {
    public Caller(String name, Role role, long era, BooleanSupplier isRevoked) {
      this(name, role, era, null, false, isRevoked);
    }

    public Caller(String name, Role role, long era) {
      this(name, role, era, () -> false);
    }

    public Caller(String name, Role role) {
      this(name, role, Era.ANY.number());
    }

    /** Tells whether it acts on what it learnt before the recovery that began an era. */
    public boolean hasMissed(long begun) {
      return era >= 0 && era < begun;
    }
  }

  /** Answers one kind of call. It runs on a network thread, so it must not block. */
  interface Handler<Q, R> {
    CompletableFuture<R> handle(Caller caller, Q request);
  }

  /**
   * Makes a call to the node that an address means, and to no other that may be there. It fails
   * with {@code UNAVAILABLE} if the request certainly reached no handler, with {@code
   * UNKNOWN_OUTCOME} if it may have and no reply came in time, and otherwise with whatever {@link
   * dev.varve.model.VarveException} the handler raised. Only a {@link Refusal} shows that the node
   * is gone. Time is not up while a large reply from that node is arriving. Callbacks run on a
   * network thread.
   */
  <Q, R> CompletableFuture<R> call(Address to, Rpc<Q, R> rpc, Q request, Duration timeout);

  /** As {@link #call}, for a large request that later calls must not wait behind. */
  default <Q, R> CompletableFuture<R> callApart(
      Address to, Rpc<Q, R> rpc, Q request, Duration timeout) {
    return call(to, rpc, request, timeout);
  }

  /** Returns lines to a node, for the threads of this network's own host. */
  default Line.Pool lines(Host host, Address to, Line.Kind kind) {
    return () -> new SharedLine(host, to);
  }

  /** Starts answering a kind of call, at this node's address. */
  <Q, R> void serve(Rpc<Q, R> rpc, Handler<Q, R> handler);

  /** Stops dealing with the holders of some certificates, given as in {@link Revocations}. */
  default void refuse(List<String> revokedCertificates) {}

  /** Returns the era of this node. It deals with no node of another. */
  default Era era() {
    return Era.ANY;
  }

  /** Tells whether an address is on this machine. It may wait a moment for a name look-up. */
  default boolean isLocal(Address address) {
    return false;
  }
}
