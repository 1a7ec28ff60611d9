package dev.varve.api;

import dev.varve.model.Ids;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which changes to list.
 *
 * @param entity an id, an ident, or a lookup ref, which names its value's holder or else its last
 * @param attribute the only attribute wanted, or null for all
 * @param components whether to include the entity's components, each while it belonged, with what
 *     it brought when it came and took away when it left
 * @param fromT the first transaction wanted
 * @param limit the most rows in a page
 * @param cursor the {@link Page#next} of the page before, or null
 */
public record HistoryRequest(
    Object entity,
    @Nullable Object attribute,
    boolean components,
    long fromT,
    int limit,
    @Nullable String cursor) {
  /**
   * Changes, oldest first.
   *
   * @param t the basis, which a cursor keeps
   * @param next the cursor of the next page, or null on the last
   * @param otherHolders if the entity was given as a lookup ref, the ids of all others that have
   *     had its value up to t. Their changes are not among these
   */
  public record Page(
      long t, List<Change> changes, @Nullable String next, List<Long> otherHolders) {}

  public HistoryRequest {
    fromT = Ids.number(fromT);
  }

  /** Asks for every change to the entity itself. */
  public static HistoryRequest of(Object entity) {
    return new HistoryRequest(entity, null, false, 0, Integer.MAX_VALUE, null);
  }

  public HistoryRequest only(Object onlyAttribute) {
    return new HistoryRequest(entity, onlyAttribute, components, fromT, limit, cursor);
  }

  public HistoryRequest withComponents() {
    return new HistoryRequest(entity, attribute, true, fromT, limit, cursor);
  }

  public HistoryRequest from(long t) {
    return new HistoryRequest(entity, attribute, components, t, limit, cursor);
  }

  public HistoryRequest page(int rows, @Nullable String after) {
    return new HistoryRequest(entity, attribute, components, fromT, rows, after);
  }
}
