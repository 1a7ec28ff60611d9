#!/usr/bin/env bash
# Runs the standard load, and prints every ten seconds how indexing and memory stand.
# Usage: indexing.sh FREEZE_SECONDS [flags of bin/bench run]
# Unless FREEZE_SECONDS is 0, both indexers are frozen for that long, from 30 s into the load.
set -euo pipefail
cd "$(dirname "$(readlink -f "$0")")/../.."
freeze=$1
shift
cluster=scratch/bench/cluster
out=$(mktemp)

# Prints the scraped metrics of one role's nodes.
scrape() {
  local url
  grep "\"role\": *\"$1\"" <<<"$nodes" | grep -o 'http[^"]*' | while read -r url; do
    curl -s --max-time 1 -H "Authorization: Bearer $(<$cluster/token)" "$url/metrics" || true
  done
}

# Prints the highest value of a metric on standard input, divided by a unit.
most() {
  awk -v name="varve_$1" -v unit="${2:-1}" '$1 == name && $2 > max { max = $2 + 0 } END { printf "%d", max / unit }'
}

signal_indexers() {
  cat $cluster/run/indexer-*.pid | xargs kill "-$1"
}

bin/bench run "$@" >"$out" 2>&1 &
bench=$!
until grep -q 'driving for' "$out"; do
  kill -0 "$bench" 2>/dev/null || { cat "$out" && exit 1; }
  sleep 1
done
length=$(sed -n 's/.*driving for \([0-9]*\) s.*/\1/p' "$out")
nodes=$(bin/varve status --dir $cluster --json | tr '}' '\n')
((freeze == 0)) || trap 'signal_indexers CONT 2>/dev/null || true' EXIT
sleep 6

echo "second tx/s shed unindexed writer_MiB peer_MiB peer_lag runs merged_MiB"
before=$(scrape transactor | most t)
SECONDS=0
for ((second = 10; second <= length; second += 10)); do
  sleep $((second > SECONDS ? second - SECONDS : 0))
  writer=$(scrape transactor)
  peer=$(scrape peer)
  indexer=$(scrape indexer)
  t=$(most t <<<"$writer")
  echo "$second $(((t - before) / 10)) $(most transactor_shed_total <<<"$writer")" \
    "$(most unindexed_facts <<<"$writer") $(most db_novelty_bytes 1048576 <<<"$writer")" \
    "$(most db_novelty_bytes 1048576 <<<"$peer") $((t - $(most t <<<"$peer")))" \
    "$(most indexer_runs <<<"$indexer") $(most indexer_merged_bytes_total 1048576 <<<"$indexer")"
  before=$t
  if ((freeze > 0 && second == 30)); then
    signal_indexers STOP
  elif ((freeze > 0 && second >= 30 + freeze)); then
    signal_indexers CONT
  fi
done
status=0
wait "$bench" || status=$?
grep -v ' INFO \| WARN ' "$out"
rm "$out"
exit "$status"
