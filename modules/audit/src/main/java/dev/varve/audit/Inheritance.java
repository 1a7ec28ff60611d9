package dev.varve.audit;

import dev.varve.api.Import;
import dev.varve.model.BuiltIns;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.IdRanges;
import dev.varve.model.Ids;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a restored database must know of its backup's log: which ids are used, and which files were
 * imported. Read from the log, it agrees with the backup exactly, whichever release made that.
 *
 * <p>The log does not say whether a key such as {@code X/12} was given by an import or chosen by an
 * admin. So each counts as an import's, and no head is dropped for the sake of another.
 */
final class Inheritance {
  /** The key that an import gives to a transaction without one. */
  private static final Pattern IMPORTED =
      Pattern.compile("(.+)/([1-9][0-9]{0,17})", Pattern.DOTALL);

  /** The author of what the commands import. */
  private static final String IMPORTER = "admin";

  /**
   * What has been read of one name.
   *
   * @param unbroken whether its keys so far are numbered from 1 with no gap
   */
  private record Seen(ImportMarks.Entry entry, boolean unbroken) {}

  private final LinkedHashMap<String, Seen> imports = new LinkedHashMap<>();
  private final OlderImports older = new OlderImports();
  private final Deque<DatabaseInfo.Fork> forks;
  private long lastFamily;
  private long lastNamed;

  /** Takes the identity of the database that was backed up. */
  Inheritance(DatabaseInfo parent) {
    forks = new ArrayDeque<>(parent.forks());
  }

  /** Takes each transaction in order. */
  void see(Frame frame) {
    passForksBefore(frame.t());
    Object author = "";
    String key = "";
    for (Datom datom : frame.datoms()) {
      if (Ids.isOrdinary(datom.e())) {
        lastFamily = Math.max(lastFamily, Ids.family(datom.e()));
      } else if (!Ids.isTransaction(datom.e())) {
        lastNamed = Math.max(lastNamed, datom.e());
      } else if (datom.a() == BuiltIns.TX_AUTHOR) {
        author = datom.v();
      } else if (datom.a() == BuiltIns.TX_KEY) {
        key = (String) datom.v();
      }
    }
    Matcher imported = IMPORTED.matcher(key);
    if (author.equals(IMPORTER) && imported.matches()) {
      extend(imported.group(1), Long.parseLong(imported.group(2)), frame.requestDigest());
    }
  }

  IdRanges ranges(RandomGenerator random) {
    passForksBefore(Long.MAX_VALUE);
    return IdRanges.after(lastFamily, lastNamed, random);
  }

  List<ImportMarks.Entry> imports() {
    return imports.values().stream().map(Seen::entry).toList();
  }

  OlderImports olderImports() {
    return older;
  }

  /** An earlier restore has drawn ranges too, which the log shows only once they are used. */
  private void passForksBefore(long t) {
    while (!forks.isEmpty() && forks.getFirst().t() < t) {
      forks.removeFirst();
      IdRanges highest = IdRanges.highestAfter(lastFamily, lastNamed);
      lastFamily = highest.firstFamily() - 1;
      lastNamed = highest.firstNamed() - 1;
    }
  }

  private void extend(String name, long number, long digest) {
    Seen start = new Seen(new ImportMarks.Entry(name, Import.Mark.START, 0, 0), true);
    Seen before = imports.getOrDefault(name, start);
    if (number == 1) {
      // Whatever came earlier under this name was no part of this import.
      older.add(before.entry);
      before = start;
    }
    int length = before.entry.headLength();
    if (length < ImportMarks.HEAD_LENGTH) {
      boolean follows = number == length + 1;
      if (before.unbroken && !follows) {
        // The file may have ended here.
        older.add(before.entry);
      }
      long head = ImportMarks.extended(before.entry.head(), null, digest);
      ImportMarks.Entry entry = new ImportMarks.Entry(name, Import.Mark.START, length + 1, head);
      imports.put(name, new Seen(entry, before.unbroken && follows));
    }
    if (imports.size() > ImportMarks.MOST) {
      older.add(imports.pollFirstEntry().getValue().entry);
    }
  }
}
