package dev.varve.cli;

import dev.varve.cli.access.Providers;
import dev.varve.cli.access.RightsCommand;
import dev.varve.cli.access.SealCommand;
import dev.varve.cli.access.Secrets;
import dev.varve.cli.access.Tokens;
import dev.varve.cli.backup.BackupCommand;
import dev.varve.cli.backup.BackupLocation;
import dev.varve.cli.backup.ExtractCommand;
import dev.varve.cli.backup.RestoreCommand;
import dev.varve.cli.backup.VerifyCommand;
import dev.varve.cli.cluster.AcceptClock;
import dev.varve.cli.cluster.CanLose;
import dev.varve.cli.cluster.Demo;
import dev.varve.cli.cluster.Deploy;
import dev.varve.cli.cluster.Down;
import dev.varve.cli.cluster.Handover;
import dev.varve.cli.cluster.Members;
import dev.varve.cli.cluster.Recover;
import dev.varve.cli.cluster.Start;
import dev.varve.cli.cluster.Status;
import dev.varve.cli.cluster.Up;
import dev.varve.cli.cluster.ZonesCommand;
import dev.varve.cli.data.DatomsCommand;
import dev.varve.cli.data.Evidence;
import dev.varve.cli.data.FillCommand;
import dev.varve.cli.data.QueryCommand;
import dev.varve.cli.data.Reads;
import dev.varve.cli.data.Transact;
import dev.varve.cli.imports.ImportCommand;
import dev.varve.cli.node.RunNode;
import dev.varve.cli.output.Console;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.h2.mvstore.MVStoreException;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point. It exits with 0 on success, 1 on failure and 2 on a mistake in the usage. */
@Command(
    name = "varve",
    description = "An immutable fact database.",
    mixinStandardHelpOptions = true,
    version = "varve 0.7.0",
    scope = ScopeType.INHERIT,
    usageHelpWidth = 100,
    sortOptions = false)
public final class Main {
  private static final List<Class<?>> COMMANDS =
      List.of(
          Demo.class,
          Up.class,
          Down.class,
          Start.class,
          Status.class,
          Transact.class,
          Reads.Pull.class,
          QueryCommand.class,
          DatomsCommand.class,
          Reads.History.class,
          Reads.Diff.class,
          Reads.Log.class,
          ImportCommand.class,
          FillCommand.class,
          ExtractCommand.class,
          Evidence.Sign.class,
          Evidence.Fetch.class,
          Evidence.Check.class,
          VerifyCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          Tokens.class,
          Providers.class,
          RightsCommand.class,
          SealCommand.class,
          Handover.class,
          Members.class,
          ZonesCommand.class,
          CanLose.class,
          AcceptClock.class,
          Recover.class,
          Deploy.Init.class,
          Deploy.Create.class,
          Secrets.Certificates.class,
          Secrets.Rekey.class,
          RunNode.Storage.class,
          RunNode.Transactor.class,
          RunNode.Indexer.class,
          RunNode.Relay.class,
          RunNode.PeerNode.class,
          Rehearse.class);

  private Main() {}

  public static void main(String[] args) {
    if (Stream.of(args).anyMatch(arg -> arg.contains("\uFFFD")) && !wereUtf8()) {
      Console.note("varve: an argument is not UTF-8. Convert it, as with iconv");
      System.exit(2);
    }
    System.exit(run(args));
  }

  /** Java puts a replacement character for other bytes, which would be saved or looked for. */
  private static boolean wereUtf8() {
    try {
      Files.readString(Path.of("/proc/self/cmdline"));
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  static int run(String... args) {
    CommandLine varve = new CommandLine(new Main());
    // Describing every command would take longer than most of them run.
    List<Class<?>> named =
        COMMANDS.stream().filter(command -> args.length > 0 && isNamed(command, args[0])).toList();
    (named.isEmpty() ? COMMANDS : named).forEach(varve::addSubcommand);
    int status =
        varve
            .setExpandAtFiles(false)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .registerConverter(Address.class, Address::parse)
            .registerConverter(Path.class, Main::localPath)
            .registerConverter(BackupLocation.class, BackupLocation::parse)
            .setExecutionExceptionHandler((thrown, _, _) -> report(thrown))
            .execute(args);
    if (status == 0 && System.out.checkError()) {
      Console.note("varve: the output cannot be written");
      return 1;
    }
    return status;
  }

  private static Path localPath(String given) {
    if (BackupLocation.isUrl(given)) {
      throw new CommandLine.TypeConversionException(
          given + " is a URL, and this takes a path on this machine");
    }
    return Path.of(given);
  }

  private static boolean isNamed(Class<?> command, String name) {
    return Objects.requireNonNull(command.getAnnotation(Command.class)).name().equals(name);
  }

  private static int report(Exception thrown) {
    Throwable io = thrown instanceof UncheckedIOException ? thrown.getCause() : thrown;
    if (io instanceof IOException e) {
      Console.note("varve: " + describe(e));
      return 1;
    }
    if (thrown instanceof MVStoreException && thrown.getCause() instanceof IOException e) {
      Console.note(
          "varve: the temporary folder cannot be used: %s. VARVE_JAVA_OPTS=-Djava.io.tmpdir=FOLDER chooses another"
              .formatted(describe(e)));
      return 1;
    }
    VarveException e = VarveException.from(thrown);
    Console.note("varve: " + e.code().label() + ": " + e.getMessage());
    if (e.code() == ErrorCode.INTERNAL && e.getCause() != null) {
      LoggerFactory.getLogger(Main.class).error("This is a bug", e.getCause());
    }
    return 1;
  }

  /** Some of these exceptions name only the file, and leave the cause to their class. */
  private static String describe(IOException e) {
    return switch (e) {
      case NoSuchFileException _ -> e.getMessage() + ": no such file or directory";
      case AccessDeniedException _ -> e.getMessage() + ": permission denied";
      case FileAlreadyExistsException _ -> e.getMessage() + ": a file is in the way";
      default -> e.getMessage() == null ? e.toString() : e.getMessage();
    };
  }
}
