#!/usr/bin/env bash
# Follows a cluster under the standard load, kills it, restores it from SeaweedFS on loopback, and audits what came back.
# From a checkout's root: drill.sh NEW_FOLDER FACTS WRITES_A_SECOND SECONDS FIRST_PORT [CHECKOUT...]
# Each CHECKOUT's follower runs for SECONDS and is killed, in turn. By default only this one's does.
set -uo pipefail
work=$1 facts=$2 writes=$3 seconds=$4 port=$5
shift 5
(($#)) || set -- .
store=(--dir "$work" --facts "$facts" --port $((port + 20)))
backup=(s3://claims/drill --encryption-key "$work/key")

lag() { curl -s -m 5 --noproxy '*' "http://127.0.0.1:$((port + 9))/metrics" | awk '$1 == "varve_backup_lag_seconds" && $2 < 1e9 { print $2 }'; }
destroy() {
  cat "$1"/run/*.pid | while read -r pid; do grep -qsF "$work" "/proc/$pid/cmdline" && kill -9 "$pid"; done
}

# shellcheck source=journal/experiments/backup-drill/s3.sh
source "$(dirname "$0")/s3.sh"
bin/bench run "${store[@]}" --seconds 0 &>"$work/import.log"
bin/varve backup --dir "$work/cluster" --to "${backup[@]}" 2>&1 | tail -n 1

# The follower and the store stand for other machines, so on crowded cores they come first.
nice -n 15 bin/bench run "${store[@]}" --peers 1 --writes "$writes" --reads 20 --warmup 40 --seconds $(($# * seconds + 120)) &>"$work/load.log" &
load=$!
sleep 80
for ((turn = 1; turn <= $#; turn++)); do
  "${!turn}/bin/varve" backup --dir "$work/cluster" --follow --http "127.0.0.1:$((port + 9))" --to "${backup[@]}" 2>"$work/follow-$turn.log" &
  follower=$!
  for ((SECONDS = 0; SECONDS < seconds; )); do
    echo "$SECONDS $(lag)"
    sleep 0.3
  done >"$work/lag-$turn"
  used=$(ps -o cputimes= -p $follower) killed=$(date -u +%FT%T.%3NZ)
  kill -9 $follower
  wait $follower 2>/dev/null
  awk -v who="${!turn}" -v used="$used" '
    NF == 2 && !first { first = $1 }
    NF == 2 && $2 < 5 && !near { near = $1 }
    NF == 2 && near { samples++; sum += $2; over += $2 > 5; worst = $2 > worst ? $2 : worst }
    END { printf "%s: first shipment after %d s, within 5 s after %d s; then a mean lag of %.1f s, worst %.1f, %d of %d over 5; %d s of processor\n",
      who, first, near, sum / samples, worst, over, samples, used }' "$work/lag-$turn"
done
destroy "$work/cluster"
echo "All was killed at $killed"
# The driver saves its evidence every 5 s.
sleep 6
kill $load
rm -r "$work/cluster"
bin/bench report --out "$work/results" | grep 'Done a second'

time bin/varve restore --dir "$work/restored" --port $((port + 60)) --from "${backup[@]}" 2>&1 | grep -v '%$' | tee "$work/restore.log"
bin/varve up --dir "$work/restored" >/dev/null
# shellcheck source=bin/find-jdk.sh
source bin/find-jdk.sh
classes=$work/classes:$work/programs/lib/varve.jar:$work/programs/lib/bench.jar
"$JAVA_HOME/bin/javac" -cp "$classes" -d "$work/classes" "$(dirname "$0")/Survivors.java"
"$JAVA_HOME/bin/java" @conf/all.options -Xmx2g -cp "$classes" dev.varve.bench.Survivors "$work/results" "$work/restored" \
  "$(sed -n 's/.*as the new database //p' "$work/restore.log")"
bin/varve down --dir "$work/restored"
