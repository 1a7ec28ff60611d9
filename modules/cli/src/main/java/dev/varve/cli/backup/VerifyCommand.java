package dev.varve.cli.backup;

import dev.varve.audit.source.BackupSource;
import dev.varve.audit.source.DatabaseSource;
import dev.varve.audit.source.StoredSnapshot;
import dev.varve.audit.verify.JoinCheck;
import dev.varve.audit.verify.Verifier;
import dev.varve.cli.data.Evidence;
import dev.varve.cli.directory.AccessSeal;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.cli.output.Console;
import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.ErrorCode;
import dev.varve.model.Position;
import dev.varve.model.Scan;
import dev.varve.model.Unfilled;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.model.merkle.PublicKey;
import dev.varve.node.KeyFiles;
import dev.varve.runtime.Credentials;
import dev.varve.storage.access.Seal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "verify",
    description =
        "Check every stored byte, the log against its tree, and the indexes against the log.")
public final class VerifyCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      paramLabel = "D",
      defaultValue = "${env:VARVE_DIR}",
      description = "A cluster's or an embedded database's directory. Default: $$VARVE_DIR.")
  private @Nullable Path dir;

  @Option(names = "--backup", paramLabel = "B", description = "A backup, to check in its place.")
  private @Nullable BackupLocation backup;

  @Mixin private final EncryptionOption encryption = new EncryptionOption();

  @Option(
      names = "--checkpoint",
      arity = "1..*",
      paramLabel = "FILE",
      description = "Checkpoints kept outside, which the log must agree with.")
  private List<Path> checkpoints = new ArrayList<>();

  @Option(
      names = "--key",
      arity = "1..*",
      paramLabel = "FILE",
      description = "Public keys that signed them. Default: those in D.")
  private List<Path> keys = new ArrayList<>();

  @Mixin private final RateOption rate = new RateOption();

  @Override
  public Integer call() throws IOException {
    List<Checkpoint> kept = kept();
    Verifier.Report report;
    try (Sources sources = new Sources()) {
      DatabaseSource source =
          backup != null ? sources.backup(backup, encryption) : sources.database(dir(), rate);
      report = Verifier.verify(source, kept, Console::note);
      requireNone(
          report.problems(), report, report.damaged() ? ErrorCode.CORRUPT : ErrorCode.UNAVAILABLE);
      if (source instanceof BackupSource copy) {
        requireNone(JoinCheck.find(copy).stream().toList(), report, ErrorCode.CORRUPT);
      } else if (!dir().isEmbedded()) {
        requireNone(accessProblems(source), report, ErrorCode.CORRUPT);
      }
      if (StoredSnapshot.fits(source, report.t())) {
        Db verified =
            StoredSnapshot.upTo(source, new Position(report.t(), Position.NEVER, false)).db();
        requireNone(unkeptConstraints(verified), report, ErrorCode.CONFLICT);
      } else {
        Console.note(
            "Unique values are not checked, since the unindexed log would not fit in this heap. Verify the cluster once it has indexed that");
      }
    }
    Console.print(
        "Sound: database %s up to t = %d, with %s in %s up to t = %d, %s and %s"
            .formatted(
                report.database().id(),
                report.t(),
                Console.count(report.facts(), "fact"),
                Console.count(report.runs(), "run"),
                report.indexedT(),
                Console.count(report.files(), "segment file"),
                Console.count(kept.size(), "checkpoint")));
    if (kept.isEmpty()) {
      Console.note(
          "Only a --checkpoint kept outside can show that history was not rewritten whole");
    }
    return 0;
  }

  private static void requireNone(List<String> problems, Verifier.Report report, ErrorCode code) {
    problems.forEach(Console::print);
    if (!problems.isEmpty()) {
      throw new VarveException(
          code, "database " + report.database().id() + " is not known to be sound");
    }
  }

  /**
   * Releases up to 0.6.0 let a composite be unique while older entities lacked it. That is no
   * damage, so the checks of a backup and of a restore leave it out.
   */
  private static List<String> unkeptConstraints(Db db) {
    List<String> problems = new ArrayList<>();
    for (Attribute attribute : db.schema().attributes()) {
      if (attribute.isUnique()) {
        SharedValues.find(db, attribute).ifPresent(problems::add);
      }
      if (attribute.isUnique() && !attribute.tupleAttributes().isEmpty()) {
        long lacking = Unfilled.of(attribute, a -> db.scan(Scan.attribute(a))).count();
        if (lacking > 0) {
          problems.add(
              "%s is unique, but that does not hold for the entities that lack it, %,d in all: run \"varve fill %s\""
                  .formatted(attribute.ident(), lacking, attribute.ident().text()));
        }
      }
    }
    return problems;
  }

  /** This comes after the copies, since reading a ref would commit a value that only one has. */
  private List<String> accessProblems(DatabaseSource source) {
    if (!Files.exists(dir().credentials("admin"))) {
      Console.note(
          "The access list is not checked, since that takes " + dir().credentials("admin"));
      return List.of();
    }
    if (!Seal.isRequiredBy(Credentials.load(dir().credentials("admin")).authority())) {
      Console.note(
          "Nodes do not yet refuse tokens that no admin has signed: run \"varve credentials --reissue\"");
    }
    return new AccessSeal(dir()).problems(source::newest);
  }

  private ClusterDir dir() {
    if (dir == null) {
      throw VarveException.invalid("give --dir or --backup");
    }
    return new ClusterDir(dir);
  }

  private List<Checkpoint> kept() throws IOException {
    boolean own = keys.isEmpty() && backup == null && Files.isDirectory(dir().keys());
    List<PublicKey> known = Evidence.keys(own ? KeyFiles.publicKeys(dir().keys()) : keys);
    List<Checkpoint> kept = new ArrayList<>();
    for (Path file : checkpoints) {
      Checkpoint checkpoint = Evidence.checkpoint(file);
      if (Evidence.checkSignature(checkpoint, known)) {
        kept.add(checkpoint);
      } else if (keys.isEmpty()) {
        Evidence.noteUnchecked(file);
        kept.add(checkpoint);
      } else {
        throw VarveException.invalid(
            "no --key is for " + file + ", which is of " + checkpoint.origin());
      }
    }
    return kept;
  }
}
