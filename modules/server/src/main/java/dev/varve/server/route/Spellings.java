package dev.varve.server.route;

import dev.varve.model.Instants;
import dev.varve.model.VarveException;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Pattern;

/** Gives one spelling to values that have several, so that a search of the read log finds all. */
public final class Spellings {
  private static final int MAX_LENGTH = 64;
  private static final Pattern DECIMAL = Pattern.compile("-?\\d+\\.\\d*0");
  private static final Pattern INSTANT = Pattern.compile("\\d{4}-\\d\\d-\\d\\d[Tt ]\\d\\d:.*");
  private static final Pattern UUID = Pattern.compile("\\p{XDigit}{8}-[\\p{XDigit}-]{27}");

  private Spellings() {}

  /** Returns any text but a decimal, an instant or a UUID as it is. */
  public static String usual(String text) {
    // Every text of a reply comes here, so a glance at each spares most of them the patterns.
    if (text.length() > MAX_LENGTH) {
      return text;
    }
    if (text.endsWith("0") && text.indexOf('.') > 0 && DECIMAL.matcher(text).matches()) {
      return new BigDecimal(text).stripTrailingZeros().toPlainString();
    }
    if (text.startsWith("-", 8) && UUID.matcher(text).matches()) {
      return text.toLowerCase(Locale.ROOT);
    }
    try {
      return text.startsWith(":", 13) && INSTANT.matcher(text).matches()
          ? Instants.format(Instants.parse(text))
          : text;
    } catch (VarveException _) {
      return text;
    }
  }
}
