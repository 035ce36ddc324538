//! A seeded mutation fuzzer for the tests of the decoders: no input may cause a panic or an
//! allocation that is out of proportion to its size.
//!
//! A test mutates the bytes *under* the checksum, MAC or compression, and applies those afterwards.
//! `FUZZ_CASE_COUNT` and `FUZZ_SEED` select a longer or another run. `run_guided.sh` also
//! instruments the workspace's crates, so that inputs which reach new code are mutated further.

mod allocator;
mod coverage;
mod mutation;

use std::panic::{AssertUnwindSafe, catch_unwind};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::allocator::measure_peak_allocation;
use crate::coverage::Coverage;
use crate::mutation::mutate_bytes;

/// The memory that decoding may hold at once. The samples have a few kilobytes, and serde reserves
/// up to 1 MiB for each nested sequence.
const ALLOCATION_LIMIT: usize = 32 << 20;

/// The limit for an input with Arrow IPC, whose reader reserves up to 64 MiB for a message.
pub const ARROW_ALLOCATION_LIMIT: usize = ALLOCATION_LIMIT + (64 << 20);

const DEFAULT_CASE_COUNT: u64 = 3000;
const MAX_FAILURE_COUNT: usize = 100;
const GENERATION_ATTEMPT_COUNT: usize = 4000;
const GENERATED_LENGTH: usize = 400;

/// Calls `decode` with mutations of `samples`. It returns `Some` for an input that it accepts.
pub fn fuzz_decoder<T>(samples: Vec<Vec<u8>>, decode: impl Fn(&[u8]) -> Option<T>) {
    fuzz_decoder_with_limit(samples, ALLOCATION_LIMIT, decode);
}

/// Like [`fuzz_decoder`], for a decoder that may hold `allocation_limit` bytes.
pub fn fuzz_decoder_with_limit<T>(
    samples: Vec<Vec<u8>>,
    allocation_limit: usize,
    decode: impl Fn(&[u8]) -> Option<T>,
) {
    assert!(samples.iter().all(|sample| decode(sample).is_some()), "a sample is not accepted");
    let case_count = read_variable("FUZZ_CASE_COUNT").unwrap_or(DEFAULT_CASE_COUNT);
    let mut random = StdRng::seed_from_u64(read_variable("FUZZ_SEED").unwrap_or(0));
    let (sample_count, mut corpus, mut coverage) = (samples.len(), samples, Coverage::default());
    let (mut accepted_count, mut failures) = (0, Vec::new());
    for case in 0..case_count {
        // Most inputs that reach new code are rejected, so half of the cases start from a sample.
        let parents = if random.random() { &corpus[..sample_count] } else { &corpus };
        let mut input = parents.choose(&mut random).expect("there is a sample").clone();
        mutate_bytes(&mut input, &mut random);
        let (result, peak) =
            measure_peak_allocation(|| catch_unwind(AssertUnwindSafe(|| decode(&input).is_some())));
        match result {
            Err(_) => failures.push(format!("case {case} panicked")),
            Ok(_) if peak > allocation_limit => {
                failures.push(format!("case {case} allocated {peak} bytes"));
            }
            Ok(is_accepted) => {
                accepted_count += u64::from(is_accepted);
                corpus.extend(coverage.take_new_edges().then_some(input));
            }
        }
        assert!(failures.len() < MAX_FAILURE_COUNT, "{failures:?}");
    }
    let kept_count = corpus.len() - sample_count;
    println!("{case_count} cases, {accepted_count} accepted, {kept_count} reached new code");
    assert!(failures.is_empty(), "{failures:?}");
    assert!((1..case_count).contains(&accepted_count), "expected accepted and rejected cases");
}

/// Returns valid postcard encodings that start with `prefix`. Strings of small bytes are often valid
/// lengths, options and variants, so this needs no list of the type's fields and variants.
pub fn generate_samples<T>(prefix: &[u8], decode: impl Fn(&[u8]) -> Option<T>) -> Vec<Vec<u8>> {
    let mut random = StdRng::seed_from_u64(0);
    let generate_sample = |attempt| {
        let mut bytes = [prefix, &[(attempt % 64) as u8]].concat();
        bytes.resize_with(GENERATED_LENGTH, || match random.random_range(0..20) {
            0 => random.random_range(0..24),
            choice => [0, 0, 1, 1, 1, 2][choice % 6],
        });
        decode(&bytes)?;
        let lengths = Vec::from_iter(0..bytes.len());
        bytes.truncate(lengths.partition_point(|&length| decode(&bytes[..length]).is_none()));
        Some(bytes)
    };
    (0..GENERATION_ATTEMPT_COUNT).filter_map(generate_sample).collect()
}

/// Fuzzes a decoder of postcard messages that start with `prefix`, from generated samples.
pub fn fuzz_messages<T>(prefix: &[u8], decode: impl Fn(&[u8]) -> Option<T>) {
    fuzz_decoder(generate_samples(prefix, &decode), decode);
}

fn read_variable(name: &str) -> Option<u64> {
    let value = std::env::var(name).ok()?;
    Some(value.parse().unwrap_or_else(|_| panic!("{name} must be an integer, but is {value:?}")))
}
