package dev.varve.transactor;

import dev.varve.runtime.Disk;
import dev.varve.tx.cache.CurrentValueCache;
import dev.varve.tx.cache.CurrentValueFile;
import dev.varve.tx.cache.Save;
import java.io.IOException;
import java.util.Random;
import java.util.UUID;

/** Saves as a transactor does. */
public record Folder(Disk disk) {
  public static final UUID DATABASE = new UUID(0, 1);

  public CurrentValueFile.Source source() {
    return new CurrentValueFolder(disk).source();
  }

  public long save(CurrentValueCache present) throws IOException {
    CurrentValueFolder folder = new CurrentValueFolder(disk);
    try (var draft = folder.draft(() -> {})) {
      Save save = Save.write(present, DATABASE, new Random(), draft);
      draft.publish();
      folder.keepOnly(save.keep(folder.source()));
      return save.bytes();
    }
  }
}
