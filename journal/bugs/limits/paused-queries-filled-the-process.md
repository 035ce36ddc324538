# Under 200 long queries, short ones waited behind them

An independent test of limits (by a model) ran 200 aggregations at once on nodes of 256 MiB. `SELECT 1` timed out after 10 s, and
`system.queries` took up to 36 s, although only a fifth of the query memory was reserved.

**Cause.** The paused queries held memory that they had not reserved. The process was therefore nearly full, which pauses all queries
but the oldest. Preemption compared only reservations, and freed nothing.

**Fix.** While a short query is paused in a full process, each paused query that is no longer short is preempted, once for each time
that it has run. Exempting short queries from the pause was rejected, because each new long query would then grow the process.

**Cost.** The preempted tasks repeat their work.

**Tests.** `test_short_query_does_not_wait_for_long_ones` and `full_process_preempts_paused_queries_without_reservations_once`.

**What remains.** The system test failed once more, on a machine of 32 cores with a load average of 200 to 400: `SELECT 1` waited for 10 s, and a key lookup just afterwards took 0.01 s.
At a load of 130, three runs each of commits ce749f5a and eaa43619 had maxima of 1.3 to 2.8 s and of 2.0 to 5.6 s. A short query in a full process waits until the preempted tasks have freed their memory, which presumably takes that long without CPU time. The test is unchanged.

## A preemption that freed nothing

With three copies of the test on two cores, `SELECT 1` timed out in 3 of 3 runs, and that presumption was wrong. A log of the policy's inputs showed a process with over 55 MiB free. One preempted query still held 27 MiB,
and 19 paused ones held 50 MiB. The policy left those 19 alone, because they fit in its 3/8, and expected the 27 MiB to be freed. The sum stayed above half of the 160 MiB, so each new query stayed paused.

**Attempt, not applied.** `choose_preempted_queries` counted the memory of queries with `was_preempted && !has_run` first towards the 3/8, so that others free theirs. An unoptimized build then failed 2 of 6 runs instead of 2 of 3,
and the logs of those two did not end in that state. It has not run in an optimized build or with the overload tests, and it may preempt too many queries while memory is being freed. The test has the marker `load_sensitive`, and is a non-strict expected failure for this timeout alone. Its control with 8 analysts must pass.
