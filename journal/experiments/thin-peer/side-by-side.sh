#!/usr/bin/env bash
# Times several builds' peers at once, each at 160 reads/s, so that they share the machine's noise.
#
#   side-by-side.sh CLUSTER "BUILD [JVM FLAG...]"...
#
# CLUSTER is the folder of a running cluster, from
# `bin/bench run store --facts 8000000 --open-claims 20000 --relays 2`.
# Each BUILD is a folder from `bin/bench install`. The drivers take the ports from PORT on.
set -euo pipefail
access=(--cluster "$1/cluster.json" --credentials "$1/credentials/peer.pem")
shift
first=${1%% *}/bin/bench
out=$(mktemp -d)
port=${PORT:-21500}

"$first" plan "${access[@]}" --out "$out" --facts 8000000 --open-claims 20000 --uniform-closed \
  --retell 16 --writers 1 --writes 150 --reads $((160 * $#)) --start-in 15 --ramp 20 \
  --warmup "${WARMUP:-120}" --seconds 40 --drivers "$(seq -s, -f '127.0.0.1:%g' "$port" $((port + $#)))"
"$first" drive "${access[@]}" --out "$out" --index 0 >"$out/0.log" 2>&1 &
for ((i = 1; i <= $#; i++)); do
  read -r build flags <<<"${!i}"
  VARVE_JAVA_OPTS="${VARVE_JAVA_OPTS:-} -XX:ActiveProcessorCount=2 $flags" \
    "$build/bin/bench" drive "${access[@]}" --out "$out" --index "$i" >"$out/$i.log" 2>&1 &
done
wait

for ((i = 1; i <= $#; i++)); do
  mkdir "$out/$i"
  cp "$out/plan.json" "$out/driver-$i.tally" "$out/$i"
  echo "${!i}: the last 40 s, and then the whole run"
  "$first" report --out "$out/$i" | grep -E 'Peer us|us in a call|Wrong answers'
  "$first" report --out "$out/$i" --from="-${WARMUP:-120}" --to=40 | grep 'Peer us'
done
rm -r "$out"
