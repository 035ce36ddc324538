# Blocks that no query scanned read their dictionaries for each changed price

Class stall. It was found by the benchmark on 30 machines, each of which read 16 MiB/s from its disk while partial aggregates served all queries.

The refresh applied each changed key to every block in memory. A large block keeps only fingerprints, so it read a page of its segment's dictionary for each key that it has, and for one other in sixteen.
Such a block now moves to the spill file, where a change only enters a log. [The design entry](../../design/changes-ahead-of-queries.md#the-16-mibs-of-a-warm-machine) has the measurement.
The test is `blocks_that_no_query_scans_move_to_the_file_while_keys_change`.
