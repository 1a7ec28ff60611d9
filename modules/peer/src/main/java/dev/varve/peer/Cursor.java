package dev.varve.peer;

import dev.varve.db.Db;
import dev.varve.db.Snapshot;
import dev.varve.db.rights.FilteredDb;
import dev.varve.db.rights.Rights;
import dev.varve.model.BuiltIns;
import dev.varve.model.ByteWriter;
import dev.varve.model.Coercion;
import dev.varve.model.Frame;
import dev.varve.model.ValueCodec;
import dev.varve.model.VarveException;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Where a paged answer goes on: its basis, a dash and a place, then "-unsaved" and a checksum if
 * that basis is a speculation, and then "@" and the identity of the database if that is a restored
 * one.
 *
 * @param place matched against the form that this kind of answer gives it
 * @param speculation the part that names a speculation, or else empty
 */
record Cursor(long t, Matcher place, String speculation, @Nullable UUID database) {
  private static final Pattern FORM =
      Pattern.compile(
          "(\\d{1,18})-([\\d-]+)(-unsaved\\p{XDigit}{8}|)(?:@(\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}))?");

  /** Writes a cursor, all but the identity. */
  static String bare(Db basis, String place) {
    return basis.t() + "-" + place + speculationOf(basis);
  }

  static VarveException rowsMoved() {
    return VarveException.invalid(
        "the caller's rights have changed since the last page, and its rows have moved: start again without the cursor");
  }

  boolean unsaved() {
    return !speculation.isEmpty();
  }

  /** A speculation's number is also that of a real transaction, and of other speculations. */
  void checkIsOf(Db basis) {
    if (!speculation.equals(speculationOf(basis))) {
      throw VarveException.invalid(
          unsaved()
              ? "this cursor is of a transaction that was not saved: give it to that same value"
              : "this cursor is of a saved transaction, and that number is a speculation here");
    }
  }

  /** Leaves out when and where it was made, so that one which is made again takes the cursor. */
  private static String speculationOf(Db basis) {
    Rights rights = basis instanceof FilteredDb filtered ? filtered.rights() : null;
    Db whole = basis instanceof FilteredDb filtered ? filtered.whole() : basis;
    if (!(whole instanceof Snapshot snapshot) || snapshot.isSaved()) {
      return "";
    }
    CRC32C sum = new CRC32C();
    ByteWriter fact = new ByteWriter();
    for (Frame frame : snapshot.imaginedFrames()) {
      for (Frame.Cursor at = frame.cursor(); at.next(); ) {
        if (rights != null && !rights.shows(at)) {
          continue;
        }
        fact.truncate(0);
        fact.writeLong(at.e()).writeInt(at.a()).writeByte(at.added() ? 1 : 0);
        if (at.a() != BuiltIns.TX_INSTANT && at.a() != BuiltIns.TX_AUTHOR) {
          ValueCodec.write(fact, at.value());
        }
        sum.update(fact.buffer(), 0, fact.size());
      }
    }
    return "-unsaved%08x".formatted(sum.getValue());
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
        whole.group(3),
        whole.group(4) == null ? null : UUID.fromString(whole.group(4)));
  }
}
