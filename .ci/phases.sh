# Functions that run the phases of .ci/run and .ci/test, and report their durations. Source this file.

core_count=$(nproc)
memory_gib=$(awk '/^MemAvailable:/ { print int($2 / 2 ^ 20) }' /proc/meminfo)
# On a smaller machine, concurrent phases would gain no time, and would make tests time out.
can_overlap_phases=$((core_count >= 16 && memory_gib >= 48))
# Incremental compilation doubles the size of the target directory.
export CARGO_INCREMENTAL=0

phase_process_ids=()
has_failed=0
summary_path=$(mktemp)
trap 'rm "$summary_path"' EXIT

# Usage: run_phase NAME COMMAND...
# Runs COMMAND with NAME before each line of its output, and returns its exit status.
run_phase() {
    local name=$1 start_seconds=$SECONDS exit_status=0 result=passed
    # Bash makes background commands ignore SIGINT and SIGQUIT, and their children would inherit that.
    env --default-signal=INT,QUIT "${@:2}" 2>&1 |
        sed --unbuffered "s/^/[$name] /" || exit_status=$?
    ((exit_status == 0)) || result=FAILED
    printf '%-22s %s in %4d s, from %4d s to %4d s\n' "$name" "$result" \
        $((SECONDS - start_seconds)) "$start_seconds" "$SECONDS" | tee --append "$summary_path"
    return "$exit_status"
}

# Usage: start_phases COMMAND...
# Runs COMMAND, which calls run_phase, in the background if phases can overlap. print_summary reports a failure.
start_phases() {
    if ((can_overlap_phases)); then
        "$@" &
        phase_process_ids+=($!)
    else
        "$@" || has_failed=1
    fi
}

wait_for_phases() {
    for process_id in "${phase_process_ids[@]}"; do
        wait "$process_id" || has_failed=1
    done
    phase_process_ids=()
}

# Waits for all phases, prints their durations, and fails if one of them has failed.
print_summary() {
    wait_for_phases
    printf '\nThe phases of %s took %d s on %d cores:\n' "$0" "$SECONDS" "$core_count"
    cat "$summary_path"
    ((!has_failed)) && ! grep --quiet FAILED "$summary_path"
}
