package dev.varve.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.codec.Codec;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import java.lang.reflect.Field;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Holds every kind of call between nodes to the same rules. */
class CallsTest {
  private static final List<Rpc<?, ?>> CALLS =
      new ClassFileImporter()
              .withImportOption(new ImportOption.DoNotIncludeTests())
              .importPackages("dev.varve")
              .stream()
              .flatMap(type -> type.getFields().stream())
              .filter(field ->
                  field.getRawType().isEquivalentTo(Rpc.class)
                      && field.getModifiers().contains(JavaModifier.STATIC))
              .<Rpc<?, ?>>map(field -> valueOf(field.reflect()))
              .sorted(Comparator.comparing(Rpc::name))
              .toList();

  @Test
  void aPeerMayOnlyReadAndSubmitTransactions() {
    assertThat(CALLS.stream().map(Rpc::name))
        .contains("log.append", "log.trim", "ref.vote", "segments.put", "segments.delete");
    assertThat(CALLS.stream().filter(rpc -> rpc.callers().contains(Role.PEER)).map(Rpc::name))
        .containsExactlyInAnyOrder(
            "access.revoked",
            "feed.poll",
            "log.glance",
            "log.group",
            "log.outsiders",
            "log.past",
            "log.probe",
            "log.read",
            "notary.export",
            "notary.sign",
            "ref.peek",
            "relay.state",
            "relay.countTimed",
            "relay.historyTimed",
            "relay.queryTimed",
            "relay.databaseTimed",
            "relay.news",
            "relay.layersTimed",
            "relay.fieldsTimed",
            "segments.read",
            "tx.awaitLoad",
            "tx.forwardedOffer",
            "tx.hail",
            "tx.load",
            "tx.mostUnindexed",
            "tx.recentRefusals",
            "tx.refusalAge",
            "tx.refusalAges",
            "tx.savedDigests",
            "tx.savedLabels",
            "tx.send",
            "tx.sync",
            "tx.ticket");
  }

  @Test
  void noiseInAnyMessageDecodesOrIsRefused() {
    Random random = new Random(1);
    int decoded = 0;
    for (Rpc<?, ?> rpc : CALLS) {
      for (int i = 0; i < 10_000; i++) {
        byte[] noise = new byte[random.nextInt(1 << (1 + i % 7))];
        // Small bytes are plausible tags and lengths, and so lead further into a message.
        for (int at = 0; at < noise.length; at++) {
          noise[at] = (byte) random.nextInt(random.nextInt(6) == 0 ? 256 : 3);
        }
        decoded += decodes(rpc.name(), i % 2 == 0 ? rpc.request() : rpc.reply(), noise) ? 1 : 0;
      }
    }
    assertThat(decoded).isPositive();
  }

  private static boolean decodes(String call, Codec<?> codec, byte[] noise) {
    try {
      codec.decode(noise);
      return true;
    } catch (RuntimeException e) {
      assertThat(VarveException.from(e).code())
          .as(() -> call + " " + HexFormat.of().formatHex(noise) + " " + e)
          .isIn(ErrorCode.CORRUPT, ErrorCode.INVALID, ErrorCode.TOO_LARGE);
      return false;
    }
  }

  private static Rpc<?, ?> valueOf(Field constant) {
    try {
      constant.setAccessible(true);
      return (Rpc<?, ?>) constant.get(null);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }
}
