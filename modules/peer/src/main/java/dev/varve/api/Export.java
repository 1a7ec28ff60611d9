package dev.varve.api;

import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Values;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.model.merkle.Hash;
import dev.varve.model.merkle.Proofs;
import dev.varve.model.merkle.PublicKey;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Evidence of what a signed log holds, which anyone can check offline. What the transactions say is
 * read from their bytes, once those have been checked.
 *
 * @param entity the one whose history it was made for, if any
 * @param transactions whole ones, oldest first
 * @param attestation null in an export of release 0.2.0 or earlier
 */
public record Export(
    Checkpoint checkpoint,
    @Nullable Long entity,
    List<Inclusion> transactions,
    @Nullable Consistency consistency,
    @Nullable Attestation attestation) {

  /** A transaction as the log holds it, and its inclusion proof in the checkpoint's tree. */
  public record Inclusion(Frame frame, List<Hash> proof) {}

  /**
   * What only the signer vouches for.
   *
   * @param attributes the name of each attribute that is used, by id
   * @param excerpts the entity's part of each transaction that holds something else too, with its
   *     instant, author, user and reason, oldest first. One has its key too only if those are part
   *     of the history, as a component's are. A whole transaction then has an excerpt of just those
   * @param signature the signature line of {@link Export#statement}
   */
  public record Attestation(
      Map<Integer, String> attributes, List<Frame> excerpts, String signature) {}

  /** The proof that the checkpoint's tree extends the one of a smaller size. */
  public record Consistency(long since, List<Hash> proof) {}

  /**
   * What a sound export shows.
   *
   * @param changes the facts about the entity and its components, or without an entity every fact
   * @param otherFacts how many more facts its transactions reveal, besides schema and provenance.
   *     Only an export of release 0.2.0 or earlier reveals any
   * @param complete whether the signer states that the changes are an entity's whole history. It
   *     never does of chosen transactions, nor in an export of release 0.2.0 or earlier
   */
  public record Proven(List<Change> changes, long otherFacts, boolean complete) {}

  /** Reads what {@link #toJson} wrote, and checks nothing but its shape. */
  public static Export fromJson(byte[] json) {
    return ExportJson.read(json);
  }

  /** Returns every frame that it holds, whole or in part. */
  public Stream<Frame> frames() {
    return Stream.concat(
        transactions.stream().map(Inclusion::frame),
        attestation == null ? Stream.empty() : attestation.excerpts().stream());
  }

  public byte[] toJson() {
    return ExportJson.write(this);
  }

  /** Writes the same bytes as {@link #toJson} without holding them, and leaves the stream open. */
  public void writeJson(OutputStream out) {
    ExportJson.write(this, out);
  }

  /**
   * Checks everything that {@link #checkTransactions} does, and that an entity's history is whole.
   *
   * @throws VarveException corrupt, naming what does not hold; invalid for an entity's export of
   *     release 0.2.0 or earlier, which needs {@link #checkAgainst}
   */
  public Proven check(PublicKey key) {
    Proven proven = checkTransactions(key);
    if (entity != null && !proven.complete) {
      throw VarveException.invalid(
          "its transactions are genuine, but an export of release 0.2.0 cannot show that none was left out: check it against a new export of entity "
              + entity);
    }
    return proven;
  }

  /**
   * Proves an entity's export of release 0.2.0 or earlier whole, by a new one of the same entity.
   *
   * @param newer made as of this one's checkpoint, or later with a proof since that checkpoint
   * @param newerKey the key that signed it, which may have replaced this one's. It is the one that
   *     vouches, so never give a key that has been replaced
   * @throws VarveException corrupt, naming a transaction that was left out
   */
  public Proven checkAgainst(PublicKey key, Export newer, PublicKey newerKey) {
    Proven proven = checkTransactions(key);
    List<Change> whole = newer.check(newerKey).changes;
    if (entity == null || !entity.equals(newer.entity)) {
      throw VarveException.invalid("the two exports are not of the same entity");
    }
    newer.checkExtends(checkpoint);
    Set<Datom> held = datoms();
    Set<Datom> vouched = newer.datoms();
    for (Datom datom : vouched) {
      if (datom.t() <= checkpoint.size()
          && (datom.e() == entity || !isKey(datom))
          && !held.contains(datom)) {
        throw VarveException.corrupt(
            "transaction " + datom.t() + " changed the entity, and was left out, whole or in part");
      }
    }
    for (Datom datom : held) {
      if (datom.e() == entity && !vouched.contains(datom)) {
        throw VarveException.corrupt(
            "transaction " + datom.t() + " changed the entity, and the newer export lacks that");
      }
    }
    List<Change> until =
        whole.stream().filter(change -> change.fact().t() <= checkpoint.size()).toList();
    return new Proven(until, proven.otherFacts, true);
  }

  private Set<Datom> datoms() {
    Set<Datom> datoms =
        new TreeSet<>(
            Comparator.comparingLong(Datom::t)
                .thenComparingLong(Datom::e)
                .thenComparingInt(Datom::a)
                .thenComparing(Datom::added)
                .thenComparing(Datom::v, Values::compare));
    frames().forEach(frame -> datoms.addAll(frame.datoms()));
    return datoms;
  }

  /**
   * Checks the signatures and every inclusion proof, and only then reads the transactions. Unless
   * the result is {@link Proven#complete}, others may have been left out.
   *
   * @throws VarveException corrupt, naming what does not hold
   */
  public Proven checkTransactions(PublicKey key) {
    key.check(checkpoint);
    long last = 0;
    for (Inclusion inclusion : transactions) {
      long t = inclusion.frame.t();
      if (t <= last) {
        throw VarveException.corrupt("transaction " + t + " is repeated or out of order");
      }
      Hash leaf = Hash.leaf(inclusion.frame.bytes());
      if (!Proofs.includes(checkpoint.root(), checkpoint.size(), t - 1, leaf, inclusion.proof)) {
        throw VarveException.corrupt(
            "transaction " + t + " is not the one in the signed log: it or its proof was changed");
      }
      last = t;
    }
    List<Frame> whole = transactions.stream().map(Inclusion::frame).toList();
    if (attestation == null) {
      return ExportedFacts.read(whole, entity);
    }
    if (!key.signed(statement(), List.of(attestation.signature))) {
      throw VarveException.corrupt(
          "the export is not as it was signed: something in it was left out, added or changed");
    }
    return new Proven(changes(whole, attestation), 0, entity != null);
  }

  /** Returns the text that binds everything but the proofs to the checkpoint. */
  public String statement() {
    Attestation attested = Objects.requireNonNull(attestation, "an old export has no statement");
    List<String> lines = new ArrayList<>(List.of(ExportJson.FORMAT, checkpoint.origin()));
    lines.add(checkpoint.size() + " " + base64(checkpoint.root().bytes()));
    lines.add("entity " + Objects.toString(entity, "none"));
    new TreeMap<>(attested.attributes)
        .forEach((id, name) ->
            lines.add("attribute " + id + " " + base64(name.getBytes(StandardCharsets.UTF_8))));
    transactions.forEach(one -> lines.add("transaction " + describe(one.frame)));
    attested.excerpts.forEach(frame -> lines.add("excerpt " + describe(frame)));
    return String.join("\n", lines) + "\n";
  }

  /** Tells whether a datom is its transaction's own instant, author, key, user or reason. */
  public static boolean isStamp(Datom datom) {
    return datom.e() == Ids.transaction(datom.t())
        && datom.a() >= BuiltIns.TX_INSTANT
        && datom.a() <= BuiltIns.TX_REASON;
  }

  /** Tells whether a datom is its transaction's own key. */
  public static boolean isKey(Datom datom) {
    return isStamp(datom) && datom.a() == BuiltIns.TX_KEY;
  }

  private List<Change> changes(List<Frame> whole, Attestation attested) {
    List<Frame> frames = new ArrayList<>(whole);
    Set<Long> wholeTs = whole.stream().map(Frame::t).collect(Collectors.toSet());
    attested.excerpts.stream().filter(frame -> !wholeTs.contains(frame.t())).forEach(frames::add);
    Set<Long> stamped =
        attested.excerpts.stream()
            .filter(frame -> frame.datoms().stream().anyMatch(Export::isKey))
            .map(Frame::t)
            .collect(Collectors.toSet());
    frames.sort(Comparator.comparingLong(Frame::t));
    Map<Integer, Keyword> names = new HashMap<>();
    attested.attributes.forEach((id, name) -> names.put(id, new Keyword(name)));
    List<Change> changes = new ArrayList<>();
    for (Frame frame : frames) {
      List<Datom> datoms = frame.datoms();
      Provenance provenance = Provenance.of(frame.t(), datoms);
      for (Datom datom : datoms) {
        if (entity == null
            || entity == datom.e()
            || !isStamp(datom)
            || stamped.contains(frame.t())) {
          Keyword name = Objects.requireNonNull(names.get(datom.a()));
          changes.add(
              new Change(
                  new Fact(datom.e(), name, datom.v(), datom.t(), datom.added()), provenance));
        }
      }
    }
    return changes;
  }

  private static String describe(Frame frame) {
    return frame.t() + " " + base64(Hash.leaf(frame.bytes()).bytes());
  }

  private static String base64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }

  /**
   * Checks that this export's log starts with the one in a checkpoint that was kept earlier. The
   * signatures are for {@link #check} and {@link PublicKey#check}.
   */
  public void checkExtends(Checkpoint earlier) {
    boolean sameSize = earlier.size() == checkpoint.size();
    if (earlier.size() > checkpoint.size()) {
      throw VarveException.corrupt(
          "the export ends at t = %d, before the kept checkpoint at t = %d"
              .formatted(checkpoint.size(), earlier.size()));
    }
    if (!sameSize && (consistency == null || consistency.since != earlier.size())) {
      throw VarveException.invalid(
          "the export has no proof that starts at t = "
              + earlier.size()
              + ": ask for one with since");
    }
    List<Hash> proof = sameSize || consistency == null ? List.of() : consistency.proof;
    if (!Proofs.consistent(
        earlier.root(), earlier.size(), checkpoint.root(), checkpoint.size(), proof)) {
      throw VarveException.corrupt(
          "the export's log does not start with the one in the checkpoint at t = "
              + earlier.size()
              + ": history has been rewritten, or the proof was changed");
    }
  }
}
