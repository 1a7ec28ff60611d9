package dev.varve.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.history.Key;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class ReferredFamiliesTest {
  @Test
  void neighboursBringTheirWholeStretchAndNoFamilyComesTwice() {
    ReferredFamilies referred = new ReferredFamilies();
    referred.add(List.of(Key.family(33), Key.family(60), Key.family(64)));

    assertThat(referred.take(false).toArray())
        .isEqualTo(RoaringBitmap.bitmapOfRange(32, 64).toArray());
    referred.add(List.of(Key.family(40), Key.family(1000)));
    assertThat(referred.take(false).toArray()).isEmpty();
    assertThat(referred.take(true).toArray()).containsExactly(64, 1000);
    assertThat(referred.take(true).toArray()).isEmpty();
  }
}
