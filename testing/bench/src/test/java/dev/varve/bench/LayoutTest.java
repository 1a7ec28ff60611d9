package dev.varve.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.VarveException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class LayoutTest {
  private static final List<Node> NODES =
      List.of(
          node("relay", 1),
          node("relay", 2),
          node("relay", 3),
          node("storage", 1),
          node("transactor", 1));

  @Test
  void apartGivesEachCoreToOneGroupAndEachRelayItsOwn() {
    Layout layout = parse("steady").layout;

    assertThat(Stream.of(Layout.Group.values()).flatMap(group -> layout.cores(group).stream()))
        .isEqualTo(layout.allowed);
    assertThat(NODES.subList(0, 3).stream().map(layout::cores))
        .containsExactly(List.of(14, 15), List.of(16, 17), List.of(18, 19));
  }

  @Test
  void everyScenarioHasFaultsThatItsRunCanMake() {
    for (String name : Scenarios.NAMES.split(", ", -1)) {
      LocalRun run = parse(name);
      assertThat(run.layout.peers - run.pace.writers).isEqualTo(75);
      run.faults.forEach(fault -> Fault.parse(fault).check(NODES, run.layout, run.pace.seconds));
    }
  }

  @Test
  void laterWordsOverrideAScenario() {
    LocalRun run = parse("overload", "tiny", "--reads", "100");

    assertThat(run.pace.stages())
        .containsExactly(
            new Stage(20, 100, 100, false),
            new Stage(10, 100, 100, false),
            new Stage(20, 100, 600, false),
            new Stage(40, 100, 100, false));
  }

  @Test
  void aFaultThatWouldDoNothingOrLoseTheStoreIsRefused() {
    Layout layout = parse("steady", "--relays", "6").layout;
    for (String fault :
        List.of(
            "relay-9:kill:1:1",
            "relay-1:kill:50:20",
            "relay-1:halve:1:1",
            "storage:wipe:1:1",
            "storage-1:vanish:1:1",
            "zone-4:wipe:10:20",
            "relay-1:slow")) {
      assertThatThrownBy(() -> Fault.parse(fault).check(NODES, layout, 60))
          .isInstanceOf(VarveException.class);
    }
  }

  private static LocalRun parse(String... words) {
    LocalRun run = new LocalRun();
    run.layout.allowed = IntStream.range(0, 32).boxed().toList();
    String[] all =
        Scenarios.expand(Stream.concat(Stream.of("run"), Stream.of(words)).toArray(String[]::new));
    new CommandLine(run)
        .setOverwrittenOptionsAllowed(true)
        .parseArgs(Arrays.copyOfRange(all, 1, all.length));
    return run;
  }

  private static Node node(String role, int number) {
    return new Node(role + "-" + number, role, "", "", "zone-" + number);
  }
}
