package dev.varve.extract;

/** What decides the columns and their types. It is the same for every extract of a folder. */
record Typing(int format, Decimals decimals) {
  /** Later folders have text, since Spark refuses any table with Parquet's own type for a uuid. */
  boolean hasBinaryUuids() {
    return format == Manifest.FIRST_FORMAT;
  }

  boolean hasHistory() {
    return format == Manifest.HISTORY_FORMAT;
  }
}
