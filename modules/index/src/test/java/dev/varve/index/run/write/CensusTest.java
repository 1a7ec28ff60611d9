package dev.varve.index.run.write;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.varve.index.run.format.DatomRows;
import dev.varve.index.run.format.Order;
import dev.varve.model.Ids;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class CensusTest {
  @Test
  void anAttributeWithFewFactsTakesLittleMemory() {
    int attributes = 30_000;
    DatomRows rows = new DatomRows();
    rows.values.writeRaw(new byte[8]);
    for (int a = 0; a < attributes; a++) {
      rows.add(Ids.of(1, 0), Ids.FIRST_USER_MEMBER + a, DatomRows.time(1, true), 0, 1);
    }
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    Census census = new Census();
    census.see(Order.EAVT, Order.EAVT.live(), rows);
    assertThat((threads.getCurrentThreadAllocatedBytes() - before) / attributes).isLessThan(1000);
    assertThat(census.zones()).hasSize(attributes);
  }
}
