package dev.varve.storage.access;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.VarveException;
import dev.varve.model.codec.Codec;
import dev.varve.model.merkle.Hash;
import dev.varve.storage.RefReader;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A cluster's HTTP tokens and what it has revoked, as lines of the operator's files. It is stored
 * in a ref, as a format byte and then this record.
 *
 * <p>Revocations are only ever added, and outweigh tokens. So copies merge in any order, and an old
 * copy of the operator's folder cannot bring a token back.
 *
 * @param tokens a name, a role and a hash for each token that has not been revoked
 * @param revokedCertificates a serial number and a name for each
 */
public record AccessList(
    List<String> tokens, List<String> revokedTokens, List<String> revokedCertificates) {
  public static final String REF = "access";

  /** The ref that holds the revoked certificates again, as the authority has signed them. */
  public static final String CRL_REF = "access-crl";

  /** The ref that lists the certificates which were issued in place of revoked ones. */
  public static final String REPLACEMENTS_REF = "access-replacements";

  /**
   * Stands among the tokens once rights are enabled. A release without rights cannot parse its
   * role, and then refuses every token.
   */
  public static final String RIGHTS_REQUIRED = "rights required " + "0".repeat(64);

  public static final AccessList EMPTY = new AccessList(List.of(), List.of(), List.of());

  static final long VERSIONS_A_GENERATION = 1_000_000;

  private static final int FORMAT = 1;
  private static final Codec<AccessList> CODEC = Codec.of(AccessList.class);

  /**
   * Returns the least version that a log group gives the list. Each generation has its own range,
   * so a change outranks every version that only an earlier group's old disks had.
   */
  public static long leastVersion(long generation) {
    return Math.min(
        generation * VERSIONS_A_GENERATION, (1L << Integer.SIZE) - VERSIONS_A_GENERATION);
  }

  public static AccessList of(RefReader.Ref ref) {
    if (ref.version() == 0) {
      return EMPTY;
    }
    ByteReader in = new ByteReader(ref.bytes());
    int format = in.readByte();
    if (format != FORMAT) {
      throw VarveException.invalid(
          "the access list has format " + format + ", which needs a later release");
    }
    return CODEC.read(in);
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter().writeByte(FORMAT);
    CODEC.write(out, this);
    return out.toArray();
  }

  /** Returns what both lists say together. It equals this one if the other adds nothing. */
  public AccessList merge(AccessList other) {
    List<String> revoked = union(revokedTokens, other.revokedTokens);
    Set<String> hashes = revoked.stream().map(AccessList::hash).collect(Collectors.toSet());
    return new AccessList(
        union(tokens, other.tokens).stream()
            .filter(token -> !hashes.contains(hash(token)))
            .toList(),
        revoked,
        union(revokedCertificates, other.revokedCertificates));
  }

  /** Returns this list with only those tokens that pass a test. */
  public AccessList withTokens(Predicate<String> kept) {
    return new AccessList(
        tokens.stream().filter(kept).toList(), revokedTokens, revokedCertificates);
  }

  public boolean revokes(BigInteger serial) {
    String start = serial.toString(16) + " ";
    return revokedCertificates.stream().anyMatch(entry -> entry.startsWith(start));
  }

  public Set<String> revokedHashes() {
    return revokedTokens.stream().map(AccessList::hash).collect(Collectors.toSet());
  }

  /** Knows only the tokens that have no expiry or other option. */
  public boolean isAdminToken(String secret) {
    byte[] hash = Hash.of(secret.getBytes(StandardCharsets.UTF_8)).bytes();
    String ending = " admin " + HexFormat.of().formatHex(hash);
    return tokens.stream().anyMatch(token -> token.endsWith(ending));
  }

  static String hash(String token) {
    return token.substring(token.lastIndexOf(' ') + 1);
  }

  private static List<String> union(List<String> first, List<String> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }
}
