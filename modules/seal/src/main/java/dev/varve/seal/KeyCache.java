package dev.varve.seal;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import dev.varve.model.Bytes;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The keys that this process has fetched lately. That one is missing is never kept. */
final class KeyCache {
  private static final Duration LIFE = Duration.ofMinutes(5);
  private static final int MOST_SUBJECTS = 10_000;

  // Decrypting is a good part of a cached claim's cost, so each key keeps a few short results.
  private static final int MOST_OPENED = 8;
  private static final int LONGEST_OPENED_BYTES = 300;

  private record Known(int attribute, Opened value) {}

  record Held(KeyStore.Entry entry, long askedNs, Map<Bytes, Known> opened) {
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
      if (!entry.subject().equals(Key.subjectOf(sealed))) {
        return new Opened.Unavailable("the value was not sealed for " + entry.subject());
      }
      Key key = entry.key();
      if (key == null) {
        String why = "the key is lost, or under another master key";
        return entry.erased() ? new Opened.Erased() : new Opened.Unavailable(why);
      }
      byte[] text = key.open(entry.subject(), attribute, sealed.toArray());
      return text != null
          ? new Opened.Clear(new String(text, UTF_8))
          : new Opened.Unavailable("the value is damaged, or of another attribute or key");
    }
  }

  private final Function<Set<UUID>, List<KeyStore.Entry>> source;
  private final LongSupplier clockNs;
  private final Cache<UUID, Held> cache =
      Caffeine.newBuilder()
          .maximumSize(MOST_SUBJECTS)
          .expireAfterWrite(LIFE)
          .scheduler(Scheduler.systemScheduler())
          .build();

  KeyCache(Function<Set<UUID>, List<KeyStore.Entry>> source, LongSupplier clockNs) {
    this.source = source;
    this.clockNs = clockNs;
  }

  /** A key's life counts from when it was asked for, however long it took to come. */
  @Nullable Held get(UUID subject) {
    Held found = cache.getIfPresent(subject);
    return found != null && clockNs.getAsLong() - found.askedNs < LIFE.toNanos() ? found : null;
  }

  Map<UUID, Held> fetch(Set<UUID> subjects) {
    long askedNs = clockNs.getAsLong();
    Map<UUID, Held> fetched = new HashMap<>();
    for (var entry : source.apply(subjects)) {
      fetched.put(entry.subject(), new Held(entry, askedNs, new ConcurrentHashMap<>()));
    }
    cache.putAll(fetched);
    return fetched;
  }

  void forget(UUID subject) {
    cache.invalidate(subject);
  }
}
