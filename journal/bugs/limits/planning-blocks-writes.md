# Sixteen timed-out statements blocked the writes of a node

## Symptom

Found by an independent, model-run test of access control and overload. After 16 invalid statements with `position(` nested 40
deep, each ended by `statement_timeout`, no other statement was planned until a restart.

## Cause

`sqlparser` backtracks exponentially there. Planning could not be cancelled, and held one of 16 permits that all statements need.

## Fix

The parser has a budget of 1,000,000 steps plus 100 for each token. It, the binder and each optimizer rule check a cancellation
token of their thread, and the free memory. A statement gives up its permit after 50 ms, so that no other waits for it.

## Cost

Up to 256 slow statements are planned at once, and a further one fails with `53000`. The dialect must delegate each method that
`PostgreSqlDialect` overrides, which needs a check at each upgrade of `sqlparser`.

## Tests

`test_timed_out_statements_do_not_block_writes`.
