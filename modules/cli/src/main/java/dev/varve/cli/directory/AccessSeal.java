package dev.varve.cli.directory;

import dev.varve.runtime.Credentials;
import dev.varve.runtime.Host;
import dev.varve.storage.RefReader;
import dev.varve.storage.Refs;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.access.Seal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Makes and checks the cluster's {@link Seal}. A directory signs only what it has added itself and
 * what the last seal has, so no merge makes a forged line genuine.
 */
public record AccessSeal(ClusterDir dir) {

  /** Until this setting is made, all that the directory holds is from before there were seals. */
  private static final String BEGUN = "sealsAccess";

  /**
   * Signs the directory's lines, before the cluster's list gains them.
   *
   * @param shared the cluster's list
   * @param merged what that is about to become. It may revoke the last signer
   * @return whether the seal has changed
   */
  public boolean publish(Host admin, Refs refs, AccessList shared, AccessList merged) {
    if (merged.revokes(admin().certificate().getSerialNumber())) {
      return false;
    }
    try {
      while (true) {
        RefReader.Ref ref = admin.await(refs.read(Seal.REF));
        List<String> lines =
            new AccessList(
                    sealedLines(ref, shared).orElse(List.of()), merged.revokedTokens(), List.of())
                .merge(new AccessList(ownLines(), List.of(), List.of()))
                .tokens();
        boolean same = Optional.of(lines).equals(sealedLines(ref, merged));
        if (same
            || admin.await(
                refs.compareAndSet(
                    Seal.REF,
                    ref.version(),
                    Seal.sign(lines, dir.cluster().database(), admin())))) {
          noteUnsealed(shared, lines);
          return !same;
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The directory is about to take these lines in, and must never take them for its own. */
  private void noteUnsealed(AccessList shared, List<String> sealed) throws IOException {
    List<String> unsealed = new ArrayList<>(shared.tokens());
    unsealed.removeAll(Set.copyOf(sealed));
    unsealed.remove(AccessList.RIGHTS_REQUIRED);
    // A line stays noted even if the cluster drops it again.
    dir.unsealedTokens().read().stream()
        .filter(line -> !sealed.contains(line) && !unsealed.contains(line))
        .forEach(unsealed::add);
    unsealed.retainAll(Set.copyOf(new AccessFiles(dir).read().merge(shared).tokens()));
    if (!unsealed.equals(dir.unsealedTokens().read())) {
      dir.unsealedTokens().write(unsealed);
    }
    if (dir.setting(BEGUN) == null) {
      dir.set(BEGUN, true);
    }
  }

  /** Returns a sentence for each line of the cluster's list that should not be there. */
  public List<String> problems(Function<String, RefReader.Ref> refs) {
    AccessList shared = AccessList.of(refs.apply(AccessList.REF));
    // A revocation that has yet to be sent is no sign of forgery.
    AccessList merged =
        new UnfinishedRevocations(dir).read().isEmpty()
            ? shared.merge(new AccessFiles(dir).read())
            : shared;
    Set<String> genuine =
        new HashSet<>(sealedLines(refs.apply(Seal.REF), merged).orElse(List.of()));
    genuine.addAll(ownLines());
    genuine.add(AccessList.RIGHTS_REQUIRED);
    Set<String> unrevoked = Set.copyOf(merged.tokens());
    List<String> problems = new ArrayList<>();
    for (String line : shared.tokens()) {
      String shown = "the access list has \"" + line.replaceFirst(" \\w+$", "") + "\", which ";
      if (!unrevoked.contains(line)) {
        problems.add(shown + "this directory has revoked. Run \"varve token sync\"");
      } else if (!genuine.contains(line)) {
        problems.add(
            shown
                + "no admin has signed. Revoke it, or run \"varve token sync\" in the directory that added it");
      }
    }
    return problems;
  }

  /** Returns the lines of the cluster's list that its nodes accept. */
  public List<String> accepted(Function<String, RefReader.Ref> refs) {
    AccessList shared = AccessList.of(refs.apply(AccessList.REF));
    AccessList merged = shared.merge(new AccessFiles(dir).read());
    if (!Seal.isRequired(admin().authority(), merged)) {
      return shared.tokens();
    }
    Set<String> signed = Set.copyOf(sealedLines(refs.apply(Seal.REF), merged).orElse(List.of()));
    return shared.tokens().stream().filter(signed::contains).toList();
  }

  private List<String> ownLines() {
    List<String> held = new AccessFiles(dir).read().tokens();
    return dir.setting(BEGUN) == null
        ? held.stream().filter(Predicate.not(dir.unsealedTokens().read()::contains)).toList()
        : held.stream().filter(Set.copyOf(dir.addedTokens().read())::contains).toList();
  }

  private Optional<List<String>> sealedLines(RefReader.Ref ref, AccessList list) {
    return Seal.linesIn(ref, dir.cluster().database(), admin().authority(), list::revokes);
  }

  private Credentials admin() {
    return Credentials.load(dir.credentials("admin"));
  }
}
