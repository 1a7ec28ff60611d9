package dev.varve.query;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import org.jspecify.annotations.Nullable;

/**
 * Gives the default of one {@code get-else} the type of the attribute that it reads, which may
 * differ from row to row. For one thread.
 */
final class Defaults {
  private @Nullable Object lastName;
  private @Nullable Given lastGiven;
  private @Nullable Object lastValue;

  /** Takes the attribute and the default as they are in a row. */
  @SuppressWarnings("ReferenceEquality")
  @Nullable Object of(Db db, @Nullable Object name, @Nullable Object held) {
    if (!(held instanceof Given given) || Given.plain(held) == null || name == null) {
      return held;
    }
    if (given != lastGiven || !name.equals(lastName)) {
      Attribute attribute = Probe.attribute(db, name);
      // A name that has been found need not be looked up again.
      Object typed =
          attribute == null
              ? null
              : attribute.isRef() && given.isNameOfEntity()
                  ? given.value()
                  : Probe.valueIfItFits(db, attribute, given);
      lastValue = typed == null ? Given.passedOn(given) : typed;
      lastGiven = given;
      lastName = name;
    }
    return lastValue;
  }
}
