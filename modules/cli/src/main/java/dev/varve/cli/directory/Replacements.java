package dev.varve.cli.directory;

import dev.varve.model.VarveException;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Host;
import dev.varve.runtime.Revocations;
import dev.varve.storage.RefReader;
import dev.varve.storage.Refs;
import dev.varve.storage.access.AccessList;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;

/**
 * The certificates that were issued in place of revoked ones, or for unlisted holders, which
 * another copy of the directory does not have. They are kept in a ref, as lines like those of
 * {@link Revocations}.
 */
public record Replacements(ClusterDir dir, Host admin, Refs refs) {
  private static final String REF = AccessList.REPLACEMENTS_REF;

  /** Adds those that this directory holds. */
  public void publish(List<String> revoked) {
    add(
        Stream.concat(revoked.stream().map(Replacements::name), dir.unlistedHolders().stream())
            .distinct()
            .flatMap(this::held)
            .filter(entry -> !revoked.contains(entry))
            .toList());
  }

  public void add(List<String> own) {
    while (!own.isEmpty()) {
      RefReader.Ref ref = admin.await(refs.read(REF));
      List<String> all = Stream.concat(entries(ref).stream(), own.stream()).distinct().toList();
      byte[] bytes = String.join("\n", all).getBytes(StandardCharsets.UTF_8);
      if (all.equals(entries(ref)) || admin.await(refs.compareAndSet(REF, ref.version(), bytes))) {
        return;
      }
    }
  }

  /** Returns those of a name, but for the one that this directory holds. */
  public List<String> elsewhere(String name) {
    List<String> own = held(name).toList();
    return entries(admin.await(refs.read(REF))).stream()
        .filter(entry -> name(entry).equals(name) && !own.contains(entry))
        .toList();
  }

  private Stream<String> held(String name) {
    try {
      return Stream.of(Revocations.entry(Credentials.load(dir.credentials(name))));
    } catch (VarveException _) {
      return Stream.empty();
    }
  }

  private static List<String> entries(RefReader.Ref ref) {
    return new String(ref.bytes(), StandardCharsets.UTF_8).lines().toList();
  }

  static String name(String entry) {
    return entry.substring(entry.indexOf(' ') + 1);
  }
}
