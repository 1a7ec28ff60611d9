package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.ErrorCode;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RecoverTest {
  @Test
  void aStalePeerIsAmongThoseThatHoldTransactions() {
    Address address = new Address("127.0.0.1", 1);
    Cluster.Node peer = new Cluster.Node("peer-1", Role.PEER, address, address, false, false);
    String complaint =
        "peer-1 may be serving old data: it was last known to be current 12 s ago, at t = 7. No log node answered";
    assertThat(
            Members.Recover.seen(
                List.of(new Client.Health(peer, ErrorCode.UNAVAILABLE, Map.of(), complaint))))
        .isEqualTo(Map.of("peer-1", 7L));
  }
}
