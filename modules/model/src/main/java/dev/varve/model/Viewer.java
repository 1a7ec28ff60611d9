package dev.varve.model;

import java.util.List;

/**
 * Somebody for whom a peer reads and writes, and to whom the database's policy applies.
 *
 * @param admin whether they see and change all but what is withheld, whatever the rules say
 */
public record Viewer(String name, List<String> groups, boolean admin) {
  public Viewer {
    groups = List.copyOf(groups);
  }

  /** Makes one who is not an admin. */
  public static Viewer of(String name, String... groups) {
    return new Viewer(name, List.of(groups), false);
  }
}
