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
