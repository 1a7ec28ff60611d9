package dev.varve.transactor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.index.root.Catalog;
import dev.varve.index.root.StoredReader;
import dev.varve.index.run.RunConfig;
import dev.varve.memstore.MemoryLog;
import dev.varve.memstore.MemoryRefs;
import dev.varve.memstore.MemorySegments;
import dev.varve.model.DatabaseInfo;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.system.LocalNetwork;
import dev.varve.storage.LogStore;
import dev.varve.transactor.pipeline.TransactorConfig;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs on real threads, since the simulation fails a test on any Error. */
class ErrorTest {
  @Test
  @Timeout(60)
  void oneInTheMainTaskEndsOnlyThatRound() {
    Cluster cluster = new Cluster(new UUID(0, 1), List.of(Rig.node("a")));
    MemoryLog log = new MemoryLog();
    MemoryRefs refs = new MemoryRefs();
    Catalog.create(refs, new DatabaseInfo(cluster.database()), false).join();
    AtomicBoolean thrown = new AtomicBoolean();
    LogStore faulty =
        (LogStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {LogStore.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("acquire") && !thrown.getAndSet(true)) {
                    throw new InternalError("a planted fault");
                  }
                  return method.invoke(log, arguments);
                });
    try (Host host = new LocalNetwork().host("a", Role.TRANSACTOR, new Address("a", 1), null);
        Transactor transactor =
            Transactor.start(
                host,
                cluster,
                faulty,
                refs,
                new MemorySegments(),
                new StoredReader(host, log, refs, new MemorySegments(), RunConfig.defaults()),
                TransactorConfig.defaults())) {
      while (!transactor.active()) {
        host.await(host.delay(Duration.ofMillis(10)));
      }
      assertThat(thrown).isTrue();
    }
  }
}
