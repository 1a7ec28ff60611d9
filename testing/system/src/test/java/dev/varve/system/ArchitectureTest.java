package dev.varve.system;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnitAccess;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final JavaClasses ALL =
      new ClassFileImporter()
          .withImportOption(location -> !location.contains("/test-classes/"))
          .importPackages("dev.varve");

  /** Each part, and those that it rests on directly. It may use whatever they may. */
  private static final Map<String, List<String>> RESTS_ON =
      Map.ofEntries(
          Map.entry("model", List.of()),
          Map.entry("runtime", List.of("model")),
          Map.entry("linux", List.of("runtime")),
          Map.entry("storage", List.of("runtime")),
          Map.entry("quorum", List.of("storage")),
          Map.entry("segments", List.of("storage")),
          Map.entry("index", List.of("storage")),
          Map.entry("db", List.of("index")),
          Map.entry("indexer", List.of("index")),
          Map.entry("tx", List.of("db")),
          Map.entry("query", List.of("db")),
          Map.entry("feed", List.of("db")),
          Map.entry("relay", List.of("query", "feed", "linux")),
          Map.entry("transactor", List.of("tx", "feed")),
          Map.entry("api", List.of("model")),
          Map.entry("peer", List.of("api", "tx", "query", "feed")),
          Map.entry("server", List.of("peer")),
          Map.entry("audit", List.of("peer", "quorum", "segments")),
          Map.entry("node", List.of("audit", "indexer", "transactor", "relay")),
          Map.entry("extract", List.of("audit", "linux")),
          Map.entry("sql", List.of("server", "extract")),
          Map.entry("seal", List.of("api")),
          Map.entry("cli", List.of("sql", "node", "seal")),
          Map.entry("simhost", List.of("linux")),
          Map.entry("memstore", List.of("storage")),
          Map.entry("oracle", List.of()),
          Map.entry("bench", List.of("cli", "oracle")));

  /** The parts that a simulation must be able to replay. */
  private static final String[] PROTOCOL =
      packages(
          List.of(
              "storage",
              "quorum",
              "segments",
              "index",
              "db",
              "indexer",
              "tx",
              "query",
              "feed",
              "relay",
              "transactor",
              "peer",
              "audit"));

  private static final Pattern CLOCKS_THREADS_AND_CHANCE =
      Pattern.compile(
          String.join(
              "|",
              "java.lang.System.(nanoTime|currentTimeMillis)",
              "java.time.(\\w+.now|Clock.\\w+|InstantSource.\\w+)",
              "java.lang.(Thread.(<init>|sleep|start\\w*|of\\w+)|Math.random|Object.wait)",
              "java.util.(Timer.<init>|UUID.randomUUID|[\\w.]+.parallel\\w*)",
              "java.util.concurrent.(Executors|\\w*Pool\\w*|ThreadLocalRandom|locks.LockSupport).[\\w<>]+",
              "java.util.concurrent.CompletableFuture.(orTimeout|completeOnTimeout|delayedExecutor)"));

  @Test
  void dependenciesPointOneWay() {
    for (String part : ALL.stream().map(ArchitectureTest::partOf).distinct().toList()) {
      assertThat(RESTS_ON).containsKey(part);
      classes()
          .that()
          .resideInAPackage("dev.varve." + part + "..")
          .should()
          .onlyDependOnClassesThat(
              JavaClass.Predicates.resideInAnyPackage(packages(below(part)))
                  .or(DescribedPredicate.not(resideInAPackage("dev.varve.."))))
          .check(ALL);
    }
  }

  @Test
  void noPackagesDependOnEachOther() {
    slices().matching("dev.varve.(**)").should().beFreeOfCycles().check(ALL);
  }

  @Test
  void thePeerArtifactCarriesNoConsensusOrServerCode() throws IOException {
    assertThat(artifactsOf("peer"))
        .contains("peer", "feed", "model")
        .doesNotContain(
            "linux",
            "quorum",
            "segments",
            "relay",
            "transactor",
            "indexer",
            "node",
            "server",
            "sql",
            "cli",
            "simhost",
            "memstore");
  }

  @Test
  void theOracleSharesNothingWithTheEngine() {
    classes()
        .that()
        .resideInAPackage("dev.varve.oracle..")
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage("dev.varve.oracle..", "java..", "org.jspecify..")
        .check(ALL);
  }

  @Test
  void everyPackageIsNullMarked() {
    assertThat(ALL.stream().map(JavaClass::getPackage).distinct())
        .isNotEmpty()
        .allSatisfy(found ->
            assertThat(found.isAnnotatedWith(NullMarked.class)).as(found.getName()).isTrue());
  }

  @Test
  void protocolCodeTakesTimeThreadsAndChanceFromItsHost() {
    List<String> breaches =
        ALL.that(JavaClass.Predicates.resideInAnyPackage(PROTOCOL)).stream()
            .flatMap(type ->
                Stream.<JavaCodeUnitAccess<?>>concat(
                    type.getCodeUnitCallsFromSelf().stream(),
                    type.getCodeUnitReferencesFromSelf().stream()))
            .filter(ArchitectureTest::bypassesTheHost)
            .map(JavaCodeUnitAccess::getDescription)
            .toList();
    assertThat(breaches).isEmpty();
  }

  @Test
  void protocolCodeOpensNoSocketOrFile() {
    noClasses()
        .that()
        .resideInAnyPackage(PROTOCOL)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "io\\.netty\\..*|java\\.net\\.\\w*Socket|java\\.nio\\.(channels\\..*|file\\.Files)")
        .check(ALL);
  }

  private static boolean bypassesTheHost(JavaCodeUnitAccess<?> call) {
    String name = call.getTargetOwner().getName() + "." + call.getName();
    List<JavaClass> parameters = call.getTarget().getRawParameterTypes();
    return CLOCKS_THREADS_AND_CHANCE.matcher(name).matches()
        || (name.matches("java\\.\\w+\\.\\w*Random.<init>") && parameters.isEmpty())
        || (name.matches("java.util.concurrent.Complet\\w+.\\w+Async")
            && !parameters.getLast().isEquivalentTo(Executor.class));
  }

  /** Follows the dependencies that a module's POM passes on to an application. */
  private static Set<String> artifactsOf(String module) throws IOException {
    Set<String> artifacts = new TreeSet<>(List.of(module));
    String pom = Files.readString(Path.of("../../modules", module, "pom.xml"));
    for (String dependency : pom.split("</dependency>", -1)) {
      var named =
          Pattern.compile("(?s)<dependency>.*<artifactId>varve-(\\w+)<").matcher(dependency);
      if (named.find() && !dependency.contains("<scope>test</scope>")) {
        artifacts.addAll(artifactsOf(named.group(1)));
      }
    }
    return artifacts;
  }

  private static Set<String> below(String part) {
    Set<String> parts = new TreeSet<>(List.of(part));
    RESTS_ON.get(part).forEach(lower -> parts.addAll(below(lower)));
    return parts;
  }

  private static String partOf(JavaClass type) {
    return type.getPackageName().split("\\.", -1)[2];
  }

  private static String[] packages(Collection<String> parts) {
    return parts.stream().map(part -> "dev.varve." + part + "..").toArray(String[]::new);
  }
}
