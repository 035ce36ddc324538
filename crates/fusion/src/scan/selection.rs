//! The call that reduces the snapshot of a selective scan to one small segment.

use itertools::Itertools;
use rumordb_execution::TaskEnvironment;
use rumordb_storage::TableSnapshot;
use rumordb_types::SqlResult;

use super::Program;
use crate::specification::{Expression, LookupMethod, Reduction, ScanSpecification, Step};

impl Program {
    /// Returns the few rows of `snapshot` that can pass the filters of `specification`, of which this
    /// is the program, or `None` if they are many.
    pub async fn select_few_rows(
        &self,
        specification: &ScanSpecification,
        snapshot: &TableSnapshot,
        environment: &TaskEnvironment,
    ) -> SqlResult<Option<TableSnapshot>> {
        if !specification.can_select_rows() {
            return Ok(None);
        }
        let columns = specification.list_stored_columns();
        self.pruner.select_few_rows(&self.table, &columns, snapshot, environment).await
    }
}

impl ScanSpecification {
    /// Returns whether the scan needs nothing of its partition but the values of the rows. A key set
    /// is matched through the key indexes of one partition's segments.
    pub fn can_select_rows(&self) -> bool {
        self.value_range.is_none()
            && self.list_lookups().all(|lookup| lookup.method != LookupMethod::FetchKeySet)
    }

    /// Returns the indices of the columns of the table that any expression reads.
    fn list_stored_columns(&self) -> Vec<usize> {
        // The pattern is exhaustive, because a column that is not listed reads as NULL.
        let Self {
            table,
            steps,
            outputs,
            reduction,
            value_range: _,
            partial_aggregates: _,
            is_maintenance: _,
            is_per_segment: _,
        } = self;
        let mut expressions: Vec<&Expression> = outputs.iter().collect();
        for step in steps {
            match step {
                Step::Filter(filter) => expressions.push(filter),
                Step::Lookup(lookup) => {
                    expressions.extend(lookup.keys.iter().chain(lookup.condition.as_deref()))
                }
            }
        }
        match reduction {
            Reduction::None => {}
            Reduction::Aggregates(calls) => {
                expressions.extend(calls.iter().map(|call| &call.argument))
            }
            Reduction::DistinctSets { argument, buckets: _ } => expressions.push(argument),
        }
        let columns = expressions.into_iter().flat_map(|expression| expression.0.column_refs());
        let columns = columns.filter(|column| column.relation.is_none());
        columns
            .filter_map(|column| table.find_column_by_name(&column.name))
            .sorted()
            .dedup()
            .collect()
    }
}
