package dev.varve.server.readlog;

import dev.varve.model.VarveException;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/**
 * The field {@code crc} of a line in the {@link ReadLog}. It comes second, and has the CRC-32C of
 * the line without it and without its line feed. In releases up to 0.5.0, {@code peer} came second.
 */
final class LineChecksum {
  private static final int FIELD_LENGTH = field(new CRC32C()).length();

  private LineChecksum() {}

  /** Writes a line's opening and first field, its checksum, and the fields of a line of JSON. */
  static void write(String start, byte[] row, ByteArrayOutputStream out) {
    byte[] first = start.getBytes(StandardCharsets.UTF_8);
    CRC32C crc = new CRC32C();
    crc.update(first);
    crc.update(row, 1, row.length - 2);
    out.writeBytes(first);
    out.writeBytes(field(crc).getBytes(StandardCharsets.UTF_8));
    out.write(row, 1, row.length - 1);
  }

  /** Returns a line without its checksum, or throws if it is damaged. */
  static String checked(String line) {
    int second = line.indexOf(',') + 1;
    if (line.startsWith("\"peer\":", second)) {
      return line;
    }
    String plain = line.substring(0, second) + line.substring(second + FIELD_LENGTH);
    CRC32C crc = new CRC32C();
    crc.update(plain.getBytes(StandardCharsets.UTF_8));
    if (!line.startsWith(field(crc), second)) {
      throw VarveException.corrupt("the line fails its checksum");
    }
    return plain;
  }

  private static String field(CRC32C crc) {
    return "\"crc\":\"" + HexFormat.of().toHexDigits((int) crc.getValue()) + "\",";
  }
}
