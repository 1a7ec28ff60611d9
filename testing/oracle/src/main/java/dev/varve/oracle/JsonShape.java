package dev.varve.oracle;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes Java values as the HTTP interface does. */
public final class JsonShape {
  private static final DateTimeFormatter MILLIS = format("SSS");
  private static final DateTimeFormatter MICROS = format("SSSSSS");

  private JsonShape() {}

  /**
   * Converts a tree to maps, lists, strings, numbers and booleans. A value of any other class
   * becomes its text, without the colon of a keyword.
   */
  public static Object of(Object value) {
    return switch (value) {
      case Map<?, ?> map -> {
        Map<Object, @Nullable Object> shaped = new LinkedHashMap<>();
        map.forEach((key, entry) -> shaped.put(of(key), entry == null ? null : of(entry)));
        yield shaped;
      }
      case Collection<?> items -> {
        List<@Nullable Object> shaped = new ArrayList<>(items.size());
        items.forEach(item -> shaped.add(item == null ? null : of(item)));
        yield shaped;
      }
      case String _, Boolean _, Long _, Double _, Float _ -> value;
      case Integer number -> number.longValue();
      case Instant instant ->
          (instant.get(ChronoField.MICRO_OF_SECOND) % 1000 == 0 ? MILLIS : MICROS).format(instant);
      default -> {
        String text = value.toString();
        yield text.startsWith(":") ? text.substring(1) : text;
      }
    };
  }

  private static DateTimeFormatter format(String fraction) {
    return DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss." + fraction + "'Z'", Locale.ROOT)
        .withZone(ZoneOffset.UTC);
  }
}
