package dev.varve.audit.source;

import dev.varve.storage.RefReader;
import dev.varve.storage.access.AccessList;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What a backup keeps of who may come in. It has no secret, and nothing that accepts one. It only
 * grows, since a salvaged or recovered cluster may have forgotten what an earlier backup heard.
 *
 * @param list the revocations, the readmissions of people, each provider's name and issuer, and
 *     whether rights are required
 * @param replacements the certificates that were issued in place of revoked ones
 */
public record BackedUpAccess(AccessList list, List<String> replacements) {
  public static final BackedUpAccess NONE = new BackedUpAccess(AccessList.EMPTY, List.of());

  public static final Predicate<String> READMISSION = Pattern.compile("[?&]since=").asPredicate();

  /**
   * A provider's line is kept as revoked under this hash, which binds its name and revokes none.
   */
  private static final String NO_HASH = " " + "f".repeat(64);

  /** Reads the refs of a backup. */
  public static BackedUpAccess of(Function<String, RefReader.Ref> refs) {
    return of(AccessList.of(refs.apply(AccessList.REF)), refs.apply(AccessList.REPLACEMENTS_REF));
  }

  public static BackedUpAccess of(AccessList all, RefReader.Ref replacements) {
    Stream<String> providers =
        all.tokens().stream()
            .filter(BackedUpAccess::isProvider)
            .map(line -> line.replaceFirst(" \\w+$", NO_HASH));
    return new BackedUpAccess(
        new AccessList(
            all.tokens().stream()
                .filter(READMISSION.or(AccessList.RIGHTS_REQUIRED::equals))
                .toList(),
            Stream.concat(all.revokedTokens().stream(), providers).distinct().toList(),
            all.revokedCertificates()),
        new String(replacements.bytes(), StandardCharsets.UTF_8).lines().toList());
  }

  /** Keeps only the providers' names of a list. */
  public static BackedUpAccess namesIn(AccessList all, RefReader.Ref replacements) {
    return of(
        new AccessList(all.withTokens(BackedUpAccess::isProvider).tokens(), List.of(), List.of()),
        replacements);
  }

  public BackedUpAccess merge(BackedUpAccess other) {
    return new BackedUpAccess(
        list.merge(other.list),
        Stream.concat(replacements.stream(), other.replacements.stream()).distinct().toList());
  }

  private static boolean isProvider(String line) {
    return line.contains("?issuer=") || line.contains("&issuer=");
  }

  boolean covers(BackedUpAccess other) {
    return merge(other).equals(this);
  }

  BackupTail putInto(BackupTail tail) {
    return tail.withRef(AccessList.REF, list.encode())
        .withRef(
            AccessList.REPLACEMENTS_REF,
            String.join("\n", replacements).getBytes(StandardCharsets.UTF_8));
  }
}
