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
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The certificates that a node refuses, though the cluster's authority signed them. Thread-safe.
 *
 * <p>A node learns them from the cluster, and from a file beside the cluster file if there is one.
 * The file is text, so that it can be reviewed: the line {@code varve-revoked 1}, then for each
 * certificate its serial number in hex and, for people, its holder's name. A running node never
 * forgets an entry, so a file that is half copied lets nobody back in.
 */
public final class Revocations {
  public static final String FILE = "revoked-certificates";

  /** How often a node reads the file. */
  public static final Duration RELOAD = Duration.ofSeconds(1);

  /**
   * The name of the admin's credentials that a recovery makes for itself. They are never stored, so
   * they cannot have leaked.
   */
  public static final String RECOVERY = "(recovery)";

  /** Refuses nobody. */
  public static final Revocations NONE = new Revocations(null);

  /** The calls by which log members find each other and catch up. */
  private static final Set<String> FORMING =
      Set.of(
          "log.probe",
          "log.poll",
          "log.copy",
          "log.glance",
          "log.outsiders",
          "log.legible-group",
          "ref.copy",
          "ref.peek",
          "access.revoked");

  private static final String HEADER = "varve-revoked 1";
  private static final Pattern ENTRY = Pattern.compile("[0-9a-f]{1,40} .+");

  private final @Nullable Path file;
  private final Set<BigInteger> serials = ConcurrentHashMap.newKeySet();
  private @Nullable String complaint;
  private volatile boolean awaited;

  private Revocations(@Nullable Path file) {
    this.file = file;
  }

  public static Revocations beside(Path clusterFile) {
    Revocations revocations = new Revocations(clusterFile.resolveSibling(FILE));
    revocations.read();
    return revocations;
  }

  /**
   * As {@link #beside}, for a node that only helps the log group to form until {@link #complete}.
   */
  public static Revocations awaitingCluster(Path clusterFile) {
    Revocations revocations = beside(clusterFile);
    revocations.awaited = true;
    return revocations;
  }

  /** Returns the line that revokes a certificate. */
  public static String entry(Credentials credentials) {
    return credentials.certificate().getSerialNumber().toString(16)
        + " "
        + credentials.holder().name();
  }

  /** Returns the text of a file with these entries. */
  public static String text(List<String> entries) {
    return HEADER
        + "\n"
        + entries.stream().map(entry -> entry + "\n").collect(Collectors.joining());
  }

  /** Refuses the certificates of some more entries. */
  public void addAll(List<String> entries) {
    entries.forEach(
        entry -> serials.add(new BigInteger(entry.substring(0, entry.indexOf(' ')), 16)));
  }

  /** Notes that the cluster has said what it has revoked. */
  public void complete() {
    awaited = false;
  }

  /** The log group must form to give the list, so that and a recovery are let through. */
  public <Q, R> Network.Handler<Q, R> guard(Rpc<Q, R> rpc, Network.Handler<Q, R> handler) {
    boolean forming = FORMING.contains(rpc.name());
    return (caller, request) -> {
      if (awaited
          && !(forming && caller.role() == Role.STORAGE)
          && !caller.name().equals(RECOVERY)) {
        throw new VarveException(
            ErrorCode.UNAVAILABLE,
            "it has just started, and has not yet heard from the log group who has been revoked");
      }
      return handler.handle(caller, request);
    };
  }

  /** Returns the serial numbers that are refused now. */
  public Set<BigInteger> serials() {
    return Set.copyOf(serials);
  }

  public boolean contains(BigInteger serial) {
    return !serials.isEmpty() && serials.contains(serial);
  }

  /** Reads the file again every so often, for as long as a host runs. */
  public void follow(Host host) {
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

  /** Adds the file's entries to those known, and returns them. A missing file has none. */
  public List<String> read() {
    List<String> lines;
    try {
      lines = Files.readAllLines(Objects.requireNonNull(file));
    } catch (NoSuchFileException e) {
      return List.of();
    } catch (IOException e) {
      throw new VarveException(ErrorCode.INVALID, "cannot read " + file + ": " + e, e);
    }
    if (lines.isEmpty() || !lines.getFirst().equals(HEADER)) {
      throw VarveException.invalid(file + " does not begin with the line \"" + HEADER + "\"");
    }
    List<String> entries = new ArrayList<>();
    for (int i = 1; i < lines.size(); i++) {
      if (ENTRY.matcher(lines.get(i).strip()).matches()) {
        entries.add(lines.get(i).strip());
      } else if (!lines.get(i).isBlank()) {
        throw VarveException.invalid(
            file + ", line " + (i + 1) + ", is not a serial number and a name");
      }
    }
    addAll(entries);
    return entries;
  }
}
