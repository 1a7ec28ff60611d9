#!/usr/bin/env bash
# Usage, from the checkout's root: run.sh JDK_21 JDK_TO_RUN FOLDER SEED...
set -euo pipefail
tests=modules/node/src/test/java/dev/varve/node
mkdir -p "$3/src" "$3/classes"
cp $tests/{PolicyModel,ExpectedReads}.java "$(dirname "$0")/Real.java" "$3/src"
perl -0pe 's/^import (org.junit|dev.varve.simhost).*\n//mg; s/\@(AutoClose private|ParameterizedTest|TempDir|MethodSource\(.*?\))//g;
  s/int indexAfter.*?indexAfter\);\n/varve = Real.open(dir);\n/s;
  s/write\(List.of\("db.enableRights"\)\)/log.addAll(factsOf(varve, Real.enableRights(varve, dir)))/;
  s/(round < 8; round\+\+\) \{)/$1 if (round == 3) varve = Real.fork(varve, dir);/' $tests/RandomPolicyTest.java >"$3/src/RandomPolicyTest.java"
sed -i -E 's/\b_( ->|,)/unused\1/g' "$3"/src/*.java
bin/varve --version
maven=~/.m2/repository/org
path=$(printf '%s:' $maven/assertj/assertj-core/*/*.jar $maven/jspecify/jspecify/*/*.jar)target/builds/current/varve.jar
"$1/bin/javac" -d "$3/classes" -cp "$path" "$3"/src/*.java
"$2/bin/java" -Dslf4j.provider=org.slf4j.helpers.NOP_FallbackServiceProvider -Dslf4j.internal.verbosity=ERROR -cp "$3/classes:$path" dev.varve.node.Real "${@:3}"
