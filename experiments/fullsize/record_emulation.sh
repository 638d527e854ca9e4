#!/usr/bin/env bash
# Runs `ledgerkv bench --local` with the given flags beside record_host.py, and prints where its time went. It needs root.
set -u
scripts=$(dirname "$0") binary=$1 directory=$(mktemp -d -p "${TMPDIR:-/var/tmp}")
shift
trap 'rm -rf "$directory"' EXIT
"$scripts/record_host.py" "$directory/host.gz" "$directory" --interval 5 &
"$binary" bench --local --data-dir "$directory" --json "$@" >"$directory/result.json"
status=$?
kill $! && wait
"$scripts/report_time.py" "$directory/result.json" "$directory/host.gz" ${REPORT_FLAGS:-}
exit $status
