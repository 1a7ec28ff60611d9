package dev.varve.bench;

import dev.varve.oracle.load.Claim;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * What a driver was told and cannot prove alone, kept for the {@link Audit}. The file is a row of
 * {@link Statement}s and {@link Listing}s that only the same build reads. Thread-safe.
 */
final class Evidence implements AutoCloseable {
  static final String SUFFIX = ".evidence";
  static final long NO_DATE = Long.MIN_VALUE;
  private static final int LISTING = 2;

  /**
   * That a claim had a version at t.
   *
   * @param committed whether transaction t is the one that made the version
   * @param micros the instant of t if it is, otherwise the date that led to t, or {@link #NO_DATE}
   */
  record Statement(boolean committed, Claim claim, int version, long t, long micros) {}

  /** That the claims listed for an adjuster or a party at t had a digest. */
  record Listing(Question question, int person, long t, long digest) {}

  private final DataOutputStream out;

  Evidence(Path file) throws IOException {
    out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file), 1 << 16));
  }

  synchronized void add(Statement statement) {
    try {
      out.writeBoolean(statement.committed());
      out.writeInt(statement.claim().rank());
      out.writeInt(statement.claim().generation());
      out.writeInt(statement.version());
      out.writeLong(statement.t());
      out.writeLong(statement.micros());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  synchronized void add(Listing listing) {
    try {
      out.writeByte(LISTING);
      out.writeUTF(listing.question().name());
      out.writeInt(listing.person());
      out.writeLong(listing.t());
      out.writeLong(listing.digest());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void read(Path file, Consumer<Statement> reader, Consumer<Listing> listings) {
    try (var in =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file), 1 << 16))) {
      for (int kind = in.read(); kind >= 0; kind = in.read()) {
        if (kind == LISTING) {
          listings.accept(
              new Listing(
                  Question.valueOf(in.readUTF()), in.readInt(), in.readLong(), in.readLong()));
          continue;
        }
        reader.accept(
            new Statement(
                kind == 1,
                new Claim(in.readInt(), in.readInt()),
                in.readInt(),
                in.readLong(),
                in.readLong()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    out.close();
  }
}
