package dev.varve.cli.imports;

import dev.varve.api.ImportItem;
import dev.varve.cli.client.DataFile;
import java.io.IOException;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;

/** The files of one import, which count as one input. Each is opened when it is first reached. */
final class ImportFiles implements ImportSource {
  private final List<DataFile> files;
  private final boolean needsKeys;
  private final List<ImportInput> opened = new CopyOnWriteArrayList<>();

  ImportFiles(List<DataFile> files, boolean needsKeys) {
    this.files = files;
    this.needsKeys = needsKeys;
  }

  @Override
  public boolean hasPipe() {
    return !files.stream().allMatch(DataFile::isRegular);
  }

  @Override
  public OptionalLong arrivedNs() {
    return opened.getLast().arrivedNs();
  }

  @Override
  public Iterator<ImportItem> iterator() {
    return new Iterator<>() {
      private Iterator<ImportItem> current = Collections.emptyIterator();
      private int reached;

      @Override
      public boolean hasNext() {
        while (!current.hasNext()) {
          current = Collections.emptyIterator();
          if (reached == files.size()) {
            return false;
          }
          current = open(reached++);
        }
        return true;
      }

      @Override
      public ImportItem next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        return current.next();
      }
    };
  }

  @Override
  public void close() throws IOException {
    for (ImportInput input : opened) {
      input.close();
    }
  }

  private TransactionFile open(int number) {
    try {
      if (number == opened.size()) {
        opened.add(ImportInput.checked(files.get(number)));
      }
      return new TransactionFile(opened.get(number), files.get(number).given(), needsKeys);
    } catch (IOException e) {
      throw files.get(number).invalid("it cannot be read: " + e);
    }
  }
}
