package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.cli.directory.AccessFiles;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.quorum.QuorumClient;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.server.auth.Access;
import dev.varve.server.auth.Person;
import dev.varve.server.auth.Token;
import dev.varve.storage.RefReader;
import dev.varve.storage.Refs;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.access.Seal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An access list that was made without the operator's keys, and has been committed. */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ForgedAccessTest {
  @Test
  void verifyReportsIt(@TempDir Path home) throws Exception {
    Shell varve = new Shell(home);
    ClusterDir dir = new ClusterDir(home.resolve("db"));
    try {
      varve.ok("up", "--port=0", "--storage=1", "--peers=1", "--transactors=1");
      DisasterDrillTest.copyOperatorsFiles(dir.root(), home.resolve("copy/db"));
      new Shell(home.resolve("copy")).ok("token add", "genuine", "--role=read");
      varve.ok("credentials admin", "--replace");
      varve.ok("verify");

      String stranger = "stranger admin " + "1".repeat(64);
      forge(dir, stranger);
      varve.ok("token list");
      varve.ok("token list");
      assertReported(varve, "no admin has signed");
      varve.ok("token revoke", "stranger");
      varve.ok("verify");

      forge(dir, stranger);
      varve.ok("down");
      assertReported(varve, "this directory has revoked");
    } finally {
      varve.run("down");
    }
  }

  @Test
  void itsTokenIsRefused(@TempDir Path home) throws Exception {
    Shell varve = new Shell(home);
    ClusterDir dir = new ClusterDir(home.resolve("db"));
    try {
      varve.ok("up", "--port=0", "--storage=1", "--peers=1", "--transactors=1");
      String secret = Token.newSecret();
      forge(dir, Token.of("stranger", Access.ADMIN, secret).line());
      varve.ok("token sync");
      Address peer = dir.nodes(Role.PEER).getFirst().http();
      assertThat(DisasterDrillTest.get(peer, "/v1/token", secret).statusCode()).isEqualTo(401);

      DisasterDrillTest.copyOperatorsFiles(dir.root(), home.resolve("copy/db"));
      String genuine =
          new Shell(home.resolve("copy")).ok("token add", "genuine", "--role=read").out().strip();
      assertThat(status(dir, genuine)).isEqualTo(200);
      varve.ok("credentials admin", "--replace");
      varve.ok("down", "peer-1");
      varve.ok("start", "peer-1");
      assertThat(List.of(status(dir, genuine), status(dir, secret))).containsExactly(200, 401);

      Token signed = new Person("corp:ann").readmission(Instant.EPOCH);
      Token unsigned = new Person("corp:bo").readmission(Instant.EPOCH);
      new AccessFiles(dir).replace(signed);
      varve.ok("token list");
      forge(dir, list -> list.merge(adding(unsigned)));
      varve.ok("backup", "--to=" + home.resolve("b"));
      varve.ok("down");
      varve = new Shell(Files.createDirectory(home.resolve("new")));
      varve.ok("restore", "--from=../b", "--credentials-from=../db", "--port=0", "--storage=1");
      ClusterDir child = new ClusterDir(home.resolve("new/db"));
      assertThat(child.tokens().read()).contains(signed.line()).doesNotContain(unsigned.line());
      varve.ok("up");
      assertThat(List.of(status(child, genuine), status(child, secret))).containsExactly(200, 401);
    } finally {
      varve.run("down");
    }
  }

  @Test
  void anEarlierListRevivesNoToken(@TempDir Path home) throws Exception {
    Shell varve = new Shell(home);
    ClusterDir dir = new ClusterDir(home.resolve("db"));
    try {
      varve.ok("up", "--port=0", "--storage=1", "--peers=1", "--transactors=1");
      // The nodes' own files then know nothing of it, as on other machines.
      DisasterDrillTest.copyOperatorsFiles(dir.root(), home.resolve("copy/db"));
      Shell operator = new Shell(home.resolve("copy"));
      String secret = operator.ok("token add", "leaked", "--role=read").out().strip();
      DisasterDrillTest.copyOperatorsFiles(home.resolve("copy/db"), home.resolve("old/db"));
      try (Host host = dir.admin()) {
        Refs refs = new QuorumClient(host, dir.cluster(), LogConfig.defaults()).refs();
        Map<String, byte[]> earlier = new HashMap<>();
        List.of(AccessList.REF, Seal.REF)
            .forEach(name -> earlier.put(name, host.await(refs.read(name)).bytes()));
        operator.ok("token revoke", "leaked");
        earlier.forEach((name, bytes) ->
            host.await(refs.compareAndSet(name, host.await(refs.read(name)).version(), bytes)));
      }
      // A running node forgets no revocation, and may pass it on.
      varve.ok("down");
      varve.ok("start", "storage-1");
      varve.ok("start", "transactor-1");
      varve.ok("start", "peer-1");
      assertThat(status(dir, secret)).isEqualTo(401);

      varve.ok("backup", "--to=" + home.resolve("b"));
      varve.ok("down");
      varve = new Shell(Files.createDirectory(home.resolve("new")));
      varve.ok("restore", "--from=../b", "--credentials-from=../old/db", "--port=0", "--storage=1");
      varve.ok("up");
      assertThat(status(new ClusterDir(home.resolve("new/db")), secret)).isEqualTo(401);
    } finally {
      varve.run("down");
    }
  }

  static int status(ClusterDir dir, String secret) throws Exception {
    Address peer = dir.nodes(Role.PEER).getFirst().http();
    return DisasterDrillTest.get(peer, "/v1/token", secret).statusCode();
  }

  private static void assertReported(Shell varve, String why) throws Exception {
    Shell.Result result = varve.run("verify");
    assertThat(result.status()).isOne();
    assertThat(result.out().lines()).singleElement().asString().contains("access", "stranger", why);
  }

  static AccessList adding(Token line) {
    return new AccessList(List.of(line.line()), List.of(), List.of());
  }

  private static void forge(ClusterDir dir, String line) {
    forge(
        dir,
        real ->
            new AccessList(
                Stream.concat(real.tokens().stream(), Stream.of(line)).toList(),
                List.of(),
                real.revokedCertificates()));
  }

  /** Members do not store who set a ref, so this leaves what a forged disk and one read would. */
  static void forge(ClusterDir dir, UnaryOperator<AccessList> change) {
    try (Host host = dir.admin()) {
      Refs refs = new QuorumClient(host, dir.cluster(), LogConfig.defaults()).refs();
      RefReader.Ref ref = host.await(refs.read(AccessList.REF));
      AccessList forged = change.apply(AccessList.of(ref));
      assertThat(host.await(refs.compareAndSet(AccessList.REF, ref.version(), forged.encode())))
          .isTrue();
    }
  }
}
