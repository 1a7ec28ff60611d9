#!/usr/bin/env bash
# Hurts the writer of a cluster that hosts.sh has laid out. testing/bench/README.md has the steps.
#
#   BUNDLE/failover.sh ADDRESS STEP …   on each host of a transactor, with $VARVE_WORK as for hosts.sh
#
#   state                       prints whether this host's transactor writes, and whether it is warm
#   trials kill|pause N START   N trials, 14 s apart from START, in seconds since 1970. In each, the host
#                               whose transactor writes kills or pauses it, and brings it back 3 s later
#   restart START               kills this host's transactor at START, and starts it again at once
#   takeovers [START]           prints what this host's transactor has logged since then, and a count
set -euo pipefail
here=$(dirname "$(readlink -f "$0")")
address=${1:?an address} step=${2:?a step} work=${VARVE_WORK:?a folder for data and logs}
shift 2
cluster=$work/cluster
apart=14 away=3

read -r name < <(python3 -c '
import json, sys
for node in json.load(open(sys.argv[1]))["nodes"]:
    if node["role"] == "transactor" and node["address"].rsplit(":", 1)[0] == sys.argv[2]:
        print(node["name"])' "$cluster/cluster.json" "$address")
log=$work/logs/$name.log

sleep_until() { python3 -c 'import sys, time; time.sleep(max(0, float(sys.argv[1]) - time.time()))' "$1"; }

# The log is asked, since it needs no credentials and answers while the process is busy.
last_of() { grep -E "$1|RunNode: $name is up" "$log" | tail -n 1; }
writes() { [[ $(last_of "writes in epoch|is not writing") == *"writes in epoch"* ]]; }
warm() { [[ $(last_of "is warm after|is not writing") == *"is warm after"* ]]; }

crash() {
  local pid
  pid=$(<"$work/$name.pid")
  kill -KILL "$pid"
  tail --pid "$pid" -s 0.05 -f /dev/null
}

revive() {
  "$here/bin/varve" transactor --dir "$cluster" --name "$name" --data "$work/$name" \
    --pid-file "$work/$name.pid" >>"$log" 2>&1 </dev/null &
}

state() {
  echo "$name $(writes && echo writes || echo 'stands by'), and is $(warm && echo warm || echo cold)"
}

trials() {
  local fault=${1:?kill or pause} count=${2:?a number of trials} start=${3:?a start} trial at
  for ((trial = 0; trial < count; trial++)); do
    at=$((start + trial * apart))
    # Both hosts decide before either acts, or the successor's host would strike too.
    sleep_until $((at - 1))
    writes || continue
    sleep_until "$at"
    echo "$(date -u +%FT%T.%3NZ) trial $trial: $fault $name"
    if [[ $fault == kill ]]; then
      crash
      sleep_until $((at + away))
      revive
    else
      kill -STOP "$(<"$work/$name.pid")"
      sleep_until $((at + away))
      kill -CONT "$(<"$work/$name.pid")"
    fi
  done
}

restart() {
  sleep_until "${1:?a start}"
  crash
  revive
}

takeovers() {
  awk -v since="$(date -u -d "@${1:-0}" +%FT%T)" '
    $1 >= since && /takes over|writes in epoch|is warm after|is not writing|asks storage/ { print; count += /writes in epoch/ }
    END { print count + 0, "takeovers" }' "$log"
}

case $step in
state | trials | restart | takeovers) "$step" "$@" ;;
*)
  echo "The steps are state, trials, restart and takeovers." >&2
  exit 2
  ;;
esac
