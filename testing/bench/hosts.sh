#!/usr/bin/env bash
# Runs the standard load on separate machines. testing/bench/README.md has the steps.
#
#   hosts.sh pack HOSTS BUNDLE [PRODUCT]   in a checkout. Copy the bundle to every host
#   BUNDLE/hosts.sh ADDRESS STEP …         on the host with that address
#   BUNDLE/hosts.sh ADDRESS floor STEP …   the same, for the yardstick
#
# Each line of HOSTS is an address, a role and perhaps a zone. The roles are log, segments, transactor,
# indexer, relay, remote-peers, peers, which also get a relay, and writers, whose drivers make all the
# writes. A host may have several lines. It writes only in $VARVE_WORK, and never in the bundle.
set -euo pipefail
here=$(dirname "$(readlink -f "$0")")

# Packing again replaces the programs and the list of hosts, and keeps BUNDLE/cluster.
if [[ ${1:?pack or an address} == pack ]]; then
  hosts=${2:?a list of hosts} bundle=${3:?a folder} home=$here/../..
  "$home/bin/bench" --product "${4:-$home}" install "$bundle"
  cp --remove-destination "$here"/{hosts.sh,failover.sh,flags.sh,density.py,usage.py} "$bundle"
  cp "$hosts" "$bundle/hosts"
  exit
fi

address=$1 step=${2:?a step} hosts=$here/hosts work=${VARVE_WORK:?a folder for data and logs}
shift 2
cluster=$work/cluster
access=(--cluster "$cluster/cluster.json" --credentials "$cluster/credentials/peer.pem")
results=$work/results
node=("$here/bin/varve")
[[ -z ${VARVE_FLOOR:-} ]] || node=("$here/bin/bench" floor)
mkdir -p "$work/logs"

# shellcheck source=testing/bench/flags.sh
source "$here/flags.sh"

refuse() {
  echo "$1" >&2
  exit 2
}

with_role() { awk -v role="$1" '$2 == role { print $1 }' "$hosts"; }

# Only the directory that "varve init" made can create the database, so it is made on the host that imports.
init() {
  local into=${1:?a folder for the copy that goes to the other hosts} listed
  mapfile -t listed < <(awk '
    BEGIN {
      flag["log"] = "storage"; flag["segments"] = "segments"; flag["transactor"] = "transactors"
      flag["indexer"] = "indexers"; flag["relay"] = flag["peers"] = "relays"
    }
    $2 in flag { print "--" flag[$2] "=" $1 ($3 == "" ? "" : "@" $3); zoned += $3 != "" }
    END { if (!zoned) print "--one-zone" }' "$hosts")
  "$here/bin/varve" init --dir "$cluster" --importing "${listed[@]}" "${@:2}" >"$work/logs/init.log" 2>&1 ||
    refuse "$(<"$work/logs/init.log")"
  mkdir -p "$into"
  cp -r "$cluster/." "$into"
  echo "Copy $into to BUNDLE/cluster on the other hosts."
}

# Lists the relays whose lines were added after init. Only they and the peers need the new cluster file.
enlist() {
  local into=${1:?a folder for the copy that goes to the other hosts} name host
  python3 -c '
import json, sys
cluster = json.load(open(sys.argv[1]))
port = int(cluster["nodes"][0]["http"].rsplit(":", 1)[1])
for host, role, *zone in (line.split() for line in open(sys.argv[2]) if line.strip()):
    relays = [node["address"] for node in cluster["nodes"] if node["role"] == "relay"]
    node = {"name": f"relay-{len(relays) + 1}", "role": "relay"}
    node |= {"address": f"{host}:{port + 11}", "http": f"{host}:{port + 10}"} | {"zone": it for it in zone}
    if role == "relay" and not any(relay.startswith(f"{host}:") for relay in relays):
        cluster["nodes"].append(node)
        print(node["name"], host)
json.dump(cluster, open(sys.argv[1], "w"), indent=2)' "$cluster/cluster.json" "$hosts" >"$work/enlisted"
  while read -r name host; do
    "$here/bin/varve" credentials --dir "$cluster" "$name" --role relay --host "$host" >/dev/null
  done <"$work/enlisted"
  mkdir -p "$into"
  cp -r "$cluster/." "$into"
  echo "Copy $into to BUNDLE/cluster on the other hosts."
}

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
    [[ -n ${VARVE_FLOOR:-} && $role == indexer ]] && continue
    [[ -z ${VARVE_FLOOR:-} && $role == relay ]] && flags=$relay_flags options=("${relay_options[@]}")
    VARVE_JAVA_OPTS="$flags ${VARVE_JAVA_OPTS:-}" setsid "${node[@]}" "$role" --dir "$cluster" --name "$name" \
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

# Runs a step in a session of its own, which outlives a caller that may not wait so long.
# Calling again waits for the same one.
detached() {
  local name=$1 files=$work/logs/$1 status
  shift
  if [[ ! -f $files.pid ]]; then
    rm -f "$files.status"
    # shellcheck disable=SC2016
    setsid bash -c '"$@"; echo $? >"$0"' "$files.status" "$@" >"$files.log" 2>&1 </dev/null &
    echo $! >"$files.pid"
  fi
  if ! timeout "${VARVE_WAIT:-570}" tail --pid "$(<"$files.pid")" -f /dev/null; then
    tail -n 3 "$files.log"
    echo "The $name is still running. Give the same command to wait for it."
    return
  fi
  rm "$files.pid"
  status=$(cat "$files.status" 2>/dev/null || echo 1)
  { grep -v $'^\t' "$files.log" || true; } | tail -n 5
  return "$status"
}

import() {
  detached import "$here/hosts.sh" "$address" preload "$@"
}

preload() {
  if [[ ! -f $work/created ]]; then
    "$here/bin/varve" create --dir "$cluster"
    touch "$work/created"
  fi
  "$here/bin/bench" preload "${access[@]}" "$@"
  "$here/bin/varve" import --dir "$cluster" --finish
}

# Ends the import where it is. Plans then take what it saved as the whole past.
finish() {
  local pid
  if pid=$(cat "$work/logs/import.pid" 2>/dev/null) && kill -KILL -- "-$pid" 2>/dev/null; then
    rm -f "$work/logs/import.pid"
  fi
  "$here/bin/varve" import --dir "$cluster" --finish
}

# Every host of peers makes the same plan, for so many drivers on each.
plan() {
  local run=${1:?a name for the run} each=${2:?drivers on a host} all=() ports=${VARVE_DRIVER_PORT:-8900} host port
  shift 2
  seat() {
    for host in $(with_role "$1"); do
      for port in $(seq "$2" $(($2 + $3 - 1))); do
        all+=("$host:$port")
      done
    done
  }
  seat writers "$ports" 2
  set -- --writers "${#all[@]}" ${VARVE_FLOOR:+--floor} "$@"
  seat peers $((ports + 100)) "$each"
  seat remote-peers $((ports + 600)) "${VARVE_REMOTE_PEERS:-$each}"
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

watch() {
  setsid python3 -B "$here/usage.py" record "$address" >>"$work/logs/usage.log" 2>&1 </dev/null &
  echo $! >"$work/logs/usage.pid"
}

complete() {
  [[ -n ${VARVE_FLOOR:-} ]] || "$here/bin/bench" complete "${access[@]}" --out "$results"
}

sweep() {
  "$here/bin/bench" sweep "${access[@]}" "$@"
}

audit() {
  local drivers part
  mapfile -t drivers < <({ with_role peers && with_role remote-peers && with_role writers; } | awk '!seen[$0]++')
  for part in "${!drivers[@]}"; do
    if [[ ${drivers[part]} == "$address" ]]; then
      detached audit "$here/bin/bench" audit "${access[@]}" --out "$results" --part "$part" --parts "${#drivers[@]}"
    fi
  done
}

# The floor's nodes have the real ones' hosts and credentials, and ports 500 higher, so both can be up at once.
floor() {
  if [[ ! -d $work/floor/cluster ]]; then
    mkdir -p "$work/floor"
    cp -r "$cluster" "$work/floor"
    python3 -c '
import re, sys
print(re.sub(r"(?<=\w:)\d+(?=\")", lambda port: str(int(port[0]) + 500), sys.stdin.read()))' \
      <"$cluster/cluster.json" >"$work/floor/cluster/cluster.json"
  fi
  VARVE_FLOOR=1 VARVE_WORK=$work/floor exec "$here/hosts.sh" "$address" "$@"
}

unknown=$(awk 'NF && $2 !~ /^(log|segments|transactor|indexer|relay|peers|remote-peers|writers)$/' "$hosts")
[[ -z $unknown ]] || refuse "This line of $hosts has no known role: $unknown"
if [[ $step != init && ! -d $cluster ]]; then
  [[ -d $here/cluster ]] || refuse "Run the step init on the host that will import, and copy its folder to $here/cluster."
  cp -r "$here/cluster" "$cluster"
fi

case $step in
init | enlist | start | stop | restart | import | preload | finish | density | report | floor) "$step" "$@" ;;
watch | plan | drive | summarize | complete | sweep | audit) "$step" "$@" ;;
*) refuse "The steps are init, enlist, start, watch, import, finish, density, report, audit, restart, stop and floor." ;;
esac
