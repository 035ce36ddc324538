//! The description of a fused scan, which the rewrite builds and every node can run.
//!
//! Expressions name a column of the scanned table without a qualifier, and an output of a lookup
//! with that lookup's qualifier.

use std::hash::{Hash, Hasher};
use std::sync::{Arc, LazyLock};

use arrow::datatypes::{DataType, Field, FieldRef, Metadata};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result, ScalarValue, TableReference};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Expr, ExprSchemable};
use datafusion_proto::bytes::Serializeable;
use rumordb_kernels::AggregateFunction;
pub(crate) use rumordb_kernels::fits_64_bits;
use rumordb_types::{Distribution, TableSchema};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

use crate::grouped_rows::{GroupedRows, format_column_name};
use crate::inline_rows::InlineRows;
use crate::partials::PartialAggregates;
use crate::scan::ValueRange;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct ScanSpecification {
    pub table: Arc<TableSchema>,
    /// Each step sees only the rows that passed the steps before it.
    pub steps: Vec<Step>,
    /// The output columns, or the grouping keys if there is a reduction.
    pub outputs: Vec<Expression>,
    pub reduction: Reduction,
    /// The only rows that a subtask of a shared scan reads.
    pub value_range: Option<ValueRange>,
    pub partial_aggregates: PartialAggregates,
    /// Whether this is a view whose partial aggregates the task only updates. It has no output then.
    pub is_maintenance: bool,
    /// Whether this is a view whose queries select segments, so that each needs a partial aggregate of its own.
    pub is_per_segment: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Reduction {
    None,
    /// Appends the partial result of each aggregate to the keys.
    Aggregates(Vec<Aggregate>),
    /// Appends a bucket, and a list of values of the integer `argument` in it.
    DistinctSets {
        argument: Expression,
        buckets: Buckets,
    },
}

/// A division of the integers into buckets whose distinct values are counted separately.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Buckets {
    /// This many ranges of the hash space.
    ByHash(u16),
    /// The values that differ only in this many lowest bits share a bucket.
    ByValue(u32),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Step {
    Filter(Expression),
    Lookup(Lookup),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Aggregate {
    pub function: AggregateFunction,
    pub argument: Expression,
}

/// An equality join with a dimension, or a semi or anti join on the scanned table's primary key.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Lookup {
    pub kind: LookupKind,
    pub method: LookupMethod,
    /// Whether the qualifying rows are estimated to fit one small message.
    pub is_small: bool,
    /// The columns of the dimension's table whose distinct values a node must not intern or cache.
    pub large_columns: Vec<String>,
    /// One expression for each of [`Dimension::list_keys`].
    pub keys: Vec<Expression>,
    /// What a match of an outer join whose keys can have several rows must satisfy besides its key.
    pub condition: Option<Box<Expression>>,
    pub dimension: Dimension,
}

/// The qualifying rows of a dimension table and the values that a lookup returns for them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Dimension {
    pub table: Arc<TableSchema>,
    pub source: DimensionSource,
    /// The integer key of [`LookupMethod::FetchKeySet`].
    pub repeated_key: Option<Expression>,
    pub filters: Vec<Expression>,
    pub outputs: Vec<Expression>,
}

/// How the rows of a dimension are found by key.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum DimensionSource {
    /// The key is the table's primary key, so its row is in the partition that stores it.
    PrimaryKey,
    /// The key consists of these expressions, and can have several rows. The owners of each hash
    /// range first collect the rows whose keys are in that range.
    Repartitioned(Vec<Expression>),
    /// The owners of each hash range compute its rows from repartitioned ones.
    Grouped(Box<GroupedRows>),
    /// The plan contains the rows, and the table is only a name.
    Inline(InlineRows),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum LookupKind {
    /// Repeats a row for each match. Where keys are unique, this is also the semi join.
    Inner,
    /// Keeps all rows. The outputs are NULL without a match.
    LeftOuter,
    /// Keeps the rows without a match.
    Anti,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum LookupMethod {
    /// Sends each segment's distinct keys to their owners, which answer by position.
    SendKeys,
    /// Fetches all qualifying rows once, and matches the keys locally.
    FetchRows,
    /// Fetches the distinct keys of the qualifying rows that are in the task's own hash range.
    FetchKeySet,
}

impl ScanSpecification {
    /// Returns the scan of all rows of `table`, without outputs.
    pub fn new(table: Arc<TableSchema>) -> Self {
        Self {
            table,
            steps: Vec::new(),
            outputs: Vec::new(),
            reduction: Reduction::None,
            value_range: None,
            partial_aggregates: PartialAggregates::Off,
            is_maintenance: false,
            is_per_segment: false,
        }
    }

    pub fn list_lookups(&self) -> impl Iterator<Item = &Lookup> {
        self.steps.iter().filter_map(|step| match step {
            Step::Lookup(lookup) => Some(lookup),
            Step::Filter(_) => None,
        })
    }

    /// Returns the columns that expressions can name: the table's, and then each lookup's.
    pub fn build_input_schema(&self) -> Result<DFSchema> {
        let columns = self.table.columns.iter();
        let mut fields: Vec<_> = columns.map(|column| (None, column.to_arrow().into())).collect();
        for (lookup_index, lookup) in self.list_lookups().enumerate() {
            for (index, data_type) in lookup.dimension.list_output_types()?.into_iter().enumerate()
            {
                let Column { relation, name, .. } = build_lookup_column(lookup_index, index);
                fields.push((relation, Field::new(name, data_type, true).into()));
            }
        }
        build_schema(fields)
    }
}

impl Dimension {
    /// Returns all rows of `table` by its primary key, without outputs.
    pub fn new(table: Arc<TableSchema>) -> Self {
        let (source, filters, outputs) = (DimensionSource::PrimaryKey, Vec::new(), Vec::new());
        Self { table, source, repeated_key: None, filters, outputs }
    }

    /// Returns the scan of the qualifying rows, without outputs.
    pub fn build_scan(&self) -> ScanSpecification {
        let steps = self.filters.iter().cloned().map(Step::Filter).collect();
        ScanSpecification { steps, ..ScanSpecification::new(Arc::clone(&self.table)) }
    }

    pub fn list_output_types(&self) -> Result<Vec<DataType>> {
        self.list_types(&self.outputs)
    }

    /// Returns the parts of the key by which a lookup finds rows.
    pub fn list_keys(&self) -> Vec<Expression> {
        let build_key = |name: &String| Expression(Column::new_unqualified(name).into());
        match &self.source {
            DimensionSource::PrimaryKey => {
                let columns = self.table.primary_key.iter();
                columns.map(|&index| build_key(&self.table.columns[index].name)).collect()
            }
            DimensionSource::Repartitioned(keys) => keys.clone(),
            DimensionSource::Grouped(rows) => rows
                .key_columns
                .iter()
                .map(|&index| build_key(&format_column_name(index)))
                .collect(),
            DimensionSource::Inline(rows) => {
                let fields = rows.batch.schema_ref().fields().iter().take(rows.key_count);
                fields.map(|field| build_key(field.name())).collect()
            }
        }
    }

    /// Returns the indices of the parts of the key whose hash finds its partition.
    pub fn list_distribution_keys(&self) -> Vec<usize> {
        match (&self.source, &self.table.distribution) {
            (DimensionSource::PrimaryKey, Distribution::Hash(columns)) => {
                let find_key = |column| self.table.primary_key.iter().position(|key| key == column);
                columns.iter().filter_map(find_key).collect()
            }
            _ => (0..self.list_keys().len()).collect(),
        }
    }

    /// Returns whether owners evaluate the outputs, which may then be any expressions of the table.
    pub fn has_computed_outputs(&self) -> bool {
        matches!(self.source, DimensionSource::PrimaryKey | DimensionSource::Repartitioned(_))
    }

    /// Returns whether a key can have several rows.
    pub fn has_duplicate_keys(&self) -> bool {
        match &self.source {
            DimensionSource::PrimaryKey => false,
            DimensionSource::Repartitioned(_) => true,
            DimensionSource::Grouped(rows) => rows.has_duplicate_keys,
            DimensionSource::Inline(rows) => rows.has_duplicate_keys(),
        }
    }

    /// Returns whether the key is one integer, whose hash then identifies it.
    pub fn has_integer_key(&self) -> bool {
        matches!(self.list_types(&self.list_keys()).as_deref(), Ok([key]) if fits_64_bits(key))
    }

    fn list_types(&self, expressions: &[Expression]) -> Result<Vec<DataType>> {
        let schema = match &self.source {
            DimensionSource::Inline(rows) => DFSchema::try_from(rows.batch.schema())?,
            DimensionSource::Grouped(rows) => DFSchema::try_from(rows.empty_result.batch.schema())?,
            _ => DFSchema::try_from(self.table.to_arrow())?,
        };
        expressions.iter().map(|expression| expression.0.get_type(&schema)).collect()
    }
}

pub(crate) fn build_schema(
    fields: impl IntoIterator<Item = (Option<TableReference>, FieldRef)>,
) -> Result<DFSchema> {
    DFSchema::new_with_metadata(fields.into_iter().collect(), Metadata::default())
}

/// Returns the column that names an output of a lookup.
pub(crate) fn build_lookup_column(lookup_index: usize, output_index: usize) -> Column {
    Column::new(
        Some(TableReference::bare(format!("lookup{lookup_index}"))),
        output_index.to_string(),
    )
}

/// Reverses [`build_lookup_column`]. Returns `None` for a column of the scanned table.
pub(crate) fn parse_lookup_column(column: &Column) -> Option<(usize, usize)> {
    let lookup_index = column.relation.as_ref()?.table().strip_prefix("lookup")?.parse().ok()?;
    Some((lookup_index, column.name.parse().ok()?))
}

/// Returns the SQL name of the function of `call`, without the parameter types of an overload.
pub(crate) fn get_function_name(call: &ScalarFunction) -> &str {
    call.name().split_once('[').map_or(call.name(), |(name, _)| name)
}

/// The context that decodes and plans expressions. It has the functions of every query.
pub(crate) static FUNCTION_CONTEXT: LazyLock<TaskContext> =
    LazyLock::new(|| TaskContext::from(&rumordb_sql::build_session_state()));

/// A deterministic expression whose operands are already coerced to their types.
#[derive(Clone, Debug, Eq)]
pub(crate) struct Expression(pub Expr);

impl Expression {
    fn list_literal_types(&self) -> Vec<DataType> {
        let mut types = Vec::new();
        let _ = self.0.apply(|part| {
            types.extend(part.as_literal().map(ScalarValue::data_type));
            Ok(TreeNodeRecursion::Continue)
        });
        types
    }
}

/// DataFusion takes a `TIMESTAMP` and a `TIMESTAMPTZ` with one number of microseconds as equal.
impl PartialEq for Expression {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0 && self.list_literal_types() == other.list_literal_types()
    }
}

impl Hash for Expression {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.hash(state);
    }
}

impl Serialize for Expression {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.to_bytes().map_err(ser::Error::custom)?.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Expression {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = bytes::Bytes::deserialize(deserializer)?;
        rumordb_execution::decode_nested(&bytes, || {
            Expr::from_bytes_with_ctx(&bytes, &FUNCTION_CONTEXT)
        })
        .map(Self)
        .map_err(de::Error::custom)
    }
}
