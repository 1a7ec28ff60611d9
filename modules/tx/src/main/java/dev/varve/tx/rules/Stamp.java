package dev.varve.tx.rules;

import dev.varve.model.Instants;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.tx.Author;
import dev.varve.tx.Limits;
import dev.varve.tx.Place;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What the writer adds to a transaction: who sent it, and what decides its instant.
 *
 * @param after the position that the transaction follows
 * @param wallMicros the writer's clock
 */
public record Stamp(Author author, Position after, long wallMicros) {
  /** Where an import starts if its first transaction gives no instant: before any real date. */
  private static final long FIRST_MICROS = Instants.toMicros(Instant.parse("0001-01-01T00:00:00Z"));

  /** Stamps a transaction that is only tried out, so that its author may do anything. */
  public Stamp(String author, Position after, long wallMicros) {
    this(new Author(author, true), after, wallMicros);
  }

  String checkedAuthor() {
    Limits.check("the length of the author", author.name().length(), Limits.NAME_LENGTH);
    return author.name();
  }

  /** Takes whether the transaction {@link Plan#onlyChangesSchema}. */
  long instantMicros(Plan.@Nullable ExplicitInstant given, boolean onlyChangesSchema) {
    long earliest = after.settledMicros() + 1;
    if (given == null) {
      if (!after.live() && !onlyChangesSchema && hasHadDate()) {
        throw Place.DATA.invalid(
            "this database is importing dated transactions, so one that changes more than the"
                + " schema needs a date: give it a db/txInstant after "
                + Instants.format(Instants.ofMicros(after.settledMicros()))
                + ", or first run \"varve import --finish\"");
      }
      return Math.max(earliest, after.live() ? wallMicros : FIRST_MICROS);
    }
    if (after.live()) {
      throw refusal(given, "can be given only while a database is importing");
    }
    if (given.micros() < earliest) {
      throw refusal(
          given,
          "must be later than the instant before it, "
              + Instants.format(Instants.ofMicros(after.settledMicros())));
    }
    if (given.micros() > wallMicros) {
      throw refusal(given, "is in the future");
    }
    return given.micros();
  }

  /**
   * Until an import's first date, its instants count up from {@link #FIRST_MICROS}. So the position
   * alone tells, which a successor and a restored database have too.
   */
  private boolean hasHadDate() {
    return after.t() > 0 && after.settledMicros() != FIRST_MICROS + after.t() - 1;
  }

  private static VarveException refusal(Plan.ExplicitInstant given, String why) {
    return given
        .place()
        .invalid("db/txInstant " + Instants.format(Instants.ofMicros(given.micros())) + " " + why);
  }
}
