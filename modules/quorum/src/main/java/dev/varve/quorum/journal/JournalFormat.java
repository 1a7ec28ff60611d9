package dev.varve.quorum.journal;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.VarveException;
import dev.varve.model.codec.Codec;
import dev.varve.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.zip.CRC32C;

/**
 * The bytes of the journal's files, {@code log/<number>}. They are only ever appended to.
 *
 * <pre>
 * file   = entry*
 * entry  = header body
 * header = "VLG" version:u8 length:i32 synced:i32 states:i64 bodyCrc:i32 headerCrc:i32
 * </pre>
 *
 * <p>The body is an {@link Entry}. {@code synced} says how much of the file was durable before this
 * entry was written, so bad bytes below it are damage and not a torn write. {@code states} counts
 * the states written so far, which shows when the last one is missing. The header's CRC-32C also
 * covers the file's number and the entry's offset, so a scan can find its footing after bad bytes,
 * and does not take a misplaced write for an entry.
 */
public final class JournalFormat {
  public static final String DIRECTORY = "log";

  private static final int MAGIC = 0x564C47;
  private static final int VERSION = 1;
  private static final int HEADER = 28;
  private static final Codec<Entry> ENTRY = Codec.of(Entry.class);

  /** Some bytes of a file. */
  record Place(long file, int offset, int length) {
    int end() {
      return offset + length;
    }
  }

  /** An entry that passed its checksums. */
  record Found(Entry entry, Place place, int synced, long states) {}

  private JournalFormat() {}

  public static String path(long file) {
    return String.format(Locale.ROOT, "%s/%012d", DIRECTORY, file);
  }

  /** Lists the numbers of the files, in order. */
  public static List<Long> files(Disk disk) throws IOException {
    return disk.list(DIRECTORY).stream()
        .filter(name -> name.matches("\\d{12}"))
        .map(Long::parseLong)
        .toList();
  }

  /**
   * Returns where the first entry starts that is not sound, or -1. The last file may end in part of
   * one, which a write that is under way or was cut short explains.
   */
  static int firstDamage(long file, byte[] bytes, boolean last) {
    int end = 0;
    for (Found found : scan(file, 0, bytes)) {
      if (found.place().offset() != end
          || (found.entry() instanceof Entry.Logged logged && !logged.record().isIntact())) {
        return end;
      }
      end = found.place().end();
    }
    ByteBuffer view = ByteBuffer.wrap(bytes);
    int room = bytes.length - end - HEADER;
    boolean partial =
        room < 0
            || (view.getInt(end + 24) == headerCrc(bytes, end, file, end)
                && view.getInt(end + 4) > room);
    return end == bytes.length || (last && partial) ? -1 : end;
  }

  /**
   * Checks some entries of a file from an offset, and returns where they end.
   *
   * @param size how much of the file has been written
   * @throws IOException if the first is not sound
   */
  static int checkFrom(Salvage.Source source, long file, int offset, int size, int usualBytes)
      throws IOException {
    byte[] bytes = source.read(offset, Math.min(usualBytes, size - offset));
    ByteBuffer view = ByteBuffer.wrap(bytes);
    if (view.getInt(24) == headerCrc(bytes, 0, file, offset)
        && HEADER + view.getInt(4) > bytes.length) {
      bytes = source.read(offset, HEADER + view.getInt(4));
    }
    int end = offset;
    for (Found found : scan(file, offset, bytes)) {
      end = found.place().offset() == end ? found.place().end() : end;
    }
    if (end == offset) {
      throw new IOException("the entry at byte " + offset + " fails its checksum");
    }
    return end;
  }

  /**
   * Adds an entry to bytes that will be written together, at an offset up to which all is synced.
   */
  static Place write(ByteWriter out, long file, int synced, long states, Entry entry) {
    int start = out.size();
    ENTRY.write(out.writeRaw(new byte[HEADER]), entry);
    int length = out.size() - start - HEADER;
    ByteBuffer.wrap(out.buffer(), start, HEADER)
        .putInt(MAGIC << 8 | VERSION)
        .putInt(length)
        .putInt(synced)
        .putLong(states)
        .putInt(crc(out.buffer(), start + HEADER, length))
        .putInt(headerCrc(out.buffer(), start, file, synced + start));
    return new Place(file, synced + start, HEADER + length);
  }

  /** Returns the sound entries among bytes that were read from an offset, passing over the rest. */
  static List<Found> scan(long file, int offset, byte[] bytes) {
    List<Found> found = new ArrayList<>();
    ByteBuffer view = ByteBuffer.wrap(bytes);
    int at = 0;
    while (at <= bytes.length - HEADER) {
      if (view.getInt(at) >>> 8 != MAGIC
          || view.getInt(at + 24) != headerCrc(bytes, at, file, offset + at)) {
        at++;
        continue;
      }
      if (bytes[at + 3] != VERSION) {
        throw VarveException.invalid(
            path(file) + " has format " + bytes[at + 3] + ", and this release reads " + VERSION);
      }
      int length = view.getInt(at + 4);
      int body = at + HEADER;
      if (length > bytes.length - body) {
        break;
      }
      if (view.getInt(at + 20) == crc(bytes, body, length)) {
        Entry entry = ENTRY.read(new ByteReader(bytes, body, body + length));
        Place place = new Place(file, offset + at, HEADER + length);
        found.add(new Found(entry, place, view.getInt(at + 8), view.getLong(at + 12)));
      }
      at = body + length;
    }
    return found;
  }

  /** Only the last write can be torn, so a file is cut at the first bad byte after that began. */
  static int untornEnd(List<Found> entries) {
    int end = entries.isEmpty() ? 0 : entries.getLast().synced();
    for (Found found : entries) {
      end = found.place().offset() == end ? found.place().end() : end;
    }
    return end;
  }

  private static int crc(byte[] bytes, int start, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, start, length);
    return (int) crc.getValue();
  }

  private static int headerCrc(byte[] bytes, int start, long file, int offset) {
    ByteWriter salted = new ByteWriter(HEADER + 8).writeLong(file).writeInt(offset);
    salted.writeRaw(bytes, start, HEADER - 4);
    return crc(salted.buffer(), 0, salted.size());
  }
}
