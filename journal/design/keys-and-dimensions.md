# Any key type and any dimension in the fused scan

## Problem

The main query was 7 times faster than DuckDB, and slower than DuckDB with a text, UUID or composite key, a snowflake or a price history.
Stored dictionaries and the owners' cached index needed one integer key, and a dimension had to be one table, joined on its primary key,
with at most half as many rows as the selected sales. So one week of sales shuffled all items.

## Results

CPU seconds of repeated executions from `system.last_query`, at scale 0.01 on three nodes. The machine was busy, and equal runs differed
by up to a third. Each row has its own mechanism, except where it says otherwise. Every answer equalled DuckDB's.

| query | release 0.1.0 | now | first execution now | DuckDB |
| --- | --: | --: | --: | --: |
| integer key, without the cache of dimension columns | 0.28 | 0.25 to 0.33 | 0.5 to 1.9 | 5.8 |
| text key | 13.4 | 0.38 | 3.4 | 12.0 |
| UUID key | 8.0 | 0.33 | 3.4 | 6.4 |
| composite key | 4.6 | 0.33 | 5.3 | 5.7 |
| snowflake | 5.6 | 0.51 | 1.1 | 7.0 |
| price history: passes | 13.2 | 2.8 to 3.5 | 3.7 | 12.4 |
| the same with pruning by segment, and fewer gathers in each pass | | 1.6 to 2.2 | 2.6 | |
| `max(price)` of each item's history | 5.3 | 0.63 | 0.66 | 5.7 |
| `max(price)` of each category | 4.7 | 0.42 | 0.43 | 5.4 |
| one week; one day; one store | 0.22; 0.20; 0.29 | 0.07; 0.06; 0.17 | | 0.20; 0.10; 0.35 |

The figures of the price history omit the scans that its owners request from each other: no task is charged for those. It remains the
slowest schema. On 12 nodes it took 2.7 to 3.8 CPU seconds against DuckDB's 6.3, and shipped 128 MB: each task fetches every version of its items.

## Keys

| option | outcome |
| --- | --- |
| Send and compare the bytes | The release did that, with interning of every row. Even with cached dictionaries it needs 20 bytes and a comparison for each entry. |
| Cache the owner's positions at the requester | Not built. Positions differ between replicas and change with each compaction. |
| Fingerprints of 128 bits | Chosen. Everything after the dictionary works on arrays of words, as for integers. |

Only 56 bits of a fingerprint travel, and a checksum proves the check words of the matches. The 32-bit prefixes of integers would need their
lists of alternatives a second time. A composite key has no stored codes, so the page cache keeps 4 bytes for each row. Storing them would
have needed a new segment format and a guess of the join columns at load time.

One fault: a wave could have a union of its stored dictionaries and another of its derived ones, and the lookup assumed one. Live inserts
produce that mix, and the main query then panicked. No test with a single bulk load showed it.

### Constructed collisions

The first fingerprints were two XXH3 hashes. Their probability of 1e-21 held only for keys that nobody chose: XXH3 ignores the second word
of a 32-byte key whose first word equals its public secret. The check word now has 128 bits, and the checksums of replies are BLAKE3.

| option | outcome |
| --- | --- |
| 64 bits of BLAKE3 | Among keys with one XXH3 hash, a collision takes 2^32 trials (computed). Rejected. |
| A keyed hash | It needs one secret on all nodes, and caches that follow its rotation. Not built. |
| The key's own bytes if they fit 128 bits, else 127 bits of BLAKE3 | Chosen. Exact for UUIDs, pairs of integers and short texts; otherwise a collision takes about 2^63 trials (computed). A cached key has 24 bytes instead of 16. Its cost in time was not measured alone. |

## Dimensions

Making a dimension the output of an earlier stage would cover every subquery, but ties each lookup to the scheduler's attempts (I7). Instead,
owners compute their part from the query's cut alone, so the existing failover applies. The price is that each region repeats that work, so
such a dimension may have an eighth of the fact rows at most.

- **Joins** are split into consecutive lookups. Resolving the second table at the owners of the first would ship less, but the cache of
  dimension columns could not serve it.
- **Validity ranges.** A search for *the* valid price is wrong where ranges overlap, and needs a pattern for the condition. Passes over the
  first, second, ... match of each row are exact for any condition. They spent a quarter of their time in gathers from the wave's table of
  all versions, so each segment now gets a table of the versions that its time range can use.
- **Aggregates and windows** run at the owners with DataFusion's operators. Replicas store rows in different orders, so the input is sorted
  unless every function is commutative. Otherwise two regions could break a tie of `row_number` differently within one query.
- **Small subqueries** run during planning. A wrong guess: the limit of fetched dimensions seemed right for them too. But `row_number() = 1`
  was estimated as one row, and 4e5 rows were computed and discarded. The limit is now 60,000 estimated rows, or four times as many real ones.

## Selective scans

Reading only the requested rows at the owners was computed, not built. On 300 nodes, one day of sales sends each partition 100 requests of
about 90 keys, which touch nearly all of its 33 vectors each: about 20 ms, against 1 ms for one pass over the column. So a cold query still
reads the needed columns of the dimension once in each region, and the cache of dimension columns removes that from later ones.
