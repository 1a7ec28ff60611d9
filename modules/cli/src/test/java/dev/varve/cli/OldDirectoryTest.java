package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.cli.access.AccessSync;
import dev.varve.cli.directory.AccessFiles;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.cli.directory.KeptCredentials;
import dev.varve.runtime.Address;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Host;
import dev.varve.runtime.Revocations;
import dev.varve.runtime.Role;
import dev.varve.server.auth.Access;
import dev.varve.server.auth.Token;
import dev.varve.server.auth.TokenFile;
import dev.varve.storage.access.AccessList;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands that are run in a copy of the operator's directory from before a change. */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OldDirectoryTest {
  private final Path home;
  private final Shell varve;
  private final Shell copy;

  OldDirectoryTest(@TempDir Path home) {
    this.home = home;
    varve = new Shell(home);
    copy = new Shell(home.resolve("copy"));
  }

  @BeforeEach
  void start() throws Exception {
    varve.ok("up", "--port=0", "--storage=1", "--peers=1", "--transactors=1");
    DisasterDrillTest.copyOperatorsFiles(home.resolve("db"), home.resolve("copy/db"));
  }

  @AfterEach
  void stop() throws Exception {
    varve.run("down");
  }

  @Test
  void aSalvageTakesTheFolderOfALaterNode() throws Exception {
    varve.ok("member replace", "storage-1");
    varve.ok("transact", Files.writeString(home.resolve("a.edn"), "[{:db/doc \"a\"}]").toString());
    varve.ok("down");
    Files.move(home.resolve("db/storage-2"), home.resolve("copy/db/storage-2"));
    Files.createDirectories(home.resolve("copy/db/stranger/segments"));

    Shell.Result salvage = copy.ok("backup", "--salvage", "--to=" + home.resolve("b"));
    assertThat(salvage.out()).contains("up to t = 1.");
    assertThat(salvage.err()).contains("stranger is left out");
  }

  @Test
  void aSalvageTakesFoldersThatNoListNames() throws Exception {
    varve.ok("transact", Files.writeString(home.resolve("a.edn"), "[{:db/doc \"a\"}]").toString());
    while (!varve.ok("status", "--json").at("indexedT").equals(1L)) {
      Thread.sleep(200);
    }
    varve.ok("member replace", "storage-1");
    varve.ok("down");
    Files.move(home.resolve("db/storage-2"), home.resolve("copy/db/storage-2"));
    Files.move(home.resolve("copy/db/storage-2/log"), home.resolve("lost log"));

    assertThat(copy.ok("backup", "--salvage", "--to=../later").out()).contains("up to t = 1.");
    assertThat(varve.ok("backup", "--salvage", "--to=replaced").out()).contains("up to t = 1.");
  }

  @Test
  void aRestoreBelievesAClockThatWasSetSinceItsNodesLastRan() throws Exception {
    String backup = home.resolve("b").toString();
    varve.ok("backup", "--to=" + backup);
    Shell restored = new Shell(Files.createDirectories(home.resolve("new")));
    restored.ok(
        "init",
        "--port=0",
        "--storage=127.0.0.1",
        "--transactors=127.0.0.1",
        "--indexers=127.0.0.1");
    // The boot's id, and then two instants.
    String[] clock = Files.readString(home.resolve("db/storage-1/clock")).split(" ", -1);
    for (int i = 1; i <= 2; i++) {
      clock[i] = Instant.parse(clock[i]).minusSeconds(3600).toString();
    }
    Path data = Files.createDirectories(home.resolve("new/db/storage-1"));
    Files.writeString(data.resolve("clock"), String.join(" ", clock));
    assertThat(restored.ok("restore", "--from=" + backup).out()).contains("Restored database");
  }

  @Test
  void aRevocationTakesTheCertificatesThatEveryCopyHasIssuedUnderTheName() throws Exception {
    varve.ok("credentials", "app");
    copy.ok("credentials", "app");
    varve.ok("credentials", "app", "--revoke");
    assertThat(new AccessFiles(new ClusterDir(home.resolve("db"))).read().revokedCertificates())
        .contains(Revocations.entry(Credentials.load(home.resolve("copy/db/credentials/app.pem"))));
  }

  @Test
  void aRestoreBesideTheOldFoldersKeepsWhatACopyRevokedAfterTheBackup() throws Exception {
    String secret = varve.ok("token add", "app", "--role=read").out().strip();
    varve.ok("backup", "--to=b");
    copy.ok("token revoke", "app");
    varve.ok("down");
    Shell restored = new Shell(Files.createDirectories(home.resolve("new")));
    restored.ok("restore", "--from=../b", "--credentials-from=../db", "--port=0", "--storage=1");
    List<String> lines = new ClusterDir(home.resolve("new/db")).tokens().read();
    assertThat(Token.find(Token.parseAll(lines), secret)).isNull();
  }

  @Test
  void aRestoreToAnEarlierPointKnowsWhatACopyRevokedAndIssuedAfterTheBackup() throws Exception {
    String secret = varve.ok("token add", "leaked", "--role=read").out().strip();
    varve.ok("backup", "--to=b");
    copy.ok("token revoke", "leaked");
    copy.ok("credentials", "app");
    varve.ok("credentials", "app");
    varve.ok("transact", Files.writeString(home.resolve("a.edn"), "[{:db/doc \"a\"}]").toString());
    varve.ok("down");
    Shell restored = new Shell(Files.createDirectories(home.resolve("new")));
    restored.ok(
        "restore",
        "--from=../b",
        "--credentials-from=../db",
        "--as-of=0",
        "--port=0",
        "--storage=1");
    ClusterDir dir = new ClusterDir(home.resolve("new/db"));
    assertThat(Token.find(Token.parseAll(dir.tokens().read()), secret)).isNull();
    try {
      restored.ok("up");
      restored.ok("credentials", "app", "--revoke");
    } finally {
      restored.run("down");
    }
    assertThat(new AccessFiles(dir).read().revokedCertificates())
        .contains(Revocations.entry(Credentials.load(home.resolve("copy/db/credentials/app.pem"))));
  }

  @Test
  void aChangeAfterANewMemberIsAwaitedByTheVersionThatItGot() throws Exception {
    ClusterDir dir = new ClusterDir(home.resolve("db"));
    // Without this file, the replacement stops just before its own change of the list.
    Credentials old = Credentials.load(dir.credentials("storage-1"));
    Files.delete(dir.credentials("storage-1"));
    assertThat(varve.run("member replace", "storage-1").err()).contains("handed everything over");
    new AccessFiles(dir).revoke(old);
    try (Host admin = dir.admin()) {
      assertThat(AccessSync.merge(dir, admin).version())
          .isGreaterThanOrEqualTo(AccessList.leastVersion(1))
          .isEqualTo(AccessSync.merge(dir, admin).version());
    }
  }

  @Test
  void aFileThatIsHalfPutBackCallsNoTokenRevoked() throws Exception {
    ClusterDir dir = new ClusterDir(home.resolve("db"));
    Files.writeString(dir.revokedTokens().path(), "varve-");
    String secret = Files.readString(dir.adminToken()).strip();
    assertThat(statusAfter(200, dir, secret)).isEqualTo(503);
    Address peer = dir.nodes(Role.PEER).getFirst().http();
    assertThat(DisasterDrillTest.get(peer, "/health", secret).statusCode()).isEqualTo(503);
    Files.delete(dir.revokedTokens().path());
    assertThat(statusAfter(503, dir, secret)).isEqualTo(200);

    // A pipe opens once a node reads it, and then holds its readers as a hung disk would.
    Path file = dir.revokedTokens().path();
    assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor()).isZero();
    try (OutputStream _ = Files.newOutputStream(file)) {
      for (int call = 0; call < 20; call++) {
        assertThat(ForgedAccessTest.status(dir, secret)).isEqualTo(200);
        Thread.sleep(50);
      }
      Files.delete(file);
    }
  }

  private static int statusAfter(int before, ClusterDir dir, String secret) throws Exception {
    long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(10);
    while (true) {
      boolean isLast = System.nanoTime() - deadlineNs > 0;
      int status = ForgedAccessTest.status(dir, secret);
      if (status != before || isLast) {
        return status;
      }
      Thread.sleep(20);
    }
  }

  @Test
  void anUnsignedTokenIsKeptWhereNodesAcceptedIt() throws Exception {
    ClusterDir old = copyWithEarlierAuthority();
    String line = Token.of("app", Access.READ, Token.newSecret()).line();
    new AccessFiles(old).extend(_ -> new AccessList(List.of(line), List.of(), List.of()));
    new TokenFile(old.root().resolve("unsigned-tokens")).write(List.of(line));

    ClusterDir next = new ClusterDir(home.resolve("next"));
    next.initialise(old.nodes(), false, new KeptCredentials(old));
    assertThat(next.tokens().read()).contains(line);
  }

  /** The peer's own certificate of the authority asks for no signatures, even after the restore. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itIssuesNoPeerThatAcceptsUnsignedTokens(boolean reissued) throws Exception {
    ClusterDir old = copyWithEarlierAuthority();
    copy.ok("credentials", "extra");
    ClusterDir dir = new ClusterDir(home.resolve("db"));
    if (reissued) {
      Files.copy(
          old.credentials("authority"),
          dir.credentials("authority"),
          StandardCopyOption.REPLACE_EXISTING);
      varve.ok("credentials", "--reissue");
    } else {
      varve.ok("backup", "--to=b");
      varve.ok("down");
      Files.move(dir.root(), home.resolve("lost"));
      varve.ok("restore", "--from=b", "--credentials-from=copy/db", "--port=0", "--storage=1");
      varve.ok("up", "--peers=1", "--transactors=1");
    }
    String secret = Token.newSecret();
    ForgedAccessTest.forge(
        dir,
        list -> list.merge(ForgedAccessTest.adding(Token.of("stranger", Access.ADMIN, secret))));
    varve.ok("down", "peer-1");
    Files.copy(
        old.credentials("extra"), dir.credentials("peer-1"), StandardCopyOption.REPLACE_EXISTING);
    varve.ok("start", "peer-1");

    assertThat(ForgedAccessTest.status(dir, secret)).isEqualTo(401);
    assertThat(ForgedAccessTest.status(dir, Files.readString(dir.adminToken()).strip()))
        .isEqualTo(200);
  }

  @Test
  void nothingIsReissuedUnlessTheClusterWasAskedForUnsignedTokens() throws Exception {
    ClusterDir old = copyWithEarlierAuthority();
    String authority = Files.readString(old.credentials("authority"));
    Token unsigned = Token.of("app", Access.READ, Token.newSecret());
    ForgedAccessTest.forge(old, list -> list.merge(ForgedAccessTest.adding(unsigned)));
    varve.ok("down", "storage-1");

    Shell.Result unasked = copy.run("credentials", "--reissue");
    assertThat(unasked.status()).isNotZero();
    assertThat(unasked.err()).contains("unavailable", "nothing was reissued");
    assertThat(old.credentials("authority")).hasContent(authority);
    assertThat(new AccessFiles(old).read().revokedTokens()).isEmpty();

    varve.ok("start", "storage-1");
    assertThat(copy.run("credentials", "--reissue").err())
        .contains("app read", "no admin has signed");
    copy.ok("token revoke", "app");
    assertThat(copy.ok("credentials", "--reissue").out()).contains("Reissued");
  }

  /** Gives the copy the same authority, with a certificate that asks for no signed tokens. */
  private ClusterDir copyWithEarlierAuthority() throws Exception {
    ClusterDir old = new ClusterDir(home.resolve("copy/db"));
    Credentials now = Credentials.load(old.credentials("authority"));
    X509Certificate earlier =
        new JcaX509CertificateConverter()
            .getCertificate(
                new JcaX509v3CertificateBuilder(now.certificate())
                    .removeExtension(Extension.subjectAlternativeName)
                    .build(new JcaContentSignerBuilder("SHA256withECDSA").build(now.key())));
    Files.writeString(
        old.credentials("authority"), new Credentials(earlier, earlier, now.key()).toPem());
    return old;
  }

  @Test
  void aLaterTokenIsNotCalledUnknownUnlessTheClusterWasAsked() throws Exception {
    varve.ok("token add", "later", "--role=read");
    varve.ok("down", "storage-1");

    Shell.Result revoke = copy.run("token revoke", "later");
    assertThat(revoke.status()).isNotZero();
    assertThat(revoke.err()).contains("unavailable", "Nothing was revoked");
  }
}
