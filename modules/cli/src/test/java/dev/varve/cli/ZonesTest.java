package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.cli.client.Client;
import dev.varve.cli.cluster.Members;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.cli.directory.Layout;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.ClusterFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands that give nodes their zones, and keep to them. */
class ZonesTest {
  private static final String OTHERS = " --transactors=t1@a,t2@b --indexers=i1@a,i2@b";
  private static final String PLACES =
      "transactor-1@a transactor-2@b indexer-1@a indexer-2@b relay-1@a peer-1@a storage-4@a";

  @TempDir Path home;

  private String ok(String command, String args) throws IOException, InterruptedException {
    return new Shell(home).ok(command, args.split(" ", -1)).out();
  }

  private String refusal(String command, String args) throws IOException, InterruptedException {
    Shell.Result result = new Shell(home).run(command, args.split(" ", -1));
    assertThat(result.status()).as(result.out()).isNotZero();
    return result.out() + result.err();
  }

  private Cluster cluster() {
    return ClusterFile.read(home.resolve("db/cluster.json"));
  }

  private List<String> zonesOfTheLog() {
    return cluster().nodes().stream().filter(Cluster.Node::log).map(Cluster.Node::zone).toList();
  }

  @Test
  void initRefusesWhatWouldNotOutlastAZone() throws IOException, InterruptedException {
    String unstated = "--storage=192.0.2.1,192.0.2.2,192.0.2.3 --transactors=t1 --indexers=i1";
    assertThat(refusal("init", unstated)).contains("--one-zone");
    assertThat(refusal("init", "--storage=s1@a,s2@b,s3@b" + OTHERS)).contains("at least 3 zones");
    assertThat(refusal("init", "--storage=s1@a,s2@b,s3@c,s4" + OTHERS)).contains("storage-4 on s4");
    assertThat(refusal("init", "--storage=s1@a,s2@b,s3@c --segments=k1@a,k2@b" + OTHERS))
        .contains("keep segments");
    assertThat(refusal("init", "--storage=s1@a,192.0.2.1@b,192.0.2.1@c" + OTHERS))
        .contains("both b and c");
    assertThat(refusal("init", "--storage=s1@a,s2@b,s3@" + OTHERS)).contains("cannot name a zone");

    ok("init", unstated + " --one-zone");
    assertThat(home.resolve("db/cluster.json")).content().doesNotContain("zone");
  }

  @Test
  void initDealsTheLogRoundTheZones() throws IOException, InterruptedException {
    ok("init", "--storage=s1@a,s2@a,s3@a,s4@b,s5@b,s6@b,s7@c" + OTHERS);

    assertThat(zonesOfTheLog()).containsExactly("a", "a", "b", "b", "c");
    assertThat(Layout.logPlaces(List.of("a", "a", "a", "b", "c")))
        .containsExactlyInAnyOrder(0, 3, 4);
  }

  private void awaitHealth(String field, boolean value) throws InterruptedException {
    ClusterDir dir = new ClusterDir(home.resolve("db"));
    Client client = new Client(dir);
    for (int tries = 0; client.health(dir.node("storage-1")).is(field) != value; tries++) {
      assertThat(tries).as("tries until %s is %s", field, value).isLessThan(100);
      Thread.sleep(200);
    }
  }

  @Test
  void theLogKeepsThreeZonesAndTellsOfTheStepBetweenThreeAndFive()
      throws IOException, InterruptedException {
    ok("up", "--port=0 --zones=3 --peers=1");
    try {
      String half = "zone-1 holds half of the log group";
      assertThat(new Shell(home).ok("member add", "--log", "--zone=zone-1").err()).contains(half);
      Shell.Result verified = new Shell(home).run("verify");
      assertThat(verified.status()).isNotZero();
      assertThat(verified.out()).contains(half);
      awaitHealth("zoneLossStopsWrites", true);
      assertThat(refusal("member add", "--log --zone=zone-1")).contains("3 of the log's 5 members");

      ok("member add", "--log --zone=zone-2");
      awaitHealth("zoneLossStopsWrites", false);
      assertThat(refusal("member remove", "storage-3")).contains("the log must be in at least 3");
      new Shell(home).ok("verify");

      assertThat(new Shell(home).ok("member remove", "storage-5").err()).contains(half);
      assertThat(new Shell(home).ok("member remove", "storage-4").err()).doesNotContain("half");
    } finally {
      new Shell(home).run("down");
    }
  }

  @Test
  void keepersStayInThreeZonesApartFromTheLog() throws IOException, InterruptedException {
    String layout =
        "--storage=H@a,H@b,H@c --segments=H@a,H@b,H@c --transactors=H@a,H@b --indexers=H@a,H@b";
    ok("init", (layout + " --peers=H@a --port=0").replace("H", "127.0.0.1"));
    try {
      new Shell(home).ok("up");
      assertThat(refusal("member remove", "storage-6")).contains("segments must be in at least 3");

      Cluster right = cluster();
      ClusterDir dir = new ClusterDir(home.resolve("db"));
      dir.update(right.nodes().stream().map(node -> node.log() ? node.in("a") : node).toList());
      awaitHealth("logInOneZone", true);
      dir.update(right.nodes());
      awaitHealth("zoneLossStopsWrites", false);

      try (Members.Admin admin = Members.Admin.of(dir)) {
        admin.keepers().drain("storage-6");
      }
      awaitHealth("zoneLossStopsWrites", true);
      assertThat(new Shell(home).run("verify").out()).contains("fewer than three zones");
    } finally {
      new Shell(home).run("down");
    }
  }

  @Test
  void anOlderClusterFileTurnsNoGuardOff() throws IOException, InterruptedException {
    ok("up", "--port=0 --peers=1");
    try {
      ok("member add", "--log");
      Path file = home.resolve("db/cluster.json");
      Cluster plain = cluster();
      ok("zones", PLACES + " storage-1@a storage-2@b storage-3@c");
      Cluster first = cluster();

      ClusterFile.write(file, plain);
      assertThat(refusal("member remove", "storage-2")).contains("older copy");
      assertThat(new Shell(home).run("verify").out()).contains("older copy", "a holds half");
      awaitHealth("zoneLossStopsWrites", true);

      ClusterFile.write(file, first);
      ok("zones", "storage-4@d");
      ClusterFile.write(file, first);
      assertThat(refusal("zones", "peer-1@b")).contains("storage-4 is in the zone d");
      assertThat(refusal("can-lose", "--zone=c")).contains("copies are not placed by that");
      awaitHealth("zoneLossStopsWrites", false);
    } finally {
      new Shell(home).run("down");
    }
  }

  @Test
  void aRunningClusterIsGivenZonesAndKeepsToThem() throws IOException, InterruptedException {
    ok("up", "--port=0 --storage=4 --peers=1 --index-after=1");
    try {
      assertThat(refusal("zones", PLACES + " storage-1@a storage-2@a storage-3@c"))
          .contains("at least 3 zones");
      Cluster plain = cluster();
      Path file = home.resolve("db/cluster.json");
      ClusterFile.write(
          file,
          new Cluster(plain.database(), plain.nodes().stream().map(node -> node.in("a")).toList()));
      assertThat(new Shell(home).run("verify").out())
          .contains("copies are not placed by that", "holds a majority of the log group");
      ClusterFile.write(file, plain);

      ok("zones", PLACES + " storage-1@a storage-2@b storage-3@c");
      assertThat(ok("can-lose", "--zone=a --wait")).contains("Yes");
      assertThat(new Shell(home).ok("status", "--json").at("nodes", 1, "zone")).isEqualTo("b");
      assertThat(refusal("member add", "--log")).contains("--zone");
      assertThat(refusal("member replace", "storage-2 --zone=a")).contains("at least 3 zones");
      ok("member replace", "storage-2");
      assertThat(cluster().zoneOf("storage-5")).isEqualTo("b");
      new Shell(home).ok("verify");

      ok("down", "storage-3");
      assertThat(refusal("can-lose", "--zone=a")).contains("the log would have no quorum");
    } finally {
      new Shell(home).run("down");
    }
  }
}
