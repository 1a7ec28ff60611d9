package dev.varve.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.storage.access.AccessList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An access list that was made without the operator's keys, and has been committed. */
class ForgedAccessTest {
  private final Rig rig = Rig.withClaims(1, 10);

  /** Members do not store who set a ref, so this leaves what a forged disk and one read would. */
  @BeforeEach
  void forge() {
    AccessList forged =
        new AccessList(List.of("stranger admin " + "0".repeat(64)), List.of(), List.of());
    rig.world.await(rig.quorum.refs().compareAndSet(AccessList.REF, 0, forged.encode()));
    rig.settle();
    assertThat(AccessList.of(rig.world.await(rig.quorum.refs().read(AccessList.REF))))
        .isEqualTo(forged);
  }

  @Test
  @ExpectedToFail(
      value = "S43: the access list has no signature to check",
      withExceptions = AssertionError.class)
  void verifyReportsIt() {
    assertThat(Rig.problems(rig.running())).anyMatch(problem -> problem.contains("access"));
  }
}
