package dev.varve.model;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The versions of the time zone database that Varve holds, and which of them a basis uses.
 *
 * <p>A release may add a version to the end of the list, and never changes another. A database
 * records that it has adopted the second, say, by the idents {@code :db.timeZones/v1} and {@code
 * :db.timeZones/v2}. They are numbered so that a node can notice one that it does not hold.
 */
public final class TimeZoneVersions {
  /** The folder of resources that has the list, and a folder of rules for each version. */
  public static final String RESOURCES = "dev/varve/time-zones/";

  /** The versions, oldest first. */
  public static final List<String> ALL = read();

  private static final List<Keyword> IDENTS =
      IntStream.rangeClosed(1, ALL.size() + 1)
          .mapToObj(number -> new Keyword("db.timeZones/v" + number))
          .toList();

  private TimeZoneVersions() {}

  /** Returns the version that a schema's basis uses: the first, until another is adopted. */
  public static String of(Schema schema) {
    int index = 0;
    while (index < ALL.size() && schema.entity(IDENTS.get(index + 1)) != Ids.NONE) {
      index++;
    }
    if (index == ALL.size()) {
      throw VarveException.invalid(
          "the database has adopted time-zone rules from a later release: upgrade this peer");
    }
    return ALL.get(index);
  }

  /** Returns the entities that record a version. */
  public static List<Map<String, Object>> adoption(@Nullable Object version) {
    if (version == null || !ALL.contains(version)) {
      throw VarveException.invalid(
          Coercion.describe(version) + " is not among this release's time-zone rules: " + ALL);
    }
    return IntStream.rangeClosed(0, ALL.indexOf(version))
        .mapToObj(i -> Map.<String, Object>of("db/ident", IDENTS.get(i), "db/doc", ALL.get(i)))
        .toList();
  }

  /** Tells whether an ident is one of those that {@link #adoption} gives. */
  public static boolean records(Keyword ident) {
    return IDENTS.subList(0, ALL.size()).contains(ident);
  }

  private static List<String> read() {
    try (InputStream list =
        TimeZoneVersions.class.getResourceAsStream("/" + RESOURCES + "versions.txt")) {
      return new String(Objects.requireNonNull(list).readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
