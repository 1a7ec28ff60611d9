package dev.varve.cli.directory;

import dev.varve.model.VarveException;
import dev.varve.model.codec.Codec;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.storage.RefReader;
import dev.varve.storage.Refs;
import dev.varve.storage.access.AccessList;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * An admin's signature on the lines that operators have added to the access list. Log members store
 * no proof of who set a ref, so this is what tells those lines from one that was written to a disk.
 *
 * <p>It is a ref of its own, which releases up to 0.5.0 leave alone. A directory signs only what it
 * has added itself and what the last seal has, so no merge makes a forged line genuine.
 */
public record AccessSeal(ClusterDir dir) {
  public static final String REF = "access-seal";

  /** Until this setting is made, all that the directory holds is from before there were seals. */
  private static final String BEGUN = "sealsAccess";

  private static final String ALGORITHM = "SHA256withECDSA";
  private static final Codec<Seal> CODEC = Codec.of(Seal.class);

  private record Seal(List<String> lines, byte[] certificate, byte[] signature) {}

  /**
   * Signs the directory's lines, before the cluster's list gains them.
   *
   * @param shared the cluster's list
   * @param merged what that is about to become. It may revoke the last signer
   */
  public void publish(Host admin, Refs refs, AccessList shared, AccessList merged) {
    try {
      for (boolean done = revokes(merged, admin().certificate()); !done; ) {
        RefReader.Ref ref = admin.await(refs.read(REF));
        List<String> lines =
            new AccessList(sealedLines(ref, shared), merged.revokedTokens(), List.of())
                .merge(new AccessList(ownLines(), List.of(), List.of()))
                .tokens();
        done =
            lines.equals(sealedLines(ref, merged))
                || admin.await(refs.compareAndSet(REF, ref.version(), sign(lines)));
      }
      if (dir.setting(BEGUN) == null) {
        dir.set(BEGUN, true);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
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
    Set<String> genuine = new HashSet<>(sealedLines(refs.apply(REF), merged));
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

  private List<String> ownLines() {
    List<String> held = new AccessFiles(dir).read().tokens();
    return dir.setting(BEGUN) == null
        ? held
        : held.stream().filter(Set.copyOf(dir.addedTokens().read())::contains).toList();
  }

  /** Returns none unless the signer is an admin of this cluster whom a list does not revoke. */
  private List<String> sealedLines(RefReader.Ref ref, AccessList list) {
    X509Certificate authority = admin().authority();
    try {
      Seal seal = CODEC.decode(ref.bytes());
      X509Certificate signer =
          (X509Certificate)
              CertificateFactory.getInstance("X.509")
                  .generateCertificate(new ByteArrayInputStream(seal.certificate));
      signer.verify(authority.getPublicKey());
      Signature signature = Signature.getInstance(ALGORITHM);
      signature.initVerify(signer);
      signature.update(text(seal.lines));

      return signature.verify(seal.signature)
              && Credentials.holder(signer).role() == Role.ADMIN
              && !revokes(list, signer)
          ? seal.lines
          : List.of();
    } catch (GeneralSecurityException | VarveException _) {
      return List.of();
    }
  }

  private static boolean revokes(AccessList list, X509Certificate certificate) {
    String serial = certificate.getSerialNumber().toString(16) + " ";
    return list.revokedCertificates().stream().anyMatch(entry -> entry.startsWith(serial));
  }

  private byte[] sign(List<String> lines) {
    Credentials admin = admin();
    try {
      Signature signature = Signature.getInstance(ALGORITHM);
      signature.initSign(admin.key());
      signature.update(text(lines));
      return CODEC.encode(new Seal(lines, admin.certificate().getEncoded(), signature.sign()));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private byte[] text(List<String> lines) {
    return ("varve-access/1\n" + dir.cluster().database() + "\n" + String.join("\n", lines))
        .getBytes(StandardCharsets.UTF_8);
  }

  private Credentials admin() {
    return Credentials.load(dir.credentials("admin"));
  }
}
