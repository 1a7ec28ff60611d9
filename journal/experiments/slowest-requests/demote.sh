#!/usr/bin/env bash
# Late in a run's warm-up, lowers the priority of two relays' background threads: demote.sh DIR.
# The first gets nice 10, the second the idle policy, and the third stays as it is.
until [[ -f $1/results/plan.json ]]; do sleep 1; done
sleep 85
for _ in {1..5}; do
  for relay in 1 2; do
    for thread in /proc/"$(awk '{print $1; exit}' "$1/cluster/run/relay-$relay.pid")"/task/*; do
      grep -qE '^(ZWorker|C[12] |relay-.-(db|rel|seg|fil|run))' "$thread/comm" || continue
      if ((relay == 1)); then renice --priority 10 -p "${thread##*/}"; else chrt --idle -p 0 "${thread##*/}"; fi
    done
  done
  sleep 5
done >/dev/null 2>&1
