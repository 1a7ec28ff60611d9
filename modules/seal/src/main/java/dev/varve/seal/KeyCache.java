package dev.varve.seal;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import dev.varve.model.Bytes;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The keys that this process has fetched lately. That one is missing is never kept. */
final class KeyCache {
  static final Duration LIFE = Duration.ofMinutes(5);
  private static final int MOST_SUBJECTS = 10_000;

  // Decrypting is a good part of a cached claim's cost, so each key keeps a few short results.
  private static final int MOST_OPENED = 8;
  private static final int LONGEST_OPENED_BYTES = 300;

  /**
   * What both stores say of some subjects. One whose key is lost is in neither collection.
   *
   * @param age how far the peer may have been behind
   */
  record Fetched(Map<UUID, Key> live, Set<UUID> erased, Duration age) {}

  private record Known(int attribute, Opened value) {}

  /** A subject's key, or with none that it is erased. */
  static final class Held {
    private final UUID subject;
    private final @Nullable Key key;
    private final Map<Bytes, Known> opened = new ConcurrentHashMap<>();
    private final long trueAtNs;
    private volatile boolean forgotten;

    private Held(UUID subject, @Nullable Key key, long trueAtNs) {
      this.subject = subject;
      this.key = key;
      this.trueAtNs = trueAtNs;
    }

    Opened open(int attribute, Bytes sealed) {
      Known known = opened.get(sealed);
      if (known == null || known.attribute != attribute) {
        known = new Known(attribute, decrypt(attribute, sealed));
        if (sealed.length() <= LONGEST_OPENED_BYTES && opened.size() < MOST_OPENED) {
          opened.put(sealed, known);
        }
      }
      return known.value;
    }

    private Opened decrypt(int attribute, Bytes sealed) {
      if (!subject.equals(Key.subjectOf(sealed))) {
        return new Opened.Unavailable("the value was not sealed for " + subject);
      }
      if (key == null) {
        return new Opened.Erased();
      }
      byte[] text = key.open(subject, attribute, sealed.toArray());
      return text != null
          ? new Opened.Clear(new String(text, UTF_8))
          : new Opened.Unavailable("the value is damaged, or of another attribute or key");
    }
  }

  private final Function<Set<UUID>, Fetched> source;
  private final LongSupplier clockNs;
  private final Cache<UUID, Held> cache =
      Caffeine.newBuilder()
          .maximumSize(MOST_SUBJECTS)
          .expireAfterWrite(LIFE)
          .scheduler(Scheduler.systemScheduler())
          .build();

  KeyCache(Function<Set<UUID>, Fetched> source, LongSupplier clockNs) {
    this.source = source;
    this.clockNs = clockNs;
  }

  @Nullable Held get(UUID subject) {
    return unlessOld(cache.getIfPresent(subject));
  }

  @Nullable Held unlessOld(@Nullable Held held) {
    return held == null || held.forgotten || clockNs.getAsLong() - held.trueAtNs >= LIFE.toNanos()
        ? null
        : held;
  }

  /** A key's life counts from the oldest news of it, however long it took to come. */
  Map<UUID, Held> fetch(Set<UUID> subjects) {
    long askedNs = clockNs.getAsLong();
    Fetched found = source.apply(subjects);
    long trueAtNs = askedNs - found.age.toNanos();
    Map<UUID, Held> fetched = new HashMap<>();
    found.live.forEach((subject, key) -> fetched.put(subject, new Held(subject, key, trueAtNs)));
    found.erased.forEach(subject -> fetched.put(subject, new Held(subject, null, trueAtNs)));
    cache.putAll(fetched);
    return fetched;
  }

  void forget(UUID subject) {
    Held held = cache.asMap().remove(subject);
    if (held != null) {
      held.forgotten = true;
    }
  }
}
