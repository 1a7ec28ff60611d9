package dev.varve.cli.output;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.server.format.Format;
import java.io.PrintStream;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.PrettyPrinter;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.DefaultIndenter;
import tools.jackson.core.util.DefaultPrettyPrinter;
import tools.jackson.core.util.Separators;

/** Standard output, for results, and standard error, for everything else. */
public final class Console {
  private Console() {}

  public static void print(String line) {
    System.out.writeBytes((line + "\n").getBytes(StandardCharsets.UTF_8));
    flush(System.out);
  }

  /** Fails if anything that was printed is lost, as it is on a full disk or a closed pipe. */
  public static void flush(PrintStream out) {
    if (out.checkError()) {
      throw new VarveException(ErrorCode.UNAVAILABLE, "the output cannot be written");
    }
  }

  public static void note(String line) {
    System.err.println(line);
  }

  /** Prints a document: JSON is indented on a terminal, and one line anywhere else. */
  public static void print(Format format, byte[] document) {
    boolean indent =
        format == Format.JSON
            && Optional.ofNullable(System.console())
                .filter(java.io.Console::isTerminal)
                .isPresent();
    print(indent ? indented(document) : new String(document, StandardCharsets.UTF_8).strip());
  }

  public static String count(long number, String noun) {
    return String.format(Locale.ROOT, "%,d %s%s", number, noun, number == 1 ? "" : "s");
  }

  public static String indented(byte[] json) {
    ObjectWriteContext pretty =
        new ObjectWriteContext.Base() {
          @Override
          public PrettyPrinter getPrettyPrinter() {
            return new DefaultPrettyPrinter(
                    Separators.createDefaultInstance()
                        .withObjectNameValueSpacing(Separators.Spacing.AFTER))
                .withArrayIndenter(DefaultIndenter.SYSTEM_LINEFEED_INSTANCE);
          }
        };
    JsonFactory factory = new JsonFactory();
    StringWriter text = new StringWriter();
    try (JsonParser in = factory.createParser(ObjectReadContext.empty(), json);
        JsonGenerator out = factory.createGenerator(pretty, text)) {
      in.nextToken();
      out.copyCurrentStructure(in);
    }
    return text.toString();
  }

  /** Prints rows with their columns lined up. */
  public static void table(List<List<String>> rows) {
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int i = 0; i < row.size(); i++) {
        int column = i;
        int width = rows.stream().mapToInt(other -> other.get(column).length()).max().orElse(0);
        line.append(row.get(i)).repeat(' ', width + 2 - row.get(i).length());
      }
      print(line.toString().stripTrailing());
    }
  }
}
