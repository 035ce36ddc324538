#!/usr/bin/env bash
# Runs the fuzz tests with coverage guidance, one after another. The arguments select the packages:
#
#     FUZZ_CASE_COUNT=1000000 tools/fuzz/run_guided.sh -p rumordb-segment -p rumordb-storage
set -euo pipefail

# Cargo also runs this script as the compiler of the workspace's crates.
if [[ ${RUSTC_WORKSPACE_WRAPPER:-} == "$0" ]]; then
    if [[ ${CARGO_PKG_NAME:-} == rumordb-fuzz ]]; then
        exec "$@" -Copt-level=3
    fi
    exec "$@" -Cpasses=sancov-module -Cllvm-args=-sanitizer-coverage-level=3 \
        -Cllvm-args=-sanitizer-coverage-inline-8bit-counters
fi
RUSTC_WORKSPACE_WRAPPER=$(realpath "$0") cargo test --lib --no-fail-fast "$@" -- \
    fuzz_ --test-threads 1 --nocapture
