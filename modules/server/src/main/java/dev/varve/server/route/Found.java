package dev.varve.server.route;

import dev.varve.api.Fact;
import dev.varve.api.Provenance;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.PulledEntity;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What in a reply could identify a record, for the log of reads. That goes by each value's type
 * alone, since any attribute may hold a claim's number. It keeps only hashes, and an entity id
 * stands for its whole family. For one thread at a time.
 *
 * <p>A large claim has over a thousand values, so no number is made a text, and no hash an object.
 * The hashes are stored, so they must never change.
 */
public final class Found {
  private static final int MOST = 2000;
  private static final int LONGEST_TEXT = 128;
  private static final Keyword ID = new Keyword("db/id");

  // A whole number of 7 to 17 digits may be an entity id.
  private static final long LEAST_ID = 1_000_000;
  private static final long PAST_IDS = 100_000_000_000_000_000L;

  private static final long OF_NUMBER = 0x9E3779B97F4A7C15L;
  private static final long OF_FAMILY = 0xC2B2AE3D27D4EB4FL;

  private final CRC32C crc = new CRC32C();
  private final BiConsumer<Object, @Nullable Object> pulled = this::addPulled;

  /** A hash table that is at most half full. No hash is 0, which marks a free place. */
  private int[] table = new int[128];

  private int size;
  private boolean more;

  /** Returns the hashes, any of which shows that a reply had a value. */
  public static Set<Integer> hashesOf(Object value) {
    String text = value instanceof Keyword keyword ? keyword.text() : value.toString();
    Found found = new Found();
    found.addText(text);
    if (text.matches("0|-?[1-9]\\d{0,18}")) {
      found.addNumber(new BigInteger(text).longValue());
    }
    if (mayBeId(text) && Ids.isOrdinary(Long.parseLong(text))) {
      // That is how 0.6.0 hashed a family. A number's hash was that of its text.
      found.addText("\0" + Ids.family(Long.parseLong(text)));
    }
    return decode(found.encode()).boxed().collect(Collectors.toSet());
  }

  /** Returns the hashes in base64, at four bytes each. */
  public String encode() {
    ByteBuffer bytes = ByteBuffer.allocate((size + 1) * Integer.BYTES);
    int at = 0;
    for (int hash : table) {
      bytes.putInt(at, hash);
      at += hash == 0 ? 0 : Integer.BYTES;
    }
    return Base64.getEncoder().encodeToString(Arrays.copyOf(bytes.array(), at));
  }

  /** Also reads the form of 0.6.0, which has each hash in base 36, between spaces. */
  public static IntStream decode(String hashes) {
    if (hashes.startsWith(" ")) {
      return Arrays.stream(hashes.strip().split(" ", -1))
          .mapToInt(hash -> nonZero(Integer.parseUnsignedInt(hash, Character.MAX_RADIX)));
    }
    ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(hashes));
    return IntStream.range(0, bytes.limit() / Integer.BYTES)
        .map(i -> bytes.getInt(i * Integer.BYTES));
  }

  /** Tells whether the reply may have had anything. */
  public boolean hasMore() {
    return more;
  }

  /** Notes that the reply goes on past what has been added. */
  public void addMore() {
    more = true;
    table = new int[0];
    size = 0;
  }

  /** Takes a pull, a fact, a provenance, or an item of a query's answer. */
  public void add(@Nullable Object data) {
    if (data == null || more) {
      return;
    }
    if (data instanceof Long number) {
      addNumber(number);
    } else if (data instanceof String text) {
      addText(text);
    } else {
      addOther(data);
    }
  }

  private void addOther(Object data) {
    switch (data) {
      case Keyword keyword -> addText(keyword.text());
      case Map<?, ?> map when map instanceof PulledEntity -> map.forEach(pulled);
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
      case Provenance made -> {
        add(made.author());
        add(made.user());
        add(made.reason());
      }
      case Short _, Integer _ -> addNumber(((Number) data).longValue());
      // SQL shows a bigint as a decimal.
      case BigDecimal whole when whole.scale() <= 0 && whole.scale() > -LONGEST_TEXT ->
          addText(whole.toPlainString());
      case BigInteger _, UUID _, URI _ -> addText(data.toString());
      default -> {}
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
      crc.reset();
      crc.update(Spellings.usual(text).getBytes(StandardCharsets.UTF_8));
      addHash((int) crc.getValue());
    }
    if (mayBeId(text)) {
      addEntity(Long.parseLong(text));
    }
  }

  private static boolean mayBeId(String text) {
    return text.length() > 6
        && text.length() < 18
        && Character.isDigit(text.charAt(0))
        && text.chars().allMatch(Character::isDigit);
  }

  private void addNumber(long number) {
    addHash(hash(number, OF_NUMBER));
    if (number >= LEAST_ID && number < PAST_IDS) {
      addEntity(number);
    }
  }

  private void addEntity(long id) {
    addHash(Ids.isOrdinary(id) ? hash(Ids.family(id), OF_FAMILY) : hash(id, OF_NUMBER));
  }

  private static int hash(long number, long factor) {
    return (int) (((number + 1) * factor) >>> Integer.SIZE);
  }

  private static int nonZero(int hash) {
    return hash == 0 ? 1 : hash;
  }

  private void addHash(int hash) {
    if (size >= MOST) {
      addMore();
    } else if (!more && put(nonZero(hash)) && ++size > table.length / 2) {
      int[] full = table;
      table = new int[Math.min(8 * full.length, 4 * Integer.highestOneBit(MOST))];
      for (int held : full) {
        if (held != 0) {
          put(held);
        }
      }
    }
  }

  /** Returns false if the table had it. */
  private boolean put(int hash) {
    int place = hash >>> (Integer.numberOfLeadingZeros(table.length) + 1);
    while (table[place] != 0 && table[place] != hash) {
      place = (place + 1) & (table.length - 1);
    }
    boolean isNew = table[place] == 0;
    table[place] = hash;
    return isNew;
  }
}
