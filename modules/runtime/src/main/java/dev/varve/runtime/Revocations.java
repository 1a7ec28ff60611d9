package dev.varve.runtime;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The certificates that a node refuses, though the cluster's authority signed them. Thread-safe.
 *
 * <p>They are listed in a file beside the cluster file. It is text, so that it can be reviewed and
 * copied between machines: the line {@code varve-revoked 1}, then for each certificate its serial
 * number in hex and, for people, its holder's name. A missing file lists none. A running node never
 * forgets an entry, so a file that is half copied lets nobody back in.
 */
public final class Revocations {
  public static final String FILE = "revoked-certificates";

  /** How often a node reads the file. */
  public static final Duration RELOAD = Duration.ofSeconds(1);

  /** Refuses nobody. */
  public static final Revocations NONE = new Revocations(null);

  private static final String HEADER = "varve-revoked 1";
  private static final Pattern ENTRY = Pattern.compile("([0-9a-f]{1,40}) .+");

  private final @Nullable Path file;
  private final Set<BigInteger> serials = ConcurrentHashMap.newKeySet();
  private @Nullable String complaint;

  private Revocations(@Nullable Path file) {
    this.file = file;
  }

  public static Revocations beside(Path clusterFile) {
    Revocations revocations = new Revocations(clusterFile.resolveSibling(FILE));
    revocations.read();
    return revocations;
  }

  /** Returns the text of the file with one more certificate, if it lacks that one. */
  public String textWith(Credentials credentials) {
    List<String> lines = new ArrayList<>(read());
    BigInteger serial = credentials.certificate().getSerialNumber();
    if (!contains(serial)) {
      lines.add(serial.toString(16) + " " + credentials.holder().name());
    }
    return String.join("\n", lines) + "\n";
  }

  boolean contains(BigInteger serial) {
    return !serials.isEmpty() && serials.contains(serial);
  }

  /** Reads the file again every so often, for as long as a host runs. */
  void follow(Host host) {
    if (file != null) {
      host.newLoop("revocations").every(RELOAD, this::reload);
    }
  }

  private void reload() {
    try {
      read();
      complaint = null;
    } catch (VarveException e) {
      if (!e.getMessage().equals(complaint)) {
        LoggerFactory.getLogger(Revocations.class)
            .error("Revocations may be missed: {}", e.getMessage());
      }
      complaint = e.getMessage();
    }
  }

  /** Adds the file's entries to those known, and returns its lines. */
  private List<String> read() {
    List<String> lines;
    try {
      lines = Files.readAllLines(Objects.requireNonNull(file));
    } catch (NoSuchFileException e) {
      return List.of(HEADER);
    } catch (IOException e) {
      throw new VarveException(ErrorCode.INVALID, "cannot read " + file + ": " + e, e);
    }
    if (lines.isEmpty() || !lines.getFirst().equals(HEADER)) {
      throw VarveException.invalid(file + " does not begin with the line \"" + HEADER + "\"");
    }
    for (int i = 1; i < lines.size(); i++) {
      Matcher entry = ENTRY.matcher(lines.get(i).strip());
      if (entry.matches()) {
        serials.add(new BigInteger(entry.group(1), 16));
      } else if (!lines.get(i).isBlank()) {
        throw VarveException.invalid(
            file + ", line " + (i + 1) + ", is not a serial number and a name");
      }
    }
    return lines;
  }
}
