package dev.varve.cli.imports.csv;

import dev.varve.model.Coercion;
import dev.varve.model.Instants;
import dev.varve.model.Keyword;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import dev.varve.query.value.Zone;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the cells of one file as values, and refuses any that could mean two things. */
final class Cells {
  static final String AS_IT_STANDS =
      "If the texts are meant as they stand, give the mapping \"null\": \"\"";

  static final String HAS_LOST_DIGITS =
      "is a number whose last digits a spreadsheet or a program has dropped. Export it from its source again, and keep this column as text";

  /** Spreadsheets translate these, so they are known by their form. */
  private static final Pattern SHEET_ERROR =
      Pattern.compile(
          "#(?:[¡¿]?\\p{Lu}[\\p{Lu}\\d/_.]++[!?]|\\p{Lu}/\\p{Lu}|NV|GETTING_DATA)|(?:Err|Fehler):5\\d\\d");

  private static final Set<String> NULLS = Set.of("NULL", "null", "\\N");
  private static final Pattern ROUNDED =
      Pattern.compile("\\s*-?\\d(?:(?:[.,]\\d+)?[Ee]\\+\\d{2,3}|[.,]\\d+[Ee][1-9]\\d)\\s*");
  private static final Pattern THOUSANDS = Pattern.compile("\\s*[+-]?[1-9]\\d{0,2}\\.\\d{3}\\s*");
  private static final Pattern WHOLE = Pattern.compile("[+-]?\\d+");
  private static final Pattern DECIMAL = Pattern.compile("[+-]?(?:\\d+(?:[.,]\\d+)?|[.,]\\d+)");
  private static final Pattern FLOATING = Pattern.compile(DECIMAL + "(?:[eE][+-]?\\d+)?");
  private static final Pattern HEX = Pattern.compile("\\\\x(?:\\p{XDigit}{2})*+");
  private static final Pattern ISO_DAY = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");
  private static final Pattern WALL_CLOCK =
      Pattern.compile(ISO_DAY + "[T ]\\d\\d:\\d\\d(?::\\d\\d(?:[.,]\\d+)?)?");
  private static final Pattern SHORT_HOUR = Pattern.compile("(?<=^.{10}[T ])(?=\\d:)");

  /** Whether the mapping says that every text is meant as it stands. */
  final boolean isLiteral;

  /** Whether its null is a spreadsheet's error. A spreadsheet has no empty texts. */
  final boolean isOfSheet;

  /** Whether a column's other cells must tell what the point of 12.500 is. */
  final boolean asksColumn;

  /** Spreadsheets choose another separator than the comma where a point separates thousands. */
  private final boolean doubtsPoints;

  private final @Nullable String noValue;
  private final boolean hasDecimalComma;
  private final @Nullable DateTimeFormatter dates;
  private final @Nullable Zone zone;

  Cells(Mapping mapping, String separator) {
    String decimal = mapping.oneOf("decimal", ".", ",");
    noValue = mapping.text("null");
    isLiteral = "".equals(noValue);
    isOfSheet = noValue != null && SHEET_ERROR.matcher(noValue).matches();
    asksColumn = decimal == null && separator.equals(",");
    doubtsPoints = decimal == null && !asksColumn;
    hasDecimalComma = ",".equals(decimal);
    dates =
        mapping.parsed(
            "dates", Cells::dates, "a pattern of a day with a four-digit year, such as d/M/yyyy");
    zone = mapping.parsed("zone", Zone.UTC::named, "a time zone, such as Europe/Berlin or UTC");
  }

  /** Returns null for no value. Each value has one form, which EDN carries unchanged. */
  @Nullable Object value(ValueType type, @Nullable String cell) {
    if (cell == null || (cell.isEmpty() && noValue == null)) {
      return null;
    }
    // A database quotes the text that would otherwise be taken for its null.
    if (type == ValueType.STRING && (isLiteral || (cell.equals(noValue) && !isOfSheet))) {
      return cell;
    }
    String text = cell.strip();
    requireNoMarker(text);
    if (type == ValueType.STRING || text.isEmpty()) {
      return type == ValueType.STRING ? cell : null;
    }
    return switch (type) {
      case LONG, BIGINT -> Coercion.to(type, whole(text));
      case BIGDEC -> Coercion.to(type, number(text, DECIMAL));
      case DOUBLE, FLOAT -> floating(type, text);
      case BOOLEAN -> truth(text);
      case INSTANT -> instant(text);
      case DATE -> Coercion.to(type, withIsoDay(text)).toString();
      case BYTES -> base64(text);
      case REF -> ident(text);
      case KEYWORD -> Keyword.of(text);
      case STRING, SYMBOL, UUID, URI, TUPLE -> Coercion.to(type, text).toString();
    };
  }

  /** Refuses a text that would make different rows one entity. */
  void requireName(Column column, @Nullable String cell) {
    if (cell == null) {
      return;
    }
    if (cell.isBlank() && column.isIdentity()) {
      throw refusal(
          cell, "is blank, so all such rows would be one entity. Export it as no value instead");
    }
    // A short one can be meant as it stands, but Doubts refuses a second.
    if (column.type() != ValueType.DOUBLE
        && column.type() != ValueType.FLOAT
        && isRounded(cell)
        && !(isLiteral && cell.length() <= "-4.12E+16".length())) {
      throw refusal(cell, HAS_LOST_DIGITS);
    }
  }

  static boolean isRounded(String cell) {
    return (cell.indexOf('E') > 0 || cell.indexOf('e') > 0) && ROUNDED.matcher(cell).matches();
  }

  static boolean mayHaveThousands(String cell) {
    return cell.indexOf('.') > 0 && THOUSANDS.matcher(cell).matches();
  }

  private void requireNoMarker(String text) {
    if (text.isEmpty() || text.length() > 24 || "#\\NnEF".indexOf(text.charAt(0)) < 0) {
      return;
    }
    if (NULLS.contains(text) || SHEET_ERROR.matcher(text).matches()) {
      throw refusal(
          text,
          (noValue == null
                  ? "may stand for no value. If it does, give it as the mapping's \"null\""
                  : "may stand for no value, and is not the mapping's \"null\", bare. Mend or empty the cell")
              + (isLiteral ? "" : ". " + AS_IT_STANDS));
    }
  }

  private static String whole(String text) {
    if (!WHOLE.matcher(text).matches()) {
      throw refusal(text, "is not a whole number: write only digits, and any sign");
    }
    return text;
  }

  /** An exact type takes no exponent, since a spreadsheet writes one when it has dropped digits. */
  private String number(String text, Pattern form) {
    if (!form.matcher(text).matches() || text.contains(hasDecimalComma ? "." : ",")) {
      throw refusal(
          text,
          "is not a number such as 1234%s5, with no unit%s or thousands separator. The mapping's \"decimal\" chooses a point or a comma"
              .formatted(hasDecimalComma ? "," : ".", form.equals(DECIMAL) ? ", exponent" : ""));
    }
    if (doubtsPoints && mayHaveThousands(text)) {
      throw refusal(
          text, "may have a thousands separator. If not, give the mapping \"decimal\": \".\"");
    }
    return text.replace(',', '.');
  }

  private Double floating(ValueType type, String text) {
    Double number = Double.valueOf(number(text, FLOATING));
    Coercion.to(type, number);
    return number;
  }

  private static Boolean truth(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "t", "yes", "1" -> true;
      case "false", "f", "no", "0" -> false;
      default -> throw refusal(text, "is not a boolean: write true or false");
    };
  }

  private static String base64(String text) {
    if (HEX.matcher(text).matches()) {
      return Base64.getEncoder().encodeToString(HexFormat.of().parseHex(text, 2, text.length()));
    }
    Coercion.to(ValueType.BYTES, text);
    return text;
  }

  /** A number in a ref's column is another system's key far more often than an entity's id. */
  private static Keyword ident(String text) {
    if (WHOLE.matcher(text).matches()) {
      throw refusal(
          text, "is no ident. Say which attribute has it, as in \"claim/claimant by party/id\"");
    }
    return Keyword.of(text);
  }

  private Instant instant(String given) {
    String text = withIsoDay(given);
    if (text.length() > 12 && text.charAt(12) == ':') {
      text = SHORT_HOUR.matcher(text).replaceFirst("0");
    }
    if (!WALL_CLOCK.matcher(text).matches()) {
      return (Instant) Coercion.to(ValueType.INSTANT, text);
    }
    if (zone == null) {
      throw refusal(given, "has no offset, so give the mapping a \"zone\", such as \"UTC\"");
    }
    LocalDateTime time = LocalDateTime.ofInstant(Instants.parse(text + "Z"), ZoneOffset.UTC);
    List<Instant> instants = zone.instants(time);
    if (instants.size() != 1) {
      throw refusal(
          given,
          "%s in %s, as the clocks changed: give it an offset"
              .formatted(instants.isEmpty() ? "never came" : "came twice", zone));
    }
    return (Instant) Coercion.to(ValueType.INSTANT, instants.getFirst());
  }

  /** Rewrites the day with which a text starts. */
  private String withIsoDay(String text) {
    if (ISO_DAY.matcher(text).lookingAt()) {
      return text;
    }
    if (dates == null) {
      throw refusal(
          text,
          "does not have a date such as 2024-03-01. For another form, give the mapping \"dates\", such as \"d/M/yyyy\" or \"M/d/yyyy\"");
    }
    try {
      ParsePosition end = new ParsePosition(0);
      LocalDate day = LocalDate.from(dates.parse(text, end));
      if (day.getYear() < 1000) {
        throw refusal(text, "has no four-digit year");
      }
      return day + text.substring(end.getIndex());
    } catch (DateTimeException e) {
      throw refusal(text, "does not have a real day in the form of the mapping's \"dates\"");
    }
  }

  private static DateTimeFormatter dates(String pattern) {
    DateTimeFormatter form =
        new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .appendPattern(pattern)
            .parseDefaulting(ChronoField.ERA, 1)
            .toFormatter(Locale.ENGLISH)
            .withResolverStyle(ResolverStyle.STRICT);
    LocalDate day = LocalDate.of(1901, 11, 12);
    String written = form.format(day);
    if (!LocalDate.parse(written, form).equals(day)
        || (ISO_DAY.matcher(written).lookingAt() && !written.equals(day.toString()))) {
      throw new IllegalArgumentException("it loses the century, or could be taken for ISO's");
    }
    return form;
  }

  private static VarveException refusal(String text, String why) {
    return VarveException.invalid(Coercion.describe(text) + " " + why);
  }
}
