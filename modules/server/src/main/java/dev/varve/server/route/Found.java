package dev.varve.server.route;

import dev.varve.api.Database;
import dev.varve.api.Fact;
import dev.varve.model.Attribute;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.PulledEntity;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What in a reply could identify a record, for the log of reads. It keeps only hashes, and an
 * entity id stands for its whole family. For one thread at a time.
 */
public final class Found {
  private static final int MOST = 2000;
  private static final Keyword ID = new Keyword("db/id");

  private final Set<String> hashes = new HashSet<>();
  private boolean more;

  /** Returns the hashes, any of which shows that a reply had a value. */
  public static Set<String> hashesOf(Object value) {
    Found found = new Found();
    found.addValue(value);
    return found.hashes;
  }

  public Set<String> hashes() {
    return hashes;
  }

  /** Tells whether the reply may have had anything. */
  public boolean hasMore() {
    return more;
  }

  /** Notes that the reply goes on past what has been added. */
  public void addMore() {
    more = true;
    hashes.clear();
  }

  /** Takes a pull, or an item of a query's answer. */
  public void add(Database db, @Nullable Object data) {
    if (more) {
      return;
    }
    switch (data) {
      case null -> {}
      case Map<?, ?> entity ->
          entity.forEach((key, value) ->
              add(
                  db,
                  key instanceof Keyword name ? PulledEntity.nameOf(entity, name) : null,
                  value));
      case Collection<?> items -> items.forEach(item -> add(db, item));
      default -> addValue(data);
    }
  }

  public void add(Database db, Fact fact) {
    addEntity(fact.e());
    add(db, fact.a(), fact.v());
  }

  private void add(Database db, @Nullable Keyword name, @Nullable Object value) {
    if (ID.equals(name) && value instanceof Long id) {
      addEntity(id);
      return;
    }
    Attribute attribute = name == null ? null : db.schema().attribute(name);
    if (attribute == null || attribute.isUnique() || attribute.isRef()) {
      add(db, value);
    }
  }

  private void addValue(Object value) {
    String text =
        switch (value) {
          case Keyword keyword -> keyword.text();
          case BigDecimal number when number.scale() >= 0 && number.scale() < 64 ->
              number.toPlainString();
          default -> value.toString();
        };
    addText(Spellings.usual(text));
    if (text.length() > 6 && text.length() < 18 && text.chars().allMatch(Character::isDigit)) {
      addEntity(Long.parseLong(text));
    }
  }

  private void addEntity(long id) {
    addText(Ids.isOrdinary(id) ? "\0" + Ids.family(id) : Long.toString(id));
  }

  private void addText(String text) {
    if (hashes.size() >= MOST) {
      addMore();
    } else if (!more) {
      CRC32C crc = new CRC32C();
      crc.update(text.getBytes(StandardCharsets.UTF_8));
      hashes.add(Long.toString(crc.getValue(), Character.MAX_RADIX));
    }
  }
}
