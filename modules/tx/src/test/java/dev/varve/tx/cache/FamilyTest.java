package dev.varve.tx.cache;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.varve.model.Ids;
import java.lang.management.ManagementFactory;
import java.util.BitSet;
import org.junit.jupiter.api.Test;

class FamilyTest {
  private static final int LATE_ATTRIBUTE = 1_000_000;

  @Test
  void leavingOutALongValueTakesLittleMemoryWhateverItsAttributesId() {
    BitSet wanted = new BitSet();
    wanted.set(LATE_ATTRIBUTE, LATE_ATTRIBUTE + 2);
    byte[] document = new byte[5000];
    Family.Editor editor = new Family.Editor();
    ThreadMXBean thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = thread.getCurrentThreadAllocatedBytes();
    Family family = new Family(0, wanted);
    for (int id = 1; id <= 1000; id++) {
      family = new Family(id, wanted);
      editor.change(family, Ids.of(id, 0), LATE_ATTRIBUTE, true, document, 0, document.length);
      editor.finish(family);
    }

    assertThat(thread.getCurrentThreadAllocatedBytes() - before).isLessThan(5_000_000);
    assertThat(family.keeps(LATE_ATTRIBUTE)).isFalse();
    assertThat(family.keeps(LATE_ATTRIBUTE + 1)).isTrue();
    assertThat(wanted.cardinality()).isEqualTo(2);
  }
}
