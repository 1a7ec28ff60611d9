package dev.varve.peer;

import dev.varve.db.Db;
import dev.varve.db.Snapshot;
import dev.varve.model.Coercion;
import dev.varve.model.VarveException;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where a paged answer goes on: its basis, a dash and a place, then "-unsaved" if that basis is a
 * speculation, and then "@" and the identity of the database if that is a restored one.
 *
 * @param place matched against the form that this kind of answer gives it
 */
record Cursor(long t, Matcher place, boolean unsaved, @Nullable UUID database) {
  private static final Pattern FORM =
      Pattern.compile(
          "(\\d{1,18})-([\\d-]+)(-unsaved)?(?:@(\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}))?");

  /** Writes a cursor, all but the identity. */
  static String bare(Db basis, String place) {
    return basis.t() + "-" + place + (isUnsaved(basis) ? "-unsaved" : "");
  }

  /** A speculation's number is also that of some real transaction, which has other facts. */
  void checkIsOf(Db basis) {
    if (unsaved != isUnsaved(basis)) {
      throw VarveException.invalid(
          unsaved
              ? "this cursor is of a transaction that was not saved: give it to that same value"
              : "this cursor is of a saved transaction, and that number is a speculation here");
    }
  }

  private static boolean isUnsaved(Db basis) {
    return basis instanceof Snapshot snapshot && !snapshot.isSaved();
  }

  static Cursor parse(String text, Pattern placeForm, String answer) {
    Matcher whole = FORM.matcher(text);
    Matcher place = placeForm.matcher(whole.matches() ? whole.group(2) : "");
    if (!place.matches()) {
      throw VarveException.invalid(Coercion.describe(text) + " is not a cursor of " + answer);
    }
    return new Cursor(
        Long.parseLong(whole.group(1)),
        place,
        whole.group(3) != null,
        whole.group(4) == null ? null : UUID.fromString(whole.group(4)));
  }
}
