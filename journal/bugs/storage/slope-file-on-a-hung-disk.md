# Open: a repeated join waits for a hung disk

**Found by:** an independent test of the latest fixes (by a model). Release 0.3.0 has it too, and no fix has been tried.

The second run of a sum over a price waits until its timeout at a node whose disk hangs, although two healthy nodes have the data. By the code, `View::open_slope_file` creates its file on a query thread.

**Test.** `storage/test_partial_aggregates_on_a_hung_disk.py`.
