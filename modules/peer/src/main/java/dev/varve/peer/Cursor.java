package dev.varve.peer;

import dev.varve.model.Coercion;
import dev.varve.model.VarveException;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where a paged answer goes on: its basis, a dash and a place, and then "@" and the identity of the
 * database if that is a restored one.
 *
 * @param place matched against the form that this kind of answer gives it
 */
record Cursor(long t, Matcher place, @Nullable UUID database) {
  private static final Pattern FORM =
      Pattern.compile(
          "(\\d{1,18})-([\\d-]+)(?:@(\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}))?");

  static Cursor parse(String text, Pattern placeForm, String answer) {
    Matcher whole = FORM.matcher(text);
    Matcher place = placeForm.matcher(whole.matches() ? whole.group(2) : "");
    if (!place.matches()) {
      throw VarveException.invalid(Coercion.describe(text) + " is not a cursor of " + answer);
    }
    return new Cursor(
        Long.parseLong(whole.group(1)),
        place,
        whole.group(3) == null ? null : UUID.fromString(whole.group(3)));
  }
}
