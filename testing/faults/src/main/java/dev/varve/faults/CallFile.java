package dev.varve.faults;

import dev.varve.faults.check.Call;
import dev.varve.model.codec.Codec;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The record of one run: a {@link Header} and then calls, each a length and its encoding. It lasts
 * only from a run to its audit, by the same build. It is locked while it is written, so that no
 * audit can read half a record, or take the memory of the load beside it.
 */
final class CallFile implements Closeable {
  private static final Codec<Header> HEADERS = Codec.of(Header.class);
  private static final Codec<Call> CALLS = Codec.of(Call.class);

  /**
   * What an audit needs to know about a run.
   *
   * @param startMillis the wall clock when the calls' clock read 0. It only labels reports
   */
  record Header(long seed, int openClaims, long startMillis) {
    Subjects subjects() {
      return Subjects.of(seed, openClaims);
    }
  }

  record Contents(Header header, List<Call> calls) {}

  private final DataOutputStream out;

  CallFile(Path file, Header header) throws IOException {
    FileOutputStream stream = new FileOutputStream(file.toFile());
    stream.getChannel().lock();
    out = new DataOutputStream(new BufferedOutputStream(stream, 1 << 20));
    append(HEADERS.encode(header));
  }

  static Contents read(Path file) throws IOException {
    try (FileInputStream stream = new FileInputStream(file.toFile());
        DataInputStream in = new DataInputStream(new BufferedInputStream(stream, 1 << 20))) {
      if (stream.getChannel().tryLock(0, Long.MAX_VALUE, true) == null) {
        throw new IOException(
            "the load is still writing " + file + ": check it once that has exited");
      }
      long left = Files.size(file);
      byte[] bytes = in.readNBytes(in.readInt());
      Contents contents = new Contents(HEADERS.decode(bytes), new ArrayList<>());
      while ((left -= Integer.BYTES + bytes.length) > 0) {
        bytes = in.readNBytes(in.readInt());
        contents.calls().add(CALLS.decode(bytes));
      }
      return contents;
    }
  }

  void add(Call call) {
    try {
      append(CALLS.encode(call));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    out.close();
  }

  private synchronized void append(byte[] bytes) throws IOException {
    out.writeInt(bytes.length);
    out.write(bytes);
  }
}
