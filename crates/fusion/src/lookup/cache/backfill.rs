//! Builds, in the background, the blocks whose keys are too many for the call of a refresh.
//!
//! One step builds some large blocks, from a scan of the dimension by its owners. Small steps
//! delay no query and reuse each other's memory. Refreshes continue meanwhile.

use std::cmp::Reverse;
use std::sync::Arc;

use itertools::Itertools;
use rumordb_execution::Executor;
use rumordb_storage::CutRange;
use rumordb_types::SqlResult;

use super::assembly::{Assembly, fetch_by_scan};
use super::block::CachedColumn;
use super::bulk_changes::update_stale_blocks;
use super::history_relay::create_caller;
use super::protocol::RowRequest;
use super::refresh::Inventory;
use super::state::{CachedDimension, Contents, DimensionCache, KeyColumn, extract_changes};

/// A step builds blocks until it has this many keys, or this part of all missing ones as a divisor.
const KEYS_PER_STEP: usize = 500_000;
const STEP_SHARE_DIVISOR: usize = 8;
/// The bytes of the cache's capacity for each key of a step, whose blocks need about 6.
const CAPACITY_PER_STEP_KEY: usize = 32;
/// The size of a 64-bit value, divided by the estimate of a value.
const WIDEST_VALUE_FACTOR: usize = 2;
/// A step also builds all blocks of up to this many keys.
const MAX_SMALL_KEY_COUNT: usize = 65_536;

/// Builds some missing blocks of `dimension` with `columns`, at a recent cut.
pub(super) async fn run_backfill_step(
    dimension: &CachedDimension,
    columns: &[Arc<CachedColumn>],
    executor: &Arc<Executor>,
) -> SqlResult<()> {
    // The nodes whose steps coincide get one cut and one query from their relay, and so share the owners' scans.
    let mut caller = create_caller(Arc::clone(executor)).await?;
    let mut request =
        RowRequest { cut: caller.read_plan.cut.clone(), label: None, tables: Vec::new() };
    let choice = caller.gather_through_relay(&request, None).await?;
    (caller.query, caller.read_plan.cut) = (choice.query.unwrap_or(caller.query), choice.cut);
    let (caller, cut) = (&caller, &caller.read_plan.cut);
    if !columns.iter().all(|column| column.accepts_cut(&cut.vector)) {
        return Ok(());
    }
    let cache = caller.executor.get_node_state::<DimensionCache>();
    for only_used in [true, false] {
        // A query that needs these blocks waits for them, instead of building them anew.
        let _build_lock =
            if only_used { Some(cache.build_failure_time.lock().await) } else { None };
        let stale = dimension.take_stale_blocks(only_used);
        if !stale.is_empty() {
            update_stale_blocks(dimension, stale, caller).await;
            return Ok(());
        }
    }
    let Inventory { contents, mut missing, spilled, obsolete_blocks } =
        Inventory::take_inventory(dimension, columns, &caller.executor)?;
    let label = contents.label.clone().unwrap_or_else(|| CutRange::from_cut(&cut.vector));
    request.cut.clone_from(cut);
    request.extend_request(Some(&label), &[dimension.build_request(columns, &[])]);
    let response = caller.read_changes(request).await?;
    let Some(changes) = extract_changes(&response, dimension.schema.id, &label, columns)? else {
        return Ok(());
    };
    for source in choose_unspilled_blocks(&cache, dimension, &contents, spilled) {
        dimension.unspill_block(&source)?;
        cache.evict_blocks();
        tokio::task::yield_now().await;
    }
    sort_by_frequency(dimension, &mut missing);
    cache.retain_admitted_blocks(dimension, &mut missing, columns.len(), true);
    let Some(first_id) = missing.first().map(KeyColumn::get_block_id) else { return Ok(()) };
    let (present_columns, new_columns): (Vec<_>, Vec<_>) = columns
        .iter()
        .cloned()
        .partition(|column| contents.has_block(first_id, std::slice::from_ref(column)));
    missing.retain(|column| {
        present_columns.is_empty() || contents.has_block(column.get_block_id(), &present_columns)
    });

    let missing_key_count: usize = missing.iter().map(KeyColumn::estimate_key_count).sum();
    let max_key_count =
        (missing_key_count / STEP_SHARE_DIVISOR).min(cache.get_capacity() / CAPACITY_PER_STEP_KEY);
    let (max_key_count, mut key_count) = (max_key_count.max(KEYS_PER_STEP), 0);
    let chosen = missing.into_iter().filter(|column| {
        let is_step_full = key_count >= max_key_count;
        key_count += column.estimate_key_count();
        !is_step_full || column.estimate_key_count() <= MAX_SMALL_KEY_COUNT
    });
    let chosen = chosen.collect_vec();

    let assembly = Assembly::start_assembly(
        &chosen,
        &new_columns,
        &contents,
        caller.executor.get_memory_pool(),
    )
    .await?;
    let generation = contents.generation;
    // A refresh would have to copy the buffers that `contents` shares.
    drop(contents);
    dimension.remove_blocks(&obsolete_blocks);
    let fetch_block = |hashes| fetch_by_scan(dimension, &new_columns, hashes, caller);
    let mut blocks = assembly.build_blocks(fetch_block).await?;
    blocks.iter_mut().try_for_each(|(_, new)| new.apply_changes(&changes))?;
    // If the blocks were discarded meanwhile, a cut before the cause would have them discarded again.
    if dimension.copy_contents().generation == generation {
        dimension.insert_blocks(&blocks, &cut.vector);
        cache.evict_blocks();
    }
    Ok(())
}

/// Returns those of `spilled` whose blocks the memory admits, or must pass through to shorten the log.
pub(super) fn choose_unspilled_blocks(
    cache: &DimensionCache,
    dimension: &CachedDimension,
    contents: &Contents,
    mut spilled: Vec<KeyColumn>,
) -> Vec<KeyColumn> {
    if spilled.is_empty() {
        return spilled;
    }
    let outdated_ids = contents.spilled.list_outdated_blocks();
    let outdated =
        spilled.extract_if(.., |source| outdated_ids.contains(&source.get_block_id())).collect();
    spilled.retain(|source| !dimension.is_idle(source.get_block_id(), source.estimate_key_count()));
    sort_by_frequency(dimension, &mut spilled);
    // A block that exceeded its estimate would displace another, which would then return in turn.
    let column_count = WIDEST_VALUE_FACTOR * dimension.list_columns().len();
    cache.retain_admitted_blocks(dimension, &mut spilled, column_count, false);
    [outdated, spilled].concat()
}

fn sort_by_frequency(dimension: &CachedDimension, key_columns: &mut [KeyColumn]) {
    key_columns.sort_by_cached_key(|column| {
        let frequency = dimension.find_frequency(column.get_block_id());
        Reverse((frequency.map(|frequency| frequency.ceil() as u64), column.estimate_key_count()))
    });
}
