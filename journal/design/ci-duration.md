# The duration of CI

## Problem

`.ci/run` took 49 minutes on 32 cores. It ran the lints, the debug build, the Rust tests, two release builds and 1,726 Python cases
mostly in sequence, the last on 8 workers. The target is 20 minutes with the same checks.

## Measurements

All are single runs of commit b7bc9374 on 32 cores that other builds kept at a load average of 50 to 77. So wall times are too high.

| part | measured |
| --- | --- |
| Python cases without the upgrades, 16 workers | 966 s. Their durations add up to 13,800 s, and the longest takes 149 s. No case failed. |
| CPU time of the nodes that ran at the end of those cases | 2,100 s. Most of a case is waiting. |
| Cases over 10 s | 375, with 80% of the total |
| Upgrade cases, 8 workers | 152 s for 60 cases |
| Debug build without incremental compilation | 26 CPU minutes, and 5.6 GB instead of 11 |
| 841 Rust tests, nextest with 10 threads | 427 s. Their durations add up to 4,200 s, and the longest two take 308 s and 279 s. |
| Workspace crates of one release at opt-level 1, incremental | 27 CPU minutes |
| Workspace crates of two releases at opt-level 0 | 7 CPU minutes in all. No third-party crate was compiled again. |
| `.ci/install` in a fresh clone, with the Debian packages present | 85 s |

From these, the builds and Rust tests should take about 10 minutes and the Python cases 6. That is an extrapolation. The table that
`.ci/run` prints has the real figures.

## Decisions

**Two steps.** The release build ends with about 4 minutes in which `rumordb-postgres` uses three cores, so the debug build, Clippy and
the Rust tests run beside it. The Python cases wait for the Rust tests, because both start clusters and assert timeouts.

**Longest first.** With 41 workers, a case of 149 s that starts last would add half to the phase. The `worksteal` scheduler of pytest-xdist
gives each worker a contiguous share, which defeats any order. `load` with `--maxschedchunk 1` follows the order, but starts each worker
with two consecutive cases, so the first would get the two longest. `durations.py` therefore pairs each long case with a short one.

**A pool for sensitive cases.** The 43 functions that assert a time or fill a disk take 2,100 s. Running them alone afterwards would add over
4 minutes. Reserving cores with `taskset` would leave those idle most of the time. They run beside the others on 8 workers, and the others
run at niceness 3, which halves their share of a busy core. The nodes stay in the session of their test, so the kernel's autogroups do not cancel that priority.

**Earlier releases.** They use hard links to the compiled third-party crates. One target directory for two commits does not work, because
Cargo takes crates with equal names and versions for the same. The first guess was that opt-level 1 would be cheap, and it was not.
At opt-level 0 all upgrade cases have their expected results. Building the releases during step 1 needs a barrier after the third-party crates, which
would delay the release build. So they are built in step 2, and their cases have a third pool.

**Stored data of 629d09a.** Archives would need a generator and a file for each of 21 cases, some with three nodes and a partition.
The build takes about 3 CPU minutes and keeps those tests readable. When the third-party versions diverge it becomes a full build, and archives are then cheaper.

**Small machines** run the phases in sequence with one Python worker on 2 cores, as before.

## Pitfalls

- Bash starts background commands with SIGINT ignored, and their children inherit that. `run_phase` restores the default.
- `cargo tree --depth 0` prints a `[dev-dependencies]` heading unless it has `--edges normal`.

## The code for mixed clusters with 629d09a

Release 0.2.0 commits no expiry beside a node of another protocol version, so an upgrade from it needs no row copies. Their writer is
removed, and their replay stays, because 0.2.0 has stored them. The scrub for upserts that 629d09a discards could not go entirely:
a node that was down during such an expiry keeps those upserts after an upgrade with all nodes stopped. Release 0.2.0 fails
`test_replicas_converge_after_older_nodes_discard_an_upsert` in that form. The scrub now runs once, at the first start on such a directory.

## Result

`.ci/run` took 797 s (measured, one run) in a fresh clone of commit 253e50f1 on 32 cores, with the Debian packages present and a light load beside its builds.
The release build took 498 s, and the three pools of Python cases then took 299 s.
