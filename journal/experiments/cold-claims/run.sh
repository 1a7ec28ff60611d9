#!/usr/bin/env bash
# A store with the full one's shape, and a relay whose caches are scaled down with it.
# Segments and shards are a 32nd of their usual size.
#
#   run.sh programs CHECKOUT INTO      copies a build, and lets -Dscaled=BYTES stand for the relay's heap
#   run.sh store PROGRAMS DIR FACTS    imports, onto twelve keepers
#   run.sh cost PROGRAMS DIR FACTS DISK_CACHE ROUNDS READS [KIND...]
#   run.sh mixed PROGRAMS DIR FACTS [FLAG...]    the standard load on 16 cores, with round trips of 2 ms
#
# With FEW_CORES set, "programs" gives the keepers the cheapest compiler and collector.
set -euo pipefail
here=$(dirname "$(readlink -f "$0")")
home=$here/../../..
# shellcheck source=bin/find-jdk.sh
source "$home/bin/find-jdk.sh"
PATH=$JAVA_HOME/bin:$PATH

case $1 in
programs)
  "$home/bin/bench" --product "$2" install "$3"
  mkdir -p "$3/src" "$3/classes" "$3/probe"
  sed -E 's/^( +)heapBytes \/ 8,$/\1Long.getLong("scaled", heapBytes) \/ 8,/
    s/forRelay\(heapBytes\)/forRelay(Long.getLong("scaled", heapBytes))/' \
    "$2"/modules/relay/src/main/java/dev/varve/relay/RelayConfig.java >"$3/src/RelayConfig.java"
  sed 's/heapBytes \/ 16 \* 3/Long.getLong("columns", &)/
    s/4 << 20, 4096/128 << 10, 128/' \
    "$2"/modules/index/src/main/java/dev/varve/index/run/RunConfig.java >"$3/src/RunConfig.java"
  sed 's/limitBytes > MOST_SMALL_BYTES/& || limitBytes == Long.getLong("scaled", -4) \/ 4/' \
    "$2"/modules/index/src/main/java/dev/varve/index/run/cache/BlockCache.java >"$3/src/BlockCache.java"
  javac -proc:none -cp "$3/lib/varve.jar:$(find ~/.m2 -name 'jspecify-1*.jar' | head -1)" -d "$3/classes" "$3"/src/*.java
  jar uf "$3/lib/varve.jar" -C "$3/classes" .
  rm -f "$3/lib/varve.aot"
  if [[ -n ${FEW_CORES:-} ]]; then
    # shellcheck disable=SC2016
    sed -i 's/^export LC_ALL/[[ $1 != storage ]] || extra+=(-XX:TieredStopAtLevel=1 -XX:-UseZGC -XX:+UseSerialGC -Xmx400m)\n&/' "$3/bin/varve"
  fi
  javac -proc:none -cp "$3/lib/varve.jar:$3/lib/bench.jar" -d "$3/probe" "$here/ColdCost.java"
  ;;
store)
  mapfile -t keepers < <(yes -- --storage=127.0.0.1 | head -12)
  "$2/bin/varve" init --dir "$3" --importing --port "${PORT:-0}" "${keepers[@]}" \
    --transactors=127.0.0.1 --indexers=127.0.0.1 --relays=127.0.1.2
  "$2/bin/varve" up --dir "$3"
  (cd "$3" && "$2/bin/bench" preload --facts "$4" --open-claims $(($4 / 10000)))
  "$2/bin/varve" import --dir "$3" --finish
  sleep "${MERGING:-60}"
  "$2/bin/varve" down --dir "$3"
  ;;
cost)
  # At 5 billion facts the heap is 4.8 GiB, which is about a byte a fact, and the cache twice that.
  export VARVE_JAVA_OPTS="${VARVE_JAVA_OPTS:-} -Dscaled=$4"
  java -Xmx1g --enable-native-access=ALL-UNNAMED -cp "$2/lib/varve.jar:$2/lib/bench.jar:$2/probe" \
    dev.varve.bench.ColdCost "$2" "$3" "$4" "$(($4 >> 19))m" "${@:5}"
  ;;
mixed)
  export VARVE_JAVA_OPTS="${VARVE_JAVA_OPTS:-} -Dscaled=$4"
  "$2/bin/bench" run delay --dir "$3" --port "${PORT:-0}" --facts "$4" --open-claims $(($4 / 10000)) \
    --relays 1 --relay-cache "$(($4 >> 19))m" --peers 5 --writers 1 --writes 300 --reads 3000 \
    --cores peers=5,relays=3,storage=3,transactors=2,indexers=1,writers=1,network=1 \
    --warmup 35 --ramp 15 --seconds 20 "${@:5}"
  ;;
esac
