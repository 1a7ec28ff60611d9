package dev.varve.feed;

import dev.varve.feed.RelayProtocol.Datoms;
import dev.varve.feed.RelayProtocol.Holders;
import dev.varve.feed.RelayProtocol.Read;
import dev.varve.feed.RelayProtocol.Reply;
import dev.varve.feed.RelayProtocol.Values;
import dev.varve.feed.RelayProtocol.Verdicts;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.Scan;
import dev.varve.model.codec.Codec;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;

/**
 * A request of {@link RelayProtocol}, with the moment at which its caller gives up.
 *
 * @param deadlineNs is on the relay's own {@link #CLOCK}, so it also counts the time that the
 *     request spends in a queue, and no two clocks need agree. It is {@link #NEVER} if the caller
 *     has yet to read that clock
 */
public record Timed<Q>(long deadlineNs, Q request) {
  public static final long NEVER = Long.MAX_VALUE;

  /** Reads the relay's monotonic clock. */
  public static final Rpc<Unit, Long> CLOCK = Rpc.open("relay.clock", Unit.class, Long.class);

  public static final Rpc<Timed<Unit>, DatabaseInfo> OPEN = of(RelayProtocol.OPEN);
  public static final Rpc<Timed<Read>, Reply> READ = of(RelayProtocol.READ);
  public static final Rpc<Timed<Values>, Datoms> VALUES = of(RelayProtocol.VALUES);
  public static final Rpc<Timed<Holders>, Verdicts> HOLDERS = of(RelayProtocol.HOLDERS);
  public static final Rpc<Timed<Scan>, Long> ESTIMATE = of(RelayProtocol.ESTIMATE);

  /** Returns the form of a call that carries a deadline. */
  public static <Q, R> Rpc<Timed<Q>, R> of(Rpc<Q, R> rpc) {
    Codec<Q> request = rpc.request();
    return new Rpc<>(
        rpc.name() + "By",
        rpc.callers(),
        Codec.of(
            (out, timed) -> request.write(out.writeLong(timed.deadlineNs), timed.request),
            in -> new Timed<>(in.readLong(), request.read(in))),
        rpc.reply());
  }

  public boolean hasExpired(long nowNs) {
    return deadlineNs != NEVER && nowNs - deadlineNs > 0;
  }
}
