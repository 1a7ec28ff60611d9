package dev.varve.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.bench.Outages.Outage;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutagesTest {
  private final int[] acknowledged = new int[6000];

  OutagesTest() {
    rate(0, 60, 1000);
  }

  @Test
  void aShortStallIsNoOutage() {
    rate(10, 10.0625, 0);
    assertThat(outages()).isEmpty();
  }

  @Test
  void aCleanFailoverIsAtTheFullRateAsSoonAsItResumes() {
    rate(10, 11, 0);
    rate(11, 12, 2000);
    assertThat(outages()).containsExactly(new Outage(10, 1, 1.0, 1.0, 1.9));
  }

  @Test
  void aSlumpAndASecondGapBelongToTheSameOutage() {
    rate(10, 11, 0);
    rate(11, 11.5, 3000);
    rate(11.5, 20, 300);
    rate(15, 15.5, 0);
    rate(40, 40.5, 0);
    assertThat(outages())
        .containsExactly(new Outage(10, 2, 1.0, 9.93, null), new Outage(40, 1, 0.5, 0.5, null));
  }

  @Test
  void writesThatNeverResumeAreReported() {
    rate(50, 60, 0);
    assertThat(outages()).containsExactly(new Outage(50, 1, null, null, null));
  }

  private void rate(double from, double to, int perSecond) {
    Arrays.fill(acknowledged, (int) (from * 100), (int) (to * 100), perSecond / 100);
  }

  private List<Outage> outages() {
    Plan plan = PlanTest.plan(1, new Stage(5, 1000, 0, false), new Stage(60, 1000, 0, false));
    return new Outages(plan, acknowledged).find();
  }
}
