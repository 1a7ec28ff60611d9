package dev.varve.tx;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.Ids;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that read very much keep their preparation, until what they have read changes. */
class LargeRequestTest {
  private static final long CLAIM = Ids.of(1, 0);

  private final Ledger ledger = new Ledger(Ledger.CLAIMS);

  @Test
  void aClaimWithMoreComponentsThanAnswersHaveRoomForIsDeletedBesideOtherWrites() {
    Ledger.Sent sent = deletionOf(200_000);
    ledger.tx("{:claim/number \"B\" :claim/amount 1M :claim/related [:claim/number \"B\"]}");
    assertThat(sent.turn(ledger.db()).orElseThrow().frame().datomCount()).isEqualTo(400_001 + 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"[:db/add %s :claim/code 1]", "{:claim/number \"B\" :claim/related %s}"})
  void aLargeDeletionTakesWhatAComponentGainsMeanwhile(String change) {
    Ledger.Sent sent = deletionOf(2000);
    ledger.tx(change.formatted(CLAIM + 1500));
    assertThat(sent.turn(ledger.db()).orElseThrow().frame().datomCount()).isEqualTo(4002 + 2);
  }

  @Test
  void manyFactsAreWithheldBesideOtherWrites() {
    addNotes(20_000);
    ledger.tx("[:db/enableRights]");
    Ledger.Sent sent =
        ledger.send(
            LongStream.rangeClosed(1, 20_000)
                .mapToObj(note -> "[:db/withhold %s :note/body 2]".formatted(CLAIM + note))
                .collect(joining()));
    ledger.tx("{:claim/number \"A\" :claim/amount 1M}");
    sent.prepare();
    ledger.tx("{:claim/number \"A\" :claim/amount 2M}");
    assertThat(sent.turn(ledger.db()).orElseThrow().frame().datomCount()).isEqualTo(20_000 + 2);
  }

  private Ledger.Sent deletionOf(int notes) {
    addNotes(notes);
    ledger.tx("{:claim/number \"B\"}");
    return ledger.send("[:db/retractEntity " + CLAIM + "]").rehearse().prepare();
  }

  private void addNotes(int count) {
    String notes = "{:note/body \"n\"}".repeat(count);
    ledger.commit(Ledger.request("{:claim/number \"A\" :claim/notes [" + notes + "]}"));
  }
}
