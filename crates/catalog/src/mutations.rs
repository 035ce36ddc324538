//! Builds the catalog entry of each DDL statement, and the dependencies of its commit.

use itertools::Itertools;
use rumordb_types::{ColumnId, ColumnType, Cut, SqlError, SqlResult, SqlState, TableId};

use super::alteration::find_max_length;
use super::entry::Entry;
use super::{
    AccessChange, Alteration, Catalog, CatalogChange, CatalogTable, CatalogView,
    ColumnSpecification, IndexDefinition, PUBLIC_SCHEMA, RoleId, TableDefinition, validate_schema,
};

/// What `CREATE TABLE` or `CREATE VIEW` declares.
pub struct NewRelation {
    /// The full name and the columns.
    pub definition: TableDefinition,
    /// The schema in that name.
    pub schema_name: String,
    /// The owner, unless that is the role of the configuration.
    pub owner: Option<RoleId>,
    /// The query of a view.
    pub view: Option<CatalogView>,
    /// The privilege id of the view or table that this replaces, and that the same transaction has dropped.
    pub privilege_id: Option<TableId>,
}

impl NewRelation {
    /// Returns the declaration of a table.
    pub fn for_table(
        definition: TableDefinition,
        schema_name: &str,
        owner: Option<RoleId>,
    ) -> Self {
        Self {
            definition,
            schema_name: schema_name.to_owned(),
            owner,
            view: None,
            privilege_id: None,
        }
    }
}

impl Catalog {
    /// Returns the change that creates a table in the schema `public`, for the role of the configuration.
    pub fn build_create_mutation(&self, definition: TableDefinition) -> SqlResult<CatalogChange> {
        self.build_relation_mutation(NewRelation::for_table(definition, PUBLIC_SCHEMA, None))
    }

    /// Returns the change that creates `relation`.
    pub fn build_relation_mutation(&self, relation: NewRelation) -> SqlResult<CatalogChange> {
        self.build_relation_mutation_with_nonce(relation, None)
    }

    /// Like [`Self::build_relation_mutation`], but equal concurrent statements create one relation only if `nonce` is equal too.
    pub fn build_relation_mutation_with_nonce(
        &self,
        relation: NewRelation,
        nonce: Option<u64>,
    ) -> SqlResult<CatalogChange> {
        let NewRelation { definition, schema_name, owner, view, privilege_id } = relation;
        let (replaced_claim, mut dependencies) = self.claim_name(&definition.name)?;
        let replaced_claim = nonce.or(self.qualify_claim(replaced_claim));
        match &view {
            Some(view) => (view.list_source_names().filter_map(|name| self.find_relation(&name)))
                .for_each(|source| dependencies.join(&source.creation)),
            None => validate_schema(&definition.build_schema(TableId(0)))?,
        }
        // With the entry of release 0.1.0, equal statements of both releases create one table.
        let is_plain_table = view.is_none() && owner.is_none() && privilege_id.is_none();
        let entry = if is_plain_table && schema_name == PUBLIC_SCHEMA {
            Entry::CreateTable { definition, replaced_table: replaced_claim.map(TableId) }
        } else {
            let view = view.map(|view| self.bind_view(&view));
            Entry::CreateRelation {
                definition,
                schema_name,
                owner,
                view,
                replaced_claim,
                privilege_id,
            }
        };
        Ok((entry.build_mutation(), dependencies))
    }

    /// Returns the change that drops `table`. Rows that it has not seen become conflicts: see
    /// [`super::bind_ddl_to_statement`].
    pub fn build_drop_mutation(&self, table: &CatalogTable) -> CatalogChange {
        let generation = table.schema.id;
        // The replacement of a view reads no rows, but copies the alterations.
        let read_cut = table.view.as_ref().map(|_| table.creation.vector.clone());
        let entry = Entry::DropGeneration { table: table.original_id, generation, read_cut };
        (entry.build_mutation(), table.creation.clone())
    }

    /// Returns the change that empties `table`. It treats unseen rows as a `DROP` does.
    pub fn build_truncate_mutation(&self, table: &CatalogTable) -> CatalogChange {
        let entry = self.build_replacement_entry(table, self.seal_count);
        (entry.build_mutation(), table.creation.clone())
    }

    /// Returns the entry that ends the current generation of `table`, and starts the one with `nonce`.
    pub(super) fn build_replacement_entry(&self, table: &CatalogTable, nonce: u64) -> Entry {
        let current = self.get_generation(table.original_id);
        Entry::ReplaceGeneration {
            table: table.original_id,
            generation: current.id,
            nonce,
            timestamp: current.timestamp.compute_successor(0),
            read_cut: None,
        }
    }

    /// Returns the change that adds `column` to `table`.
    pub fn build_add_column_mutation(
        &self,
        table: &CatalogTable,
        column: ColumnSpecification,
    ) -> SqlResult<CatalogChange> {
        let replaced_claim = self.qualify_claim(self.claim_column_name(table, &column.name)?);
        let entry = if replaced_claim.is_some() || table.declared_names.contains(&column.name) {
            Entry::AddColumnAgain { table: table.original_id, column, replaced_claim }
        } else {
            Entry::AddColumn { table: table.original_id, column }
        };
        Ok((entry.build_mutation(), table.creation.clone()))
    }

    /// Returns the change that applies `alteration` to `table`.
    ///
    /// The values of a dropped column that the statement has not seen become conflicts.
    pub fn build_alteration_mutation(
        &self,
        table: &CatalogTable,
        alteration: Alteration,
    ) -> SqlResult<CatalogChange> {
        let (mut replaced_claim, mut dependencies) = Default::default();
        match &alteration {
            Alteration::Rename(name) => {
                (replaced_claim, dependencies) = self.claim_name(&name.to_string())?
            }
            Alteration::RenameColumn(_, name) => {
                replaced_claim = self.claim_column_name(table, name)?
            }
            &Alteration::WidenColumn(column, column_type) => {
                check_widening(table, column, column_type)?
            }
            &Alteration::DropColumn(column) => {
                check_column_is_droppable(table, column)?;
                let entry = Entry::DropColumn { table: table.original_id, column, read_cut: None };
                return Ok((entry.build_mutation(), table.creation.clone()));
            }
            Alteration::SetOwner(_)
            | Alteration::SetDefault(..)
            | Alteration::SetComment(..)
            | Alteration::DropNotNull(_) => {}
        }
        dependencies.join(&table.creation);
        let alterations = self.alterations.get(&table.original_id);
        let replaced = alterations.and_then(|all| all.find_change(alteration.get_property()));
        let replaced_change = replaced.map(|change| change.id);
        let entry = Entry::AlterTable {
            table: table.original_id,
            alteration,
            replaced_change,
            replaced_claim,
        };
        Ok((entry.build_mutation(), dependencies))
    }

    /// Returns the change that creates `index` on `table`, or else drops it.
    pub fn build_index_mutation(
        &self,
        table: &CatalogTable,
        index: IndexDefinition,
        exists: bool,
    ) -> CatalogChange {
        self.build_index_mutation_with_min_version(table, index, exists, 0)
    }

    /// Like [`Self::build_index_mutation`], but it overrides the entries that this catalog lacks, if their
    /// versions are below `min_version`.
    pub fn build_index_mutation_with_min_version(
        &self,
        table: &CatalogTable,
        mut index: IndexDefinition,
        exists: bool,
        min_version: u64,
    ) -> CatalogChange {
        if let Some(name) = table.find_lost_index_name(&index.name)
            && !exists
            && !self.indexes.contains_key(&index.name)
        {
            index.name = name.to_owned();
        }
        let version = self.indexes.get(&index.name).map_or(0, |(version, _)| version + 1);
        let version = version.max(min_version);
        let entry = Entry::SetIndex { table: table.original_id, index, exists, version };
        (entry.build_mutation(), table.creation.clone())
    }

    /// Returns the change that stores `changes`.
    pub fn build_access_mutation(&self, changes: Vec<AccessChange>) -> CatalogChange {
        let entries = changes.into_iter().map(Entry::ChangeAccess).collect_vec();
        (Entry::build_batch_mutation(&entries), self.access_cut.clone())
    }

    /// Returns the id of the last statement that has given `full_name` to a relation.
    pub fn find_last_claim(&self, full_name: &str) -> Option<u64> {
        self.names.find_last_claim(full_name).map(|claim| claim.id)
    }

    /// Returns the last claim of the free name `full_name`, and the cut in which it is free.
    fn claim_name(&self, full_name: &str) -> SqlResult<(Option<u64>, Cut)> {
        if self.tables.contains_key(full_name) {
            let message = format!("relation \"{full_name}\" already exists");
            return Err(SqlError::new(SqlState::DUPLICATE_TABLE, message));
        }
        let Some(claim) = self.names.find_last_claim(full_name) else {
            return Ok(Default::default());
        };
        let cuts = [
            self.creations.get(&claim.object).map(|creation| &creation.cut),
            self.alterations.get(&claim.object).map(|alterations| &alterations.cut),
            self.drops.get(&claim.object),
        ];
        let mut dependencies = Cut::default();
        cuts.into_iter().flatten().for_each(|cut| dependencies.join(cut));
        Ok((Some(claim.id), dependencies))
    }

    /// Returns the last claim of `name`, which must be free, among the columns of `table`.
    fn claim_column_name(&self, table: &CatalogTable, name: &str) -> SqlResult<Option<u64>> {
        if table.schema.find_column_by_name(name).is_some() {
            let message =
                format!("column \"{name}\" of relation \"{}\" already exists", table.name);
            return Err(SqlError::new(SqlState::DUPLICATE_COLUMN, message));
        }
        let alterations = self.alterations.get(&table.original_id);
        Ok(alterations.and_then(|all| all.column_names.find_last_claim(name)).map(|claim| claim.id))
    }
}

fn check_widening(table: &CatalogTable, column: ColumnId, new_type: ColumnType) -> SqlResult<()> {
    let Some(column) = table.schema.columns.iter().find(|known| known.id == column) else {
        return Ok(());
    };
    let lengths = find_max_length(column.column_type).zip(find_max_length(new_type));
    if column.column_type == new_type || lengths.is_some_and(|(old, new)| old <= new) {
        return Ok(());
    }
    Err(SqlError::unsupported(format_args!(
        "a change of column \"{}\" from {} to {new_type}", column.name, column.column_type
    ))
    .with_hint("Only a VARCHAR can become longer, and a number type wider. Otherwise add a column, fill it, drop the old one and rename the new one."))
}

fn check_column_is_droppable(table: &CatalogTable, column: ColumnId) -> SqlResult<()> {
    let Some(index) = table.schema.find_column_by_id(column) else { return Ok(()) };
    let role = if table.schema.primary_key.contains(&index) {
        "key column"
    } else if table.retention.is_some_and(|policy| policy.column == column) {
        "retention column"
    } else if table.schema.columns.iter().filter(|column| !column.is_hidden).count() == 1 {
        "only column"
    } else {
        return Ok(());
    };
    let name = &table.schema.columns[index].name;
    Err(SqlError::unsupported(format_args!("DROP COLUMN of the {role} \"{name}\"")))
}
