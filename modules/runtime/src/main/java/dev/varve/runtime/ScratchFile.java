package dev.varve.runtime;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * A temporary file for a query's rows, used by one thread at a time. It loses its name as it is
 * opened, so no other user can read it, and its space is freed when it is closed or its process
 * ends.
 */
public final class ScratchFile implements AutoCloseable {
  private static final long CHECKED_EVERY_BYTES = 8 << 20;
  private static final int FILES_AT_ONCE = 32;

  /** Tells how many bytes may still be written to a disk. */
  public interface Room {
    long bytes(FileStore disk) throws IOException;
  }

  private final Path folder = Path.of(System.getProperty("java.io.tmpdir"));
  private final FileChannel channel;
  private final FileStore disk;
  private final Room room;
  private long size;
  private long checkAt;

  public ScratchFile() {
    this(ScratchFile::roomOnDisk);
  }

  public ScratchFile(Room room) {
    this.room = room;
    try {
      disk = Files.getFileStore(folder);
      channel =
          FileChannel.open(
              Files.createTempFile(folder, "varve-query-", null),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    } catch (IOException e) {
      throw failure(e);
    }
  }

  public long size() {
    return size;
  }

  public void append(byte[] bytes, int length) {
    try {
      if (size >= checkAt) {
        checkRoom(length);
      }
      for (ByteBuffer rest = ByteBuffer.wrap(bytes, 0, length); rest.hasRemaining(); ) {
        size += channel.write(rest, size);
      }
    } catch (IOException e) {
      throw failure(e);
    }
  }

  /** Fills the start of an array. */
  public void read(long position, byte[] bytes, int length) {
    try {
      for (ByteBuffer rest = ByteBuffer.wrap(bytes, 0, length); rest.hasRemaining(); ) {
        if (channel.read(rest, position + rest.position()) < 0) {
          throw new EOFException();
        }
      }
    } catch (IOException e) {
      throw failure(e);
    }
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private static long roomOnDisk(FileStore disk) throws IOException {
    return new Disk.Room(disk.getTotalSpace(), disk.getUsableSpace()).spareBytes();
  }

  /** Checks more often as the room runs out, since other files take from it too. */
  private void checkRoom(int length) throws IOException {
    long roomBytes = room.bytes(disk);
    checkAt = size + Math.min(CHECKED_EVERY_BYTES, roomBytes / FILES_AT_ONCE);
    if (roomBytes < length) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "the query has too many rows for the space left in "
              + folder
              + ": free some, or point java.io.tmpdir at a larger disk");
    }
  }

  private VarveException failure(IOException cause) {
    return cause instanceof ClosedByInterruptException
        ? new VarveException(ErrorCode.TIMEOUT, "the query was stopped", cause)
        : new VarveException(
            ErrorCode.UNAVAILABLE,
            "the query cannot keep its rows in " + folder + " (java.io.tmpdir): " + cause,
            cause);
  }
}
