package dev.varve.api;

import dev.varve.model.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Maps results to an application's records. Thread-safe.
 *
 * <p>A pulled entity is read by name: the component {@code lossDate} of the record {@code Claim} is
 * the attribute {@code claim/loss-date}, or else {@code claim/lossDate}, and a {@code long id} is
 * the entity's id. {@link Ident} gives other names. A row of a query, or a tuple, is read by
 * position, unless {@code :keys} names its columns.
 *
 * <p>A component may have the class of its attribute's values, or be another record, or a {@code
 * List}, {@code Set} or {@code Optional} of those. Besides, a long may be read as an {@code int},
 * bytes as a {@code byte[]}, and a keyword or a ref to an ident as a {@code String} or an enum:
 * {@code status/in-review} is {@code IN_REVIEW}. A missing value gives null, or an empty collection
 * or {@code Optional}. A value that does not fit, or none for a primitive, is an invalid error that
 * names the component.
 */
public final class Records {
  private Records() {}

  /**
   * Returns the pull pattern, as EDN, that reads all of a record. The schema says which attributes
   * are refs.
   */
  public static String pattern(Class<? extends Record> type, Schema schema) {
    return pattern(type, schema, schema);
  }

  /** As above, for a past schema. The newest spells the attributes that were created since. */
  public static String pattern(Class<? extends Record> type, Schema schema, Schema newest) {
    return RecordShape.of(type).pattern(schema, newest);
  }

  /** Reads a pulled entity, or a row of a query, as a record. */
  public static <R extends Record> R read(Class<R> type, @Nullable Object result) {
    return type.cast(RecordShape.of(type).read(result, PulledNames.UNKNOWN));
  }

  /**
   * As above, for a result whose pattern was not the record's. A wildcard gives each attribute the
   * name that it had at the basis, and the newest schema knows all its others.
   */
  public static <R extends Record> R read(
      Class<R> type, @Nullable Object result, Schema schema, Schema newest) {
    return type.cast(RecordShape.of(type).read(result, new PulledNames(schema, newest)));
  }
}
