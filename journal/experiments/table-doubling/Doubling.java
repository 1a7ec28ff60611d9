import dev.varve.runtime.FifoCache;

/** Prints the slowest insertion into a cache of a relay's size, as it fills with small entries. */
public class Doubling {
  record Key(long id, Object value) {}

  public static void main(String[] args) {
    FifoCache<Key, byte[]> cache = new FifoCache<>(759_000_000, value -> 800, (_, _) -> {});
    long slowestNs = 0;
    int at = 0;
    for (int i = 0; i < 900_000; i++) {
      Key key = new Key(i * 0x9E3779B97F4A7C15L, "");
      byte[] value = new byte[600];
      long startNs = System.nanoTime();
      cache.merge(key, value, (_, newer) -> newer);
      long tookNs = System.nanoTime() - startNs;
      if (tookNs > slowestNs && i > 0) {
        slowestNs = tookNs;
        at = i;
      }
    }
    System.out.printf("%d ms, at entry %d%n", slowestNs / 1_000_000, at);
  }
}
