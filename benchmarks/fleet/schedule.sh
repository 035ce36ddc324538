#!/usr/bin/env bash
# One machine's part in a run of the benchmark on a loaded cluster; see docs/fleet-benchmark.md.
#
# usage: schedule.sh node|stores|analysts RUN_NUMBER START_TIME PHASE=SECONDS...
#
# RUN_NUMBER  differs between the runs on one cluster, since it selects their baskets
# START_TIME  the Unix time at which the first phase starts
set -euo pipefail

role=$1 run_number=$2 phase_time=$3
machine=$(dirname "$0")/machine.sh
first_driver=$((run_number * 1000))
node_count=$(jq '.nodes | length' "$BUNDLE_DIRECTORY/config/cluster.json")
declare -A fault_nodes=([kill]=$((node_count - 1)) [pause]=$((node_count - 2)) [slow]=$((node_count - 3)))

# Prints the options of one region's analysts in the phase $1.
list_analyst_options() {
    case $1 in
    idle) echo --queries-per-second 0 ;;
    sparse) echo --queries-per-second "$( ((MACHINE_INDEX == 0)) && echo 0.0556 || echo 0)" ;;
    rate-*) echo --queries-per-second "$(jq --null-input "${1#rate-} / 3")" ;;
    dashboards) echo --dashboards --queries-per-second "${DASHBOARDS_PER_SECOND:-10}" ;;
    recent)
        echo --queries-per-second 0.5 --query=floor_without_items \
            --query=recent_{last_week,one_day_by_category,one_store_by_week}
        ;;
    seven) echo --all-queries --queries-per-second "$( ((MACHINE_INDEX == 0)) && echo 0.25 || echo 0)" ;;
    *) echo --queries-per-second "${QUERIES_PER_SECOND:-0.5}" ;;
    esac
}

sleep_until() {
    sleep "$(jq --null-input "[$1 - now, 0] | max")"
}

for phase in "${@:4}"; do
    name=${phase%=*} seconds=${phase#*=}
    if [[ $role == analysts ]]; then
        # The three regions send their queries in turn.
        sleep_until "$phase_time + $MACHINE_INDEX / 3 / ${QUERIES_PER_SECOND:-0.5}"
        echo "$run_number-$name $phase_time $((phase_time + seconds))" >>"$OUTPUT_DIRECTORY/phases.txt"
        # shellcheck disable=SC2046
        "$machine" drive_load "$run_number-$name" 0 --region "r$MACHINE_INDEX" --rows-per-second 0 \
            --seconds "$seconds" $(list_analyst_options "$name") &
    elif [[ $role == node && ${fault_nodes[$name]:-} == "$MACHINE_INDEX" ]]; then
        sleep_until $((phase_time + 2))
        "$machine" inject_fault "$name" $((seconds - 6))
    elif [[ $role == node && $name == diverge ]]; then
        sleep_until "$phase_time"
        "$machine" write_locally $((first_driver + 3 + MACHINE_INDEX)) --seconds "$seconds" \
            --rows-per-second 2000
    fi
    phase_time=$((phase_time + seconds))
done
if [[ $role == stores ]]; then
    "$machine" drive_load "$run_number-stores" $((first_driver + MACHINE_INDEX)) \
        --region "r$MACHINE_INDEX" --seconds $((phase_time - EPOCHSECONDS)) --queries-per-second 0 \
        --price-updates-per-second $((MACHINE_INDEX == 0 ? 100 : 0)) --ordinary-price-percent 20 \
        --connections "$(jq --null-input "$SCALE * 467 | ceil")" \
        --rows-per-second "$(jq --null-input "$SCALE * 20000 | round")"
fi
wait
