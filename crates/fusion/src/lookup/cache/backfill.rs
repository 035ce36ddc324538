//! Builds, in the background, the blocks whose keys are too many for the call of a refresh.
//!
//! One step builds about one large block, from a scan of the dimension by its owners. Small steps
//! delay no query and reuse each other's memory. Refreshes continue meanwhile.

use std::cmp::Reverse;
use std::sync::Arc;

use itertools::Itertools;
use rumordb_storage::CutRange;
use rumordb_types::SqlResult;

use super::assembly::Assembly;
use super::block::CachedColumn;
use super::gather::RowCaller;
use super::protocol::RowResponse;
use super::refresh::Inventory;
use super::state::{CachedDimension, DimensionCache, KeyColumn, extract_changes};

/// A step builds blocks until it has this many keys, or this part of all missing ones as a divisor.
const KEYS_PER_STEP: usize = 500_000;
const STEP_SHARE_DIVISOR: usize = 8;
/// It also builds all blocks of up to this many keys.
const MAX_SMALL_KEY_COUNT: usize = 65_536;

/// Builds some missing blocks of `dimension` at the cut of `response`, which has its `columns`.
pub(super) async fn run_backfill_step(
    dimension: &CachedDimension,
    columns: &[Arc<CachedColumn>],
    response: &RowResponse,
    caller: &RowCaller,
) -> SqlResult<()> {
    let Inventory { contents, mut missing, obsolete_blocks } =
        Inventory::take_inventory(dimension, columns, &caller.executor)?;
    let label = contents.label.clone().unwrap_or_else(|| CutRange::from_cut(&response.cut.vector));
    let Some(changes) = extract_changes(response, dimension.schema.id, &label, columns)? else {
        return Ok(());
    };
    missing.sort_by_cached_key(|column| {
        Reverse((dimension.is_block_requested(column.get_block_id()), column.estimate_key_count()))
    });
    let Some(first_id) = missing.first().map(KeyColumn::get_block_id) else { return Ok(()) };
    let (present_columns, new_columns): (Vec<_>, Vec<_>) = columns
        .iter()
        .cloned()
        .partition(|column| contents.has_block(first_id, std::slice::from_ref(column)));
    missing.retain(|column| {
        present_columns.is_empty() || contents.has_block(column.get_block_id(), &present_columns)
    });

    let missing_key_count: usize = missing.iter().map(KeyColumn::estimate_key_count).sum();
    let (max_key_count, mut key_count) =
        (KEYS_PER_STEP.max(missing_key_count / STEP_SHARE_DIVISOR), 0);
    let chosen = missing.into_iter().filter(|column| {
        let is_step_full = key_count >= max_key_count;
        key_count += column.estimate_key_count();
        !is_step_full || column.estimate_key_count() <= MAX_SMALL_KEY_COUNT
    });
    let mut chosen = chosen.collect_vec();
    caller
        .executor
        .get_node_state::<DimensionCache>()
        .retain_background_blocks(&mut chosen, new_columns.len());

    let assembly = Assembly::start_assembly(
        &chosen,
        &new_columns,
        &contents,
        caller.executor.get_memory_pool(),
    )?;
    let generation = contents.generation;
    // A refresh would have to copy the buffers that `contents` shares.
    drop(contents);
    dimension.remove_blocks(&obsolete_blocks);
    let fetched = assembly.fetch_by_scan(dimension, caller).await?;
    let mut blocks = assembly.finish_blocks(fetched)?;
    blocks.iter_mut().for_each(|(_, new)| new.block.apply_changes(&changes));
    // If the blocks were discarded meanwhile, a cut before the cause would have them discarded again.
    if dimension.copy_contents().generation == generation {
        dimension.insert_blocks(&blocks, &response.cut.vector);
    }
    Ok(())
}
