package dev.varve.bench;

import dev.varve.oracle.load.Claim;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * What a driver was told and cannot prove alone, kept for the {@link Audit}. The file is a row of
 * {@link Statement}s and {@link Listing}s that only the same build reads. Thread-safe.
 */
final class Evidence implements AutoCloseable {
  static final String SUFFIX = ".evidence";
  static final long NO_DATE = Long.MIN_VALUE;
  private static final int ANSWER = 1;
  private static final int COMMIT = 2;
  private static final int WORKLIST = 3;
  private static final int PARTY = 4;

  /**
   * That a claim had a version at t.
   *
   * @param committed whether transaction t is the one that made the version
   * @param micros the instant of t if it is, otherwise the date that led to t, or {@link #NO_DATE}
   */
  record Statement(boolean committed, Claim claim, int version, long t, long micros) {}

  /** That the claims listed for an adjuster or a party at t had a digest. */
  record Listing(Question question, int person, long t, long digest) {}

  private final RecordFile file;

  Evidence(Path path) throws IOException {
    file = new RecordFile(path);
  }

  void add(Statement statement) {
    file.add(
        statement.committed() ? COMMIT : ANSWER,
        out ->
            out.putInt(statement.claim().rank())
                .putInt(statement.claim().generation())
                .putInt(statement.version())
                .putLong(statement.t())
                .putLong(statement.micros()));
  }

  void add(Listing listing) {
    file.add(
        listing.question() == Question.WORKLIST ? WORKLIST : PARTY,
        out -> out.putInt(listing.person()).putLong(listing.t()).putLong(listing.digest()));
  }

  static void read(Path file, Consumer<Statement> statements, Consumer<Listing> listings) {
    RecordFile.read(
        file,
        (kind, in) -> {
          switch (kind) {
            case ANSWER, COMMIT ->
                statements.accept(
                    new Statement(
                        kind == COMMIT,
                        new Claim(in.readInt(), in.readInt()),
                        in.readInt(),
                        in.readLong(),
                        in.readLong()));
            case WORKLIST, PARTY ->
                listings.accept(
                    new Listing(
                        kind == WORKLIST ? Question.WORKLIST : Question.PARTY,
                        in.readInt(),
                        in.readLong(),
                        in.readLong()));
            default -> throw new IOException(file + " is damaged, or from another build");
          }
        });
  }

  void flush() {
    file.flush();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
