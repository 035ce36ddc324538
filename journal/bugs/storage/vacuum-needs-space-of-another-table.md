# VACUUM fills a small disk while another table has expired rows

This bug is open.

**Found by** an independent test of storage maintenance (by a model).

**Symptom.** A disk of 256 MiB, with a reserve of 32 MiB, has 48 MiB free. A table of 64 MiB has one deleted row, and 43 MiB of a second table have just expired.
During `VACUUM`, inserts into a third table fail with `53100`. Sometimes `VACUUM` fails too, with `ENOSPC` in both recorded messages. It succeeded when it was repeated, and no row was seen lost.

| Build and test | Runs with refused inserts | Runs in which `VACUUM` failed |
| --- | --- | --- |
| After 5e759498, the finder's test | 16 of 16 | 3 of 16 |
| After 5e759498, the test below, unoptimized | 4 of 4 | 1 of 4 |
| 465115b8, the finder's test | 7 of 10 | 0 of 10 |

These are too few runs to prove a regression. With the deletion only in the second table, 5 of 5 runs passed.

**Cause, by the code.**

1. Since [5e759498](vacuum-on-a-saturated-core.md), `run_next_rewrite` runs an erasure first on every disk. A rewrite omits only the expired rows of its own segment, so the other table's are removed only after the erasure has failed.
2. `rewrite_segment` does not check the free space before it writes. `run_background_merge` checks it afterwards, and against half of the reserve, while commits are refused below the whole reserve.
3. A failed step is retried, but `release_awaited_erasures` reports its error to a `VACUUM` that polls in between. That this causes the intermittent failures is not established.

**Options.** None was built, and the figures are computed.

- Removing the expired rows first, and releasing their files with a checkpoint, should avoid `ENOSPC`. But a whole copy then leaves 48 + 43 - 64 = 27 MiB, which is below the reserve, so inserts are still refused until the next checkpoint.
  If that search cannot be suspended, `VACUUM` can again wait for the histories of an unrelated table, which 5e759498 has fixed.
- Refusing a rewrite that would enter the reserve protects the inserts, but then this `VACUUM` always fails, and the deleted value stays on disk.
- A complete fix also needs a rewrite with less temporary space than one segment, for example through smaller segments on a small disk.

**Test.** `test_vacuum_leaves_space_for_inserts_beside_expired_rows` in `storage/test_full_disk.py` is an expected failure. It is not strict, because the result depends on timing.
