# Analysts that also write shared no execution

In [a run on 30 machines](../../design/speed-on-thirty-machines.md) (by a model), the analysts were the same clients as the stores. Thirty joins a second then had a median of 4.3 s, against 0.31 s with separate analysts.

**Cause.** A coordinator did not delegate a query whose cut had a write that was not yet readable in its region. A client that writes continuously always has one.

**Fix.** The delegate runs one execution at a time for such a query alone. Any further one waits until it has that turn or its cut is readable, and then shares the next execution. So a lone session does not wait for
the publication of its writes, and the executions of a region are bounded at any rate.

**Not taken.** Joining the unpublished cuts would need no wait. But it would put one session's unpublished commit into the tokens of others, whose later queries fail if that commit is lost or cut off.

**Cost.** Under load, such a query also waits for the publication of its writes. After two seconds it runs by itself, as before.
Nine local nodes, one of them slowed, had enough CPU for 30 unshared queries a second. There the median rose from 0.23 to 0.60 s, in one run each at load averages of 150 to 330, and with a less optimized new build.

**Test.** `test_sessions_that_write_share_executions_and_read_their_writes` in `sql/test_delegated_scans.py`.
