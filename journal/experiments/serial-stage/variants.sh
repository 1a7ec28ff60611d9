#!/usr/bin/env bash
# Times a checkout without some changes, which switches.patch makes possible.
#
#   variants.sh import|commit CHECKOUT [forks] [handOver] [filler] [inline]
set -euo pipefail
home=$(readlink -f "$(dirname "$0")/../../..")
what=$1 product=$2
shift 2
for change; do
  export VARVE_JAVA_OPTS="${VARVE_JAVA_OPTS:-} -Dwithout.$change=true"
done
echo "== $what $product, without: $*"
if [[ $what == import ]]; then
  "$home/testing/bench/import_cost.py" "$product" --facts "${FACTS:-50000000}" --port "${PORT:-0}"
else
  folder=$(mktemp -d)
  trap 'rm -rf "$folder"' EXIT
  "$product/bin/bench" run --facts 1200000 --open-claims 5000 --peers 2 --reads 20 --warmup 22 --seconds 10 \
    --dir "$folder" 2>&1 | grep -E "${LINES_SHOWN:-^commit  |^Cores:|^Cores used by nodes|^Wrong|^No commits}" | tr -s ' '
fi
