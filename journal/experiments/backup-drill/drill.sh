#!/usr/bin/env bash
# Follows a cluster under the standard load, kills it, and times a restore from SeaweedFS on loopback.
# From a checkout's root: drill.sh NEW_FOLDER FACTS WRITES_A_SECOND SECONDS FIRST_PORT
set -uo pipefail
work=$1 facts=$2 writes=$3 seconds=$4 port=$5
export AWS_ENDPOINT_URL=http://127.0.0.1:$port AWS_REGION=us-east-1 AWS_EC2_METADATA_DISABLED=true
export AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=test
store=(--dir "$work" --facts "$facts" --port $((port + 20)))
backup=(s3://claims/drill --encryption-key "$work/key")

metric() { curl -s --noproxy '*' "http://127.0.0.1:$((port + 9))/metrics" | awk -v name="varve_$1" '$1 == name { print $2 }'; }
stamped() { while read -r line; do echo "$SECONDS s: $line"; done; }
destroy() {
  cat "$work"/cluster/run/*.pid | while read -r pid; do grep -qsF "$work" "/proc/$pid/cmdline" && kill -9 "$pid"; done
}

mkdir -p "$work/s3"
openssl rand -hex 32 >"$work/key"
~/.varve/seaweedfs/bin/weed server -dir="$work/s3" -s3 -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false \
  -master.volumeSizeLimitMB=256 -volume.max=100 -volume.minFreeSpace=0 -s3.port="$port" -s3.port.iceberg=0 \
  -s3.port.grpc=$((port + 1)) -master.port=$((port + 2)) -master.port.grpc=$((port + 3)) -volume.port=$((port + 4)) \
  -volume.port.grpc=$((port + 5)) -filer.port=$((port + 6)) -filer.port.grpc=$((port + 7)) &>"$work/s3.log" &
trap 'jobs -p | xargs kill -9' EXIT
bin/bench run "${store[@]}" --seconds 0 &>"$work/import.log"
curl -s --noproxy '*' -X PUT --aws-sigv4 aws:amz:us-east-1:s3 --user test:test "$AWS_ENDPOINT_URL/claims"
time bin/varve backup --dir "$work/cluster" --to "${backup[@]}" 2>&1 | tail -n 1

if ((seconds)); then
  bin/bench run "${store[@]}" --peers 1 --writes "$writes" --reads 1 --warmup 40 --seconds $((seconds + 120)) &>"$work/load.log" &
  load=$!
  sleep 45
  bin/varve backup --dir "$work/cluster" --follow --http "127.0.0.1:$((port + 9))" --to "${backup[@]}" 2>"$work/follow.log" &
  follower=$!
  for ((SECONDS = 0; SECONDS < seconds; )); do
    echo "$SECONDS $(metric backup_lag_seconds) $(metric backup_t)"
    sleep 0.3
  done >"$work/lag"
  echo "The follower used $(ps -o cputimes= -p $follower) s of processor. All is killed at $(date -u +%FT%T.%3NZ)"
  kill -9 $follower
  destroy
  kill $load
fi
SECONDS=0
time bin/varve restore --dir "$work/restored" --port $((port + 60)) --from "${backup[@]}" 2>&1 | grep --line-buffered -v '%$' | stamped
