# Fuzzing the decoders

## Problem

The decoders had property tests on random bytes and on flipped bits. Nearly all such inputs end at a checksum, a MAC or the
first length field, so the code behind those had seen only valid input.

## Options

| option | why not, or why |
| --- | --- |
| `cargo fuzz` | Not tried. It needs a nightly compiler and public entry points, and no share of it runs in `cargo test` |
| A build flag that disables the checksums | It would put a switch for corruption into production code |
| A seeded mutator, called from unit tests that apply the checksum afterwards | Chosen. It has about 250 lines, and a counting allocator bounds the memory of each case |

Samples of postcard types are generated: strings of small bytes are often valid, and a binary search trims each to its end. A new
message variant therefore needs no change of the test, which asserts that the variants with a sample have no gap. Storage and
segments use real encodings, and read whatever they accept with each of their readers.

Coverage guidance needs only LLVM's edge counters, which a stable compiler can insert. `run_guided.sh` instruments the workspace's
crates alone, so no dependency is rebuilt. With a uniform choice from the corpus, 0.4% of the storage log's cases were accepted,
because most inputs that reach new code are errors. Starting half of the cases from a valid sample raised that to 3.9%.

## Findings

| decoder | symptom | found by |
| --- | --- | --- |
| manifest | Panics on a primary key outside the columns, and on a segment whose key differs from its table's | 3,000 unguided cases |
| commit index | A request for 9e18 bytes, from a page's byte range; a panic on a row between two pages | 3,000 unguided cases |
| manifest, storage log | Overflows on row flags beyond a segment's end, and on the size of a commit index | guided, from case 82,277 and 19,413 |
| commit index | An overflow of an ordinal | guided, case 31,851 |
| commit log, mirror message | 768 MiB for a few bytes of LZ4 | guided, from case 141,446 |

All are fixed. Reading the code added one check: the length of a compressed page must equal that in its zstd frame. An
allocation of 200 MB in a segment was the test's own: it looked up a repeated hash once for each of its rows.

## Runs

| run | cases | failures |
| --- | --- | --- |
| 14 decoders below DataFusion, seed 1 | 14 million | 6 decoders, as above |
| the same, seed 2 | 2.8 million | LZ4, and the test's own |
| all 33 decoders of 21 tests, seed 3, commit ec2dde7 | 33 million, of which 26% were accepted | none |

The command of the last is `FUZZ_SEED=3 FUZZ_CASE_COUNT=1000000 tools/fuzz/run_guided.sh` with `-p` for `rumordb-segment`,
`-storage`, `-network`, `-replication`, `-execution`, `-fusion` and `-postgres`; its tests ran as parallel processes.
`cargo test` runs 3,000 unguided cases of each decoder.

## Limits

Mutation does not find inputs that are built to expand. Those have fixed bounds instead: 32,768 times the input for zstd in
storage, 2 GiB for a list of deltas, and 2^28 entries for a list of version vectors. Only an authenticated peer can send them.
