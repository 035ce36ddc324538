//! A table or a view as statements see it: its declaration with all alterations applied.
//!
//! No alteration rewrites a row. Writes carry the *stored schema*, which has the declared names and
//! types, so replicas store the same bytes whether a write or an alteration arrives first.
//!
//! Storage needs the indices of key columns to stay the same, so a *placeholder* takes the index of
//! a dropped column. It is hidden and has another id, so it is NULL in all rows.
//!
//! An expiry gives a row that lacks its column the missing value, which may have expired. So the stored
//! schema keeps the id of a dropped column with such a value, and new rows store NULL in it.

use std::collections::BTreeMap;
use std::sync::Arc;

use rumordb_types::encoding::hash_to_integer;
use rumordb_types::{ColumnDefinition, ColumnId, Cut, Distribution, TableId, TableSchema, Value};

use super::alteration::{Alteration, Property, TableAlterations};
use super::names::{format_conflict_name, strip_conflict_suffix};
use super::retention::can_be_retention_column;
use super::{
    Catalog, CatalogView, ColumnSpecification, Creation, IndexDefinition, RelationName,
    RetentionPolicy, RoleId, SchemaId, TEMPORARY_SCHEMA_PREFIX, TableDefinition,
};

/// The calls in a default whose values differ between two runs of a load.
const KEY_GENERATING_FUNCTIONS: [&str; 9] = [
    "rumordb.next_id(",
    "gen_random_uuid(",
    "random(",
    "now(",
    "current_timestamp",
    "localtimestamp",
    "clock_timestamp(",
    "statement_timestamp(",
    "transaction_timestamp(",
];

/// A table or a view that exists.
#[derive(Clone, Debug)]
pub struct CatalogTable {
    /// The full name: see [`RelationName`].
    pub name: String,
    /// The parts of `name`.
    pub sql_name: RelationName,
    /// The id of the schema in `sql_name`.
    pub schema_id: SchemaId,
    /// The owner, unless that is the role of the configuration.
    pub owner: Option<RoleId>,
    /// The ids, and the current names and types. The table id is that of the current generation.
    pub schema: Arc<TableSchema>,
    /// `schema` with the declared names and types. A mutation must carry this one.
    pub stored_schema: Arc<TableSchema>,
    /// The current definition, whose columns are in the order of the schema's. Its `CHECK`
    /// constraints are as declared, and use `declared_names`.
    pub definition: TableDefinition,
    /// The name with which `CREATE TABLE` declared each of its columns.
    pub declared_names: Vec<String>,
    /// The query, if this is a view. A view has no primary key.
    pub view: Option<CatalogView>,
    /// The commits that created and altered the table, and their dependencies. A write to the table
    /// must depend on them.
    pub creation: Cut,
    /// The declared indexes, in name order.
    pub indexes: Vec<IndexDefinition>,
    /// When its rows expire.
    pub retention: Option<RetentionPolicy>,
    /// The comments on columns, and with the key `None` that on the table.
    pub comments: BTreeMap<Option<ColumnId>, String>,
    /// The id in privileges. `TRUNCATE` and `CREATE OR REPLACE VIEW` preserve it.
    pub privilege_id: TableId,
    /// The id of the last change of its name or its schema.
    pub last_rename: Option<u64>,
    /// The id of generation 0.
    pub(super) original_id: TableId,
    /// The relation that has concurrently taken its name.
    pub(super) successor: Option<TableId>,
    /// The index of each column that has lost its name, with the column that has taken it.
    pub(super) losing_columns: Vec<(usize, ColumnId)>,
}

impl CatalogTable {
    /// Returns whether it belongs to one session.
    pub fn is_temporary(&self) -> bool {
        self.sql_name.schema.starts_with(TEMPORARY_SCHEMA_PREFIX)
    }

    /// Returns the full name from its last `CREATE` or `RENAME`, also if it has lost that.
    pub fn get_claimed_name(&self) -> &str {
        if self.successor.is_some() { strip_conflict_suffix(&self.name) } else { &self.name }
    }

    /// Returns whether two runs of one `INSERT` can get different keys: the table was declared without
    /// a primary key, or a key column has a default that is random or the current time.
    pub fn has_generated_key(&self) -> bool {
        self.schema.primary_key.iter().any(|&index| {
            let column = &self.definition.columns[index];
            // The stored text is normalized, so no space precedes the parenthesis of a call.
            let default = column.default.as_deref().unwrap_or_default();
            let default = default.to_ascii_lowercase().replace('"', "");
            column.is_hidden || KEY_GENERATING_FUNCTIONS.iter().any(|name| default.contains(name))
        })
    }

    /// Returns whether the column with `index` is the placeholder of a dropped one.
    pub fn is_column_dropped(&self, index: usize) -> bool {
        is_placeholder(&self.schema, index)
    }

    /// Returns whether the table has had the column `id`, and it is dropped.
    pub fn has_dropped_column(&self, id: ColumnId) -> bool {
        self.schema.find_column_by_id(derive_placeholder_id(id)).is_some()
    }

    /// Returns the schema that a copy of the table has, such as a restored one.
    pub fn build_schema_without_dropped_columns(&self) -> TableSchema {
        let mut schema = TableSchema::clone(&self.schema);
        for dropped in
            (0..schema.columns.len()).rev().filter(|&index| self.is_column_dropped(index))
        {
            schema.columns.remove(dropped);
            let shift_index = |index: &mut usize| *index -= usize::from(*index > dropped);
            schema.primary_key.iter_mut().for_each(shift_index);
            if let Distribution::Hash(columns) = &mut schema.distribution {
                columns.iter_mut().for_each(shift_index);
            }
        }
        schema
    }

    /// Renames the indexes whose names concurrent statements have given to relations.
    pub(super) fn rename_losing_indexes(&mut self, is_relation_name: impl Fn(&str) -> bool) {
        for index in self.indexes.iter_mut().filter(|index| is_relation_name(&index.name)) {
            index.name = format_conflict_name(&index.name, self.original_id);
        }
    }

    /// Returns the name that the index `name` has lost to a relation, if any.
    pub(super) fn find_lost_index_name<'a>(&self, name: &'a str) -> Option<&'a str> {
        name.strip_suffix(&format_conflict_name("", self.original_id))
    }

    fn apply_alterations(&mut self, alterations: &TableAlterations) {
        self.creation.join(&alterations.cut);
        self.last_rename = alterations.last_rename;
        let schema = Arc::make_mut(&mut self.schema);
        schema.id = alterations.generation.map_or(self.original_id, |generation| generation.id);
        for (id, column) in &alterations.added_columns {
            schema.columns.push(column.build_definition(*id));
            self.definition.columns.push(ColumnSpecification::clone(column));
        }
        let original_columns = schema.columns.clone();
        for (stored, declared) in schema.columns.iter_mut().zip(&mut self.definition.columns) {
            if alterations.dropped_columns.contains_key(&stored.id) {
                *declared = ColumnSpecification {
                    name: format!("dropped column {}", stored.id),
                    column_type: stored.column_type,
                    is_nullable: true,
                    is_hidden: true,
                    default: None,
                    missing_value: Value::Null,
                };
                *stored = declared.build_definition(derive_placeholder_id(stored.id));
            }
        }
        self.stored_schema = self.schema.clone();

        let changes =
            alterations.changes.keys().filter_map(|&property| alterations.find_change(property));
        for change in changes {
            self.apply_alteration(change.alteration.clone());
        }
        for (index, stored) in self.stored_schema.columns.iter().enumerate() {
            if let Some(successor) = alterations.find_column_successor(stored.id, &stored.name) {
                let name = &mut self.definition.columns[index].name;
                *name = format_conflict_name(name, stored.id);
                self.losing_columns.push((index, successor));
            }
        }
        for (index, column) in original_columns.into_iter().enumerate() {
            if self.is_column_dropped(index)
                && can_be_retention_column(&column)
                && column.missing_value != Value::Null
            {
                Arc::make_mut(&mut self.stored_schema).columns[index] =
                    ColumnDefinition { is_nullable: true, is_hidden: true, ..column };
            }
        }
    }

    /// Returns `None` if the column of `alteration` is dropped or not yet known.
    fn apply_alteration(&mut self, alteration: Alteration) -> Option<()> {
        let (schema, columns) = (&self.schema, &mut self.definition.columns);
        match alteration {
            Alteration::Rename(name) => self.sql_name = name,
            Alteration::SetOwner(owner) => self.owner = owner,
            Alteration::RenameColumn(id, name) => {
                columns[schema.find_column_by_id(id)?].name = name
            }
            Alteration::SetDefault(id, text) => {
                columns[schema.find_column_by_id(id)?].default = text
            }
            Alteration::WidenColumn(id, column_type) => {
                columns[schema.find_column_by_id(id)?].column_type = column_type;
            }
            Alteration::SetComment(column, text) => self.comments.extend([(column, text?)]),
            Alteration::DropNotNull(id) => {
                columns[schema.find_column_by_id(id)?].is_nullable = true
            }
            Alteration::DropColumn(_) => {}
        }
        Some(())
    }

    /// Copies the names and types of `sql_name` and `definition` to the other fields.
    pub(super) fn propagate_names(&mut self) {
        self.name = self.sql_name.to_string();
        self.definition.name = self.name.clone();
        let columns = self.definition.columns.iter().zip(&self.schema.columns);
        let columns = columns.map(|(column, stored)| column.build_definition(stored.id)).collect();
        let schema =
            TableSchema { name: self.name.clone(), columns, ..TableSchema::clone(&self.schema) };
        if schema != *self.schema {
            self.schema = schema.into();
        }
    }
}

impl Catalog {
    /// Returns the last owner of `table` or of its replacement, also if that has been dropped and purged.
    pub fn find_last_owner(&self, table: &CatalogTable) -> Option<RoleId> {
        let last = self.resolve_last_copy(table.privilege_id);
        last.or_else(|| self.resolve_created_table(table.original_id))
            .map_or(table.owner, |last| last.owner)
    }

    /// Returns the current state of the table `id`, except for `view`.
    pub(super) fn resolve_table(&self, id: TableId, creation: &Creation) -> Option<CatalogTable> {
        let (definition, schema_name) = creation.entry.get_definition()?;
        let schema = Arc::new(definition.build_schema(id));
        let mut table = CatalogTable {
            name: String::new(),
            sql_name: RelationName::from_full_name(schema_name, &definition.name),
            schema_id: self.derive_schema_id(schema_name),
            owner: creation.entry.get_owner(),
            stored_schema: schema.clone(),
            schema,
            definition: definition.clone(),
            declared_names: definition.columns.iter().map(|column| column.name.clone()).collect(),
            view: None,
            creation: creation.cut.clone(),
            indexes: Vec::new(),
            retention: None,
            comments: BTreeMap::new(),
            // Of concurrent replacements of a view, only the last has its privileges.
            privilege_id: (creation.entry.get_inherited_privilege_id())
                .filter(|inherited| {
                    self.privilege_heirs.get(inherited) == Some(&id)
                        || self.legacy_heirs.contains(&id)
                })
                .unwrap_or(id),
            last_rename: None,
            original_id: id,
            successor: None,
            losing_columns: Vec::new(),
        };
        let mut claim_id = id.0;
        if let Some(alterations) = self.alterations.get(&id) {
            table.apply_alterations(alterations);
            table.schema_id = self.derive_schema_id(&table.sql_name.schema);
            claim_id = alterations.find_change(Property::Name).map_or(id.0, |change| change.id);
        }
        table.successor = self.names.find_successor(&table.sql_name.to_string(), claim_id);
        if table.successor.is_some() {
            table.sql_name.name = format_conflict_name(&table.sql_name.name, id);
        }
        table.propagate_names();

        let has_column = |column: &ColumnId| table.schema.find_column_by_id(*column).is_some();
        let indexes = self
            .index_names
            .get(&id)
            .into_iter()
            .flatten()
            .filter_map(|name| self.indexes[name].1.as_ref());
        let indexes =
            indexes.filter(|(owner, index)| *owner == id && index.columns.iter().all(has_column));
        table.indexes = indexes.map(|(_, index)| index.clone()).collect();
        let policy = self.retention_policies.get(&id).and_then(|changes| changes.choose_policy());
        table.retention = policy.filter(|policy| {
            let index = table.schema.find_column_by_id(policy.column);
            index.is_some_and(|index| can_be_retention_column(&table.schema.columns[index]))
        });
        table.comments.retain(|column, _| column.as_ref().is_none_or(has_column));
        Some(table)
    }
}

fn derive_placeholder_id(dropped: ColumnId) -> ColumnId {
    ColumnId(hash_to_integer(&("dropped", dropped)))
}

/// Returns whether the column of `schema` with `index` stands for a dropped one.
pub fn is_placeholder(schema: &TableSchema, index: usize) -> bool {
    schema.columns[index].is_hidden && !schema.primary_key.contains(&index)
}
