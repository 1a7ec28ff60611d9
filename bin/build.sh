# shellcheck shell=bash
# Sourced by bin/varve in a checkout. Each build gets a folder of its own that never changes, so
# building again disturbs no running node. Needs $home and $JAVA_HOME.

builds=${home:?}/target/builds

is_stale() {
  [[ ! -f $builds/current/varve.jar ]] ||
    [[ -n $(find "$home"/pom.xml "$home"/modules/*/{pom.xml,src/main} -newer "$builds/current/started" -print -quit) ]]
}

# Records the classes that a whole cluster loads. Without the record, processes only start slower.
# It leaves out method profiles, by which every peer would first compile the code of starting up.
record_classes() {
  local lib=$1 name=$2
  timeout 120 "$JAVA_HOME/bin/java" "@$home/conf/all.options" -Xmx1g "${@:3}" "-XX:AOTCacheOutput=$lib/$name.aot" \
    -XX:+UnlockDiagnosticVMOptions -XX:-AOTRecordTraining \
    -cp "$lib/varve.jar" dev.varve.cli.Main rehearse --dir "$lib/rehearsal" >>"$lib/rehearsal.log" 2>&1 ||
    rm -f "$lib/$name".aot*
  rm -rf "$lib/rehearsal"
}

build() {
  local next
  next=$(mktemp -d "$builds/$(date +%Y%m%d-%H%M%S)-XXXX")
  chmod 755 "$next"
  touch "$next/started"
  echo "Building Varve. This takes a minute or two the first time."
  if ! MAVEN_OPTS="-Djansi.noreset=true ${MAVEN_OPTS:-}" "$home/bin/mvn" --quiet --threads 1C -Dquick -DskipTests -Dmaven.test.skip -pl modules/cli -am package; then
    rm -rf "$next"
    echo "The build failed."
    exit 1
  fi
  cp "$home/modules/cli/target/varve.jar" "$next/"
  record_classes "$next" varve
  # ZGC has no compressed pointers, and so refuses the other collectors' record.
  record_classes "$next" varve.pauseless -XX:+UseZGC
  ln -s "${next##*/}" "$next.link"
  mv -T "$next.link" "$builds/current"
  # Keep three. A node that runs an older one has its files open, and is not affected.
  printf '%s\0' "$builds"/2*/ | head -z -n -3 | xargs -0 rm -rf
}

# Prints the folder of an up-to-date build.
current_build() (
  set -e
  if is_stale; then
    mkdir -p "$builds"
    exec 9>"$builds/lock"
    flock 9
    if is_stale; then
      build >&2 </dev/null 9>&-
    fi
  fi
  readlink -f "$builds/current"
)
