package dev.varve.db.pull;

import dev.varve.model.ErrorCode;
import dev.varve.model.Keyword;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import org.jspecify.annotations.Nullable;

/**
 * A place in a pull pattern, which is spelled out only for an error. The places of one pattern
 * count its size together while one thread parses it.
 */
final class Place {
  private static final int MAX_PARTS = 1 << 16;
  private static final int MAX_CHARACTERS = 1 << 20;

  private static final class Size {
    int parts;
    long characters;
  }

  private final @Nullable Place above;
  private final Object step;
  private final Size size;

  private Place(@Nullable Place above, Object step, Size size) {
    this.above = above;
    this.step = step;
    this.size = size;
    if (++size.parts > MAX_PARTS) {
      throw tooLarge();
    }
  }

  static Place start() {
    return new Place(null, "pattern", new Size());
  }

  /** Takes an index, or the name of a ref that is followed. */
  Place inside(Object indexOrName) {
    return new Place(this, indexOrName, size);
  }

  /** Parses a part of the pattern that is written as text. */
  @Nullable Object read(String edn) {
    size.characters += edn.length();
    if (size.characters > MAX_CHARACTERS) {
      throw tooLarge();
    }
    return Edn.parse(edn);
  }

  @Override
  public String toString() {
    return above == null
        ? step.toString()
        : above + (step instanceof Keyword name ? "." + name.text() : "[" + step + "]");
  }

  private static VarveException tooLarge() {
    return new VarveException(
        ErrorCode.TOO_LARGE,
        "a pattern has at most "
            + MAX_PARTS
            + " parts and "
            + MAX_CHARACTERS
            + " characters of text");
  }
}
