package dev.varve.server.reply;

import dev.varve.runtime.ScratchFile;
import dev.varve.server.format.Format;
import dev.varve.server.format.ReplyBuffer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * A streamed reply that goes to disk before any of it is sent, so that it can state its length.
 * Nothing else shows where CSV ends over HTTP/1.0, which has no chunks.
 */
public final class SpooledReply implements StreamedReply {
  public static final String LENGTH = "Content-Length";

  private final StreamedReply rows;
  private final ScratchFile file = new ScratchFile();
  private long sent;

  /** The rows stay the caller's to close. */
  public SpooledReply(StreamedReply rows) {
    this.rows = rows;
  }

  /** Takes the part that has already been made, and then makes the rest. */
  public void spool(ReplyBuffer first, Format format, Supplier<ReplyBuffer> parts) {
    append(first);
    while (!rows.hasEnded()) {
      try (ReplyBuffer part = parts.get()) {
        rows.fill(part, format);
        append(part);
      }
    }
  }

  @Override
  public String mediaType(Format format) {
    return rows.mediaType(format);
  }

  @Override
  public Map<String, String> headers() {
    Map<String, String> headers = new HashMap<>(rows.headers());
    headers.put(LENGTH, Long.toString(file.size()));
    return headers;
  }

  @Override
  public void fill(ReplyBuffer part, Format format) {
    byte[] bytes = new byte[(int) Math.min(PART_BYTES, file.size() - sent)];
    file.read(sent, bytes, bytes.length);
    part.write(bytes, 0, bytes.length);
    sent += bytes.length;
  }

  @Override
  public boolean hasEnded() {
    return sent == file.size();
  }

  @Override
  public void close() {
    file.close();
  }

  private void append(ReplyBuffer part) {
    ByteBuf content = part.take();
    try {
      file.append(ByteBufUtil.getBytes(content), content.readableBytes());
    } finally {
      content.release();
    }
  }
}
