package dev.varve.quorum.protocol;

import java.util.List;
import java.util.stream.Stream;

/**
 * What a member's disk is known to have held, and no longer gives back.
 *
 * @param parts names for what is affected: the log, the promises, a ref
 * @param reached where the log ended
 * @param committedT how much of it was known to be committed
 */
public record Damage(List<String> parts, Mark reached, long committedT) {
  public static final String LOG = "the log";
  public static final String PROMISES = "the promises";
  public static final String EVERYTHING = "its whole log";

  /** No loss, but a journal that is shown to nobody: see {@link Standing}. */
  public static final String FORMER = "the present group's log";

  public static final Damage NONE = new Damage(List.of(), Mark.ORIGIN, 0);

  /** That of a member that began on an empty disk, and has not voted since. */
  public static final Damage EMPTY = NONE.with(EVERYTHING);

  public boolean beganEmpty() {
    return parts.contains(EVERYTHING);
  }

  public boolean isFormer() {
    return parts.contains(FORMER);
  }

  /** Returns the damage that outlives a journal's content: votes that may have been forgotten. */
  public Damage forgottenVotes() {
    return new Damage(
        parts.stream().filter(List.of(PROMISES, EVERYTHING)::contains).toList(), Mark.ORIGIN, 0);
  }

  /** Returns the parts that bad bytes have cost a member whose log ends at a mark. */
  public List<String> spoilt(Mark mark) {
    return missing(mark).stream()
        .filter(part -> !part.equals(EVERYTHING) && !part.equals(FORMER))
        .toList();
  }

  public Damage with(String part) {
    return new Damage(
        Stream.concat(parts.stream(), Stream.of(part)).distinct().toList(), reached, committedT);
  }

  public Damage without(String part) {
    return new Damage(
        parts.stream().filter(kept -> !kept.equals(part)).toList(), reached, committedT);
  }

  /** Returns the parts that are still missing for a member whose log ends at a mark. */
  public List<String> missing(Mark mark) {
    return parts.stream().filter(part -> !part.equals(LOG) || reached.isAfter(mark)).toList();
  }
}
