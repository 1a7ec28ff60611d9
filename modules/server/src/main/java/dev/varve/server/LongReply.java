package dev.varve.server;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.OutputStream;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One value that may be too large to hold encoded, and that cannot be cut into pages. The client
 * gets the same text as for any other reply, but in chunks, as fast as it reads them.
 */
record LongReply(Object data) {
  private static final int PART_BYTES = 60 << 10;

  /** Sends all parts but the last, which it returns. */
  Response send(Format format, Supplier<ReplyBuffer> buffers, Consumer<Response> outlet) {
    Parts parts = new Parts(format, buffers, outlet);
    try {
      format.write(data, parts);
      return parts.current();
    } catch (RuntimeException | Error e) {
      parts.body.close();
      throw e;
    }
  }

  private static final class Parts extends OutputStream {
    private final Format format;
    private final Supplier<ReplyBuffer> buffers;
    private final Consumer<Response> outlet;
    private ReplyBuffer body;

    Parts(Format format, Supplier<ReplyBuffer> buffers, Consumer<Response> outlet) {
      this.format = format;
      this.buffers = buffers;
      this.outlet = outlet;
      this.body = buffers.get();
    }

    @Override
    public void write(int b) {
      write(new byte[] {(byte) b}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      if (body.size() >= PART_BYTES) {
        Response full = current();
        body = buffers.get();
        outlet.accept(full);
      }
      body.write(bytes, offset, length);
    }

    Response current() {
      return new Response(HttpResponseStatus.OK, format.mediaType(), body);
    }
  }
}
