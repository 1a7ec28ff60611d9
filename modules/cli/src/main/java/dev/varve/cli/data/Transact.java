package dev.varve.cli.data;

import dev.varve.api.ImportItem;
import dev.varve.cli.client.CallOptions;
import dev.varve.cli.client.Client;
import dev.varve.cli.client.DataFile;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.cli.imports.CsvOptions;
import dev.varve.cli.imports.DryRun;
import dev.varve.cli.imports.ImportSource;
import dev.varve.cli.output.Console;
import dev.varve.model.Coercion;
import dev.varve.model.ConflictException;
import dev.varve.model.ErrorCode;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.model.Viewer;
import dev.varve.peer.imports.RevisedItem;
import dev.varve.runtime.Host;
import dev.varve.runtime.Sleep;
import dev.varve.server.format.Format;
import dev.varve.server.route.Request;
import dev.varve.tx.Author;
import dev.varve.tx.Verdicts;
import dev.varve.tx.protocol.EncodedRequest;
import dev.varve.tx.protocol.RowKeys;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "transact",
    description = "Commit the transactions in files, in order, and print each reply.")
public final class Transact implements Callable<Integer> {
  @Mixin private final CallOptions options = new CallOptions();
  @Mixin private final CsvOptions csv = new CsvOptions();

  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description = "A .json, .edn or .csv file, or - for standard input.")
  private List<String> files = new ArrayList<>();

  @Option(
      names = "--key",
      description =
          "The retry key. Of several transactions, those without keys get KEY/1, KEY/2 and so on.")
  private @Nullable String key;

  @Option(names = "--user", description = "The end user of transactions that name none.")
  private @Nullable String user;

  @Option(names = "--reason", description = "The reason of transactions that give none.")
  private @Nullable String reason;

  @Option(names = "--dry-run", description = DryRun.DESCRIPTION)
  private boolean dryRun;

  /**
   * A transaction of the input.
   *
   * @param rows what it was made of, if that is CSV
   * @param number counts all of them from 1
   * @param isKeyless whether it came without a key
   */
  record Item(
      String place,
      @Nullable ImportItem rows,
      int number,
      boolean isKeyless,
      Map<String, @Nullable Object> fields)
      implements ImportItem {
    @Override
    public TxRequest request() {
      Map<String, @Nullable Object> own = new HashMap<>(fields);
      own.remove("attempt");
      Request.COMMON.forEach(own::remove);
      if (rows != null) {
        own.put("data", rows.request().data());
      }
      return DataFile.asRequest(own);
    }

    @Override
    public String place(long unused) {
      return place;
    }

    @Override
    public String place(long unused, VarveException refusal) {
      return rows == null ? place : rows.place(number, refusal);
    }

    String key() {
      return String.valueOf(fields.get("key"));
    }
  }

  /** A transaction that the peer would not pass on to the writer. */
  private record TurnedAway(String place, VarveException why) implements ImportItem {
    @Override
    public TxRequest request() {
      throw why;
    }

    @Override
    public String place(long unused) {
      return place;
    }
  }

  @Override
  public Integer call() throws IOException {
    long runNs = System.nanoTime();
    Sleep sleep = new Sleep(System::nanoTime, () -> System.currentTimeMillis() * 1000);
    if (key != null && key.isBlank()) {
      throw VarveException.invalid("--key is empty");
    }
    Client client = new Client(options.dir.get());
    List<DataFile> inputs = files.stream().map(options::file).toList();
    String repeated = DataFile.repeated(inputs);
    if (repeated != null) {
      throw VarveException.invalid(repeated);
    }
    List<Item> items = csv.takes(inputs) ? readCsv(inputs, client) : read(inputs);
    if (items.isEmpty()) {
      throw VarveException.invalid("the input has no transactions");
    }
    for (Item item : items) {
      item.fields().putIfAbsent("user", user);
      item.fields().putIfAbsent("reason", reason);
    }
    String runKey = key != null ? key : RunKeys.DRAWN + UUID.randomUUID();
    RunKeys keys = giveKeys(client, runKey, items);
    if (items.size() == 1) {
      Item lone = items.getFirst();
      requireAgreement(
          lone, "key", lone.isKeyless() || lone.key().startsWith(runKey + "/") ? null : key);
      requireAgreement(lone, "user", user);
      requireAgreement(lone, "reason", reason);
    }
    if (key != null) {
      keepFormer(items, keys);
    }
    if (dryRun) {
      tryOut(client, items, keys, inputs);
      return 0;
    }
    for (int i = 0; i < items.size(); i++) {
      Item item = items.get(i);
      Map<String, @Nullable Object> fields = item.fields();
      boolean saved = false;
      try {
        long beganNs = keys.beganNs(item, runNs);
        byte[] reply =
            Attempts.send(
                one ->
                    client.call("/v1/transact", one, options.format(), options.limit(one)).body(),
                fields,
                () -> (System.nanoTime() + sleep.ns() - beganNs) / 1000,
                refused -> keys.attemptAfter(item, refused));
        saved = true;
        Console.print(options.format(), reply);
      } catch (VarveException e) {
        String message =
            item.place(item.number(), e)
                + (saved ? " is saved, but " : ": ")
                + RowKeys.explained(e);
        if (i > 0) {
          message +=
              ". The " + (i == 1 ? "transaction before it is" : i + " before it are") + " saved";
        }
        if (i > 0 || saved || e.code() == ErrorCode.UNKNOWN_OUTCOME) {
          message +=
              ". To go on without saving anything twice, run this again with --key " + runKey;
        }
        throw new VarveException(e.code(), message);
      }
    }
    return 0;
  }

  /** A row that an earlier release read otherwise, and saved, is sent again as it was then. */
  private static void keepFormer(List<Item> items, RunKeys keys) {
    for (Item item : items) {
      TxRequest former = RevisedItem.formerOf(item.rows());
      if (former == null) {
        continue;
      }
      Map<String, @Nullable Object> fields = new HashMap<>(item.fields());
      fields.put("data", former.data());
      if (former.user() != null) {
        fields.put("user", former.user());
      }
      if (former.reason() != null) {
        fields.put("reason", former.reason());
      }
      if (fields.equals(item.fields())) {
        continue;
      }
      if (keys.holds(item.key(), fields)) {
        item.fields().putAll(fields);
      } else if (keys.isFree(item.key())) {
        return; // Rows are saved in order.
      }
    }
  }

  /** The peer judges each real request as an inquiry, which never commits. */
  private void tryOut(Client client, List<Item> items, RunKeys keys, List<DataFile> inputs)
      throws IOException {
    List<ImportItem> unsaved = new ArrayList<>();
    for (Item item : items) {
      try {
        if (!keys.isSaved(item)) {
          unsaved.add(item);
        }
      } catch (VarveException e) {
        if (!Verdicts.isVerdict(e) || e instanceof ConflictException) {
          throw e;
        }
        unsaved.add(new TurnedAway(item.place(), e));
      }
    }
    Client.Answer token =
        client.call("/v1/token", null, Format.JSON, options.limit(new HashMap<>()));
    String name = String.valueOf(token.field("name"));
    boolean isAdmin = Objects.equals(token.field("admin"), true);
    List<String> groups =
        ((List<?>) Objects.requireNonNull(token.field("groups")))
            .stream().map(String::valueOf).toList();
    Viewer viewer = new Viewer(name, groups, Objects.equals(token.field("role"), "admin"));
    Author author = new Author(name, isAdmin, () -> false, viewer);
    DryRun.Sifter each =
        (made, onNew) -> {
          made.forEach(item -> onNew.accept(item, EncodedRequest.of(item.request())));
          return (long) items.size() - unsaved.size();
        };
    ClusterDir dir = options.dir.get();
    try (Host host = dir.adminUntilRecovery()) {
      DryRun.run(
          host,
          dir.cluster(),
          options.database.get(),
          unsaved,
          DataFile.label(inputs),
          author,
          each);
    }
  }

  private List<Item> read(List<DataFile> inputs) throws IOException {
    List<Item> items = new ArrayList<>();
    for (DataFile file : inputs) {
      List<Map<String, @Nullable Object>> transactions = file.transactions();
      for (int i = 0; i < transactions.size(); i++) {
        String place = file.name() + (transactions.size() == 1 ? "" : ", transaction " + (i + 1));
        Map<String, @Nullable Object> fields = transactions.get(i);
        items.add(new Item(place, null, items.size() + 1, fields.get("key") == null, fields));
        try {
          var _ = dryRun ? null : items.getLast().request();
        } catch (VarveException e) {
          throw new VarveException(e.code(), place + ": " + e.getMessage(), e);
        }
      }
    }
    return items;
  }

  private List<Item> readCsv(List<DataFile> inputs, Client client) throws IOException {
    List<Item> items = new ArrayList<>();
    try (ImportSource source =
        csv.open(
            inputs, fields -> client.call("/v1/pull", fields, Format.EDN, options.limit(fields)))) {
      for (ImportItem rows : source) {
        int number = items.size() + 1;
        TxRequest request = TxRequest.of(List.of());
        try {
          request = rows.request();
        } catch (VarveException e) {
          // A dry run meets it again, and lists it with the others.
          if (!dryRun) {
            throw new VarveException(e.code(), rows.place(number, e) + ": " + e.getMessage(), e);
          }
        }
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        fields.put("data", request.data());
        fields.put("user", request.user());
        fields.put("reason", request.reason());
        items.add(new Item(rows.place(number), rows, number, true, fields));
      }
      source.reportChanges();
    }
    return items;
  }

  /** Among several transactions an option serves those that lack its field. Here it has no use. */
  private static void requireAgreement(Item lone, String field, @Nullable String option) {
    Object own = lone.fields().get(field);
    if (option != null && own != null && !option.equals(own)) {
      throw VarveException.invalid(
          "%s has the %s %s, and --%s gives %s: leave one of them out"
              .formatted(
                  lone.place(), field, Coercion.describe(own), field, Coercion.describe(option)));
    }
  }

  private RunKeys giveKeys(Client client, String runKey, List<Item> items) {
    RunKeys keys =
        new RunKeys(
            runKey,
            items,
            dryRun,
            fields -> {
              Client.Answer reply =
                  client.call("/v1/transact", fields, Format.JSON, options.limit(fields));
              return (Long) Objects.requireNonNull(reply.field("t"));
            });
    if (key == null) {
      keys.give();
      if (!dryRun && items.stream().anyMatch(Item::isKeyless)) {
        Console.note("If this is cut short, run it again with --key " + runKey);
      }
      return keys;
    }
    try {
      keys.giveAgain();
      return keys;
    } catch (VarveException e) {
      String advice =
          e instanceof ConflictException
              ? ". Put back what was saved, or give other transactions another --key"
              : "";
      // An inquiry never commits, so its outcome is not in doubt.
      ErrorCode code = e.code() == ErrorCode.UNKNOWN_OUTCOME ? ErrorCode.UNAVAILABLE : e.code();
      String problem =
          code == e.code() ? e.getMessage() : "no writer said what is saved under " + runKey;
      throw new VarveException(code, problem + ". This run saved nothing" + advice, e);
    }
  }
}
