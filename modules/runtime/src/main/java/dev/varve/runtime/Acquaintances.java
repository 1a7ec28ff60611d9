package dev.varve.runtime;

import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Which database a host belongs to, and what the nodes that it has called said as they connected.
 * Thread-safe.
 *
 * <p>A cluster's nodes can be emptied and given another database. So a log member belongs to the
 * one in its journal, and a host with an {@link Era} to that of the first member that it meets.
 */
public final class Acquaintances {
  /** What a node's last greeting showed. */
  public enum Kind {
    ALIKE,
    /** It runs 0.5.0 or earlier, which knows nothing of former log groups. */
    EARLY_RELEASE,
    OTHER_DATABASE
  }

  private final AtomicReference<@Nullable UUID> origin = new AtomicReference<>();
  private final Map<String, Kind> called = new ConcurrentHashMap<>();

  private Acquaintances() {}

  public static Acquaintances of(Host host) {
    return host.shared(Acquaintances.class, Acquaintances::new);
  }

  /** Returns the identity with which this host's database was put into the cluster, if known. */
  public @Nullable UUID origin() {
    return origin.get();
  }

  /** Sets the {@link #origin}, unless there is one. */
  public void belongTo(UUID database) {
    origin.compareAndSet(null, database);
  }

  public Kind kindOf(String node) {
    return called.getOrDefault(node, Kind.ALIKE);
  }

  public void note(String node, Kind kind) {
    called.put(node, kind);
  }
}
