package dev.varve.transactor;

import dev.varve.index.refusal.HashSegment.Row;
import dev.varve.index.refusal.Packing;
import dev.varve.index.refusal.RefusalJobs;
import dev.varve.index.refusal.RefusalRefs.Batch;
import dev.varve.index.refusal.RefusalRefs.Period;
import dev.varve.index.refusal.RefusedKey;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.codec.Codec;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.storage.Block;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentStore;
import dev.varve.tx.protocol.TxProtocol;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts the replies that go into refs, since they quote values and a ref's old contents stay on
 * disk for no fixed time. Each period's key is in a segment, and deleting that erases the replies.
 * Thread-safe, though one task at a time may {@link #seal}.
 *
 * <pre>
 * replies = nonce:12 AES-256-GCM(length:varint zstd({@link Replies}))
 * </pre>
 */
final class ReplyCipher {
  private record Replies(List<Row> rows) {}

  private static final Duration PERIOD = Duration.ofSeconds(20);

  /** How long after a period's start its replies expire. */
  static final Duration LIFE = TxProtocol.REFUSALS_KEPT.plus(PERIOD);

  /** A refusal is final without its reply, so it does not wait long for the keepers. */
  private static final Duration PUT_PATIENCE = Duration.ofSeconds(1);

  private static final int KEY_BYTES = 32;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;
  private static final byte[] NONE = {};
  private static final Codec<Replies> REPLIES = Codec.of(Replies.class);

  private final Host host;
  private final SegmentStore store;
  private final LogClock clock;
  private final Map<Period, byte[]> secrets = new ConcurrentHashMap<>();
  private final Queue<Period> unstored = new ConcurrentLinkedQueue<>();
  private volatile @Nullable Period current;
  private long begunNs;

  ReplyCipher(Host host, SegmentStore store, LogClock clock) {
    this.clock = clock;
    this.host = host;
    this.store = store;
  }

  @Nullable Period current() {
    return current;
  }

  /** It errs on the late side, since {@link ReplyExpiry} allows no date more than a life. */
  long untilMicros() {
    return clock.latestMicros() + TimeUnit.MICROSECONDS.convert(LIFE);
  }

  /** Blocks when a period begins. */
  Batch seal(List<RefusedKey> keys, List<Row> replies) {
    Period period = current;
    byte[] secret = period == null ? null : secrets.get(period);
    if (period == null || secret == null || host.nowNs() - begunNs >= PERIOD.toNanos()) {
      period = new Period(RefusalJobs.temporary(host.secrets()), untilMicros());
      secret = new byte[KEY_BYTES];
      host.secrets().nextBytes(secret);
      begunNs = host.nowNs();
      current = period;
      secrets.put(period, secret);
      host.awaitAtMost(PUT_PATIENCE, put(period, secret));
    }
    byte[] nonce = new byte[NONCE_BYTES];
    host.random().nextBytes(nonce);
    byte[] plain = Packing.pack(REPLIES.encode(new Replies(replies)));
    byte[] sealed = crypt(Cipher.ENCRYPT_MODE, secret, nonce, plain);
    return new Batch(keys, period, new ByteWriter().writeRaw(nonce).writeRaw(sealed).toArray());
  }

  private CompletableFuture<Unit> put(Period period, byte[] secret) {
    return store
        .put(segment(period), List.of(new Block(0, NONE, NONE, secret)))
        .exceptionally(_ -> {
          host.schedule(PUT_PATIENCE, () -> unstored.add(period));
          return Unit.UNIT;
        });
  }

  /** Offers the keepers the secrets that they have not taken. */
  void putAgain(ReplyExpiry expiry) {
    for (Period period = unstored.poll(); period != null; period = unstored.poll()) {
      byte[] secret = secrets.get(period);
      if (secret != null && !expiry.hasPassed(period.untilMicros())) {
        put(period, secret);
      }
    }
  }

  /** Returns a batch's replies, or none if they have been erased. Blocks. */
  List<Row> open(Batch batch) {
    byte[] secret = secrets.get(batch.period());
    if (secret == null) {
      BlockRequest request = new BlockRequest(segment(batch.period()), NONE, NONE, 0, KEY_BYTES);
      List<BlockRequest.Reply> found = host.await(RefusalTables.readUnlessGone(store, request));
      secret = found.isEmpty() ? NONE : found.getFirst().blocks().getFirst().payload();
      secrets.put(batch.period(), secret);
    }
    if (secret.length == 0) {
      return List.of();
    }
    ByteReader in = new ByteReader(batch.replies());
    byte[] nonce = in.readRaw(NONCE_BYTES);
    byte[] plain = crypt(Cipher.DECRYPT_MODE, secret, nonce, in.readRaw(in.remaining()));
    return REPLIES.decode(Packing.unpack(plain)).rows;
  }

  /** Takes a period's replies for erased. */
  void giveUp(Period period) {
    secrets.putIfAbsent(period, NONE);
  }

  void forgetAllBut(Set<Period> needed) {
    secrets.keySet().removeIf(period -> !needed.contains(period) && !period.equals(current));
  }

  private static SegmentId segment(Period period) {
    return RefusalJobs.segment(period.secret(), 0);
  }

  private static byte[] crypt(int mode, byte[] secret, byte[] nonce, byte[] input) {
    try {
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      cipher.init(mode, new SecretKeySpec(secret, "AES"), new GCMParameterSpec(TAG_BITS, nonce));
      return cipher.doFinal(input);
    } catch (GeneralSecurityException e) {
      throw new VarveException(ErrorCode.INTERNAL, "the cipher of refusals failed: " + e, e);
    }
  }
}
