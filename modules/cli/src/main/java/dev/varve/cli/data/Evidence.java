package dev.varve.cli.data;

import dev.varve.api.Export;
import dev.varve.cli.client.Client;
import dev.varve.cli.output.Console;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.model.merkle.PublicKey;
import dev.varve.server.format.Format;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that fetch checkpoints and exports, and the one that checks them offline. */
public final class Evidence {
  private Evidence() {}

  /** Reads a checkpoint as text, or in the JSON of an export or of the HTTP call's reply. */
  public static Checkpoint checkpoint(Path file) throws IOException {
    return read(file, text -> Checkpoint.parse(text.strip().startsWith("{") ? inJson(text) : text));
  }

  private static String inJson(String text) {
    Client.Answer reply = new Client.Answer(Format.JSON, text.getBytes(StandardCharsets.UTF_8));
    return String.valueOf(reply.field("checkpoint"));
  }

  public static List<PublicKey> keys(List<Path> files) throws IOException {
    List<PublicKey> keys = new ArrayList<>();
    for (Path file : files) {
      keys.add(read(file, PublicKey::parse));
    }
    return keys;
  }

  /**
   * Returns false if no key is for the checkpoint's log. Throws if none of those signed it, or if
   * no key of that log can have.
   */
  public static boolean checkSignature(Checkpoint checkpoint, List<PublicKey> keys) {
    if (!checkpoint.namesOwnSigner()) {
      throw VarveException.corrupt(
          "the checkpoint at t = %d has no signature of its origin, %s"
              .formatted(checkpoint.size(), checkpoint.origin()));
    }
    List<PublicKey> own = keys.stream().filter(key -> key.isFor(checkpoint)).toList();
    if (!own.isEmpty() && own.stream().noneMatch(key -> key.signed(checkpoint))) {
      throw VarveException.corrupt(
          "the checkpoint at t = %d has no valid signature of %s. If the key has been replaced since, give the old one as a further --key"
              .formatted(checkpoint.size(), own));
    }
    return !own.isEmpty();
  }

  public static void noteUnchecked(Path checkpoint) {
    Console.note("The signature in " + checkpoint + " is not checked: give its --key for that");
  }

  private static <T> T read(Path file, Function<String, T> parse) throws IOException {
    if (Files.isDirectory(file)) {
      throw VarveException.invalid(file + " is a directory, not a file");
    }
    try {
      return parse.apply(Format.decode(Files.readAllBytes(file)));
    } catch (VarveException e) {
      throw new VarveException(e.code(), file + ": " + e.getMessage(), e);
    }
  }

  @Command(
      name = "checkpoint",
      description = "Print a signed checkpoint of the log, to keep outside.")
  public static final class Sign extends Reads.Read {
    @Option(names = "--as-of", paramLabel = "WHEN", description = "Default: now.")
    private @Nullable String asOf;

    @Override
    Client.@Nullable Answer ask(Client client) {
      putMoment("asOf", asOf);
      put("sync", asOf == null);
      Console.print(String.valueOf(get(client, "/v1/checkpoint").field("checkpoint")).strip());
      return null;
    }
  }

  @Command(
      name = "export",
      description = "Print an entity's history, or other transactions, with proofs.")
  public static final class Fetch extends Reads.Read {
    @Parameters(
        arity = "0..1",
        paramLabel = "ENTITY",
        description = "As for \"varve history\". Its components are included.")
    private @Nullable String entity;

    @Option(
        names = "--transaction",
        split = ",",
        paramLabel = "T",
        description = "Prove that this transaction is in the log.")
    private List<Long> transactions = new ArrayList<>();

    @Option(
        names = "--since",
        paramLabel = "FILE",
        description = "Prove that the log extends this checkpoint.")
    private @Nullable Path since;

    @Option(names = "--as-of", paramLabel = "WHEN", description = "Default: now.")
    private @Nullable String asOf;

    @Override
    Client.Answer ask(Client client) throws IOException {
      if (entity != null) {
        subject(entity);
      }
      put("transactions", transactions.isEmpty() ? null : transactions);
      Checkpoint kept = since == null ? null : checkpoint(since);
      put("since", kept == null ? null : kept.size());
      putMoment("asOf", asOf);
      put("sync", !fields.containsKey("asOf"));
      put(
          "sinceRoot",
          kept == null ? null : Base64.getEncoder().encodeToString(kept.root().bytes()));
      return post(client, "/v1/export");
    }
  }

  @Command(name = "check", description = "Check an export offline, and print what it proves.")
  public static final class Check implements Callable<Integer> {
    /** The exit status when all that a file holds is genuine, but it may not hold everything. */
    private static final int NOT_PROVED_WHOLE = 3;

    @Parameters(paramLabel = "FILE", description = "What \"varve export\" printed.")
    private Path file = Path.of("");

    @Option(
        names = "--key",
        required = true,
        paramLabel = "FILE",
        description =
            "The database's checkpoint.pub, from a source that you trust. Repeat it for a replaced key that signed the kept checkpoint. Only the first may vouch for the export, or for the one given as --against, since a replaced key may have leaked.")
    private List<Path> keyFiles = new ArrayList<>();

    @Option(
        names = "--checkpoint",
        paramLabel = "FILE",
        description = "A checkpoint that you kept, which the export must extend.")
    private @Nullable Path kept;

    @Option(
        names = "--against",
        paramLabel = "FILE",
        description =
            "For an export of release 0.2.0: a new export of the entity, made with --since that one, which proves it whole.")
    private @Nullable Path against;

    @Override
    public Integer call() throws IOException {
      List<PublicKey> keys = keys(keyFiles);
      PublicKey trusted = keys.getFirst();
      Export export = export(file);
      Export vouching = against == null ? export : export(against);
      PublicKey signer = signerOf(vouching, keys);
      if (!signer.equals(trusted)) {
        // Whatever is wrong with it under its own key comes first.
        vouching.checkTransactions(signer);
        throw VarveException.invalid(
            ("%s was signed with %s, and only the first --key may vouch for an export, since a replaced key"
                    + " may have leaked. If that key is current, or you had this file before it was replaced, give it first")
                .formatted(against == null ? file : against, keyFiles.get(keys.indexOf(signer))));
      }
      Export.Proven proven =
          against == null
              ? export.checkTransactions(trusted)
              : export.checkAgainst(signerOf(export, keys), vouching, trusted);
      boolean open = export.entity() != null && !proven.complete();
      Checkpoint earlier = null;
      if (kept != null) {
        earlier = checkpoint(kept);
        // An ancestor's checkpoint has another key. Whoever kept it vouches for it.
        if (!checkSignature(earlier, keys)) {
          noteUnchecked(kept);
        }
        export.checkExtends(earlier);
      }
      Map<String, @Nullable Object> shown = new LinkedHashMap<>();
      shown.put("t", export.checkpoint().size());
      shown.put("entity", export.entity());
      shown.put("complete", proven.complete());
      shown.put(open ? "partial" : "result", Format.rows(proven.changes()));
      Console.print(Format.JSON, Format.JSON.encode(shown));
      Console.note(
          "%s: the log that %s signed at t = %d holds these %d transactions%s."
              .formatted(
                  open ? "Genuine" : "Sound",
                  trusted.name(),
                  export.checkpoint().size(),
                  proven.changes().stream().map(change -> change.fact().t()).distinct().count(),
                  earlier == null
                      ? ""
                      : ", and starts with the one that you kept at t = " + earlier.size()));
      if (export.entity() != null && export.attestation() != null && against == null) {
        Set<Long> inPart = new HashSet<>();
        export.attestation().excerpts().forEach(frame -> inPart.add(frame.t()));
        export.transactions().forEach(one -> inPart.remove(one.frame().t()));
        Console.note(
            "The signer states that they are the entity's whole history. Shown whole, and proved by hashes too: %d. Shown in part, on that signature alone: %d."
                .formatted(export.transactions().size(), inPart.size()));
      } else if (open) {
        Console.note(
            "NOT PROVED WHOLE: an export of release 0.2.0 cannot show that none was left out. Ask for \"varve export %d --since %s\", and give that as --against."
                .formatted(export.entity(), file));
      } else if (against != null) {
        Console.note("By " + against + ", they are the entity's whole history up to there.");
      } else {
        Console.note("They are chosen transactions, and not the whole history of anything.");
      }
      return open ? NOT_PROVED_WHOLE : 0;
    }

    private static Export export(Path file) throws IOException {
      return read(file, text -> Export.fromJson(text.getBytes(StandardCharsets.UTF_8)));
    }

    /** Returns the first key if none has signed it. */
    private static PublicKey signerOf(Export export, List<PublicKey> keys) {
      return keys.stream()
          .filter(key -> key.signed(export.checkpoint()))
          .findFirst()
          .orElse(keys.getFirst());
    }
  }
}
