#!/usr/bin/env bash
# Packs the TypeScript client, installs it into a copy of this example outside the checkout, and runs the example
# against the node whose HTTP URL is the argument. With no argument it starts a temporary cluster, on the ports from
# QSHARD_BASE_PORT (default 17400), and kills, pauses and restarts its nodes meanwhile.
set -euo pipefail
cd "$(dirname "$0")"
repository=$(realpath ../..)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

(cd "$repository/clients/typescript" && npm ci --silent && npm pack --silent --pack-destination "$work_directory")
cp ./*.ts ./*.json "$work_directory"
cd "$work_directory"
npm install --silent ./wuhollow-qshard-*.tgz
npm run --silent build
if [ $# -gt 0 ]; then
	node generated/main.js "$1"
	exit
fi

go build -C "$repository" -o "$work_directory/qshard" ./cmd/qshard
exec {cluster_output}< <(exec ./qshard dev --shards 64 --base-port "${QSHARD_BASE_PORT:-20400}" --dir cluster -- --memory-limit 512MiB)
cluster_pid=$!
trap 'kill "$cluster_pid" && wait "$cluster_pid"; rm -rf "$work_directory"' EXIT
# The descriptor stays open, so that the cluster can go on printing.
grep --quiet --line-regexp ready <&"$cluster_output"
node generated/main.js cluster/cluster.json
