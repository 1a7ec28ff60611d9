package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Connection;
import dev.varve.api.Import;
import dev.varve.api.ImportItem;
import dev.varve.model.ErrorCode;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.peer.Peer;
import dev.varve.peer.PeerConfig;
import dev.varve.peer.imports.Importer;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimWorld;
import dev.varve.tx.protocol.SavedKeys;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A writer of 0.5.0 does not tell the user and the reason of a saved transaction. */
class ImportBesideEarlierWriterTest {
  private final SimWorld world = new SimWorld(1);
  private final Cluster cluster =
      new Cluster(
          new UUID(0, 1), List.of(node("storage", Role.STORAGE), node("writer", Role.TRANSACTOR)));

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLonePaymentWithAUserIsNotImportedAgainButOtherDataIs(boolean throughPeer) {
    NodeConfig config = NodeConfig.defaults();
    Nodes.start(world.host(cluster.node("storage")), cluster, Role.STORAGE, config);
    SimHost writer = world.host(cluster.node("writer"));
    Nodes.start(writer, cluster, Role.TRANSACTOR, config);
    SimHost admin = world.host("admin", Role.ADMIN);
    Nodes.create(admin, cluster, false);
    Connection varve = Peer.start(world.host("app", Role.PEER), cluster, PeerConfig.defaults());
    varve.transact(payment(0).request());
    long t =
        varve.transact(payment(1).request().withUser("ann").withReason("due").withKey("K")).t();
    writer
        .network()
        .serve(
            SavedKeys.LABELS,
            (_, _) -> {
              throw new VarveException(
                  ErrorCode.UNAVAILABLE, "writer is not serving " + SavedKeys.LABELS.name());
            });
    Function<Import, Import.Progress> importing =
        throughPeer ? varve::importAll : job -> Importer.run(admin, cluster, job);

    Import again = Import.of("K", List.of(payment(1)));
    for (Import job : List.of(again, again.inAnyOrder())) {
      assertThatThrownBy(() -> importing.apply(job)).hasMessageContaining("itself");
    }
    assertThat(importing.apply(Import.of("K", List.of(payment(2)))).t()).isEqualTo(t + 1);
  }

  private static ImportItem payment(int number) {
    return () -> TxRequest.of(List.of(Map.of("db/doc", "payment " + number)));
  }

  private static Cluster.Node node(String name, Role role) {
    Address address = new Address(name, 1);
    boolean stores = role == Role.STORAGE;
    return new Cluster.Node(name, role, address, address, stores, stores);
  }
}
