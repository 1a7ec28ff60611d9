package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.cli.directory.ClusterDir;
import dev.varve.index.root.Catalog;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Era;
import dev.varve.runtime.Host;
import dev.varve.runtime.Revocations;
import dev.varve.runtime.Role;
import dev.varve.runtime.system.SystemHost;
import dev.varve.storage.tail.TailClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Revokes from stale copies of the directory, in outages and across restores, on real processes.
 * After each step it tries every credential that was ever issued. A fixed course comes first, and
 * then random steps, which {@code -Dseed} and {@code -Dsteps} choose.
 */
@Timeout(value = 15, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RevocationsTest {
  private enum Holder {
    TOKEN("token revoke", "reports"),
    PERSON("token revoke", "corp:ann"),
    CERTIFICATE("credentials app", "--revoke");

    final String command;
    final String argument;

    Holder(String command, String argument) {
      this.command = command;
      this.argument = argument;
    }
  }

  /** Its secret is a bearer token, or the path of a certificate. */
  private record Credential(Holder holder, String secret) {}

  private final Path home;
  private final SignInServer provider = new SignInServer();

  /** Whether each must be accepted. */
  private final Map<Credential, Boolean> issued = new LinkedHashMap<>();

  private final List<Shell> clusters = new ArrayList<>();
  private Path current;
  private Path stale;
  private Shell varve;

  RevocationsTest(@TempDir Path home) throws Exception {
    this.home = home;
    current = newFolder();
    stale = current;
    varve = new Shell(current);
    clusters.add(varve);
  }

  @AfterEach
  void stop() throws Exception {
    provider.close();
    for (Shell cluster : clusters) {
      cluster.run("down");
    }
  }

  @Test
  void whoeverWasRevokedStaysOut() throws Exception {
    varve.ok("up", "--port=0", "--storage=1", "--peers=1", "--transactors=1");
    setProvider();
    warnsOnlyOfAStranger();
    note(Holder.TOKEN, varve.ok("token add", "reports", "--role=read").out());
    noteCertificate(varve.ok("credentials app"));
    copyDirectory();
    for (Holder holder : Holder.values()) {
      renew(holder);
    }
    revokeInAnOutage(Holder.values());
    renew(Holder.CERTIFICATE);
    restore(true);
    revoke(Holder.CERTIFICATE);
    restore(false);

    Random random = new Random(Long.getLong("seed", 1));
    for (int step = 0; step < Integer.getInteger("steps", 5); step++) {
      Holder holder = Holder.values()[random.nextInt(Holder.values().length)];
      switch (random.nextInt(7)) {
        case 0 -> copyDirectory();
        case 1 -> revoke(holder);
        case 2 -> revokeInAnOutage(holder);
        case 3 -> restore(random.nextBoolean());
        default -> renew(holder);
      }
    }
  }

  @Test
  void aRestoreThatWouldUndoAWithholdingIsRefused() throws Exception {
    Path backup = Path.of("src/test/fixtures/04/backup").toAbsolutePath();
    Shell.Result refused = varve.run("restore", "--from=" + backup, "--as-of=2", "--port=0");
    assertThat(refused.err()).contains("db/setPolicy", "--earlier-rights");
    assertThat(current.resolve("db")).doesNotExist();
  }

  private void warnsOnlyOfAStranger() throws Exception {
    String token = provider.signIn("bo");
    assertThat(isAccepted(new Credential(Holder.PERSON, token))).isTrue();
    DisasterDrillTest.get(dir().nodes(Role.PEER).getFirst().http(), "/v1/log", token);
    assertThat(varve.ok("token revoke", "corp:Bo").err()).contains("NOT shut out");
    assertThat(varve.ok("token revoke", "corp:bo").err()).doesNotContain("NOT shut out");
    Shell writer = new Shell(current);
    writer.export(Map.of("VARVE_TOKEN", provider.signIn("cy")));
    writeANote(writer);
    assertThat(varve.ok("token revoke", "corp:cy").err()).doesNotContain("NOT shut out");
  }

  private void writeANote(Shell shell) throws Exception {
    shell.ok(
        "transact",
        Files.writeString(newFolder().resolve("note.edn"), "[{:db/doc \"a note\"}]").toString());
  }

  private void renew(Holder holder) throws Exception {
    if (holder != Holder.CERTIFICATE) {
      varve.ok(holder.command, holder.argument);
    }
    noteRevoked(holder);
    switch (holder) {
      case TOKEN -> note(holder, varve.ok("token add", holder.argument, "--role=read").out());
      case CERTIFICATE -> noteCertificate(varve.ok(holder.command, "--replace"));
      case PERSON -> {
        varve.ok("token readmit", holder.argument);
        note(holder, provider.signIn("ann"));
      }
    }
    tryEach();
  }

  private void revoke(Holder holder) throws Exception {
    new Shell(stale).ok(holder.command, holder.argument);
    noteRevoked(holder);
    tryEach();
  }

  private void revokeInAnOutage(Holder... holders) throws Exception {
    Shell copy = new Shell(stale);
    varve.ok("down", "storage-1");
    for (Holder holder : holders) {
      assertThat(copy.run(holder.command, holder.argument).err()).contains("token sync");
    }
    // No certificate reaches a store that is down, but the peer still answers.
    for (Map.Entry<Credential, Boolean> one : issued.entrySet()) {
      if (one.getKey().holder != Holder.CERTIFICATE && !one.getValue()) {
        assertThat(isAccepted(one.getKey())).as("%s during an outage", one).isFalse();
      }
    }
    varve.ok("up");
    for (Holder holder : holders) {
      if (copy.run("token sync").status() != 0) {
        copy.ok(holder.command, holder.argument);
      }
      noteRevoked(holder);
      tryEach();
    }
    copy.ok("token sync");
  }

  /** The restore is killed once, and the backup grows before it is run again. */
  private void restore(boolean keepsCredentials) throws Exception {
    Path backup = newFolder();
    varve.ok("backup", "--to=" + backup);
    Shell parent = varve;
    current = newFolder();
    varve = new Shell(current);
    clusters.add(varve);
    String[] options =
        Stream.of(
                "--from=" + backup,
                "--port=0",
                "--storage=1",
                "--credentials-from=" + stale.resolve("db"))
            .limit(keepsCredentials ? 4 : 3)
            .toArray(String[]::new);
    Process first = varve.builder("restore", options).start();
    assertThat(first.errorReader().lines().anyMatch(line -> line.startsWith("Restoring"))).isTrue();
    first.destroyForcibly().waitFor();
    for (Map.Entry<Credential, Boolean> one : issued.entrySet()) {
      if (one.getKey().holder == Holder.CERTIFICATE && !one.getValue()) {
        assertThat(isAccepted(one.getKey())).as("%s during a restore", one).isFalse();
      }
    }
    writeANote(parent);
    parent.ok("backup", "--to=" + backup);
    parent.ok("down");
    if (dir().setting(ClusterDir.RESTORING) != null) {
      varve.ok("restore", options);
    }
    varve.ok("up");
    varve.name(UUID.fromString(String.valueOf(varve.ok("status", "--json").at("db"))));

    // A token that the copy never had is lost, and so is all but a person without the copy.
    issued
        .entrySet()
        .removeIf(one ->
            one.getValue()
                && (one.getKey().holder == Holder.TOKEN
                    || (one.getKey().holder == Holder.CERTIFICATE && !keepsCredentials)));
    if (!keepsCredentials) {
      assertThat(varve.run("provider set other", provider.options()).err()).contains("for good");
      setProvider();
      noteCertificate(varve.ok("credentials app"));
    }
    copyDirectory();
    tryEach();
  }

  private void tryEach() throws Exception {
    for (Map.Entry<Credential, Boolean> one : issued.entrySet()) {
      assertThat(isAccepted(one.getKey())).as("%s", one).isEqualTo(one.getValue());
    }
  }

  private boolean isAccepted(Credential credential) throws Exception {
    if (credential.holder != Holder.CERTIFICATE) {
      Address peer = dir().nodes(Role.PEER).getFirst().http();
      while (true) {
        int status = DisasterDrillTest.get(peer, "/v1/token", credential.secret).statusCode();
        // A peer is unavailable to a person until it has fetched the provider's keys.
        if (status != 503) {
          return status == 200;
        }
        Thread.sleep(100);
      }
    }
    Credentials held = Credentials.load(Path.of(credential.secret));
    Cluster cluster = dir().cluster();
    try (Host app = SystemHost.start("app", cluster, null, null, held, Revocations.NONE, Era.ANY)) {
      return app.await(new TailClient(app, cluster).peek(Catalog.REF).handle((_, e) -> e == null));
    }
  }

  private void setProvider() throws Exception {
    varve.ok("provider set corp", provider.options());
  }

  private void note(Holder holder, String secret) {
    issued.put(new Credential(holder, secret.strip()), true);
  }

  private void noteCertificate(Shell.Result issue) throws IOException {
    Path kept = Files.copy(current.resolve(issue.out().strip()), newFolder().resolve("app.pem"));
    note(Holder.CERTIFICATE, kept.toString());
  }

  private void noteRevoked(Holder holder) {
    issued.replaceAll((credential, works) -> works && credential.holder != holder);
  }

  private void copyDirectory() throws IOException {
    stale = newFolder();
    DisasterDrillTest.copyOperatorsFiles(dir().root(), stale.resolve("db"));
  }

  private ClusterDir dir() {
    return new ClusterDir(current.resolve("db"));
  }

  private Path newFolder() throws IOException {
    return Files.createTempDirectory(home, "");
  }
}
