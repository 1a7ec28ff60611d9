package dev.varve.index.run;

import dev.varve.model.Datom;
import java.util.List;

/**
 * Asks for the holders of one value at t, less those that certainly fail some tests, with the
 * single values that the asker will read of them next.
 *
 * @param spared entities that no test rules out, because the asker knows of later changes to them
 */
public record Listing(Value of, long t, Wish wish, List<Long> spared) {
  /** One value of one attribute. */
  public record Value(int a, Object v) {}

  /**
   * What a query will do with a list. All but the tests is a guess, which decides no answer.
   *
   * @param tests the other values that a member must hold
   * @param shown the attributes that it will read of the first so many {@code rows}
   * @param sortedBy the attribute that says which are first, or {@link dev.varve.model.Scan#ANY}
   */
  public record Wish(
      List<Value> tests, List<Integer> shown, int rows, int sortedBy, boolean descending) {}

  /**
   * The datoms that make entities members.
   *
   * @param complete false if the list was not made, and has to be read in another way
   * @param sure of those that pass every test
   * @param doubtful of those that may
   * @param values some members' last datoms of some attributes, with a retraction for none
   */
  public record Found(
      boolean complete, List<Datom> sure, List<Datom> doubtful, List<Datom> values) {
    public static final Found NOTHING = new Found(false, List.of(), List.of(), List.of());
  }
}
