package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.cli.directory.ClusterDir;
import dev.varve.runtime.Address;
import dev.varve.runtime.Role;
import dev.varve.server.auth.AcceptedTokens;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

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
  void aFileThatIsHalfPutBackCallsNoTokenRevoked() throws Exception {
    ClusterDir dir = new ClusterDir(home.resolve("db"));
    Files.writeString(dir.revokedTokens().path(), "varve-");
    Thread.sleep(AcceptedTokens.RELOAD);

    Address peer = dir.nodes(Role.PEER).getFirst().http();
    String secret = Files.readString(dir.adminToken()).strip();
    assertThat(DisasterDrillTest.get(peer, "/v1/token", secret).statusCode()).isEqualTo(503);
    Files.delete(dir.revokedTokens().path());
    Thread.sleep(AcceptedTokens.RELOAD);
    assertThat(DisasterDrillTest.get(peer, "/v1/token", secret).statusCode()).isEqualTo(200);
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
