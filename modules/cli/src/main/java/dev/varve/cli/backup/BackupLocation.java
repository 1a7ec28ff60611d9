package dev.varve.cli.backup;

import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** Where a backup is kept, as the command line gives it. */
public sealed interface BackupLocation {
  record Folder(Path path) implements BackupLocation {
    @Override
    public String toString() {
      return path.toString();
    }
  }

  /** Its prefix is empty, or ends with a slash. */
  record Bucket(String name, String prefix) implements BackupLocation {
    private static final Pattern URL = Pattern.compile("(?i:s3)://([\\w.-]+)((?:/[^/]+)*)/?");

    @Override
    public String toString() {
      return "s3://" + name + "/" + prefix;
    }
  }

  /** Java would take s3://bucket for a folder inside one named "s3:". */
  static boolean isUrl(String given) {
    return given.matches("(?s)\\p{Alpha}[\\p{Alnum}+.:-]*:/.*");
  }

  static BackupLocation parse(String given) {
    Matcher url = Bucket.URL.matcher(given);
    if (url.matches()) {
      return new Bucket(url.group(1), (url.group(2) + "/").substring(1));
    }
    if (isUrl(given)) {
      throw new TypeConversionException(
          given + " is a URL, but not s3://BUCKET/PREFIX. Give that, or a path on this machine");
    }
    return new Folder(Path.of(given));
  }
}
