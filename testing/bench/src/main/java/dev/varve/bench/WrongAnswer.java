package dev.varve.bench;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The database broke a promise. */
final class WrongAnswer extends RuntimeException {
  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a dependency of its own.
  WrongAnswer(String format, @Nullable Object... arguments) {
    super(String.format(Locale.ROOT, format, arguments));
  }
}
