package dev.varve.transactor;

import dev.varve.runtime.Disk;
import dev.varve.runtime.Host;
import dev.varve.tx.cache.CurrentValueCache;
import dev.varve.tx.cache.CurrentValueFile;
import dev.varve.tx.cache.Save;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Random;
import java.util.UUID;

/** Saves as a transactor does. */
public record Folder(Disk disk) {
  public static final UUID DATABASE = new UUID(0, 1);

  public CurrentValueFile.Source source() {
    return new CurrentValueFolder(host()).source();
  }

  /** Has only what a paced file calls. */
  private Host host() {
    InvocationHandler calls =
        (_, method, args) ->
            switch (method.getName()) {
              case "disk" -> disk;
              case "nowNs" -> System.nanoTime();
              case "delay" -> {
                Thread.sleep((Duration) args[0]);
                yield null;
              }
              default -> null;
            };
    return (Host)
        Proxy.newProxyInstance(Host.class.getClassLoader(), new Class<?>[] {Host.class}, calls);
  }

  public long save(CurrentValueCache present) throws IOException {
    CurrentValueFolder folder = new CurrentValueFolder(host());
    try (var draft = folder.draft(() -> {}, false)) {
      Save save = Save.write(present, DATABASE, new Random(), draft);
      draft.publish();
      folder.keepOnly(save.keep(folder.source()), () -> {});
      return save.bytes();
    }
  }
}
