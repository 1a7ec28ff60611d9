package dev.varve.index.run.format;

/** Takes the pages of one filter or common value, for a run that is being written. */
public interface PageSink {
  void add(byte[] firstKey, byte[] lastKey, byte[] payload, int rows);

  void finish();
}
