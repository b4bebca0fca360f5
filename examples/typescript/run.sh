#!/usr/bin/env bash
# Generates the TypeScript client and runs main.ts against the node whose HTTP URL is the argument.
# With no argument it starts a temporary cluster, on the ports from QSHARD_BASE_PORT (default 17400).
set -euo pipefail
cd "$(dirname "$0")"

npm ci --silent
npm run --silent build
if [ $# -gt 0 ]; then
	exec node generated/main.js "$1"
fi

base_port=${QSHARD_BASE_PORT:-17400}
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
go build -o "$work_directory/qshard" ../../cmd/qshard
exec {cluster_output}< <(exec "$work_directory/qshard" dev --nodes 3 --racks 3 --shards 16 --base-port "$base_port" --dir "$work_directory/cluster")
cluster_pid=$!
trap 'kill "$cluster_pid" && wait "$cluster_pid"; rm -rf "$work_directory"' EXIT
# The descriptor stays open, so that the cluster can go on printing.
grep --quiet --line-regexp ready <&"$cluster_output"
node generated/main.js "http://127.0.0.1:$((base_port + 1))"
