package dev.varve.transactor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.memstore.MemoryRefs;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import dev.varve.storage.Refs;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RefusalsTest {
  private static final int BURST = 300;

  private final Host host = new SimWorld(1).host("transactor", Role.TRANSACTOR);
  private final MemoryRefs stored = new MemoryRefs();
  private int writesLeft = Integer.MAX_VALUE;

  private final Refs dying =
      new Refs() {
        @Override
        public CompletableFuture<Ref> peek(String name) {
          return stored.peek(name);
        }

        @Override
        public CompletableFuture<Ref> read(String name) {
          return stored.read(name);
        }

        @Override
        public CompletableFuture<Boolean> compareAndSet(String name, long version, byte[] bytes) {
          return writesLeft-- > 0
              ? stored.compareAndSet(name, version, bytes)
              : CompletableFuture.failedFuture(new VarveException(ErrorCode.UNAVAILABLE, "killed"));
        }
      };

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 100})
  void aSuccessorKnowsTheVerdictOfEachRefusalThatItKnowsOf(int writes) {
    Refusals first = Refusals.inherit(host, dying, 1, new Verdicts.Shelf());
    for (long key = 1; key <= BURST; key++) {
      first.verdicts.offer(new Verdicts.Verdict(key, -key, 0, key, new byte[] {7}));
      first.add(new Refusals.Entry(key, 1, key), true);
    }
    first.confirm(BURST);
    writesLeft = writes;
    boolean wasHeard = host.await(first.stored().handle((_, failure) -> failure == null));

    Refusals next = Refusals.inherit(host, stored, 2, new Verdicts.Shelf());

    for (long key = 1; key <= BURST; key++) {
      if (wasHeard || next.of(key) != null) {
        assertThat(next.of(key)).isNotNull();
        assertThat(next.verdicts.refusal(-key)).containsExactly(7);
      }
    }
  }
}
