package dev.varve.audit.notary;

import dev.varve.runtime.Contents;
import dev.varve.runtime.Disk;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/** Where a {@link Ledger} keeps its pieces, numbered from 0. For one thread. Its methods block. */
record LedgerFiles(Disk disk) {
  /** Returns a piece that an earlier process kept, or null. */
  @Nullable Contents find(int number) throws IOException {
    try {
      return disk.contents(path(number));
    } catch (NoSuchFileException none) {
      return null;
    }
  }

  /** Keeps a piece, in the place of any with that number. */
  Contents keep(int number, byte[] piece) throws IOException {
    Disk.Room room = disk.room();
    if (room.totalBytes() > 0 && piece.length > room.spareBytes()) {
      throw new IOException("No space left on device, but for what is kept for other files");
    }
    disk.replace(path(number), piece);
    return disk.contents(path(number));
  }

  private static String path(int number) {
    return "ledger/" + number;
  }
}
