package dev.varve.server.route;

import dev.varve.api.Fact;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.PulledEntity;
import java.math.BigInteger;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.HashSet;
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

  private final Set<String> hashes = new HashSet<>();
  private boolean more;

  /** Returns the hashes, any of which shows that a reply had a value. */
  public static Set<String> hashesOf(Object value) {
    Found found = new Found();
    found.addText(value instanceof Keyword keyword ? keyword.text() : value.toString());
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

  /** Takes a pull, a fact, or an item of a query's answer. */
  public void add(@Nullable Object data) {
    if (more) {
      return;
    }
    switch (data) {
      case Fact fact -> {
        addEntity(fact.e());
        add(fact.v());
      }
      case Map<?, ?> map ->
          map.forEach((key, value) -> {
            if (!(map instanceof PulledEntity)) {
              add(key);
              add(value);
            } else if (ID.equals(key) && value instanceof Long id) {
              addEntity(id);
            } else {
              add(value);
            }
          });
      case Collection<?> items -> items.forEach(this::add);
      case Keyword keyword -> addText(keyword.text());
      case String _, Long _, BigInteger _, UUID _, URI _ -> addText(String.valueOf(data));
      case null, default -> {}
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
    if (text.length() > 6 && text.length() < 18 && text.chars().allMatch(Character::isDigit)) {
      addEntity(Long.parseLong(text));
    }
  }

  private void addEntity(long id) {
    addHash(Ids.isOrdinary(id) ? "\0" + Ids.family(id) : Long.toString(id));
  }

  private void addHash(String text) {
    if (hashes.size() >= MOST) {
      addMore();
    } else if (!more) {
      CRC32C crc = new CRC32C();
      crc.update(text.getBytes(StandardCharsets.UTF_8));
      hashes.add(Long.toString(crc.getValue(), Character.MAX_RADIX));
    }
  }
}
