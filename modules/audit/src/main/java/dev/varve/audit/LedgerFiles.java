package dev.varve.audit;

import dev.varve.model.VarveException;
import dev.varve.runtime.Contents;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Host;
import dev.varve.runtime.ScratchFile;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/** Where a {@link Ledger} keeps its pieces, numbered from 0. For one thread. Its methods block. */
sealed interface LedgerFiles {
  static LedgerFiles of(Host host, @Nullable Disk disk) {
    return disk == null ? new Temporary(host) : new Lasting(disk);
  }

  /** Returns a piece that an earlier process kept, or null. */
  @Nullable Contents find(int number) throws IOException;

  /** Keeps a piece, in the place of any with that number. */
  Contents keep(int number, byte[] piece) throws IOException;

  /** In a data directory. */
  record Lasting(Disk disk) implements LedgerFiles {
    @Override
    public @Nullable Contents find(int number) throws IOException {
      try {
        return disk.contents(path(number));
      } catch (NoSuchFileException none) {
        return null;
      }
    }

    @Override
    public Contents keep(int number, byte[] piece) throws IOException {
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

  /** In one temporary file, for a node that has no data directory. */
  final class Temporary implements LedgerFiles {
    private record Slice(ScratchFile file, long start, long size) implements Contents {
      @Override
      public byte[] read(long position, int length) throws IOException {
        byte[] bytes = new byte[length];
        try {
          file.read(start + position, bytes, length);
        } catch (VarveException e) {
          throw new IOException("its temporary file cannot be read", e);
        }
        return bytes;
      }
    }

    private final Host host;
    private @Nullable ScratchFile file;

    private Temporary(Host host) {
      this.host = host;
    }

    @Override
    public @Nullable Contents find(int number) {
      return null;
    }

    @Override
    public Contents keep(int number, byte[] piece) throws IOException {
      try {
        file = file == null ? host.scratchFile() : file;
        long start = file.size();
        file.append(piece, piece.length);
        return new Slice(file, start, piece.length);
      } catch (VarveException e) {
        throw new IOException("it has no --data, and java.io.tmpdir is full or unusable", e);
      }
    }
  }
}
