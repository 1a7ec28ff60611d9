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
 */
final class Inheritance {
  /** The key that an import gives to a transaction without one. */
  private static final Pattern IMPORTED = Pattern.compile("(.+)/[1-9][0-9]*", Pattern.DOTALL);

  /** The author of what the commands import. */
  private static final String IMPORTER = "admin";

  private final LinkedHashMap<String, ImportMarks.Entry> imports = new LinkedHashMap<>();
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
      extend(imported.group(1), frame.requestDigest());
    }
  }

  IdRanges ranges(RandomGenerator random) {
    passForksBefore(Long.MAX_VALUE);
    return IdRanges.after(lastFamily, lastNamed, random);
  }

  List<ImportMarks.Entry> imports() {
    return List.copyOf(imports.values());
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

  private void extend(String name, long digest) {
    ImportMarks.Entry before = imports.get(name);
    int length = before == null ? 0 : before.headLength();
    if (length < ImportMarks.HEAD_LENGTH) {
      long head = ImportMarks.extended(before == null ? 0 : before.head(), null, digest);
      imports.put(name, new ImportMarks.Entry(name, Import.Mark.START, length + 1, head));
    }
    if (imports.size() > ImportMarks.MOST) {
      imports.pollFirstEntry();
    }
  }
}
