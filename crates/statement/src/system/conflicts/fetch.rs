//! Fetches the conflicts of all partitions for a scan.
//!
//! Replicas find the same conflicts in different orders. So if one fails after some pages, the next
//! starts again, and the rows whose ids were already returned are skipped.

use std::collections::HashSet;
use std::fmt;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::streaming::PartitionStream;
use futures::{StreamExt, stream};
use rumordb_execution::wrap_stream;
use rumordb_replication::service::{build_unavailable_error, build_unreachable_error};
use rumordb_replication::{ReadPlan, Replication};
use rumordb_types::{NodeId, PartitionId, SqlResult};

use super::{Page, PageRequest, Selection};
use crate::system::remote::fetch_conflict_page;

/// The memory of queries that justifies one more concurrent search. One takes up to 30 MB.
const MEMORY_PER_SEARCH: usize = 128 << 20;
const MAX_SEARCH_COUNT: usize = 16;
/// A partition with more rows forgets their ids, and then fails if its replica does.
const MAX_REMEMBERED_ID_COUNT: usize = 1 << 20;

/// What the scans of one query read.
pub struct ConflictSource {
    pub replication: Arc<Replication>,
    pub read_plan: ReadPlan,
    /// The conflicts that the transaction has deleted.
    pub deleted_ids: HashSet<u128>,
    /// The memory that the node has for queries, in bytes.
    pub memory_limit: usize,
}

#[derive(Clone, Debug)]
pub(super) struct ConflictScan {
    pub source: Arc<ConflictSource>,
    pub selection: Arc<Selection>,
    pub schema: SchemaRef,
}

struct PartitionReader {
    scan: ConflictScan,
    partition: PartitionId,
    /// The index of the replica in use, among those of the read plan.
    replica_index: usize,
    /// The node and the id of the unfinished search.
    search: Option<(NodeId, u128)>,
    /// The ids of all earlier pages, unless they are too many. Those of failed replicas come first,
    /// and are sorted.
    returned_ids: Option<Vec<u128>>,
    sorted_id_count: usize,
    reservation: MemoryReservation,
}

impl PartitionStream for ConflictScan {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, context: Arc<TaskContext>) -> SendableRecordBatchStream {
        let search_count =
            (self.source.memory_limit / MEMORY_PER_SEARCH).clamp(1, MAX_SEARCH_COUNT);
        let reservation = MemoryConsumer::new("system.conflicts").register(context.memory_pool());
        let partitions = self.source.read_plan.layout.partitions.iter();
        let readers = partitions.map(|partition| PartitionReader {
            scan: self.clone(),
            partition: partition.id,
            replica_index: 0,
            search: None,
            returned_ids: Some(Vec::new()),
            sorted_id_count: 0,
            reservation: reservation.new_empty(),
        });
        let read_batch = |reader: Option<PartitionReader>| async {
            let Some(mut reader) = reader else { return Ok(None) };
            let page = reader.fetch_page().await?;
            Ok(Some((reader.convert_page(&page)?, (!page.is_last).then_some(reader))))
        };
        let batches = stream::iter(Vec::from_iter(readers))
            .flat_map_unordered(search_count, move |reader| {
                stream::try_unfold(Some(reader), read_batch).boxed()
            });
        wrap_stream(self.schema.clone(), batches)
    }
}

impl PartitionReader {
    async fn fetch_page(&mut self) -> SqlResult<Page> {
        let ConflictSource { replication, read_plan, .. } = &*self.scan.source;
        let mut cause = build_unreachable_error();
        while let Some(&node) = read_plan.get_replicas(self.partition).get(self.replica_index) {
            let request = match self.search {
                Some((_, id)) => PageRequest::Continue(id),
                None => {
                    let (_, id) = *self.search.insert((node, rand::random()));
                    let cut = replication.compact_cut(&read_plan.cut);
                    let selection = self.scan.selection.clone();
                    let (partition, deadline) = (self.partition, read_plan.deadline);
                    if replication.get_network().is_version_common(9) {
                        let seals = replication.get_view().get_seals().iter().collect();
                        PageRequest::OpenSealed(id, partition, cut, selection, deadline, seals)
                    } else {
                        PageRequest::Open(id, partition, cut, selection, deadline)
                    }
                }
            };
            match fetch_conflict_page(replication, node, request).await {
                Ok(page) => {
                    self.search.take_if(|_| page.is_last);
                    return Ok(page);
                }
                Err(error) => cause = error,
            }
            let Some(ids) = &mut self.returned_ids else { break };
            ids.sort_unstable();
            (self.sorted_id_count, self.search) = (ids.len(), None);
            self.replica_index += 1;
        }
        Err(build_unavailable_error(&read_plan.layout, "system.conflicts", self.partition, &cause))
    }

    fn convert_page(&mut self, page: &Page) -> SqlResult<RecordBatch> {
        let skipped_ids =
            self.returned_ids.as_ref().map_or(&[][..], |ids| &ids[..self.sorted_id_count]);
        let batch = page.build_batch(&self.scan.schema, |id| {
            !self.scan.source.deleted_ids.contains(id) && skipped_ids.binary_search(id).is_err()
        })?;
        if let Some(ids) = &mut self.returned_ids {
            ids.extend(&page.ids);
            let reservation = self.reservation.try_resize(size_of_val(&**ids));
            if self.sorted_id_count > 0 {
                reservation.map_err(rumordb_sql::convert_error)?;
            } else if reservation.is_err() || ids.len() > MAX_REMEMBERED_ID_COUNT {
                self.returned_ids = None;
                self.reservation.free();
            }
        }
        Ok(batch)
    }
}

impl Drop for PartitionReader {
    fn drop(&mut self) {
        if let (Some((node, id)), Ok(runtime)) =
            (self.search, tokio::runtime::Handle::try_current())
        {
            let replication = self.scan.source.replication.clone();
            runtime.spawn(async move {
                fetch_conflict_page(&replication, node, PageRequest::Close(id)).await
            });
        }
    }
}

impl fmt::Debug for ConflictSource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.read_plan.cut.fmt(formatter)
    }
}
