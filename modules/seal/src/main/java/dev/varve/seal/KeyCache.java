package dev.varve.seal;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import dev.varve.model.Bytes;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The keys that this process has fetched lately. That one is missing is never kept. */
final class KeyCache {
  static final Duration LIFE = Duration.ofMinutes(5);
  private static final int MOST_SUBJECTS = 20_000;

  /** Decrypting a name costs a good part of a cached claim, so each key keeps a few results. */
  private static final int OPENED_BYTES_PER_SUBJECT = 1_024;

  /** A subject's row, and the values that were opened with it, which leave when it does. */
  static final class Held {
    private record Value(int attribute, Bytes sealed) {}

    private final KeyStore.Entry entry;
    private final long askedNs;
    private final Map<Value, Opened> opened = new ConcurrentHashMap<>();
    private final AtomicInteger room = new AtomicInteger(OPENED_BYTES_PER_SUBJECT);

    private Held(KeyStore.Entry entry, long askedNs) {
      this.entry = entry;
      this.askedNs = askedNs;
    }

    Opened open(int attribute, Bytes sealed) {
      Value value = new Value(attribute, sealed);
      Opened result = opened.get(value);
      if (result == null) {
        result = decrypt(attribute, sealed);
        if (sealed.length() <= room.get() && room.addAndGet(-sealed.length()) >= 0) {
          opened.put(value, result);
        }
      }
      return result;
    }

    private Opened decrypt(int attribute, Bytes sealed) {
      UUID subject = entry.subject();
      if (!subject.equals(Envelope.subject(sealed))) {
        return new Opened.Unavailable("the value was not sealed for " + subject);
      } else if (entry.erased()) {
        return new Opened.Erased();
      } else if (entry.key() == null) {
        return new Opened.Unavailable(
            "the key of " + subject + " is lost, or under another master key");
      }
      String text = Envelope.open(entry.key(), subject, attribute, sealed);
      return text != null
          ? new Opened.Clear(text)
          : new Opened.Unavailable("the value is damaged, or of another attribute or key");
    }
  }

  private final KeyStore store;
  private final LongSupplier clockNs;
  private final Cache<UUID, Held> held =
      Caffeine.newBuilder()
          .maximumSize(MOST_SUBJECTS)
          .expireAfterWrite(LIFE)
          .scheduler(Scheduler.systemScheduler())
          .build();

  /** How often a subject was forgotten. A fetch that began before that may bring its old row. */
  private long forgettings;

  KeyCache(KeyStore store, LongSupplier clockNs) {
    this.store = store;
    this.clockNs = clockNs;
  }

  /** A key's life counts from when it was asked for, however long it took to come. */
  @Nullable Held get(UUID subject) {
    Held found = held.getIfPresent(subject);
    return found != null && clockNs.getAsLong() - found.askedNs < LIFE.toNanos() ? found : null;
  }

  Map<UUID, Held> fetch(List<UUID> subjects) {
    long askedNs = clockNs.getAsLong();
    long before = forgettings();
    Map<UUID, Held> fetched = new HashMap<>();
    store.fetch(subjects).forEach(entry -> fetched.put(entry.subject(), new Held(entry, askedNs)));
    synchronized (this) {
      if (forgettings == before) {
        held.putAll(fetched);
      }
    }
    return fetched;
  }

  synchronized void forget(UUID subject) {
    forgettings++;
    held.invalidate(subject);
  }

  private synchronized long forgettings() {
    return forgettings;
  }
}
