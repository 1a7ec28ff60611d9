package dev.varve.server.route;

import dev.varve.api.Fact;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.PulledEntity;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.math.BigInteger;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What in a reply could identify a record, for the log of reads. That goes by each value's type
 * alone, since any attribute may hold a claim's number. It keeps only hashes, and an entity id
 * stands for its whole family. For one thread at a time.
 */
public final class Found {
  private static final int MOST = 2000;
  private static final int LONGEST_TEXT = 128;
  private static final Keyword ID = new Keyword("db/id");

  // A whole number of 7 to 17 digits may be an entity id.
  private static final long LEAST_ID = 1_000_000;
  private static final long PAST_IDS = 100_000_000_000_000_000L;

  private final CRC32C crc = new CRC32C();
  private final IntObjectMap<Boolean> seen = new IntObjectHashMap<>(64);
  private final StringBuilder hashes = new StringBuilder(256);
  private long lastFamily = -1;
  private boolean more;

  /** Returns the hashes, any of which shows that a reply had a value. */
  public static Set<String> hashesOf(Object value) {
    Found found = new Found();
    found.addText(value instanceof Keyword keyword ? keyword.text() : value.toString());
    return found.seen.isEmpty() ? Set.of() : Set.of(found.hashes().strip().split(" ", -1));
  }

  /** Returns each hash once, with a space after it. */
  public String hashes() {
    return hashes.toString();
  }

  /** Tells whether the reply may have had anything. */
  public boolean hasMore() {
    return more;
  }

  /** Notes that the reply goes on past what has been added. */
  public void addMore() {
    more = true;
    hashes.setLength(0);
  }

  /** Takes a pull, a fact, or an item of a query's answer. */
  public void add(@Nullable Object data) {
    if (more) {
      return;
    }
    switch (data) {
      case String text -> addText(text);
      case Long number -> {
        addHash(number.toString());
        if (number >= LEAST_ID && number < PAST_IDS) {
          addEntity(number);
        }
      }
      case Keyword keyword -> addText(keyword.text());
      case Map<?, ?> map when map instanceof PulledEntity -> map.forEach(this::addPulled);
      case Map<?, ?> map ->
          map.forEach((key, value) -> {
            add(key);
            add(value);
          });
      case Collection<?> items -> items.forEach(this::add);
      case Fact fact -> {
        addEntity(fact.e());
        add(fact.v());
      }
      case BigInteger _, UUID _, URI _ -> addText(data.toString());
      case null, default -> {}
    }
  }

  private void addPulled(Object key, @Nullable Object value) {
    if (value instanceof Long id && ID.equals(key)) {
      addEntity(id);
    } else {
      add(value);
    }
  }

  /** Takes the message of an error, which may quote a value. */
  public void addMessage(String message) {
    for (String between : new String[] {"\"", "[\\s,;:\"()\\[\\]{}]+"}) {
      for (String part : message.split(between, -1)) {
        addText(part);
      }
    }
  }

  private void addText(String text) {
    if (text.length() <= LONGEST_TEXT) {
      addHash(Spellings.usual(text));
    }
    if (text.length() > 6
        && text.length() < 18
        && Character.isDigit(text.charAt(0))
        && text.chars().allMatch(Character::isDigit)) {
      addEntity(Long.parseLong(text));
    }
  }

  private void addEntity(long id) {
    if (!Ids.isOrdinary(id)) {
      addHash(Long.toString(id));
    } else if (Ids.family(id) != lastFamily) {
      lastFamily = Ids.family(id);
      addHash("\0" + lastFamily);
    }
  }

  private void addHash(String text) {
    if (seen.size() >= MOST) {
      addMore();
    } else if (!more) {
      crc.reset();
      crc.update(text.getBytes(StandardCharsets.UTF_8));
      if (seen.put((int) crc.getValue(), Boolean.TRUE) == null) {
        append(crc.getValue());
        hashes.append(' ');
      }
    }
  }

  /** Writes as {@code Long.toString} does, which is slow since its radix is not a constant. */
  private void append(long hash) {
    if (hash >= Character.MAX_RADIX) {
      append(hash / Character.MAX_RADIX);
    }
    hashes.append(Character.forDigit((int) (hash % Character.MAX_RADIX), Character.MAX_RADIX));
  }
}
