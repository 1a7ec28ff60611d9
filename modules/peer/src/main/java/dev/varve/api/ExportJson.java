package dev.varve.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.model.merkle.Hash;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DatabindException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * The file of an {@link Export}: the record below as JSON, with bytes in base64. Whatever a person
 * could read in it must agree with the evidence, so a file is refused unless it is the very JSON
 * value that its export is written as.
 */
final class ExportJson {
  static final String FORMAT = "varve-export/2";

  private static final String UNATTESTED_FORMAT = "varve-export/1";
  private static final JsonMapper JSON =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
                  .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                  .build())
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  private record File(
      @Nullable String format,
      @Nullable UUID db,
      long t,
      @Nullable String checkpoint,
      @Nullable Long entity,
      @Nullable List<@Nullable Leaf> transactions,
      @Nullable Growth consistency,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<@Nullable Excerpt> excerpts,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<Integer, String> attributes,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String signature) {}

  private record Excerpt(long t, byte @Nullable [] frame) {}

  private record Leaf(long t, byte @Nullable [] frame, @Nullable List<@Nullable String> proof) {}

  private record Growth(long since, @Nullable List<@Nullable String> proof) {}

  private ExportJson() {}

  static byte[] write(Export export) {
    return JSON.writeValueAsBytes(file(export));
  }

  static void write(Export export, OutputStream out) {
    JSON.writer()
        .without(SerializationFeature.WRAP_EXCEPTIONS)
        .without(StreamWriteFeature.AUTO_CLOSE_TARGET)
        .writeValue(out, file(export));
  }

  private static File file(Export export) {
    Checkpoint checkpoint = export.checkpoint();
    Export.Consistency growth = export.consistency();
    List<@Nullable Leaf> leaves = new ArrayList<>();
    for (Export.Inclusion one : export.transactions()) {
      leaves.add(new Leaf(one.frame().t(), one.frame().bytes(), spell(one.proof())));
    }
    Export.Attestation attested = export.attestation();
    List<@Nullable Excerpt> excerpts = new ArrayList<>();
    if (attested != null) {
      attested.excerpts().forEach(frame -> excerpts.add(new Excerpt(frame.t(), frame.bytes())));
    }
    return new File(
        attested == null ? UNATTESTED_FORMAT : FORMAT,
        UUID.fromString(checkpoint.database()),
        checkpoint.size(),
        checkpoint.toString(),
        export.entity(),
        leaves,
        growth == null ? null : new Growth(growth.since(), spell(growth.proof())),
        attested == null ? null : excerpts,
        attested == null ? null : new TreeMap<>(attested.attributes()),
        attested == null ? null : attested.signature());
  }

  static Export read(byte[] json) {
    try {
      File file = required(JSON.readValue(json, File.class), "the content");
      if (!FORMAT.equals(file.format) && !UNATTESTED_FORMAT.equals(file.format)) {
        throw VarveException.invalid(
            "its format is " + file.format + ", and this release reads up to " + FORMAT);
      }
      Checkpoint checkpoint = Checkpoint.parse(required(file.checkpoint, "checkpoint"));
      if (file.t != checkpoint.size()
          || !required(file.db, "db").toString().equals(checkpoint.database())) {
        throw VarveException.invalid("its t or db is not that of its checkpoint");
      }
      List<Export.Inclusion> transactions = new ArrayList<>();
      for (Leaf given : required(file.transactions, "transactions")) {
        Leaf leaf = required(given, "a transaction");
        transactions.add(new Export.Inclusion(frame(leaf.t, leaf.frame), hashes(leaf.proof)));
      }
      Growth growth = file.consistency;
      if (growth != null && (growth.since < 0 || growth.since > file.t)) {
        throw VarveException.invalid("its proof of consistency starts outside its log");
      }
      Export export =
          new Export(
              checkpoint,
              file.entity,
              transactions,
              growth == null ? null : new Export.Consistency(growth.since, hashes(growth.proof)),
              attestation(file));
      if (!JSON.readTree(json).equals(JSON.readTree(write(export)))) {
        throw VarveException.invalid("a field is missing, or is not spelled as it was exported");
      }
      return export;
    } catch (DatabindException e) {
      throw new VarveException(
          ErrorCode.INVALID,
          "this is not an export: it has other fields, or other types in them",
          e);
    } catch (JacksonException e) {
      throw new VarveException(
          ErrorCode.INVALID, "this is not an export: " + e.getOriginalMessage(), e);
    } catch (VarveException | IllegalArgumentException e) {
      throw new VarveException(
          ErrorCode.INVALID, "this is not a sound export: " + e.getMessage(), e);
    }
  }

  private static Export.@Nullable Attestation attestation(File file) {
    if (UNATTESTED_FORMAT.equals(file.format)) {
      if (file.excerpts != null || file.attributes != null || file.signature != null) {
        throw VarveException.invalid("it has fields that " + UNATTESTED_FORMAT + " does not");
      }
      return null;
    }
    List<Frame> excerpts = new ArrayList<>();
    for (Excerpt given : required(file.excerpts, "excerpts")) {
      Excerpt excerpt = required(given, "an excerpt");
      excerpts.add(frame(excerpt.t, excerpt.frame));
    }
    Map<Integer, String> attributes = required(file.attributes, "attributes");
    attributes.values().forEach(name -> required(name, "an attribute's name"));
    return new Export.Attestation(attributes, excerpts, required(file.signature, "signature"));
  }

  private static Frame frame(long t, byte @Nullable [] bytes) {
    Frame frame = new Frame(required(bytes, "a frame"));
    if (frame.t() != t) {
      throw VarveException.invalid("transaction " + t + " has the frame of " + frame.t());
    }
    return frame;
  }

  private static List<@Nullable String> spell(List<Hash> proof) {
    List<@Nullable String> texts = new ArrayList<>();
    proof.forEach(hash -> texts.add(Base64.getEncoder().encodeToString(hash.bytes())));
    return texts;
  }

  private static List<Hash> hashes(@Nullable List<@Nullable String> proof) {
    List<Hash> hashes = new ArrayList<>();
    for (String text : required(proof, "a proof")) {
      hashes.add(new Hash(Base64.getDecoder().decode(required(text, "a hash"))));
    }
    return hashes;
  }

  private static <T> T required(@Nullable T value, String what) {
    if (value == null) {
      throw VarveException.invalid(what + " is missing");
    }
    return value;
  }
}
