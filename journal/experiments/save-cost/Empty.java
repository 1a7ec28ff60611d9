package dev.varve.tx;

import dev.varve.tx.cache.CurrentValueCache;

/** Makes a cache whose families have next to nothing. */
public class Empty {
  public static CurrentValueCache withFamilies(int count) {
    Ledger ledger = new Ledger(true, 6L << 30);
    ledger.tx(Ledger.CLAIMS);
    var thousand = Ledger.request("{:note/body \"n\"}".repeat(1000));
    for (int made = 0; made < count; made += 1000) {
      ledger.commit(thousand);
    }
    return (CurrentValueCache) ledger.live;
  }
}
