#!/usr/bin/env bash
# Runs the standard load on separate machines. docs/benchmarking.md has the steps.
#
#   hosts.sh pack HOSTS BUNDLE       in a checkout. Copy the bundle to every host
#   BUNDLE/hosts.sh ADDRESS STEP …   on the host with that address
#
# Each line of HOSTS is an address and a role: log, segments, transactor, indexer, peers, or
# writers, whose drivers make all the writes. A host may have several lines.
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
  cp -r "$home/conf" "$0" "$bundle"
  cp "$hosts" "$bundle/hosts"
  [[ -d $bundle/cluster ]] || "$home/bin/varve" init --dir "$bundle/cluster" --importing \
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

# Dozens of JVMs share a host's cores, so each starts few threads and spends less on compiling.
crowded="-XX:ActiveProcessorCount=2 -XX:ParallelGCThreads=2 -XX:FreqInlineSize=120 -XX:MaxInlineLevel=8 -XX:InlineSmallCode=1000"

# Prints the name and role of each node on this host.
nodes() {
  python3 -c '
import json, sys
for node in json.load(open(sys.argv[1]))["nodes"]:
    if node["address"].rsplit(":", 1)[0] == sys.argv[2]:
        print(node["name"], node["role"])' "$cluster/cluster.json" "$address"
}

start() {
  nodes | while read -r name role; do
    # A relay shares its machine with peers, which would all wait while it was given new memory.
    heap=
    [[ $role == relay ]] && heap="-Xms13g -Xmx13g -XX:+AlwaysPreTouch -XX:ZCollectionIntervalMinor=4"
    VARVE_JAVA_OPTS="$heap ${VARVE_JAVA_OPTS:-}" "$here/bin/varve" "$role" --dir "$cluster" --name "$name" --data "$work/$name" \
      --pid-file "$work/$name.pid" >>"$work/logs/$name.log" 2>&1 </dev/null &
  done
}

stop() {
  nodes | while read -r name _; do
    if pid=$(cat "$work/$name.pid" 2>/dev/null) && kill "$pid"; then
      tail --pid "$pid" -f /dev/null
    fi
  done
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
  "$here/bin/bench" plan "${access[@]}" --out "$results/$run" "${all[@]/#/--drivers=}" "$@"
}

drive() {
  local run=${1:?the name of a planned run} index
  for index in $(python3 -c '
import json, sys
for index, driver in enumerate(json.load(open(sys.argv[1]))["drivers"]):
    if driver.rsplit(":", 1)[0] == sys.argv[2]:
        print(index)' "$results/$run/plan.json" "$address"); do
    VARVE_JAVA_OPTS="@$here/conf/beside-relay.options $crowded ${VARVE_JAVA_OPTS:-}" "$here/bin/bench" drive \
      "${access[@]}" --out "$results/$run" --index "$index" >"$work/logs/$run-$index.log" 2>&1 &
  done
  wait
}

summarize() {
  "$here/bin/bench" summarize --out "$results/${1:?the name of a run}" "${@:2}"
}

complete() {
  "$here/bin/bench" complete "${access[@]}" --out "$results"
}

sweep() {
  "$here/bin/bench" sweep "${access[@]}" "$@"
}

audit() {
  local drivers part
  mapfile -t drivers < <({ with_role peers && with_role writers; } | awk '!seen[$0]++')
  for part in "${!drivers[@]}"; do
    [[ ${drivers[part]} == "$address" ]] && break
  done
  "$here/bin/bench" audit "${access[@]}" --out "$results" --part "$part" --parts "${#drivers[@]}"
}

case $step in
start | stop | import | plan | drive | summarize | complete | sweep | audit) "$step" "$@" ;;
*)
  echo "The steps are start, import, plan, drive, summarize, complete, sweep, audit and stop." >&2
  exit 2
  ;;
esac
