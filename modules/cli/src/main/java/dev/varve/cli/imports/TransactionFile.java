package dev.varve.cli.imports;

import dev.varve.api.ImportItem;
import dev.varve.cli.client.DataFile;
import dev.varve.model.ErrorCode;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.server.format.Format;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a JSON or EDN file of any size into the text of its transactions, by brackets alone. Each is
 * parsed later, on any thread. The file may hold transactions one after another or in a list. Only
 * blanks, byte order marks and EDN's comments are passed over unparsed.
 */
final class TransactionFile implements Iterator<ImportItem> {
  private static final int END = -1;
  private static final int LONGEST_TEXT = 256 << 20;
  private static final Pattern POSITION = Pattern.compile("at line (\\d+), column (\\d+)");

  /** How a map's first key starts if the map is a transaction, and no operation. */
  private static final Pattern FIELD =
      Pattern.compile("[\":](?:data|key|user|reason)[\"\\s,;\\[(]");

  private final DataFile file;
  private final Format format;
  private final boolean needsKeys;
  private final Reader in;

  /** Ends the message of an error of syntax, if nothing has said what the format is. */
  private final String formatAdvice;

  /** UTF-8 is cut as bytes, and decoded with its transaction, so that an error has a line. */
  private final boolean decoded;

  private char[] buffer = new char[1 << 18];
  private int limit;
  private int at;

  /** Where the text that must stay in the buffer starts, or -1. */
  private int kept = -1;

  private long line = 1;
  private long lineStart;
  private long dropped;

  /** The line on which the list of transactions that is being read began, or 0. */
  private long listLine;

  private @Nullable Text ahead;
  private boolean begun;

  private final class Text implements ImportItem {
    private final long firstLine = line;
    private final long firstColumn = dropped + at - lineStart + 1;
    private String text = "";

    @Override
    public TxRequest request() {
      List<Object> values = values();
      if (values.size() != 1) {
        throw VarveException.invalid(
            text.startsWith("\u001b")
                ? "this is U+001B, which starts a terminal's colour code"
                : "this is not one transaction");
      }
      TxRequest request = DataFile.asRequest(values.getFirst());
      if (needsKeys && request.key() == null) {
        throw VarveException.invalid(
            "this has no key, so name the import with --key NAME. Give the same NAME to go on with it, and a new one for other data"
                + (file.isRegular()
                    ? ". If an earlier release imported this file with no --key, give --key "
                        + Path.of(file.plainName()).getFileName()
                        + " and no other file"
                    : ""));
      }
      return request;
    }

    private byte[] encoded() {
      return text.getBytes(decoded ? StandardCharsets.UTF_8 : StandardCharsets.ISO_8859_1);
    }

    private List<Object> values() {
      try {
        return format.read(encoded());
      } catch (VarveException e) {
        String message =
            POSITION
                .matcher(e.getMessage())
                .replaceAll(found ->
                    position(Long.parseLong(found.group(1)), Long.parseLong(found.group(2))));
        throw new VarveException(e.code(), message + formatAdvice, e);
      }
    }

    private String position(long ownLine, long column) {
      return "at line "
          + (firstLine + ownLine - 1)
          + ", column "
          + (ownLine == 1 ? firstColumn + column - 1 : column);
    }

    @Override
    public String place(long number) {
      return file.name() + ", line " + firstLine + " (transaction " + number + ")";
    }

    @Override
    public int bytes() {
      return text.length();
    }
  }

  TransactionFile(ImportInput input, @Nullable Format given, boolean needsKeys) throws IOException {
    file = input.file();
    Format named = given == null ? file.format() : given;
    format = named == null ? Format.JSON : named;
    formatAdvice = named == null ? DataFile.FORMAT_ADVICE : "";
    this.needsKeys = needsKeys;
    InputStream bytes = input.read();
    int mark = ImportInput.firstTwo(bytes);
    decoded = mark == 0xFEFF || mark == 0xFFFE;
    Charset charset = decoded ? StandardCharsets.UTF_16 : StandardCharsets.ISO_8859_1;
    in = new InputStreamReader(bytes, charset.newDecoder());
  }

  @Override
  public boolean hasNext() {
    if (ahead == null) {
      ahead = cut();
      if (ahead == null && !begun) {
        throw file.invalid("the file is empty");
      }
    }
    return ahead != null;
  }

  @Override
  public ImportItem next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    Text next = Objects.requireNonNull(ahead);
    ahead = null;
    begun = true;
    return next;
  }

  private @Nullable Text cut() {
    skipBlank();
    while (listLine > 0 && (peek(0) == ']' || peek(0) == ')')) {
      at++;
      listLine = 0;
      skipBlank();
    }
    if (peek(0) == END) {
      if (listLine > 0) {
        throw file.invalid("the file ends inside the list that starts on line " + listLine);
      }
      return null;
    }
    Text text = new Text();
    kept = at;
    if (listLine == 0 && (peek(0) == '[' || peek(0) == '(')) {
      at++;
      skipBlank();
      if (atTransaction()) {
        listLine = text.firstLine;
        kept = -1;
        return cut();
      }
      skipBrackets(1);
    } else {
      skipForm();
    }
    text.text = new String(buffer, kept, at - kept);
    kept = -1;
    return text;
  }

  /**
   * Tells whether a list's first item is a transaction, and no operation. It reads no further than
   * it must, since a pipe may have nothing more for a long time.
   */
  private boolean atTransaction() {
    int opening = peek(0);
    if ("[({".indexOf(opening) < 0) {
      return false;
    }
    long start = dropped + at;
    long startLine = line;
    long startOfLine = lineStart;
    at++;
    skipBlank();
    boolean found = opening == '{' ? atField() : "[({])#".indexOf(peek(0)) >= 0;
    at = (int) (start - dropped);
    line = startLine;
    lineStart = startOfLine;
    return found;
  }

  @SuppressWarnings("JdkObsolete") // Only hitEnd tells whether more text could make a match.
  private boolean atField() {
    for (int seen = 0; peek(seen) != END; ) {
      Matcher field = FIELD.matcher(new String(buffer, at, ++seen));
      if (field.matches() || !field.hitEnd()) {
        return field.hasMatch();
      }
    }
    return false;
  }

  /** Passes white space, commas, and EDN's comments and discarded forms. */
  private void skipBlank() {
    for (int c = peek(0); c != END; c = peek(0)) {
      if (c == ';') {
        requireEdn(";");
        skipComment();
      } else if (c == '#' && peek(1) == '_') {
        requireEdn("#_");
        skipDiscarded();
      } else if (c == ',' || Character.isWhitespace(c)) {
        take();
      } else if (decoded ? c == 0xFEFF : (c == 0xEF && peek(1) == 0xBB && peek(2) == 0xBF)) {
        // Files that were joined have a byte order mark each. It takes no column.
        int length = decoded ? 1 : 3;
        at += length;
        lineStart += length;
      } else {
        return;
      }
    }
  }

  /** In JSON, what follows such a sign would be a transaction that its author meant to save. */
  private void requireEdn(String sign) {
    if (format != Format.EDN) {
      throw file.invalid(
          "line %d has \"%s\", which JSON does not allow. If this is EDN, give --format edn"
              .formatted(line, sign));
    }
  }

  /** A form that lacks a bracket would take the rest of the file with it, so it is parsed too. */
  private void skipDiscarded() {
    Text form = new Text();
    long start = dropped + at;
    boolean outermost = kept < 0;
    kept = outermost ? at : kept;
    at += 2;
    skipBlank();
    skipForm();
    int from = (int) (start - dropped);
    form.text = new String(buffer, from, at - from);
    kept = outermost ? -1 : kept;
    try {
      if (!form.values().isEmpty()) {
        throw VarveException.invalid("this is not one form");
      }
    } catch (VarveException e) {
      throw file.invalid("after the #_ on line " + form.firstLine + ": " + e.getMessage());
    }
  }

  private void skipComment() {
    while (peek(0) != END && peek(0) != '\n' && peek(0) != '\r') {
      at++;
    }
  }

  /** Passes a form with any tag before it. What is malformed is left for the parser to refuse. */
  private void skipForm() {
    boolean tagged = peek(0) == '#';
    int length = 0;
    for (; peek(0) != END && " \t\r\n,;\"[]{}()".indexOf(peek(0)) < 0; length++) {
      at++;
    }
    if (tagged) {
      skipBlank();
    }
    if (length == 0 || tagged) {
      skipBrackets(0);
    }
  }

  private void skipBrackets(int open) {
    int depth = open;
    do {
      switch (take()) {
        case '[', '{', '(' -> depth++;
        case ']', '}', ')' -> depth--;
        case ';' -> skipComment();
        case '"' -> {
          for (int c = take(); c != '"' && c != END; c = take()) {
            if (c == '\\') {
              take();
            }
          }
        }
        case '\\' -> take();
        case END -> depth = 0;
        default -> {}
      }
    } while (depth > 0);
  }

  private int take() {
    int c = peek(0);
    if (c != END) {
      at++;
      if (c == '\n' || (c == '\r' && peek(0) != '\n')) {
        line++;
        lineStart = dropped + at;
      }
    }
    return c;
  }

  private int peek(int offset) {
    return at + offset < limit || fill(offset) ? buffer[at + offset] : END;
  }

  private boolean fill(int offset) {
    try {
      while (at + offset >= limit) {
        if (limit == buffer.length) {
          makeRoom();
        }
        int read = in.read(buffer, limit, buffer.length - limit);
        if (read < 0) {
          return false;
        }
        limit += read;
      }
      return true;
    } catch (IOException e) {
      throw file.invalid("cannot read on from line " + line + ": " + e.getMessage());
    }
  }

  private void makeRoom() {
    int from = kept < 0 ? at : kept;
    if (limit - from >= LONGEST_TEXT) {
      long lines = IntStream.range(from, at).filter(i -> buffer[i] == '\n').count();
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "%s, line %s: this transaction is over %s MiB long, or a bracket or a quote is never closed"
              .formatted(file.name(), line - lines, LONGEST_TEXT >> 20));
    }
    char[] next = from == 0 ? new char[2 * buffer.length] : buffer;
    System.arraycopy(buffer, from, next, 0, limit - from);
    buffer = next;
    limit -= from;
    at -= from;
    kept = kept < 0 ? -1 : 0;
    dropped += from;
  }
}
