package dev.varve.quorum.journal;

import dev.varve.runtime.Disk;
import java.io.IOException;

/**
 * What a disk still gives of some bytes. Pages that it cannot read are left as zeros, so the
 * journal's checksums treat them like any other damage.
 *
 * @param lastLost the offset among these bytes of the last one that could not be read, or -1
 */
record Salvage(byte[] bytes, int lastLost) {
  private static final int PAGE = 4096;

  /** Each failed read can take seconds, and a disk that has lost more is not worth mending. */
  private static final int MOST_LOST_PAGES = 64;

  /** Reads exactly so many bytes of a file. */
  interface Source {
    byte[] read(long position, int length) throws IOException;
  }

  static Salvage read(Disk disk, String path) throws IOException {
    try (Disk.OpenFile file = disk.open(path)) {
      return read(file::read, 0, Math.toIntExact(file.size()));
    }
  }

  static Salvage read(Source file, int offset, int length) throws IOException {
    try {
      return new Salvage(file.read(offset, length), -1);
    } catch (IOException _) {
      return byPages(file, offset, length);
    }
  }

  private static Salvage byPages(Source file, int offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    int lastLost = -1;
    int lostPages = 0;
    for (int at = 0; at < length; ) {
      int part = Math.min(length - at, PAGE - (offset + at) % PAGE);
      try {
        System.arraycopy(file.read(offset + at, part), 0, bytes, at, part);
      } catch (IOException e) {
        if (++lostPages > MOST_LOST_PAGES) {
          throw e;
        }
        lastLost = at + part - 1;
      }
      at += part;
    }
    return new Salvage(bytes, lastLost);
  }
}
