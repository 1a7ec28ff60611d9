package dev.varve.server.reply;

import dev.varve.server.format.Format;
import dev.varve.server.format.ReplyBuffer;
import java.util.Map;

/** A reply of any number of rows, which is encoded a part at a time as the client reads. */
public interface StreamedReply extends AutoCloseable {
  int PART_BYTES = 60 << 10;

  String mediaType(Format format);

  /** Returns the HTTP headers that say what the body cannot. */
  default Map<String, String> headers() {
    return Map.of();
  }

  /** Encodes whole rows, until a part is large enough to send or the reply has ended. */
  void fill(ReplyBuffer part, Format format);

  boolean hasEnded();

  /** Frees what the rows hold, whether or not all were sent. */
  @Override
  void close();
}
