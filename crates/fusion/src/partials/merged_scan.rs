//! The groups of a fused scan over all partitions, in a form that serves other literals too.
//!
//! The *merged scan* of `sum(amount - 0.05)` computes `sum(amount)` and `count(amount)`, as its view does.
//! Each query derives its own partial results from those, and runs the rest of its plan on them.

use std::sync::Arc;

use arrow::array::{Array, RecordBatch};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field, Schema, SchemaRef};
use bytes::Bytes;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::functions_aggregate::min_max::{max_udaf, min_udaf};
use datafusion::logical_expr::{Expr, ExprSchemable, lit};
use datafusion::physical_expr::aggregate::AggregateExprBuilder;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode, PhysicalGroupBy};
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties, PhysicalExpr};
use itertools::Itertools;
use rumordb_execution::{ExchangeReadExec, Placement, Routing, Stage, StageGraph, build_batch};
use rumordb_kernels::{AggregateFunction, IntegerVector, get_type_scale};
use rumordb_sql::{build_sum, convert_error};
use rumordb_types::SqlResult;

use super::PartialAggregates;
use super::definition::is_supported;
use super::linear_sum::LinearFunction;
use crate::physical::FusedScanExec;
use crate::sink::find_or_append;
use crate::specification::{Aggregate, Reduction, ScanSpecification};
use crate::wire::{
    build_protocol_error, decode_batch, decode_message, encode_batch, encode_message,
};

/// A scan with more estimated groups is not merged for other nodes.
const MAX_GROUP_COUNT: u64 = 1 << 14;

/// The merged scan of one query.
pub(crate) struct MergedScan {
    /// It is equal for the queries that differ only in the literal terms and factors of their sums.
    pub encoded_scan: Bytes,
    pub worker_count: usize,
    /// That of the query's own scan.
    schema: SchemaRef,
    key_count: usize,
    /// For each aggregate of the query, its function of the merged sum, and the column of that sum's count.
    functions: Vec<(LinearFunction, Option<usize>)>,
}

impl MergedScan {
    /// Returns the merged scan of `graph`, if its only shipped stage reads nothing but a fused scan of
    /// all partitions that has few groups and qualifies for partial aggregates.
    pub fn from_graph(graph: &StageGraph) -> Option<Self> {
        let [stage, _] = &graph.stages[..] else { return None };
        let (
            Placement::Partitions { partitions: None, prefers_nearest: false, .. },
            Routing::Gather,
        ) = (&stage.placement, &stage.routing)
        else {
            return None;
        };
        let mut plan = &stage.plan;
        while let [input] = plan.children()[..] {
            plan = input;
        }
        let scan = plan.downcast_ref::<FusedScanExec>()?;
        if scan.group_estimate > MAX_GROUP_COUNT
            || scan.specification.partial_aggregates == PartialAggregates::Off
            || !is_supported(&scan.specification)
        {
            return None;
        }
        let mut merged = ScanSpecification::clone(&scan.specification);
        let (input_schema, key_count) = (merged.build_input_schema().ok()?, merged.outputs.len());
        let Reduction::Aggregates(aggregates) = &mut merged.reduction else { return None };
        let schema = plan.schema();
        let mut types = schema.fields().iter().map(|field| field.data_type().clone()).collect_vec();
        let mut functions = Vec::new();
        for (aggregate, data_type) in aggregates.iter_mut().zip(&mut types[key_count..]) {
            let function = LinearFunction::remove_literals(aggregate, &input_schema);
            let is_changed = aggregate.function == AggregateFunction::Sum
                && function != LinearFunction::IDENTITY;
            if is_changed {
                let scale = get_type_scale(&aggregate.argument.0.get_type(&input_schema).ok()?)?;
                *data_type = DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale.try_into().ok()?);
            }
            functions.push((if is_changed { function } else { LinearFunction::IDENTITY }, None));
        }
        for (index, (function, count_column)) in functions.iter_mut().enumerate() {
            if function.has_offset() {
                let argument = aggregates[index].argument.clone();
                let count = Aggregate { function: AggregateFunction::Count, argument };
                *count_column = Some(key_count + find_or_append(aggregates, count));
            }
        }
        types.resize(key_count + aggregates.len(), DataType::Int64);
        let fields = (types.into_iter().enumerate())
            .map(|(index, data_type)| Field::new(format!("column{index}"), data_type, true));
        let empty_batch = RecordBatch::new_empty(Schema::new(fields.collect_vec()).into());
        Some(Self {
            encoded_scan: encode_message(&(merged, encode_batch(&empty_batch).ok()?)).ok()?,
            worker_count: plan.output_partitioning().partition_count(),
            schema,
            key_count,
            functions,
        })
    }

    /// Returns the graph whose result is the groups of `encoded_scan`.
    pub fn build_graph(
        encoded_scan: &[u8],
        worker_count: usize,
        has_combiner: bool,
    ) -> SqlResult<StageGraph> {
        let (specification, empty_batch): (Arc<ScanSpecification>, Bytes) =
            decode_message(encoded_scan)?;
        let schema = decode_batch(&empty_batch)?.schema();
        let Reduction::Aggregates(aggregates) = &specification.reduction else {
            return Err(build_protocol_error("expected a scan with aggregates"));
        };
        let merge = build_merge(specification.outputs.len(), aggregates, &schema);
        let merge = merge.map_err(convert_error)?;
        let build_stage = |plan, placement, combiner| Stage {
            plan,
            placement,
            routing: Routing::Gather,
            description: String::new(),
            key_outputs: Vec::new(),
            combiner,
        };
        let placement = Placement::Partitions {
            table_names: vec![specification.table.name.clone()],
            partitions: None,
            prefers_nearest: false,
            merges_partitions: false,
        };
        let scan = Arc::new(FusedScanExec::new(specification, schema, worker_count));
        let stages = vec![
            build_stage(scan, placement, has_combiner.then(|| merge.clone())),
            build_stage(merge, Placement::Coordinator, None),
        ];
        Ok(StageGraph { stages })
    }

    /// Returns the `graph` of [`Self::from_graph`] as one that runs on this node, and reads the merged
    /// `groups` in place of its scan.
    pub fn substitute_groups(
        &self,
        graph: &StageGraph,
        groups: &RecordBatch,
    ) -> SqlResult<StageGraph> {
        let mut partitions = vec![Vec::new(); self.worker_count];
        partitions[0].extend(self.convert_groups(groups)?);
        let replace_scan = |plan: Arc<dyn ExecutionPlan>| {
            if !plan.is::<FusedScanExec>() {
                return Ok(Transformed::no(plan));
            }
            let source = MemorySourceConfig::try_new_exec(&partitions, self.schema.clone(), None)?;
            Ok(Transformed::yes(source as _))
        };
        let mut graph = graph.clone();
        let stage = &mut graph.stages[0];
        stage.plan = stage.plan.clone().transform_up(replace_scan).data().map_err(convert_error)?;
        (stage.placement, stage.combiner) = (Placement::Coordinator, None);
        Ok(graph)
    }

    fn convert_groups(&self, groups: &RecordBatch) -> SqlResult<Option<RecordBatch>> {
        // A merge without keys has one row of NULL if the scan has none.
        let is_null = |column: &Arc<dyn Array>| column.null_count() == column.len();
        if groups.num_rows() == 0 || self.key_count == 0 && groups.columns().iter().all(is_null) {
            return Ok(None);
        }
        let mut columns = groups.columns()[..self.schema.fields().len()].to_vec();
        for (&(function, count_column), index) in self.functions.iter().zip(self.key_count..) {
            if function != LinearFunction::IDENTITY {
                let sums = IntegerVector::from_array(&columns[index])?;
                let counts =
                    IntegerVector::from_array(groups.column(count_column.unwrap_or(index)))?;
                let results = function.apply_to_sums(&sums, &counts)?;
                columns[index] = (results.with_nulls(sums.get_nulls().cloned()))
                    .to_array(self.schema.field(index).data_type())?;
            }
        }
        build_batch(&self.schema, columns, groups.num_rows()).map(Some)
    }
}

/// Returns the plan that merges the groups of stage 0, which has `schema`. Its output has the same types.
fn build_merge(
    key_count: usize,
    aggregates: &[Aggregate],
    schema: &SchemaRef,
) -> Result<Arc<dyn ExecutionPlan>> {
    let build_column = |index: usize| {
        let name = schema.field(index).name();
        (Arc::new(Column::new(name, index)) as Arc<dyn PhysicalExpr>, name.clone())
    };
    let build_function = |(aggregate, index): (&Aggregate, usize)| {
        let function = match (aggregate.function, build_sum(lit(0))) {
            (AggregateFunction::Min, _) => min_udaf(),
            (AggregateFunction::Max, _) => max_udaf(),
            (_, Expr::AggregateFunction(sum)) => sum.func,
            _ => unreachable!("build_sum returns the call of an aggregate function"),
        };
        let (column, name) = build_column(index);
        let builder = AggregateExprBuilder::new(function, vec![column]);
        builder.schema(schema.clone()).alias(name).build().map(Arc::new)
    };
    Ok(Arc::new(AggregateExec::try_new(
        AggregateMode::Single,
        PhysicalGroupBy::new_single((0..key_count).map(build_column).collect()),
        aggregates.iter().zip(key_count..).map(build_function).try_collect::<_, Vec<_>, _>()?,
        vec![None; aggregates.len()],
        Arc::new(ExchangeReadExec::new(0, schema.clone(), 1)),
        schema.clone(),
    )?))
}
