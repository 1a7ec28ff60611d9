package dev.varve.quorum;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.ErrorCode;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimNetwork;
import dev.varve.storage.tail.Group;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A group grows only while no former one could run on the old disks that the promises allow. */
class GrowthLimitTest {
  private static Rig founded(int founders) {
    Rig rig = new Rig(1, founders, 9 - founders);
    rig.run(500);
    return rig;
  }

  /** Takes the members' numbers, as in "124". */
  private static List<Group.Member> members(Rig rig, String digits) {
    return rig.members(digits.chars().mapToObj(c -> "s" + (char) c).toArray(String[]::new));
  }

  private static Group change(Rig rig, String digits) {
    return rig.await(rig.admin().changeGroup(members(rig, digits)));
  }

  @ParameterizedTest
  @CsvSource({
    "1, 2 3, 34, varve restore",
    "1, 1, 123, varve restore",
    "2, 13, 134, varve restore",
    "3, 12 1, 14, varve restore",
    "3, 1234 12345, 123456, five members at most",
    "5, 1234 12346, 123467, five members at most",
    "3, 12 124 1245, 12456, varve member replace",
    "5, 1234 123 12 126 1267, 12678, varve member replace"
  })
  void theLastStepIsRefused(int founders, String allowed, String refused, String remedy) {
    Rig rig = founded(founders);
    List.of(allowed.split(" ")).forEach(step -> change(rig, step));
    Group before = rig.await(rig.admin().steadyGroup());
    assertThatThrownBy(() -> change(rig, refused)).hasMessageContaining(remedy);
    assertThat(rig.await(rig.admin().steadyGroup())).isEqualTo(before);
    assertThat(rig.await(rig.admin().overgrowth())).isEmpty();
  }

  @Test
  void aGroupThatWasRecoveredGetsAFifthMemberOnceOneOfItsTwoIsReplaced() {
    Rig rig = founded(3);
    rig.host("s3").kill();
    rig.start("s2");
    rig.run(500);
    assertThat(rig.await(rig.admin().recoverWithout("s3"))).isTrue();
    rig.run(1000);
    change(rig, "124");
    change(rig, "1245");
    assertThat(rig.failure(rig.admin().checkGrowth(null, "s6"))).isEqualTo(ErrorCode.INVALID);
    change(rig, "1745");
    assertThat(change(rig, "17456").members()).hasSize(5);
  }

  @Test
  void aFifthMemberWaitsForAFounderThatMissedTheFourth() {
    Rig rig = founded(3);
    change(rig, "1234");
    rig.host("s3").kill();
    assertThatThrownBy(() -> change(rig, "12345")).hasMessageContaining("[s3] may have missed");
    rig.start("s3");
    rig.run(1000);
    assertThat(change(rig, "12345").members()).hasSize(5);
  }

  /**
   * Otherwise one old disk, beside the member that was not told, would be the whole former pair.
   */
  @Test
  void twoBecomeThreeOnlyOnceBothKnowOfIt() {
    Rig rig = founded(3);
    change(rig, "12");
    try (var _ = rig.world.network().drop(m -> isPollOf("s2", m))) {
      rig.admin().changeGroup(members(rig, "124"));
      rig.run(3000);
      assertThat(rig.figure("s4", "log_member")).isOne();
      assertThat(rig.await(rig.client("other", Role.ADMIN).status()).group().isChanging()).isTrue();
    }
    rig.run(3000);
    assertThat(rig.await(rig.admin().steadyGroup()).members()).hasSize(3);
  }

  private static boolean isPollOf(String member, SimNetwork.Message message) {
    List<String> ends = List.of(message.from(), message.to());
    return message.rpc().equals("log.poll") && ends.contains(member) && !ends.contains("admin");
  }

  @Test
  void aGroupThatGrewEarlierIsToldToMoveAndCanStillReplaceMembers() {
    Rig rig = founded(1);
    assertThat(rig.await(rig.admin().overgrowth())).isEmpty();
    rig.await(rig.changeAsBefore(members(rig, "12")));
    rig.await(rig.changeAsBefore(members(rig, "123")));
    assertThat(rig.await(rig.admin().overgrowth()).orElseThrow()).contains("varve restore");

    change(rig, "124");
    rig.host("s4").kill();
    rig.start("s2");
    rig.run(500);
    assertThat(rig.await(rig.admin().recoverWithout("s4"))).isTrue();
    rig.run(1000);
    change(rig, "125");
    assertThatThrownBy(() -> change(rig, "1256")).hasMessageContaining("varve restore");
    assertThat(rig.await(rig.admin().overgrowth())).isPresent();
  }

  @ParameterizedTest
  @CsvSource({
    "3, 1234 12345, false",
    "3, 124 125, false",
    "3, 12345 123456, true",
    "3, 1 123, true",
    "2, 123, true",
    "3, 12 1 14 145, true",
    "3, 124 125 126, true"
  })
  void whatAnEarlierReleaseLeftIsJudgedByItsFoundersAndLastChange(
      int founders, String steps, boolean overgrown) {
    Rig rig = founded(founders);
    List.of(steps.split(" ")).forEach(step -> rig.await(rig.changeAsBefore(members(rig, step))));
    assertThat(rig.await(rig.admin().overgrowth()).isPresent()).isEqualTo(overgrown);
  }

  @ParameterizedTest
  @CsvSource({"123, 3, 126, false", "12 1 14 145, 5, 146, true"})
  void aRecoveryAndALaterChangeDoNotHideThatThePastIsUnseen(
      String steps, String lost, String repaired, boolean unseen) {
    Rig rig = founded(3);
    List.of(steps.split(" ")).forEach(step -> rig.await(rig.changeAsBefore(members(rig, step))));
    rig.host("s" + lost).kill();
    rig.start("s1");
    rig.run(500);
    assertThat(rig.await(rig.admin().recoverWithout("s" + lost))).isTrue();
    rig.run(1000);
    rig.await(rig.changeAsBefore(members(rig, repaired)));
    assertThat(rig.await(rig.admin().overgrowth()).isPresent()).isEqualTo(unseen);

    change(rig, repaired.replace('6', '7'));
    assertThat(rig.await(rig.admin().overgrowth()).isPresent()).isEqualTo(unseen);
  }
}
