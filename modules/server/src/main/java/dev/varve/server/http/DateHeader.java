package dev.varve.server.http;

import io.netty.handler.codec.DateFormatter;
import io.netty.util.AsciiString;
import java.time.Instant;
import java.util.Date;

/** The value of HTTP's {@code Date}, which is formatted once a second. */
record DateHeader(long second, AsciiString text) {
  private static volatile DateHeader last = of(0);

  static AsciiString now() {
    long second = System.currentTimeMillis() / 1000;
    DateHeader header = last;
    if (header.second != second) {
      header = of(second);
      last = header;
    }
    return header.text;
  }

  private static DateHeader of(long second) {
    return new DateHeader(
        second, new AsciiString(DateFormatter.format(Date.from(Instant.ofEpochSecond(second)))));
  }
}
