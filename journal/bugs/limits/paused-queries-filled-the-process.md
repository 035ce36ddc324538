# Under 200 long queries, short ones waited behind them

An independent test of limits (by a model) ran 200 aggregations at once on nodes of 256 MiB. `SELECT 1` timed out after 10 s, and
`system.queries` took up to 36 s, although only a fifth of the query memory was reserved.

**Cause.** The paused queries held memory that they had not reserved. The process was therefore nearly full, which pauses all queries
but the oldest. Preemption compared only reservations, and freed nothing.

**Fix.** While a short query is paused in a full process, each paused query that is no longer short is preempted, once for each time
that it has run. Exempting short queries from the pause was rejected, because each new long query would then grow the process.

**Cost.** The preempted tasks repeat their work.

**Tests.** `test_short_query_does_not_wait_for_long_ones` and `full_process_preempts_paused_queries_without_reservations_once`.
