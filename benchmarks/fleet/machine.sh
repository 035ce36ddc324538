#!/usr/bin/env bash
# One machine's part in the benchmark on separate machines; see docs/fleet-benchmark.md.
#
# usage: machine.sh STEP [ARGUMENT...]
#
# BUNDLE_DIRECTORY  holds rumordb, rumordb-bench, schema.sql, sample_machine.py and config/ from `rumordb init`
# OUTPUT_DIRECTORY  receives the logs, samples and records
# MACHINE_INDEX     the node's number, or the client machine's number among the clients
# SCALE             1 is 3e9 sales and 60,000 rows/s
# DATASET_OPTIONS   optional: the options of `rumordb-bench` that select other data than wide rows at SCALE
set -euo pipefail

PATH=$BUNDLE_DIRECTORY:$PATH
cluster_file=$BUNDLE_DIRECTORY/config/cluster.json
config_file=$BUNDLE_DIRECTORY/config/n$MACHINE_INDEX/node.toml
process_id_file=$OUTPUT_DIRECTORY/node.pid
node_count=$(jq '.nodes | length' "$cluster_file")
read -ra dataset_options <<<"${DATASET_OPTIONS:---scale $SCALE --wide}"

read_node_field() {
    jq --raw-output ".nodes[$MACHINE_INDEX].$1" "$cluster_file"
}

start_node() {
    rumordb node --config "$config_file" &>>"$OUTPUT_DIRECTORY/node.log" &
    echo $! >"$process_id_file"
    sample_node $! >>"$OUTPUT_DIRECTORY/samples.txt" 2>/dev/null &
}

wait_until_ready() {
    curl --silent --fail --retry 600 --retry-delay 1 --retry-all-errors \
        "$(read_node_field http_address)/ready"
}

# Prints every 2 s: Unix time, CPU ticks, resident pages, and these metrics summed over their labels.
sample_node() {
    local url
    url=$(read_node_field http_address)/metrics
    while read -ra status <"/proc/$1/stat"; do
        curl --silent --max-time 2 "$url" |
            awk -v process="$EPOCHREALTIME $((status[13] + status[14])) ${status[23]}" '
                /^rumordb_peer_sent_bytes/ { bytes += $2 }
                /^rumordb_peer_sent_messages/ { messages += $2 }
                /^rumordb_peer_received_bytes.*reconciliation/ { reconciled = $2 }
                /^rumordb_missing_commits/ { missing = $2 }
                /^rumordb_stored_bytes/ { stored = $2 }
                END { if (NR) printf "%s %.0f %.0f %s %s %s\n", process, bytes, messages, reconciled, missing, stored }
            ' || true
        sleep 2
    done
}

run_psql() {
    psql --no-psqlrc --quiet --tuples-only --no-align "$(read_node_field dsn)" "$@"
}

# Repeats a query until it returns a row, and prints that.
wait_for_row() {
    until run_psql --command "$1" 2>/dev/null | grep .; do
        sleep 3
    done
}

# The connections of a driver have one source address, so each needs a role to be a client of its own.
create_client_roles() {
    printf "CREATE ROLE client_%d LOGIN SUPERUSER PASSWORD :'password';\n" {0..466} |
        run_psql --single-transaction --file - --set "password=$(<"$BUNDLE_DIRECTORY/config/n0/password")"
}

# Node 0 creates the tables once all nodes are up, and the others wait for that.
create_tables() {
    if ((MACHINE_INDEX == 0)); then
        wait_for_row "SELECT 'up' FROM system.nodes WHERE state = 'up' HAVING count(*) = $node_count"
        create_client_roles
        run_psql --file "$BUNDLE_DIRECTORY/schema.sql" --command \
            "CREATE TABLE loaded_shards (shard int PRIMARY KEY, end_time bigint) DISTRIBUTED REPLICATED"
    fi
    wait_for_row "SELECT count(*) FROM loaded_shards"
} >/dev/null

# Records the time at which this machine has finished the step $1.
record_step() {
    echo "$1 $EPOCHREALTIME" >>"$OUTPUT_DIRECTORY/steps.txt"
}

load_shard() {
    local directory
    directory=$(mktemp --directory)
    rumordb-bench generate "${dataset_options[@]}" \
        --shard-count "$node_count" --shard-index "$MACHINE_INDEX" "$directory"
    record_step generate
    for table in stores items sales; do
        rumordb load --dsn "$(read_node_field dsn)" --connections 1 --table $table \
            "$directory/$table.parquet"
    done
    record_step load
    rm --recursive "$directory"
    run_psql --command "INSERT INTO loaded_shards VALUES ($MACHINE_INDEX, $EPOCHSECONDS)"
}

# Prints the Unix time at which the last shard was loaded.
wait_until_loaded() {
    wait_for_row "SELECT max(end_time) FROM loaded_shards HAVING count(*) = $node_count"
}

load_node() {
    start_node
    python3 "$BUNDLE_DIRECTORY/sample_machine.py" "$OUTPUT_DIRECTORY" &
    wait_until_ready
    create_tables
    record_step start
    load_shard
}

# usage: time_queries FILE TIMEOUT [SETTING]
# Prints the time and a checksum of the answer of each query in FILE. With SETTING, such as
# rumordb.join_strategy=shuffle, each query runs once more with that setting, at the same cut.
time_queries() {
    local query
    while read -r -d ';' query; do
        {
            printf '%s\n' "SET statement_timeout = '$2';" 'BEGIN;' '\timing on' "$query \g | md5sum"
            [[ -z ${3:-} ]] || printf '%s\n' '\timing off' "SET $3;" '\timing on' "$query \g | md5sum"
        } | run_psql 2>&1 | cat <(sed --quiet 's/^-- name: //p' <<<"$query") - | paste --serial
    done <"$1"
}

# usage: explain_query NAME QUERY [TIMEOUT]
# Appends the output of EXPLAIN ANALYZE to plans.txt, and its interval to intervals.txt.
explain_query() {
    local start_time=$EPOCHREALTIME
    {
        echo "== $1"
        run_psql --command "SET statement_timeout = '${3:-60s}'; SET rumordb.session_token = ''" \
            --command "EXPLAIN ANALYZE $2" 2>&1 || true
    } >>"$OUTPUT_DIRECTORY/plans.txt"
    echo "$1 $start_time $EPOCHREALTIME" >>"$OUTPUT_DIRECTORY/intervals.txt"
}

# usage: drive_load PHASE DRIVER_NUMBER [OPTION...]
# No two drivers of a benchmark may have the same number, since it selects their baskets.
drive_load() {
    local output=$OUTPUT_DIRECTORY/driver-$1
    rumordb-bench drive --cluster "$cluster_file" "${dataset_options[@]}" --role-prefix client_ \
        --first-basket $(($2 * 100000000)) --record "$output.record" --requests "$output.csv" \
        "${@:3}" | tail --lines 1 | tee "$output.json"
}

# usage: write_locally DRIVER_NUMBER [OPTION...]
# Adds writes at this machine's own node, so that a cut-off region diverges sooner.
write_locally() {
    jq "{nodes: [.nodes[$MACHINE_INDEX]]}" "$cluster_file" >"$OUTPUT_DIRECTORY/local-cluster"
    cluster_file=$OUTPUT_DIRECTORY/local-cluster drive_load local "$@" --connections 32 \
        --queries-per-second 0 --probes-per-second 0
    rm "$OUTPUT_DIRECTORY/local-cluster"
}

# usage: kill_node PROCESS_ID SECONDS
# Returns after SECONDS, but not before the process has exited and released its ports.
kill_node() {
    kill -KILL "$1"
    sleep "$2"
    tail --pid "$1" --sleep-interval 0.1 --follow /dev/null
}

# usage: inject_fault kill|empty|pause|slow SECONDS
inject_fault() {
    local process_id end_time=$((EPOCHSECONDS + $2))
    process_id=$(<"$process_id_file")
    echo "$1 n$MACHINE_INDEX $EPOCHREALTIME $end_time" >>"$OUTPUT_DIRECTORY/faults.txt"
    case $1 in
    kill) kill_node "$process_id" "$2" && start_node ;;
    empty)
        kill_node "$process_id" "$2"
        rm --recursive "$(grep ^data_directory "$config_file" | cut --delimiter '"' --fields 2)"
        start_node
        ;;
    pause) kill -STOP "$process_id" && sleep "$2" && kill -CONT "$process_id" ;;
    slow)
        while ((EPOCHSECONDS < end_time)); do
            kill -STOP "$process_id" && sleep 0.09 && kill -CONT "$process_id" && sleep 0.01
        done
        ;;
    esac
}

"$@"
