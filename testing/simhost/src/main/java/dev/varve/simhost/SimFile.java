package dev.varve.simhost;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A file's content as readers see it, as the platter holds it, and the changes between. */
final class SimFile {
  private static final int SECTOR = 512;

  /** A write, or a truncation at the position if it has no bytes. */
  private record Change(long number, int position, byte @Nullable [] bytes) {
    boolean covers(int at) {
      return bytes != null && at >= position && at < position + bytes.length;
    }
  }

  private static final class Content {
    byte[] bytes = {};
    int size;

    void resize(int newSize) {
      if (newSize > bytes.length) {
        bytes = Arrays.copyOf(bytes, Math.max(newSize, 2 * bytes.length));
      } else if (newSize < size) {
        Arrays.fill(bytes, newSize, size, (byte) 0);
      }
      size = newSize;
    }

    void write(int position, byte[] source, int offset, int length) {
      resize(Math.max(size, position + length));
      System.arraycopy(source, offset, bytes, position, length);
    }

    void apply(Change change) {
      byte[] written = change.bytes();
      if (written == null) {
        resize(change.position());
      } else {
        write(change.position(), written, 0, written.length);
      }
    }

    void copy(Content other) {
      bytes = Arrays.copyOf(other.bytes, other.size);
      size = other.size;
    }
  }

  private final Content visible = new Content();
  private final Content durable = new Content();
  private final ArrayDeque<Change> unsynced = new ArrayDeque<>();
  private final BitSet unreadable = new BitSet();
  private long changes;
  Consumer<byte[]> onSynced = _ -> {};

  SimFile() {}

  SimFile(byte[] content) {
    visible.write(0, content, 0, content.length);
    durable.copy(visible);
  }

  int size() {
    return visible.size;
  }

  byte[] read(int position, int length) {
    return Arrays.copyOfRange(visible.bytes, position, position + length);
  }

  void setReadable(int position, boolean readable) {
    unreadable.set(position / SECTOR, !readable);
  }

  boolean isReadable(int position, int length) {
    int next = unreadable.nextSetBit(position / SECTOR);
    return next < 0 || length == 0 || next * SECTOR >= position + length;
  }

  /** Writes bytes at a position, or truncates there if there are none. */
  void change(int position, byte @Nullable [] bytes) {
    Change change = new Change(changes++, position, bytes);
    visible.apply(change);
    unsynced.add(change);
  }

  long changes() {
    return changes;
  }

  /** Settles the first so many changes. Those that fail stay visible but never become durable. */
  void sync(long count, boolean succeed) {
    while (!unsynced.isEmpty() && unsynced.element().number() < count) {
      Change change = unsynced.remove();
      if (succeed) {
        durable.apply(change);
        if (change.bytes() != null) {
          onSynced.accept(change.bytes());
        }
      }
    }
  }

  void powerLoss(RandomGenerator random) {
    switch (random.nextInt(4)) {
      case 0 -> sync(changes, false);
      case 1 -> sync(changes, true);
      case 2 -> keepPrefix(random);
      default -> unsynced.forEach(change -> keepSectors(change, random));
    }
    unsynced.clear();
    visible.copy(durable);
  }

  private void keepPrefix(RandomGenerator random) {
    sync(changes - 1 - random.nextInt(unsynced.size() + 1), true);
    Change torn = unsynced.peek();
    if (torn != null && torn.bytes() != null) {
      durable.write(torn.position(), torn.bytes(), 0, random.nextInt(torn.bytes().length + 1));
    }
  }

  private void keepSectors(Change change, RandomGenerator random) {
    byte[] bytes = change.bytes();
    if (bytes == null) {
      if (random.nextBoolean()) {
        durable.apply(change);
      }
      return;
    }
    int offset = 0;
    while (offset < bytes.length) {
      int position = change.position() + offset;
      int length = Math.min(bytes.length - offset, SECTOR - position % SECTOR);
      if (random.nextBoolean()) {
        durable.write(position, bytes, offset, length);
      }
      offset += length;
    }
  }

  void flipBelowCache(int position) {
    durable.bytes[position] ^= 0x10;
  }

  /** The device is first given what waits to be written. */
  byte[] readUncached(int position, int length) {
    Content device = durable;
    if (!unsynced.isEmpty() || durable.size != visible.size) {
      device = new Content();
      device.copy(durable);
      unsynced.forEach(device::apply);
      device.resize(visible.size);
    }
    return Arrays.copyOfRange(device.bytes, position, position + length);
  }

  /** What waits to be written goes to the device from the cache, so it goes there damaged. */
  void flip(int position) {
    visible.bytes[position] ^= 0x10;
    if (position < durable.size) {
      durable.bytes[position] ^= 0x10;
    }
    if (unsynced.stream().anyMatch(change -> change.covers(position))) {
      unsynced.add(new Change(unsynced.getLast().number(), position, read(position, 1)));
    }
  }
}
