# The column segment format

## Problem

The main query reads five columns of every sale and joins on `item_id`. A model of its plans showed
that the cheapest one ships each segment's dictionary of that key to the owners of `items`, already
sorted by key hash. The format must make that a copy, scan at about 2 ns per row, and hold a narrow
sale with its key index in 20 bytes. Every row is encoded about twice on each of three replicas, so
encoding should take under 100 ns. The same format holds batches of ten rows.

All figures are measured on one core of a virtual AMD EPYC with AVX-512, which compilers were using
at the same time (load average 2 to 40). Repeats differ by up to 40%; sizes are exact.

## Result

`cargo run --release -p rumordb-segment --example measure_segment [wide]`: 2.5 million sales of one
of 12 partitions at scale 0.1, with the file in the operating system's cache. Times are ranges of
medians over the last runs.

| column | encoding | bytes per row | encoding, ns per row |
| --- | --- | --: | --: |
| `sale_id` and the key index | offsets; sorted hashes with rows | 8.00 | 21-26 |
| `store_id` | dictionary | 1.38 | 5 |
| `item_id` | dictionary of 724,801 entries, 28.1 bits each | 3.54 | 24-33 |
| `customer_id` | dictionary | 3.55 | 20-29 |
| `sold_at` | offsets, step 1,000,000 | 1.76 | 4-5 |
| `quantity`, `discount` | offsets | 0.50, 0.75 | 3, 4-5 |
| narrow row | | **19.50** | **87-115** |
| wide row | `receipt` in zstd pages | 76.2 | 710 |

| operation | time |
| --- | --- |
| read, verify and unpack the main query's columns | 1.0-1.2 ns per row (1.7 in the slowest run) |
| the same as Arrow arrays | 5-9 ns per row |
| slice `item_id` for 12 or 300 owners; decode the slices | 0.5 or 1.5; 0.8 ns per entry |
| find and read one row, narrow or wide | 25 or 63 µs |
| encode ten rows | 10-15 µs, 966 bytes |
| merge ten segments, narrow or wide | 120-170 or 200 ns per row |

The scan moves 7.4 bytes per row from the kernel and checksums them, and unpacking costs 0.1 ns per
value, so little is left to gain there. Encoding is dominated by the three sorts and, when the
allocator has returned its memory, by the kernel clearing pages (2% to 16% of the profile).

## Bit packing

| 4,096 values of 20 bits, best of 15 | pack, ns per value | unpack |
| --- | --: | --: |
| `fastlanes` 0.7 | 0.08 | 0.09 |
| 16 interleaved lanes with a variable width (chosen) | 0.13 | 0.10 |

I expected the own kernel to be faster because it selects AVX-512 at run time; it is not. It stays
because `fastlanes` needs aligned input and whole blocks of 1,024 values, and `unsafe` for a width
known only at run time. Segments arrive at any offset of a network frame, and a ten-row column would
need a second codec. The own kernel pads by under 64 bytes and returns the maximum, which bounds
dictionary codes at no cost.

Two traps, both found in the profile. `Iterator::fold` inside a `multiversion` function was compiled
as a separate function without the target features, so the kernels use `for` loops. And a packing
loop that carried its 16 words between iterations was partly scalar.

## Hash lists

Blocks of 512 hashes hold packed differences of the upper halves and packed lower halves.
Elias-Fano would save about 1.3 bits of 28 (computed, not built), which is worth about as much CPU
time on the network as its slower decoding costs. Self-contained blocks concatenate, so a slice is a
copy of whole blocks plus two re-encoded edges: 28.6 bits per key for 300 owners. The model's 24 bits
were for lists four times as long.

The key index stores full hashes in the same blocks. Storing only the upper 32 bits looked like a
saving, but all keys of a partition share their leading bits: with 300 partitions, one probe in six
would be a false match (computed). For the same reason the differences are small, and the full hash
makes a probe of an integer key exact.

## Building dictionaries

There is no hash table of all values. A direct-mapped table of 32,768 slots absorbs the frequent
ones, each miss becomes a candidate, and the sort that the dictionary needs anyway removes duplicates.

| sorting 2.5 million hashes with their indices, best of 15 | ns each |
| --- | --: |
| `sort_unstable_by_key` | 24.6 |
| `radsort` (least significant digit first) | 15.4 |
| most significant digit over the occupied range, then insertion (chosen) | 8.6 |
| the same, loading four inputs before storing any | 9.3-9.6 |

The last line was a wrong guess that loads were waiting for earlier store addresses.

The first version buffered a whole column as 64-bit integers. Packing each vector on arrival and
removing the `fold` calls took `sold_at` from 6.1 to 4.4 ns, `quantity` from 5.0 to 3.0-3.5 and
`discount` from 7.4 to 4.2-5.0; the two changes were not timed apart.

## Long text

| 597-byte receipts, best of 15 | bytes | compress, ns | decompress, ns |
| --- | --: | --: | --: |
| FSST (`fsst-rs` 0.7) | 190.4 | 1,175 | 348 |
| LZ4, 64 KiB pages | 126.9 | 313 | 130 |
| zstd level -1, 64 KiB | 90.3 | 587 | 231 |
| zstd level 1, 16 KiB | 58.6 | 827 | 400 |
| **zstd level 1, 64 KiB** | 56.3 | 647 | 215 |
| zstd level 1, 256 KiB | 57.5 | 470 | 191 |
| zstd level 3, 64 KiB | 62.8 | 640 | 245 |

FSST's symbols have at most 8 bytes, and the receipts repeat 50-byte runs. (Its times include one
allocation per value.) Pages of 64 KiB cost a point read about 25 to 40 µs; 256 KiB would cost four
times that. Pages do not align with vectors, so a merge copies them as stored: a wide row merges in
200 ns and encodes in 710.

## Statistics

The distinct count is a sketch of the 1,024 lowest hashes and not HyperLogLog: it is exact for small
domains, where a group count matters most, and merges as a sorted union. A column under 16,384 rows
stores none and computes them on demand, since 4 KiB per column would double a 1,000-row segment.
