//! An index from distinct 64-bit hashes to positions, for probes that arrive in hash order.
//!
//! A counting sort puts the hashes into small buckets, by their upper bits. Ascending probes
//! therefore stream through the index, and their cost is its size. A probe compares a fixed number
//! of 32-bit tags from the start of its bucket, without a branch that depends on the data. For keys
//! of up to about 48 bits, the bucket and the tag determine the hash, which is then never read.

use std::ops::Range;

use rumordb_types::HashRange;

use crate::loops::{find_extremes, gather_values, map_values, zip_values};

/// The result of a probe for an absent hash.
pub const NO_POSITION: u32 = u32::MAX;

const PROBE_WIDTH: usize = 16;
/// The mean size of a bucket is between this and twice this.
const MIN_BUCKET_SIZE: usize = 3;
const MIN_ALTERNATIVE_LIMIT: usize = 4096;

/// A set of hashes, each with a position in `0..hash_count`.
#[derive(Debug)]
pub struct HashIndex {
    layout: BucketLayout,
    /// The first position of each bucket, of one further empty bucket, and then the hash count.
    bucket_starts: Vec<u32>,
    /// The tag at each position, and then `PROBE_WIDTH` padding values.
    tags: Vec<u32>,
    hashes: Vec<u64>,
}

/// The hashes of a [`HashIndex`] whose upper halves are some *prefixes*.
#[derive(Debug, PartialEq, Eq)]
pub struct PrefixMatches {
    /// The position of a hash with each prefix or [`NO_POSITION`], and then that of each alternative.
    pub positions: Vec<u32>,
    /// The lower half of the hash with each prefix, or 0 unless there is exactly one.
    pub lower_halves: Vec<u32>,
    /// The index of the prefix, and the lower half, of each hash that shares its prefix.
    pub alternatives: Vec<(u32, u32)>,
}

/// Calls a method whose last parameter is the processor's fastest form of [`compare_tags`].
macro_rules! call_with_comparison {
    ($index:ident.$method:ident($probes:ident: $probe:ty) -> $result:ty) => {{
        #[cfg(target_arch = "x86_64")]
        if crate::selection::x86::avx2::is_supported() {
            #[target_feature(enable = "avx2,bmi2,popcnt")]
            fn probe_with_avx2(index: &HashIndex, probes: &[$probe]) -> $result {
                index.$method(probes, |tags, mask, probe| compare_tags_with_avx2(tags, mask, probe))
            }
            // SAFETY: the processor has the features that the function is compiled for.
            return unsafe { probe_with_avx2($index, $probes) };
        }
        $index.$method($probes, compare_tags)
    }};
}

#[derive(Clone, Copy, Debug)]
struct BucketLayout {
    /// From 32 to 63, so that hashes with equal upper halves share a bucket.
    shift: u32,
    first_bucket: u64,
    bucket_count: u64,
    /// The lowest of the lower halves of the hashes, and the highest offset from it.
    min_lower_half: u32,
    max_offset: u32,
}

impl BucketLayout {
    fn for_hashes(hashes: &[u64]) -> Self {
        let (lowest_hash, highest_hash) = find_extremes(hashes).unwrap_or_default();
        let (min_lower_half, max_lower_half) =
            find_extremes(&map_values(hashes, |hash| hash as u32)).unwrap_or_default();
        let bucket_span =
            (highest_hash - lowest_hash) / (hashes.len() / MIN_BUCKET_SIZE).max(2) as u64;
        let shift = (u64::BITS - bucket_span.leading_zeros()).max(32);
        Self {
            shift,
            first_bucket: lowest_hash >> shift,
            bucket_count: (highest_hash >> shift) - (lowest_hash >> shift) + 1,
            min_lower_half,
            max_offset: max_lower_half - min_lower_half,
        }
    }

    /// Returns `bucket_count` for a hash outside the ranges of the index.
    #[inline(always)]
    fn find_bucket(self, hash: u64) -> u32 {
        let bucket = (hash >> self.shift).wrapping_sub(self.first_bucket).min(self.bucket_count);
        let is_in_range = (hash as u32).wrapping_sub(self.min_lower_half) <= self.max_offset;
        (if is_in_range { bucket } else { self.bucket_count }) as u32
    }

    /// Combines the bits of the upper half that vary within a bucket with the lower half's offset.
    #[inline(always)]
    fn compute_tag(self, hash: u64) -> u32 {
        (hash >> 32 << self.count_offset_bits()) as u32
            | (hash as u32).wrapping_sub(self.min_lower_half) & self.get_offset_mask()
    }

    #[inline(always)]
    fn get_offset_mask(self) -> u32 {
        u32::MAX >> (self.shift - 32)
    }

    #[inline(always)]
    fn count_offset_bits(self) -> u32 {
        u64::BITS - self.shift
    }
}

impl HashIndex {
    /// Indexes `hashes`, which must be distinct. Also returns, for each position, the index of its
    /// hash in `hashes`.
    pub fn build_index(hashes: &[u64]) -> (Self, Vec<u32>) {
        let layout = BucketLayout::for_hashes(hashes);
        let buckets = map_values(hashes, move |hash| layout.find_bucket(hash));
        let mut bucket_starts = vec![0_u32; layout.bucket_count as usize + 2];
        buckets.iter().for_each(|&bucket| bucket_starts[bucket as usize] += 1);
        let mut end = 0;
        for start in &mut bucket_starts {
            end += *start;
            *start = end;
        }
        let mut source_indices = vec![0; hashes.len()];
        for (index, &bucket) in buckets.iter().enumerate() {
            bucket_starts[bucket as usize] -= 1;
            source_indices[bucket_starts[bucket as usize] as usize] = index as u32;
        }
        let hashes = gather_values(hashes, &source_indices, |hash| hash);
        (Self::from_buckets(layout, bucket_starts, hashes), source_indices)
    }

    /// Indexes the strictly ascending `hashes`. The position of each is its index.
    pub fn from_sorted_hashes(hashes: Vec<u64>) -> Self {
        let layout = BucketLayout::for_hashes(&hashes);
        let mut bucket_starts = vec![0_u32; layout.bucket_count as usize + 2];
        for (&hash, end) in hashes.iter().zip(1..) {
            bucket_starts[layout.find_bucket(hash) as usize + 1] = end;
        }
        let mut previous_start = 0;
        for start in &mut bucket_starts {
            previous_start = previous_start.max(*start);
            *start = previous_start;
        }
        Self::from_buckets(layout, bucket_starts, hashes)
    }

    fn from_buckets(layout: BucketLayout, bucket_starts: Vec<u32>, hashes: Vec<u64>) -> Self {
        let mut tags = Vec::with_capacity(hashes.len() + PROBE_WIDTH);
        tags.extend(hashes.iter().map(|&hash| layout.compute_tag(hash)));
        tags.extend([0; PROBE_WIDTH]);
        Self { layout, bucket_starts, tags, hashes }
    }

    /// Returns the hash at each position.
    pub fn get_hashes(&self) -> &[u64] {
        &self.hashes
    }

    /// Returns the position of each of `probes`, or [`NO_POSITION`].
    pub fn find_positions(&self, probes: &[u64]) -> Vec<u32> {
        call_with_comparison!(self.probe_hashes(probes: u64) -> Vec<u32>)
    }

    /// Returns the hashes that have each of `prefixes` as their upper half, unless they are
    /// many more than the prefixes.
    pub fn find_prefixes(&self, prefixes: &[u32]) -> Option<PrefixMatches> {
        call_with_comparison!(self.probe_prefixes(prefixes: u32) -> Option<PrefixMatches>)
    }

    /// Returns the size of the buffers.
    pub fn get_byte_count(&self) -> usize {
        4 * (self.bucket_starts.len() + self.tags.len()) + 8 * self.hashes.len()
    }

    #[inline(always)]
    pub(crate) fn probe_prefixes(
        &self,
        prefixes: &[u32],
        compare_tags: impl Fn(&[u32; PROBE_WIDTH], u32, u32) -> u32,
    ) -> Option<PrefixMatches> {
        let (layout, bucket_starts, tags) =
            (self.layout, self.bucket_starts.as_slice(), self.tags.as_slice());
        let (offset_mask, build_hash) = (layout.get_offset_mask(), move |prefix| {
            u64::from(prefix) << 32 | u64::from(layout.min_lower_half)
        });
        let mut positions =
            map_values(prefixes, move |prefix| layout.find_bucket(build_hash(prefix)));
        let mut lower_halves =
            map_values(prefixes, move |prefix| layout.compute_tag(build_hash(prefix)));
        let mut undecided = Vec::new();
        for (index, (position, half)) in positions.iter_mut().zip(&mut lower_halves).enumerate() {
            let (start, end) =
                (bucket_starts[*position as usize], bucket_starts[*position as usize + 1]);
            let first_tags = tags[start as usize..].first_chunk().expect("the tags are padded");
            let matches =
                compare_tags(first_tags, !offset_mask, *half) & !u32::MAX.wrapping_shl(end - start);
            if end - start > PROBE_WIDTH as u32 || matches & matches.wrapping_sub(1) != 0 {
                undecided.push((index, start..end));
            }
            let lane = matches.trailing_zeros() % PROBE_WIDTH as u32;
            let own_half =
                layout.min_lower_half.wrapping_add(first_tags[lane as usize] & offset_mask);
            *position = std::hint::select_unpredictable(matches == 0, NO_POSITION, start + lane);
            *half = std::hint::select_unpredictable(matches == 0, 0, own_half);
        }
        let read_half =
            |position: u32| self.hashes.get(position as usize).map_or(0, |&hash| hash as u32);
        if layout.max_offset > offset_mask {
            lower_halves = map_values(&positions, read_half);
        }
        let mut alternatives = Vec::new();
        for (index, bucket) in undecided {
            let found = bucket.filter(|&position| {
                (self.hashes[position as usize] >> 32) as u32 == prefixes[index]
            });
            positions[index] = found.clone().next().unwrap_or(NO_POSITION);
            lower_halves[index] = read_half(positions[index]);
            if found.clone().count() > 1 {
                lower_halves[index] = 0;
                alternatives
                    .extend(found.clone().map(|position| (index as u32, read_half(position))));
                positions.extend(found);
            }
            if alternatives.len() > prefixes.len().max(MIN_ALTERNATIVE_LIMIT) {
                return None;
            }
        }
        Some(PrefixMatches { positions, lower_halves, alternatives })
    }

    #[inline(always)]
    pub(crate) fn probe_hashes(
        &self,
        probes: &[u64],
        compare_tags: impl Fn(&[u32; PROBE_WIDTH], u32, u32) -> u32,
    ) -> Vec<u32> {
        let (layout, bucket_starts, tags) =
            (self.layout, self.bucket_starts.as_slice(), self.tags.as_slice());
        let are_tags_exact = layout.max_offset <= layout.get_offset_mask();
        let mut positions = map_values(probes, move |probe| layout.find_bucket(probe));
        for (position, &probe) in positions.iter_mut().zip(probes) {
            let (start, end) =
                (bucket_starts[*position as usize], bucket_starts[*position as usize + 1]);
            let first_tags = tags[start as usize..].first_chunk().expect("the tags are padded");
            let candidate = start
                + (compare_tags(first_tags, u32::MAX, layout.compute_tag(probe)) | 1 << 31)
                    .trailing_zeros();
            let is_undecided = end - start > PROBE_WIDTH as u32
                || !are_tags_exact && candidate < end && self.hashes[candidate as usize] != probe;
            *position = match is_undecided {
                true => self.search_bucket(start..end, probe),
                false => std::hint::select_unpredictable(candidate < end, candidate, NO_POSITION),
            };
        }
        positions
    }

    #[cold]
    fn search_bucket(&self, mut positions: Range<u32>, probe: u64) -> u32 {
        positions.find(|&position| self.hashes[position as usize] == probe).unwrap_or(NO_POSITION)
    }
}

/// Returns one bit for each of `tags`, which is set if its bits of `mask` equal `probe`.
pub(crate) fn compare_tags(tags: &[u32; PROBE_WIDTH], mask: u32, probe: u32) -> u32 {
    tags.iter().rev().fold(0, |matches, &tag| matches << 1 | u32::from(tag & mask == probe))
}

#[cfg(target_arch = "x86_64")]
#[inline]
#[target_feature(enable = "avx2")]
fn compare_tags_with_avx2(tags: &[u32; PROBE_WIDTH], mask: u32, probe: u32) -> u32 {
    use std::arch::x86_64::*;
    let [low, high]: [__m256i; 2] = bytemuck::cast(*tags);
    let (mask, probe) = (_mm256_set1_epi32(mask as i32), _mm256_set1_epi32(probe as i32));
    let find_matches = |half| {
        let lanes = _mm256_cmpeq_epi32(_mm256_and_si256(half, mask), probe);
        _mm256_movemask_ps(_mm256_castsi256_ps(lanes)) as u32
    };
    find_matches(low) | find_matches(high) << 8
}

/// Returns the index of each of `probes` in the ascending `hashes`, or [`NO_POSITION`]. This needs
/// no index, and suits probes that are far fewer than the hashes.
///
/// Hashes are uniform, so each round of interpolation reduces an error to about its square root.
/// The rounds run for all probes together, so that their cache misses overlap.
pub fn search_sorted_hashes(hashes: &[u64], probes: &[u64]) -> Vec<u32> {
    const ROUND_COUNT: usize = 3;
    const MAX_EXPECTED_ERROR: usize = 12;
    let count = hashes.len() as u64;
    let estimate_index = move |hash: u64| (((hash >> 32) * count) >> 32) as u32;
    let mut indices = map_values(probes, estimate_index);
    for _ in 0..ROUND_COUNT {
        let estimates = gather_values(hashes, &indices, estimate_index);
        for ((index, estimate), &probe) in indices.iter_mut().zip(estimates).zip(probes) {
            *index = (*index + estimate_index(probe)).saturating_sub(estimate).min(count as u32);
        }
    }
    zip_values(&indices, probes, |index, probe| {
        let start = (index as usize).saturating_sub(MAX_EXPECTED_ERROR);
        let nearby = &hashes[start..hashes.len().min(index as usize + MAX_EXPECTED_ERROR)];
        let is_nearby = matches!(nearby, [first, .., last] if (first..=last).contains(&&probe));
        let (start, candidates) = if is_nearby { (start, nearby) } else { (0, hashes) };
        candidates.binary_search(&probe).map_or(NO_POSITION, |index| (start + index) as u32)
    })
}

/// Returns the indices of those of the ascending `hashes` that are in `range`.
pub fn find_slice(hashes: &[u64], range: &HashRange) -> Range<usize> {
    hashes.partition_point(|hash| hash < range.start())
        ..hashes.partition_point(|hash| hash <= range.end())
}
