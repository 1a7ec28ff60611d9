package dev.varve.feed;

import dev.varve.feed.RelayProtocol.Datoms;
import dev.varve.feed.RelayProtocol.Read;
import dev.varve.feed.RelayProtocol.Reply;
import dev.varve.feed.RelayProtocol.Values;
import dev.varve.model.ByteReader;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.Scan;
import dev.varve.model.VarveException;
import dev.varve.model.codec.Codec;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.storage.Backoff;
import java.util.List;

/**
 * A request of {@link RelayProtocol}, with what a relay needs to shed load.
 *
 * @param sentNs is on the relay's own {@link RelayLoad#clockNs clock}, so the relay can tell how
 *     long the request has queued, wherever that was. It is {@link #UNKNOWN} if the caller has yet
 *     to read that clock
 * @param patienceNs how long its caller waits, from then
 */
public record Timed<Q>(long sentNs, long patienceNs, Priority priority, Q request) {
  public static final long UNKNOWN = Long.MAX_VALUE;

  /** The kinds of call. The last is shed first. */
  public enum Priority {
    CLAIM,
    LIST,
    SCAN;

    private static final List<Priority> ALL = List.of(values());
    private static final int MOST_KEYS_OF_CLAIM = 8;
    private static final int MOST_KEYS_OF_LIST = 200;
    private static final int MOST_VALUES_OF_LIST = 1000;

    /** Returns the kind of a call for so many histories. */
    public static Priority ofKeys(int keys) {
      return keys <= MOST_KEYS_OF_CLAIM ? CLAIM : keys <= MOST_KEYS_OF_LIST ? LIST : SCAN;
    }

    /** Returns the kind of a call for so many single values. */
    public static Priority ofValues(int values) {
      return values <= MOST_VALUES_OF_LIST ? LIST : SCAN;
    }

    private static Priority read(ByteReader in) {
      int number = in.readByte();
      if (number < 0 || number >= ALL.size()) {
        throw VarveException.corrupt("a call has the unknown priority " + number);
      }
      return ALL.get(number);
    }
  }

  public static final Rpc<Timed<Unit>, DatabaseInfo> OPEN =
      of(Rpc.open("relay.database", Unit.class, DatabaseInfo.class));
  public static final Rpc<Timed<Read>, Reply> READ = of(RelayProtocol.layers());
  public static final Rpc<Timed<Values>, Datoms> VALUES = of(RelayProtocol.values());

  /** Estimates how many datoms a scan walks through, as of the relay's newest transaction. */
  public static final Rpc<Timed<Scan>, Long> ESTIMATE =
      of(Rpc.open("relay.count", Scan.class, Long.class));

  /** Marks the request of a caller that waits as long as any does. */
  public Timed(long sentNs, Priority priority, Q request) {
    this(sentNs, Backoff.READ_TIMEOUT.toNanos(), priority, request);
  }

  /** Returns the form of a call that can be shed. */
  public static <Q, R> Rpc<Timed<Q>, R> of(Rpc<Q, R> rpc) {
    Codec<Q> request = rpc.request();
    return new Rpc<>(
        rpc.name() + "Timed",
        rpc.callers(),
        Codec.of(
            (out, timed) ->
                request.write(
                    out.writeLong(timed.sentNs)
                        .writeSigned(timed.patienceNs)
                        .writeByte(Priority.ALL.indexOf(timed.priority)),
                    timed.request),
            in -> new Timed<>(in.readLong(), in.readSigned(), Priority.read(in), request.read(in))),
        rpc.reply());
  }

  /** Returns how long ago it was sent, or zero if that is not known. */
  public long waitedNs(long nowNs) {
    return sentNs == UNKNOWN ? 0 : Math.max(0, nowNs - sentNs);
  }

  /** Tells whether its caller has given up. */
  public boolean hasExpired(long nowNs) {
    return waitedNs(nowNs) > patienceNs;
  }
}
