# shellcheck shell=bash
# Sourced by the other scripts: sets JAVA_HOME to a JDK 25, or exits saying how to get one.

is_jdk_25() { grep -qs '^JAVA_VERSION="25[."]' "$1/release"; }

find_jdk_25() {
  local on_path candidate
  on_path=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME:-}" "${on_path%/bin/java}" /usr/lib/jvm/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home "${HOME:-}"/.sdkman/candidates/java/* \
    "${HOME:-}/.varve/jdk/lib/jvm"; do
    if is_jdk_25 "$candidate"; then
      echo "$candidate"
      return
    fi
  done
  return 1
}

if ! JAVA_HOME=$(find_jdk_25); then
  cat >&2 <<'MESSAGE'
Varve needs JDK 25, and found none in JAVA_HOME, on the PATH or in the usual folders.
Install Temurin 25 (https://adoptium.net) and set JAVA_HOME to it, or run:
  micromamba create -y -p ~/.varve/jdk -c conda-forge openjdk=25
MESSAGE
  exit 1
fi
export JAVA_HOME
