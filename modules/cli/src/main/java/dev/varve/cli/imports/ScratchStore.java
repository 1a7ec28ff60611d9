package dev.varve.cli.imports;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.h2.mvstore.MVMap;
import org.h2.mvstore.MVStore;
import org.h2.mvstore.type.DataType;

/** Sorted maps in Java's temporary folder, for what grows with an import's input. */
final class ScratchStore implements Closeable {
  private static final int CACHE_MB = 32;

  private final MVStore store;

  ScratchStore() throws IOException {
    Path file = Files.createTempFile("varve-import-", ".maps");
    try {
      store = new MVStore.Builder().fileName(file.toString()).cacheSize(CACHE_MB).open();
    } finally {
      Files.delete(file); // It stays open, and goes with this process however that ends.
    }
    store.setRetentionTime(0);
  }

  <K, V> MVMap<K, V> map(String name, DataType<K> keys, DataType<V> values) {
    return store.openMap(name, new MVMap.Builder<K, V>().keyType(keys).valueType(values));
  }

  /**
   * Runs what may keep a cursor open while it writes, and so still needs pages that were replaced.
   */
  void reading(Runnable work) {
    MVStore.TxCounter version = store.registerVersionUsage();
    try {
      work.run();
    } finally {
      store.deregisterVersionUsage(version);
    }
  }

  @Override
  public void close() {
    store.closeImmediately();
  }
}
