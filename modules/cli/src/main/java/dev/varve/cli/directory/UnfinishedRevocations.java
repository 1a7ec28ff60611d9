package dev.varve.cli.directory;

import dev.varve.model.VarveException;
import dev.varve.runtime.SmallFiles;
import dev.varve.server.auth.Token;
import dev.varve.storage.access.AccessList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The names that a directory has revoked, and has yet to look up in the cluster's lists. It can
 * revoke only the lines and certificates that it knows, and another copy may have made newer ones.
 *
 * <p>A name is never sent to the cluster. There it would also undo a later readmission.
 */
public record UnfinishedRevocations(ClusterDir dir) {
  public enum Kind {
    /** A token, a person or a provider. */
    LINE,
    CERTIFICATE
  }

  public record Holder(Kind kind, String name) {}

  /** It has a line for each holder. */
  public Path file() {
    return dir.root().resolve("unfinished-revocations");
  }

  public List<Holder> read() {
    try {
      return Files.readAllLines(file()).stream()
          .filter(line -> !line.isBlank())
          .map(this::parse)
          .toList();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Holder parse(String line) {
    for (Kind kind : Kind.values()) {
      if (line.startsWith(kind + " ")) {
        return new Holder(kind, line.substring(kind.name().length() + 1));
      }
    }
    throw VarveException.invalid(file() + " has a line that names no holder: " + line);
  }

  public void add(Holder holder) {
    change(all -> Stream.concat(all, Stream.of(holder)).distinct());
  }

  /** Forgets those whom the cluster accepts under nothing that another copy has given them. */
  public void settle(AccessList cluster, Replacements replacements) {
    for (Holder holder : read()) {
      boolean shutOut =
          switch (holder.kind) {
            case LINE ->
                Token.parseAll(new AccessFiles(dir).foreignLines(cluster)).stream()
                    .noneMatch(line -> line.name().equals(holder.name));
            case CERTIFICATE ->
                cluster.revokedCertificates().containsAll(replacements.elsewhere(holder.name));
          };
      if (shutOut) {
        change(all -> all.filter(other -> !other.equals(holder)));
      }
    }
  }

  /** Says what the operator must do about those that {@link #settle} has left, if any. */
  public Optional<String> advice() {
    String names = read().stream().map(Holder::name).collect(Collectors.joining(", "));
    return names.isEmpty()
        ? Optional.empty()
        : Optional.of(
            ("the cluster still accepts %s, by newer credentials than this directory had when it revoked them."
                    + " Run that revocation again. If they were let back in on purpose, delete their line from %s")
                .formatted(names, file()));
  }

  private void change(UnaryOperator<Stream<Holder>> change) {
    // This takes the lock of the directory's access files.
    new AccessFiles(dir)
        .extend(_ -> {
          try {
            SmallFiles.publish(
                file(),
                change
                    .apply(read().stream())
                    .map(one -> one.kind + " " + one.name + "\n")
                    .collect(Collectors.joining()));
            return AccessList.EMPTY;
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }
}
