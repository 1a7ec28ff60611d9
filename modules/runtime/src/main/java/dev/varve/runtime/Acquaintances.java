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
  private final AtomicReference<@Nullable UUID> origin = new AtomicReference<>();
  private final Map<String, Boolean> strangers = new ConcurrentHashMap<>();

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

  /** Tells whether a node's last greeting was of another database. */
  public boolean isStranger(String node) {
    return strangers.getOrDefault(node, false);
  }

  public void note(String node, boolean isStranger) {
    strangers.put(node, isStranger);
  }
}
