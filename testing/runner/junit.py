"""Finds the test classes, makes the command that runs some, and reads JUnit's reports."""

import re
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

HAS_TESTS = re.compile(r"^\s*@(\w*Test|TestFactory|TestTemplate|Property|Example)\b", re.MULTILINE)
# Benchmarks and makers of fixtures use JUnit only to be started by hand.
BY_HAND = ("Bench", "Maker")
# In each module. Nothing else builds here, so bin/varve and Maven can run while tests do.
BUILT = "target/quick"


@dataclass(frozen=True, order=True)
class TestClass:
    module: Path
    name: str

    def is_named(self, name: str) -> bool:
        """Says whether the name is this class's, with or without its package, or else its module's."""
        if name in (self.name, self.name.rpartition(".")[2]):
            return True
        return not self.by_hand and name.rstrip("/") in (self.module.name, str(self.module))

    @property
    def by_hand(self) -> bool:
        return self.name.endswith(BY_HAND)


@dataclass(frozen=True)
class Result:
    class_name: str
    test: str
    seconds: float
    skipped: bool
    failure: str | None


def find_classes() -> list[TestClass]:
    return sorted(
        TestClass(sources.parents[2], ".".join(file.relative_to(sources).with_suffix("").parts))
        for top in ("modules", "libraries", "testing")
        for sources in Path(top).glob("*/src/test/java")
        for file in sources.rglob("*.java")
        if file.stem.endswith("Test") or HAS_TESTS.search(file.read_text("utf-8"))
        if not re.search(rf"(abstract class|interface) {file.stem}\b", file.read_text("utf-8"))
    )


def jvm_options(module: Path) -> list[str]:
    """Returns the flags that Maven would give the module's tests."""
    line = ElementTree.parse("pom.xml").findtext(".//{*}argLine")
    own = ElementTree.parse(module / "pom.xml").findtext(".//{*}test.jvm.options", "")
    options = line.replace("${test.jvm.options}", own).split()
    return ["-ea", f"-Dvarve.conf={Path('conf').resolve()}", *options]


def build_command(modules: set[Path]) -> list[str]:
    return [
        *("bin/mvn", "--quiet", "--threads", "1C", "-Dquick", f"-Dbuild.folder={BUILT}"),
        *("--projects", ",".join(sorted(map(str, modules))), "--also-make", "test-compile"),
        *("dependency:build-classpath", f"-Dmdep.outputFile={BUILT}/classpath"),
    ]


def command(module: Path, tests: list[str], properties: list[str], reports: Path) -> list[str]:
    """Returns a command for the module's folder. A test is a class, or CLASS#METHOD."""
    selectors = sorted({f"--select-class={test.partition('#')[0]}" for test in tests})
    if any("#" in test for test in tests):
        selectors += [f"--include-methodname={re.escape(test)}{'' if '#' in test else '[#$].*'}" for test in tests]
    # A shell reads the class path, since the build has not written it yet.
    classpath = f"$PWD/{BUILT}/test-classes:$PWD/{BUILT}/classes:$(cat {BUILT}/classpath)"
    return [
        *("sh", "-c", f'exec "$JAVA_HOME/bin/java" -cp "{classpath}" "$@"', "sh"),
        *jvm_options(module),
        f"-Djqwik.database={reports.resolve()}.jqwik",
        *properties,
        *("org.junit.platform.console.ConsoleLauncher", "execute", "--disable-banner", "--disable-ansi-colors"),
        *("--details=testfeed", "--fail-if-no-tests", "--include-classname=.*", f"--reports-dir={reports.resolve()}"),
        *selectors,
    ]


def read_results(reports: Path) -> list[Result]:
    return [
        Result(
            class_name=case.get("classname").partition("$")[0],
            test=case.get("name"),
            seconds=float(case.get("time").replace(",", "")),
            skipped=case.find("skipped") is not None,
            failure=next((part.text or part.tag for part in case if part.tag in ("failure", "error")), None),
        )
        for report in sorted(reports.glob("TEST-*.xml"))
        for case in ElementTree.parse(report).iter("testcase")
    ]
