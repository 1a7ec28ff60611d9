package dev.varve.oracle.load;

import java.util.List;
import java.util.Map;

/**
 * A party or an adjuster.
 *
 * @param kind the namespace of its attributes
 */
public record Person(String kind, String key, String name) {
  public List<Object> lookupRef() {
    return List.of(kind + "/key", key);
  }

  /** Returns what a whole-claim read shows. */
  Map<String, Object> shown() {
    return Map.of(kind.equals("party") ? "party/name" : "adjuster/name", name);
  }
}
