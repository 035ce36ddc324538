//! The serialization of plan fragments, with datafusion-proto.

use std::num::NonZeroU16;
use std::sync::Arc;

use arrow::datatypes::Schema;
use bytes::Bytes;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{not_impl_err, plan_datafusion_err};
use datafusion::error::Result;
use datafusion::execution::TaskContext;
use datafusion::logical_expr::AggregateUDF;
use datafusion::physical_expr::expressions::BinaryExpr;
use datafusion::physical_expr::{LexOrdering, PhysicalSortExpr};
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties, PhysicalExpr};
use datafusion_proto::bytes::{
    physical_plan_from_bytes_with_extension_codec, physical_plan_to_bytes_with_extension_codec,
};
use datafusion_proto::physical_plan::from_proto::parse_physical_expr;
use datafusion_proto::physical_plan::to_proto::serialize_physical_expr;
use datafusion_proto::physical_plan::{
    ComposedPhysicalExtensionCodec, PhysicalExtensionCodec, PhysicalProtoConverterExtension,
};
use datafusion_proto::protobuf;
use prost::Message;
use rumordb_sql::{convert_error, wrap_error};
use rumordb_types::{SqlError, SqlResult, SqlState, TableSchema};
use serde::{Deserialize, Serialize};

use crate::exchange::OutputDescriptor;
use crate::nesting::{MAX_NESTING_DEPTH, decode_nested, encode_nested};
use crate::protocol::{decode_message, encode_message};
use crate::sink::SinkExec;
use crate::task::Fragment;
use crate::{
    ExchangeReadExec, KeyFilterExec, KeySource, RankFilterExec, StageIndex, TableOverlay,
    TableScanExec,
};

/// The nesting of operators and expressions that any thread's stack can serialize.
const SHALLOW_DEPTH: usize = 30;

/// Encodes DataFusion's operators, this crate's and those of the crates above.
#[derive(Debug)]
pub struct PlanCodec {
    codecs: Vec<Arc<dyn PhysicalExtensionCodec>>,
    /// Tags each operator with the index of its codec.
    composition: ComposedPhysicalExtensionCodec,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct EncodedFragment {
    plan: Bytes,
    keys: Vec<Bytes>,
    output: Arc<OutputDescriptor>,
}

impl PlanCodec {
    pub fn new(mut codecs: Vec<Arc<dyn PhysicalExtensionCodec>>) -> Self {
        codecs.push(Arc::new(OperatorCodec));
        Self { composition: ComposedPhysicalExtensionCodec::new(codecs.clone()), codecs }
    }

    /// Plans repeat schemas and column names, so they are compressed.
    pub fn encode_fragment(&self, fragment: &Fragment) -> SqlResult<Bytes> {
        let is_too_deep = |depth| {
            is_plan_too_deep(&fragment.plan, depth)
                || fragment.keys.iter().any(|key| is_expression_too_deep(key, depth))
        };
        let is_deep = is_too_deep(SHALLOW_DEPTH);
        if is_deep && is_too_deep(MAX_NESTING_DEPTH) {
            let message =
                format!("a stage nests more than {MAX_NESTING_DEPTH} operators and expressions");
            return Err(SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, message));
        }
        let (plan, keys) = encode_nested(is_deep, || {
            (
                physical_plan_to_bytes_with_extension_codec(fragment.plan.clone(), self),
                encode_expressions(&fragment.keys, self),
            )
        });
        Ok(encode_message(&EncodedFragment {
            plan: lz4_flex::block::compress_prepend_size(&plan.map_err(convert_error)?).into(),
            keys: keys.map_err(convert_error)?,
            output: fragment.output.clone(),
        }))
    }

    pub fn decode_fragment(&self, bytes: &[u8], context: &TaskContext) -> SqlResult<Fragment> {
        let EncodedFragment { plan, keys, output } = decode_message(bytes)?;
        let decode = || {
            let plan = decompress_plan(&plan)?;
            let plan = decode_nested(&plan, || {
                physical_plan_from_bytes_with_extension_codec(&plan, context, self)
            })?;
            let keys = decode_expressions(&keys, &plan.schema(), context, self)?;
            Ok(Fragment { plan, keys, output })
        };
        decode().map_err(convert_error)
    }
}

impl PhysicalExtensionCodec for PlanCodec {
    fn try_encode(
        &self,
        node: Arc<dyn ExecutionPlan>,
        output: &mut Vec<u8>,
        converter: &dyn PhysicalProtoConverterExtension,
    ) -> Result<()> {
        self.composition.try_encode(node, output, converter)
    }

    fn try_decode(
        &self,
        bytes: &[u8],
        inputs: &[Arc<dyn ExecutionPlan>],
        context: &TaskContext,
        converter: &dyn PhysicalProtoConverterExtension,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        self.composition.try_decode(bytes, inputs, context, converter)
    }

    /// Functions are encoded by name. This resolves an aggregate that the registry lacks.
    fn try_decode_udaf(&self, name: &str, bytes: &[u8]) -> Result<Arc<AggregateUDF>> {
        let function = self.codecs.iter().find_map(|codec| codec.try_decode_udaf(name, bytes).ok());
        function.ok_or_else(|| plan_datafusion_err!("no codec knows the aggregate function {name}"))
    }
}

fn is_plan_too_deep(plan: &Arc<dyn ExecutionPlan>, allowed_depth: usize) -> bool {
    let Some(allowed_depth) = allowed_depth.checked_sub(1) else { return true };
    let visit = plan.apply_expressions(&mut |expression| match is_expression_too_deep(
        expression,
        allowed_depth,
    ) {
        true => Ok(TreeNodeRecursion::Stop),
        false => Ok(TreeNodeRecursion::Continue),
    });
    matches!(visit, Ok(TreeNodeRecursion::Stop))
        || plan.children().into_iter().any(|child| is_plan_too_deep(child, allowed_depth))
}

fn is_expression_too_deep(mut expression: &Arc<dyn PhysicalExpr>, allowed_depth: usize) -> bool {
    let Some(allowed_depth) = allowed_depth.checked_sub(1) else { return true };
    let is_too_deep = |child| is_expression_too_deep(child, allowed_depth);
    // A left-deep chain of one operator, such as a long disjunction, is encoded as a flat list.
    while let Some(binary) = expression.downcast_ref::<BinaryExpr>()
        && binary.left().downcast_ref::<BinaryExpr>().is_some_and(|left| left.op() == binary.op())
    {
        if is_too_deep(binary.right()) {
            return true;
        }
        expression = binary.left();
    }
    expression.children().into_iter().any(is_too_deep)
}

fn decompress_plan(bytes: &[u8]) -> Result<Vec<u8>> {
    let plan = bytes.split_first_chunk().and_then(|(size, compressed)| {
        crate::exchange::decompress_bytes(compressed, u32::from_le_bytes(*size) as usize)
    });
    plan.ok_or_else(|| plan_datafusion_err!("the compressed plan is malformed"))
}

/// The codec of this crate's operators.
#[derive(Debug)]
struct OperatorCodec;

#[derive(Serialize, Deserialize)]
pub(crate) enum EncodedOperator {
    ExchangeRead {
        stage: StageIndex,
        self_join_input: Option<crate::SelfJoinInput>,
        schema: Bytes,
        partition_count: usize,
        sort_keys: Vec<Bytes>,
        /// For each sort key, whether it is descending and whether NULLs come first.
        sort_options: Vec<(bool, bool)>,
    },
    RankFilter {
        partition_keys: Vec<Bytes>,
        ordering: EncodedOrdering,
        limit: NonZeroU16,
        is_dense: bool,
    },
    KeyFilter {
        columns: Vec<usize>,
        source: KeySource,
    },
    TableScan {
        table: Arc<TableSchema>,
        projection: Vec<usize>,
        filters: Vec<Bytes>,
        partition_count: usize,
        overlay: Option<Arc<TableOverlay>>,
    },
    Sink {
        request: Bytes,
    },
}

impl PhysicalExtensionCodec for OperatorCodec {
    fn try_encode(
        &self,
        node: Arc<dyn ExecutionPlan>,
        output: &mut Vec<u8>,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<()> {
        let partition_count = node.output_partitioning().partition_count();
        let operator = if let Some(read) = node.downcast_ref::<ExchangeReadExec>() {
            let (sort_keys, sort_options) = encode_ordering(node.output_ordering(), self)?;
            EncodedOperator::ExchangeRead {
                stage: read.get_stage(),
                self_join_input: read.get_self_join_input(),
                schema: protobuf::Schema::try_from(node.schema())?.encode_to_vec().into(),
                partition_count,
                sort_keys,
                sort_options,
            }
        } else if let Some(scan) = node.downcast_ref::<TableScanExec>() {
            EncodedOperator::TableScan {
                table: scan.get_table().clone(),
                projection: scan.get_projection().to_vec(),
                filters: encode_expressions(scan.get_filters(), self)?,
                partition_count,
                overlay: scan.get_overlay().cloned(),
            }
        } else if let Some(filter) = node.downcast_ref::<RankFilterExec>() {
            EncodedOperator::RankFilter {
                partition_keys: encode_expressions(&filter.partition_keys, self)?,
                ordering: encode_ordering(Some(&filter.ordering), self)?,
                limit: filter.limit,
                is_dense: filter.is_dense,
            }
        } else if let Some(filter) = node.downcast_ref::<KeyFilterExec>() {
            EncodedOperator::KeyFilter { columns: filter.columns.clone(), source: filter.source }
        } else if let Some(sink) = node.downcast_ref::<SinkExec>() {
            EncodedOperator::Sink { request: sink.request.clone() }
        } else {
            return not_impl_err!("{} in a distributed stage", node.name());
        };
        output.extend_from_slice(&encode_message(&operator));
        Ok(())
    }

    fn try_decode(
        &self,
        bytes: &[u8],
        inputs: &[Arc<dyn ExecutionPlan>],
        context: &TaskContext,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(match decode_message(bytes).map_err(wrap_error)? {
            EncodedOperator::ExchangeRead {
                stage,
                self_join_input,
                schema,
                partition_count,
                sort_keys,
                sort_options,
            } => {
                let schema = decode_nested(&schema, || {
                    Ok(Schema::try_from(&decode_protobuf::<protobuf::Schema>(&schema)?)?)
                })?;
                let ordering = decode_ordering(&sort_keys, sort_options, &schema, context, self)?;
                let read = ExchangeReadExec::new(stage, Arc::new(schema), partition_count)
                    .with_self_join_input(self_join_input);
                Arc::new(ordering.into_iter().fold(read, ExchangeReadExec::with_ordering))
            }
            EncodedOperator::RankFilter {
                partition_keys,
                ordering: (keys, options),
                limit,
                is_dense,
            } => {
                let build_error =
                    || plan_datafusion_err!("a rank filter lacks its input or its sort keys");
                let input = inputs.first().ok_or_else(build_error)?.clone();
                let partition_keys =
                    decode_expressions(&partition_keys, &input.schema(), context, self)?;
                let ordering = decode_ordering(&keys, options, &input.schema(), context, self)?
                    .ok_or_else(build_error)?;
                Arc::new(RankFilterExec { input, partition_keys, ordering, limit, is_dense })
            }
            EncodedOperator::KeyFilter { columns, source } => {
                let input = inputs
                    .first()
                    .ok_or_else(|| plan_datafusion_err!("a key filter has no input"))?;
                Arc::new(KeyFilterExec::new(input.clone(), columns, source))
            }
            EncodedOperator::Sink { request } => {
                let input =
                    inputs.first().ok_or_else(|| plan_datafusion_err!("a sink has no input"))?;
                Arc::new(SinkExec::new(input.clone(), request))
            }
            EncodedOperator::TableScan { table, projection, filters, partition_count, overlay } => {
                let filters = decode_expressions(&filters, &table.to_arrow(), context, self)?;
                let scan = TableScanExec::try_new(table, projection, filters, partition_count)?;
                Arc::new(overlay.into_iter().fold(scan, TableScanExec::with_overlay))
            }
        })
    }
}

/// The sort keys, and for each whether it is descending and whether NULLs come first.
type EncodedOrdering = (Vec<Bytes>, Vec<(bool, bool)>);

fn encode_ordering(
    ordering: Option<&LexOrdering>,
    codec: &dyn PhysicalExtensionCodec,
) -> Result<EncodedOrdering> {
    let (keys, options): (Vec<_>, _) = (ordering.into_iter().flatten())
        .map(|key| (key.expr.clone(), (key.options.descending, key.options.nulls_first)))
        .unzip();
    Ok((encode_expressions(&keys, codec)?, options))
}

fn decode_ordering(
    keys: &[Bytes],
    options: Vec<(bool, bool)>,
    schema: &Schema,
    context: &TaskContext,
    codec: &dyn PhysicalExtensionCodec,
) -> Result<Option<LexOrdering>> {
    let keys = decode_expressions(keys, schema, context, codec)?.into_iter().zip(options);
    Ok(LexOrdering::new(keys.map(|(key, (descending, nulls_first))| {
        PhysicalSortExpr::new(key, arrow::compute::SortOptions { descending, nulls_first })
    })))
}

fn encode_expressions(
    expressions: &[Arc<dyn PhysicalExpr>],
    codec: &dyn PhysicalExtensionCodec,
) -> Result<Vec<Bytes>> {
    let encode =
        |expression| Ok(serialize_physical_expr(expression, codec)?.encode_to_vec().into());
    expressions.iter().map(encode).collect()
}

fn decode_expressions(
    expressions: &[Bytes],
    schema: &Schema,
    context: &TaskContext,
    codec: &dyn PhysicalExtensionCodec,
) -> Result<Vec<Arc<dyn PhysicalExpr>>> {
    let decode = |bytes: &Bytes| {
        decode_nested(bytes, || {
            parse_physical_expr(&decode_protobuf(bytes)?, context, schema, codec)
        })
    };
    expressions.iter().map(decode).collect()
}

fn decode_protobuf<T: Message + Default>(bytes: &[u8]) -> Result<T> {
    T::decode(bytes).map_err(|error| plan_datafusion_err!("the plan is malformed: {error}"))
}
