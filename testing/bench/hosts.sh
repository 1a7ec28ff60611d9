#!/usr/bin/env bash
# Runs the standard load on separate machines. docs/benchmarking.md has the steps.
#
#   hosts.sh pack HOSTS BUNDLE       in a checkout. Copy the bundle to every host
#   BUNDLE/hosts.sh ADDRESS STEP …   on the host with that address
#
# Each line of HOSTS is an address and a role: log, segments, transactor, indexer, peers, which
# also get a relay, remote-peers, which get none, or writers, whose drivers make all the writes.
# A host may have several lines.
# A host keeps its data and logs in $VARVE_WORK.
set -euo pipefail
here=$(dirname "$(readlink -f "$0")")

with_role() { awk -v role="$1" '$2 == role { print $1 }' "$hosts"; }
listed() { with_role "$1" | paste -sd,; }

# Packing again replaces the programs and keeps the cluster's identity.
if [[ ${1:?pack or an address} == pack ]]; then
  hosts=$2 bundle=$3 home=$here/../..
  "$home/bin/bench" --help >/dev/null
  mkdir -p "$bundle"/{bin,lib}
  cp -p "$home"/bin/{varve,bench,find-jdk.sh} "$bundle/bin"
  cp -p "$home"/target/builds/current/{varve.jar,varve.aot,bench.jar} "$bundle/lib"
  rm -rf "$bundle/conf"
  cp -r "$home/conf" "$here"/{hosts.sh,failover.sh,flags.sh,density.py} "$bundle"
  cp "$hosts" "$bundle/hosts"
  [[ -d $bundle/cluster ]] || "$home/bin/varve" init --dir "$bundle/cluster" --importing --one-zone \
    --storage "$(listed log)" --segments "$(listed segments)" --transactors "$(listed transactor)" \
    --indexers "$(listed indexer)" --relays "$(listed peers)" >/dev/null
  exit
fi

address=$1 step=${2:?a step} hosts=$here/hosts work=${VARVE_WORK:?a folder for data and logs}
shift 2
cluster=$here/cluster
access=(--cluster "$cluster/cluster.json" --credentials "$cluster/credentials/peer.pem")
results=$work/results
mkdir -p "$work/logs"

# shellcheck source=testing/bench/flags.sh
source "$here/flags.sh"

# Prints the name and role of each node on this host, or of those with the given names or roles.
nodes() {
  python3 -c '
import json, sys
for node in json.load(open(sys.argv[1]))["nodes"]:
    if node["address"].rsplit(":", 1)[0] == sys.argv[2]:
        if not sys.argv[3:] or {node["name"], node["role"]} & set(sys.argv[3:]):
            print(node["name"], node["role"])' "$cluster/cluster.json" "$address" "$@"
}

start() {
  nodes "$@" | while read -r name role; do
    flags='' options=()
    [[ $role == relay ]] && flags=$relay_flags options=("${relay_options[@]}")
    VARVE_JAVA_OPTS="$flags ${VARVE_JAVA_OPTS:-}" setsid "$here/bin/varve" "$role" --dir "$cluster" --name "$name" \
      --data "$work/$name" --pid-file "$work/$name.pid" "${options[@]}" >>"$work/logs/$name.log" 2>&1 </dev/null &
  done
}

stop() {
  nodes "$@" | while read -r name _; do
    if pid=$(cat "$work/$name.pid" 2>/dev/null) && kill "$pid" 2>/dev/null; then
      tail --pid "$pid" -f /dev/null
    fi
  done
}

restart() {
  stop "$@"
  start "$@"
}

import() {
  "$here/bin/varve" create --dir "$cluster"
  "$here/bin/bench" preload "${access[@]}" "$@"
  "$here/bin/varve" import --dir "$cluster" --finish
}

# Every host of peers makes the same plan, for so many drivers on each.
plan() {
  local run=${1:?a name for the run} each=${2:?drivers on a host} all=() host port
  shift 2
  seat() {
    for host in $(with_role "$1"); do
      for port in $(seq "$2" $(($2 + $3 - 1))); do
        all+=("$host:$port")
      done
    done
  }
  seat writers 8900 2
  set -- --writers "${#all[@]}" "$@"
  seat peers 9000 "$each"
  seat remote-peers 9500 "${VARVE_REMOTE_PEERS:-$each}"
  "$here/bin/bench" plan "${access[@]}" --out "$results/$run" "${all[@]/#/--drivers=}" "$@"
}

drive() {
  local run=${1:?the name of a planned run} index
  for index in $(python3 -c '
import json, sys
for index, driver in enumerate(json.load(open(sys.argv[1]))["drivers"]):
    if driver.rsplit(":", 1)[0] == sys.argv[2]:
        print(index)' "$results/$run/plan.json" "$address"); do
    VARVE_JAVA_OPTS="$peer_flags ${VARVE_JAVA_OPTS:-}" "$here/bin/bench" drive \
      "${access[@]}" --out "$results/$run" --index "$index" >"$work/logs/$run-$index.log" 2>&1 &
    echo $! >"$results/$run/driver-$index.pid"
  done
  wait
}

summarize() {
  "$here/bin/bench" summarize --out "$results/${1:?the name of a run}" "${@:2}"
}

density() {
  python3 "$here/density.py" run "$address" "$@"
}

report() {
  python3 "$here/density.py" report "$address" "$@"
}

complete() {
  "$here/bin/bench" complete "${access[@]}" --out "$results"
}

sweep() {
  "$here/bin/bench" sweep "${access[@]}" "$@"
}

audit() {
  local drivers part
  mapfile -t drivers < <({ with_role peers && with_role remote-peers && with_role writers; } | awk '!seen[$0]++')
  for part in "${!drivers[@]}"; do
    [[ ${drivers[part]} == "$address" ]] && break
  done
  "$here/bin/bench" audit "${access[@]}" --out "$results" --part "$part" --parts "${#drivers[@]}"
}

case $step in
start | stop | restart | import | density | report | plan | drive | summarize | complete | sweep | audit) "$step" "$@" ;;
*)
  echo "The steps are start, import, density, report, plan, drive, summarize, complete, sweep, audit, restart and stop." >&2
  exit 2
  ;;
esac
