package dev.varve.model;

import java.util.Map;

/** A map that a pull made. */
public interface PulledEntity {
  /** Returns the name of the attribute under a key, which {@code :as} may have hidden. */
  Keyword nameOf(Keyword key);

  /** Tells whether its pattern names a key, whether or not this entity has a value for it. */
  boolean selects(Keyword key);

  /** Tells whether its pattern has the wildcard. */
  boolean selectsAll();

  /** Tells whether it is only the id of an entity that the pull reached and did not read. */
  boolean isUnread();

  /** As {@link #nameOf(Keyword)}, for a map that may have another origin. */
  static Keyword nameOf(Map<?, ?> map, Keyword key) {
    return map instanceof PulledEntity pulled ? pulled.nameOf(key) : key;
  }
}
