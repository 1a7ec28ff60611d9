package dev.varve.index.run.format;

import dev.varve.index.run.Runs;
import dev.varve.model.Scan;

/** The keys, from {@code from} up to but not including {@code to}, within which a read lies. */
public record KeyRange(byte[] from, byte[] to) {
  /** Each part of the key narrows the range for as long as those before it are fixed. */
  public static KeyRange of(Runs.Read read) {
    Scan scan = read.scan();
    Key from = new Key();
    Key to = new Key();
    boolean unused =
        switch (scan.index()) {
          case EAVT ->
              numbers(from, scan.firstE(), to, scan.lastE())
                  && attribute(from, to, scan)
                  && numbers(from, read.afterT(), to, read.upToT());
          case AEVT -> attribute(from, to, scan) && numbers(from, scan.firstE(), to, scan.lastE());
          case AVET ->
              attribute(from, to, scan)
                  && values(from, to, scan)
                  && numbers(from, scan.firstE(), to, scan.lastE());
          case VAET ->
              values(from, to, scan)
                  && attribute(from, to, scan)
                  && numbers(from, scan.firstE(), to, scan.lastE());
        };
    return new KeyRange(from.start(), to.end());
  }

  private static boolean numbers(Key from, long first, Key to, long last) {
    from.number(first);
    to.number(last);
    return first == last;
  }

  private static boolean attribute(Key from, Key to, Scan scan) {
    return scan.a() != Scan.ANY && numbers(from, scan.a(), to, scan.a());
  }

  private static boolean values(Key from, Key to, Scan scan) {
    if (scan.from() != null) {
      from.value(scan.from().value());
    }
    if (scan.to() != null) {
      to.value(scan.to().value());
    }
    return scan.soleValue() != null;
  }
}
