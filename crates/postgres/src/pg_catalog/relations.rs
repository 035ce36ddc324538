//! The rows that describe tables, views and indexes.

use itertools::Itertools;
use rumordb_catalog::{
    CatalogTable, CatalogView, Permission, Privilege, RelationKind, RelationName, RetentionPolicy,
    TEMPORARY_SCHEMA_PREFIX,
};
use rumordb_sql::{PgType, ResultColumn, TABLE_OID_COLUMN, format_value, quote_identifier};
use rumordb_statement::{
    BUILTIN_SCHEMAS, QueryContext, TableName, describe_checks, describe_columns,
    list_visible_columns,
};
use rumordb_types::{ColumnType, SqlResult, Value};

use super::rows::{
    CatalogRows, Fields, INDEX_METHOD_OID, TABLE_METHOD_OID, build_fields, get_collation_oid,
    get_storage_code,
};
use crate::values::get_type_modifier;

/// A row of `pg_class`.
struct Relation<'a> {
    oid: u32,
    schema: &'a str,
    name: &'a str,
    /// `r` for a table, `v` for a view, `m` for a materialized one, `i` for an index.
    kind: char,
    /// Whether the search path finds it by `name` alone.
    is_visible: bool,
}

impl Relation<'_> {
    fn format_qualified_name(&self) -> String {
        [self.schema, self.name].map(quote_identifier).join(".")
    }
}

impl CatalogRows {
    pub(super) fn add_relations(&mut self, context: &QueryContext) -> SqlResult<()> {
        for table in super::TABLES.iter() {
            let columns =
                table.columns.iter().filter(|column| column.name != TABLE_OID_COLUMN).collect_vec();
            let relation = Relation {
                oid: table.oid,
                schema: &table.schema,
                name: &table.name,
                kind: 'r',
                is_visible: table.schema == "pg_catalog",
            };
            self.add_class(
                &relation,
                build_fields!(relnatts = columns.len(), tableowner = context.administrator),
            );
            for (column, number) in columns.iter().zip(1..) {
                self.add_attribute(&relation, column, number, Fields::new());
            }
        }
        let name_scope = &context.name_scope;
        let mut tables = name_scope.catalog.list_tables().filter(|table| {
            !table.is_function() && name_scope.is_schema_accessible(&table.sql_name.schema)
        });
        tables.try_for_each(|table| self.add_table(table, context))
    }

    fn add_table(&mut self, table: &CatalogTable, context: &QueryContext) -> SqlResult<()> {
        let oid = self.allocate_oid(&table.name);
        let kind = match table.get_kind() {
            RelationKind::Table => 'r',
            RelationKind::View => 'v',
            RelationKind::MaterializedView => 'm',
        };
        let RelationName { schema, name } = &table.sql_name;
        let found =
            context.name_scope.find_relation(&TableName { schema: None, name: name.clone() });
        let is_visible = found.is_some_and(|found| found.name == table.name);
        let relation = Relation { oid, schema, name, kind, is_visible };
        let (schema, visible) = (&table.schema, list_visible_columns(&table.schema));
        for (&index, number) in visible.iter().zip(1..) {
            let column = &table.definition.columns[index];
            let mut fields = build_fields!(
                attnotnull = !column.is_nullable,
                is_nullable = format_yes_or_no(column.is_nullable)
            );
            if let Some(default) = &column.default {
                fields.extend(build_fields!(atthasdef = true, column_default = default));
                let default_oid = self.allocate_oid(&format!("default\0{oid}\0{number}"));
                self.add_row(
                    "pg_attrdef",
                    build_fields!(
                        oid = default_oid,
                        adrelid = oid,
                        adnum = number,
                        adbin = default
                    ),
                );
            }
            self.add_attribute(
                &relation,
                &ResultColumn::new(&column.name, column.column_type),
                number,
                fields,
            );
        }
        let has_key = kind == 'r' && schema.primary_key.iter().all(|index| visible.contains(index));
        if has_key {
            self.add_primary_key(&relation, table);
        }
        for index in &table.indexes {
            let columns = index.columns.iter().filter_map(|&id| schema.find_column_by_id(id));
            let name = RelationName::from_full_name(relation.schema, &index.name).name;
            self.add_index(&relation, table, &name, &columns.collect_vec(), false);
        }
        let checks = describe_checks(table)?;
        for (name, expression) in &checks {
            self.add_constraint(
                &relation,
                name,
                "CHECK",
                expression,
                build_fields!(contype = 'c', conbin = expression),
            );
        }
        let mut fields = build_fields!(
        relnatts = visible.len(),
        relchecks = checks.len(),
        relhasindex hasindexes = has_key || !table.indexes.is_empty(),
        );
        if let Some(view) = &table.view {
            let text = context.name_scope.format_view_query(view, &table.definition.columns)?;
            fields.extend(build_fields!(definition view_definition = format!(" {text};")));
            fields.extend(
                (!view.has_owner_privileges)
                    .then(|| ("reloptions", "{security_invoker=true}".into())),
            );
            self.add_view_dependencies(oid, view);
        }
        if let Some(parameters) = format_parameters(table) {
            fields.extend(build_fields!(reloptions = format_array(parameters)));
        }
        if let Some(sizes) = &context.table_sizes {
            fields.extend(build_fields!(stored_bytes = sizes.get_size(table).byte_count));
        }
        if kind == 'r' {
            let mut fields =
                build_fields!(relid = oid, schemaname = relation.schema, relname = name);
            let sizes = context.table_sizes.as_ref();
            fields.extend(
                sizes.map(|sizes| ("n_live_tup", sizes.get_size(table).row_count.to_string())),
            );
            self.add_row("pg_stat_user_tables", fields);
        }
        fields.extend(self.add_privileges(table, context));
        self.add_class(&relation, fields);
        self.add_comments(oid, table, &visible);
        Ok(())
    }

    /// As in PostgreSQL, a view has a rule, which depends on the view and on what it reads.
    fn add_view_dependencies(&mut self, view_oid: u32, view: &CatalogView) {
        let rule_oid = self.allocate_oid(&format!("rule\0{view_oid}"));
        let sources =
            view.list_source_names().map(|name| (self.allocate_oid(&name), 'n')).collect_vec();
        for (oid, kind) in sources.into_iter().chain([(view_oid, 'i')]) {
            let fields = build_fields!(
                classid = get_system_table_oid("pg_rewrite"),
                objid = rule_oid,
                refclassid = get_system_table_oid("pg_class"),
                refobjid = oid,
                deptype = kind
            );
            self.add_row("pg_depend", fields);
        }
        self.add_row("pg_rewrite", build_fields!(oid = rule_oid, ev_class = view_oid));
    }

    fn add_comments(&mut self, oid: u32, table: &CatalogTable, visible_columns: &[usize]) {
        for (column, text) in &table.comments {
            let position = visible_columns
                .iter()
                .position(|&index| Some(table.schema.columns[index].id) == *column);
            let fields = build_fields!(
                objoid = oid,
                classoid = get_system_table_oid("pg_class"),
                objsubid = position.map_or(0, |position| position + 1),
                description = text
            );
            self.add_row("pg_description", fields);
        }
    }

    fn add_class(&mut self, relation: &Relation, mut fields: Fields) {
        let &Relation { oid, schema, name, kind, is_visible } = relation;
        let (tables, table_type, method_oid) = match kind {
            'r' => ("pg_class tables pg_tables", "BASE TABLE", TABLE_METHOD_OID),
            'v' => ("pg_class tables views pg_views", "VIEW", 0),
            'm' => ("pg_class pg_matviews", "", TABLE_METHOD_OID),
            _ => ("pg_class", "", INDEX_METHOD_OID),
        };
        let qualified_name = relation.format_qualified_name();
        let is_temporary = schema.starts_with(TEMPORARY_SCHEMA_PREFIX);
        fields.extend(build_fields!(
            oid = oid,
            relname table_name tablename viewname matviewname = name,
            identifier = if is_visible { quote_identifier(name) } else { qualified_name.clone() },
            qualified_identifier = qualified_name,
            relpersistence = if is_temporary { 't' } else { 'p' },
            relnamespace = self.get_schema_oid(schema),
            table_schema schemaname = schema,
            relkind = kind,
            relam = method_oid,
            table_type = if is_temporary && kind == 'r' { "LOCAL TEMPORARY" } else { table_type },
            is_insertable_into = format_yes_or_no(kind == 'r' && !BUILTIN_SCHEMAS.contains(&schema)),
        ));
        self.add_row(tables, fields);
    }

    fn add_attribute(
        &mut self,
        relation: &Relation,
        column: &ResultColumn,
        number: usize,
        constraints: Fields,
    ) {
        let Some((pg_type, is_array)) = PgType::find_by_oid(column.type_oid) else { return };
        let mut fields = build_fields!(
            attrelid = relation.oid,
            table_schema = relation.schema,
            table_name = relation.name,
            attname column_name = column.name,
            attnum ordinal_position = number,
            atttypid = column.type_oid,
            atttypmod = get_type_modifier(column.column_type),
            attlen = if is_array { -1 } else { pg_type.size },
            attstorage = get_storage_code(pg_type),
            attcollation = get_collation_oid(pg_type),
            data_type = if is_array { "ARRAY".into() } else { pg_type.format_name() },
            udt_name = format!("{}{}", if is_array { "_" } else { "" }, pg_type.name),
            is_nullable = "YES",
            is_updatable = format_yes_or_no(relation.kind == 'r' && !BUILTIN_SCHEMAS.contains(&relation.schema)),
        );
        fields.extend(describe_size(column.column_type).into_iter().chain(constraints));
        self.add_row(
            if matches!(relation.kind, 'i' | 'm') {
                "pg_attribute"
            } else {
                "pg_attribute columns"
            },
            fields,
        );
    }

    fn add_primary_key(&mut self, relation: &Relation, table: &CatalogTable) {
        let (name, key) = (format!("{}_pkey", relation.name), &table.schema.primary_key);
        let fields = build_fields!(
            contype = 'p',
            conindid = self.add_index(relation, table, &name, key, true),
            conkey = format_column_numbers(table, key),
        );
        self.add_constraint(
            relation,
            &name,
            "PRIMARY KEY",
            &format_column_names(table, key),
            fields,
        );
        for (column, position) in describe_columns(&table.schema, key).iter().zip(1..) {
            let fields = build_fields!(
                constraint_name = name,
                constraint_schema table_schema = relation.schema,
                table_name = relation.name,
                column_name = column.name,
                ordinal_position = position,
            );
            self.add_row("key_column_usage", fields);
        }
    }

    fn add_constraint(
        &mut self,
        relation: &Relation,
        name: &str,
        keywords: &str,
        operands: &str,
        mut fields: Fields,
    ) {
        fields.extend(build_fields!(
            oid = self.allocate_oid(&format!("constraint\0{}\0{name}", relation.oid)),
            connamespace = self.get_schema_oid(relation.schema),
            constraint_schema table_schema = relation.schema,
            conrelid = relation.oid,
            table_name = relation.name,
            conname constraint_name = name,
            constraint_type = keywords,
            definition = format!("{keywords} ({operands})"),
        ));
        self.add_row("pg_constraint table_constraints", fields);
    }

    /// Returns the OID of the index.
    fn add_index(
        &mut self,
        relation: &Relation,
        table: &CatalogTable,
        name: &str,
        columns: &[usize],
        is_primary: bool,
    ) -> u32 {
        let oid = self.allocate_oid(&format!("index\0{}\0{name}\0{is_primary}", relation.oid));
        let index = Relation { oid, name, kind: 'i', ..*relation };
        self.add_class(&index, build_fields!(relnatts = columns.len()));
        for (column, number) in describe_columns(&table.schema, columns).iter().zip(1..) {
            self.add_attribute(&index, column, number, Fields::new());
        }
        let definition = format!(
            "CREATE {}INDEX {} ON {} USING btree ({})",
            if is_primary { "UNIQUE " } else { "" },
            quote_identifier(name),
            relation.format_qualified_name(),
            format_column_names(table, columns)
        );
        let fields = build_fields!(
            indexrelid = index.oid,
            indrelid = relation.oid,
            schemaname = relation.schema,
            tablename = relation.name,
            indexname = name,
            indnatts indnkeyatts = columns.len(),
            indisprimary indisunique = is_primary,
            indkey = format_column_numbers(table, columns),
            indcollation indclass indoption = format_array(columns.iter().map(|_| 0)),
            indexdef = definition,
        );
        self.add_row("pg_index pg_indexes", fields);
        index.oid
    }

    /// Adds the grants on `table`, and returns its fields about privileges.
    fn add_privileges(&mut self, table: &CatalogTable, context: &QueryContext) -> Fields {
        let (owner_oid, owner_name) = self.describe_owner(table.owner, context);
        let (access, owner) =
            (context.name_scope.catalog.get_access_control(), quote_identifier(owner_name));
        let mut items = vec![format!("{owner}=arwdDxt/{owner}")];
        let roles = access.list_roles().map(|(name, role)| (name, Some(role)));
        for (name, role) in roles.chain([("PUBLIC", None)]) {
            let mut letters = String::new();
            for (privilege, keyword, letter) in Privilege::ALL {
                if access.has_permission(Permission::Table(role, table.privilege_id, privilege)) {
                    letters.push(letter);
                    let fields = build_fields!(
                        grantor = owner_name,
                        grantee = name,
                        table_schema = table.sql_name.schema,
                        table_name = table.sql_name.name,
                        privilege_type = keyword,
                    );
                    self.add_row("table_privileges role_table_grants", fields);
                }
            }
            if !letters.is_empty() {
                let grantee = role.map(|_| quote_identifier(name)).unwrap_or_default();
                items.push(format!("{grantee}={letters}/{owner}"));
            }
        }
        let mut fields =
            build_fields!(relowner = owner_oid, tableowner viewowner matviewowner = owner_name);
        fields.extend((items.len() > 1).then(|| ("relacl", format_array(items))));
        fields
    }
}

/// Returns the OID of the table of `pg_catalog` called `name`.
pub(super) fn get_system_table_oid(name: &str) -> u32 {
    super::PgTable::find_by_name("pg_catalog", name).map_or(0, |table| table.oid)
}

/// Returns the length, precision and scale of `column_type` in `information_schema.columns`.
fn describe_size(column_type: ColumnType) -> Fields {
    use ColumnType::*;
    let describe_number = |radix: u8, precision: Option<u8>, scale: Option<i8>| {
        let mut fields = build_fields!(numeric_precision_radix = radix);
        fields.extend(precision.map(|precision| ("numeric_precision", precision.to_string())));
        fields.extend(scale.map(|scale| ("numeric_scale", scale.to_string())));
        fields
    };
    match column_type {
        SmallInt => describe_number(2, Some(16), Some(0)),
        Integer => describe_number(2, Some(32), Some(0)),
        BigInt => describe_number(2, Some(64), Some(0)),
        Real => describe_number(2, Some(24), None),
        DoublePrecision => describe_number(2, Some(53), None),
        Numeric { precision, scale } => describe_number(10, Some(precision), Some(scale)),
        UnconstrainedNumeric => describe_number(10, None, None),
        Char { length } | Varchar { max_length: Some(length) } => {
            build_fields!(character_maximum_length = length)
        }
        Date => build_fields!(datetime_precision = 0),
        Time | Timestamp | TimestampTz | Interval => build_fields!(datetime_precision = 6),
        _ => Fields::new(),
    }
}

fn format_column_names(table: &CatalogTable, columns: &[usize]) -> String {
    columns.iter().map(|&index| quote_identifier(&table.schema.columns[index].name)).join(", ")
}

fn format_column_numbers(table: &CatalogTable, columns: &[usize]) -> String {
    let visible = list_visible_columns(&table.schema);
    format_array(columns.iter().map(|index| visible.partition_point(|other| other <= index)))
}

pub(super) fn format_array(elements: impl IntoIterator<Item = impl ToString>) -> String {
    let mut texts = elements.into_iter().map(|element| {
        format!("\"{}\"", element.to_string().replace('\\', "\\\\").replace('"', "\\\""))
    });
    format!("{{{}}}", texts.join(","))
}

fn format_yes_or_no(condition: bool) -> &'static str {
    if condition { "YES" } else { "NO" }
}

/// Returns the storage parameters of `table`, as the elements of `pg_class.reloptions`.
fn format_parameters(table: &CatalogTable) -> Option<[String; 2]> {
    let (column, period) = (table.find_retention_column()?, table.retention?.period);
    let interval = Value::Interval {
        months: period.months as i32,
        days: period.days as i32,
        nanoseconds: (period.microseconds as i64).saturating_mul(1000),
    };
    Some([
        format!("{}={}", RetentionPolicy::COLUMN_PARAMETER, column.name),
        format!(
            "{}={}",
            RetentionPolicy::PERIOD_PARAMETER,
            format_value(ColumnType::Interval, &interval)
        ),
    ])
}
