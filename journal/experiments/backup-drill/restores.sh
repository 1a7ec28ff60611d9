#!/usr/bin/env bash
# Times the restore of one encrypted backup from SeaweedFS on loopback, by each checkout in turn.
# From a checkout's root: restores.sh FOLDER FACTS FIRST_PORT CHECKOUT...
set -uo pipefail
work=$1 facts=$2 port=$3
backup=(s3://claims/restores --encryption-key "$work/key")

# shellcheck source=journal/experiments/backup-drill/s3.sh
source "$(dirname "$0")/s3.sh"
if [[ ! -f $work/import.log ]]; then
  bin/bench run --dir "$work" --facts "$facts" --port $((port + 20)) --seconds 0 &>"$work/import.log"
  bin/varve backup --dir "$work/cluster" --to "${backup[@]}" 2>&1 | tail -n 1
  rm -r "$work/cluster"
fi
for checkout in "${@:4}"; do
  TIMEFORMAT="$checkout: %1R s, user %1U, system %1S" SECONDS=0
  time "$checkout/bin/varve" restore --dir "$work/restored" --port $((port + 60)) --from "${backup[@]}" 2>&1 |
    while read -r line; do [[ $line == *% || $line != [CR]* ]] || printf '%s s %.20s; ' "$SECONDS" "$line"; done
  rm -r "$work/restored"
done
