package dev.varve.bench;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** A file of records that is only appended to, and may end in the middle of one. */
final class RecordFile implements AutoCloseable {
  private static final int LONGEST_RECORD = 1024;

  interface Reader {
    /** Reads all of a record before it acts on any of it. */
    void read(int kind, DataInputStream in) throws IOException;
  }

  private final ByteBuffer buffer = ByteBuffer.allocate(1 << 16);
  private final OutputStream out;

  RecordFile(Path file) throws IOException {
    out = Files.newOutputStream(file);
  }

  /** Reads up to the last whole record. */
  static void read(Path file, Reader reader) {
    try (var in =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file), 1 << 16))) {
      for (int kind = in.read(); kind >= 0; kind = in.read()) {
        reader.read(kind, in);
      }
    } catch (EOFException _) {
      // Its writer was killed, or is still at work.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  synchronized void add(int kind, Consumer<ByteBuffer> fields) {
    if (buffer.remaining() < LONGEST_RECORD) {
      flush();
    }
    fields.accept(buffer.put((byte) kind));
  }

  /** Takes a record of any length, with its kind in its first byte. */
  synchronized void add(byte[] record) {
    for (int at = 0, length; at < record.length; at += length) {
      if (!buffer.hasRemaining()) {
        flush();
      }
      length = Math.min(record.length - at, buffer.remaining());
      buffer.put(record, at, length);
    }
  }

  synchronized void flush() {
    try {
      out.write(buffer.array(), buffer.arrayOffset(), buffer.position());
      buffer.clear();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    flush();
    out.close();
  }
}
