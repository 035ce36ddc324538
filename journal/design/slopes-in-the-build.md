# Slopes in the build, and corrections without a lock

## The problem

Twelve nodes with 3e8 sales completed fewer than the offered 50 main queries a second, with a median of 5 to 14 s. Thirty machines with 1.7e8 sales each collapsed at 1.5 a second.
[The first design](partial-aggregates.md) had no profile of either state.

## The roofline

At 50 queries a second, a partition of 2.5e7 sales sees 2 price changes and 100 new rows between two queries. Each change touches about 60 groups in each of 10 segments. That is
1,200 multiplications, and then a merge of 600 groups: under 20 µs. The build must read each row once, at about 4 ns, or 0.1 s for the partition.

## The profile

A slice of three nodes with the same rows for each node answered in a median of 16 ms once it was warm. In that state the partial aggregates took only 3% of the nodes' CPU time, the
blocks and the scan of the newest segments 7%, the owners' reads of changed rows 3%, and planning 5.5%. The stacks were truncated, so these are lower bounds. Most of the rest was writes.
So the steady state was not the problem, and these suspects were wrong:

- **Merging one partial aggregate for each segment.** It is under 1% of the CPU time. Segments cover different weeks, so a rolled-up total would have nearly as many groups.
- **Compaction.** A new segment of live rows is built in a few milliseconds.

Twelve nodes with a backlog, on a starved machine, spent 15% of their CPU time in corrections by rows. The causes of a backlog were these:

1. The first change of each price read its rows, at 300 ns each, and needed the index of `item_id`. The 2,000 changing items have a third of the sales, so that is 100 ns for each stored row on each replica, 25 times the build.
   At 1.7e8 rows the indexes do not fit into the page cache, so each change also searched all codes.
2. Every correction held the lock of the view, also during its calls to the owners.
3. A task waited at most 8 s for a build, and then scanned, with lookups of its own. At 1.7e8 rows the build takes longer, so every query did. A cancelled task abandoned its build.
4. A standby replica built a whole partition in one run, beside the queries.
5. A view could fill only a third of the *current* capacity, so under memory pressure new segments got no partial aggregates.

## The design

| choice | rejected alternative | reason |
| --- | --- | --- |
| The build computes the slopes of all keys with one in 131,072 rows of the segment. | Learn a key's slopes from its first change. | A sequential pass is far cheaper for each row than random reads, and needs no index. Any other key has few rows by definition. |
| A slope is the argument at the unscaled price 1, minus that at 0. | Differentiate the expression. | The same compiler and kernels evaluate it, and NULL needs no case: the counts decide whether a sum is NULL. |
| Changed rows add signed slopes. | Discard the slopes of their keys. | One returned sale of the most popular item would make its next change read 150,000 rows. |
| A shift updates the built groups by position. | Merge signed groups by hash. | It allocates nothing for each key. |
| Cheap corrections take no lock. | Keep one task at a time. | Repeating a correction by slopes costs less than waiting for another task's round trip. |
| A build runs to its end, and tasks wait for it without polling. | Wake every 500 ms. | A waiting task that wakes stays the oldest active query, so admission control can keep the builder paused. |
| A standby builds a sixteenth of its rows in each run. | Build all at once. | Its lookups then take little memory, and hold the lock of the dimension cache only briefly. |

The known rows of a label are now sharded, because each task copied all of them.

## What failed

Partial aggregates for segments from 1,024 rows on, instead of 16,384, gained nothing measurable: the query threads of the slice used 1.54 cores with them and 1.46 without. They were removed.
