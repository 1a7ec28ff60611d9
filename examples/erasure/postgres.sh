# shellcheck shell=bash
# Source this in bash to start a PostgreSQL for a trial, and to set VARVE_KEYS. It asks for no
# password, and it is deleted when the shell exits.
pg_folder=$(mktemp -d /tmp/varve-keys-XXXXXX)
pg_user=()
if ((EUID == 0)); then
  # PostgreSQL will not run as root.
  chown nobody "$pg_folder"
  pg_user=(runuser -u nobody --)
fi
pg() { (cd "$pg_folder" && "${pg_user[@]}" "${PG_BIN:-/usr/lib/postgresql/15/bin}/$1" --pgdata . "${@:2}" >/dev/null); }

trap 'pg pg_ctl stop; rm -r "$pg_folder"' EXIT
pg initdb --auth trust --username varve --encoding UTF8
pg pg_ctl start --log log --options "-h 127.0.0.1 -p ${PGPORT:-15432} -k $pg_folder -c wal_recycle=off -c log_parameter_max_length=0"
export VARVE_KEYS="jdbc:postgresql://127.0.0.1:${PGPORT:-15432}/postgres?user=varve"
