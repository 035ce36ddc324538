# A result of millions of rows failed when another node restarted

## Symptom

Found by an independent, model-run test of rolling restarts. A cursor that had sent 2.5 million rows at a node of 512 MiB failed with
`58R01`. So did one with a floating-point sum or a volatile function.

## Cause

The hashes of the sent rows, by which another attempt omits them, were dropped at an eighth of the query memory.

## Fix

They spill to a temporary file. The next attempt then runs to its end, and its rows are matched with them in passes that fit into memory.

Another attempt cannot reproduce a random value, the last digit of a floating-point sum, the order in `string_agg`, or the ties of a `LIMIT` or a window.
Matching without those columns would take different rows for the same. So the coordinator stores such a result on its disk before it sends the first row.
A loss before that only repeats the attempt, and a later one does not matter.

Still open: it stops storing at 1 GiB, or at half of the disk space that queries may use, and streams the rest as before. Without that bound,
a cursor that fetches ten rows of a large table with `random()` would fill the disk first.

## Cost

A long result writes 16 bytes for each row to the disk of its node. After a loss, that disk holds the whole result.
The first row of a nondeterministic result over 16 MiB waits until up to 1 GiB is stored.

## Tests

`test_cursor_continues_after_node_loss_beyond_the_memory_of_its_sent_rows`.
`test_nondeterministic_groups_continue_after_node_loss`, whose case `over_1_gib` is expected to fail.
