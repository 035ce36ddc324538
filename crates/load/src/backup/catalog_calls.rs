//! Divides the catalog of a backup into calls of `restore_catalog` that each fit a protocol message.

use anyhow::Result;
use rumordb_catalog::{CatalogDump, RelationDump, TableDefinition};
use serde::Serialize;

use crate::cluster::quote_literal;

/// The size of the JSON of one call, unless a single object is larger.
const MAX_CALL_BYTES: usize = 4 << 20;

/// The parts of a catalog, in the order of their calls.
struct CatalogParts {
    parts: Vec<CatalogDump>,
    /// The size of the objects in the last part.
    byte_count: usize,
}

/// Returns the statements that create the objects of `catalog`. Each object follows those that it refers to.
pub(super) fn format_restore_calls(catalog: &CatalogDump) -> Result<Vec<String>> {
    let mut remainder = catalog.clone();
    let first_part =
        CatalogDump { schemas: std::mem::take(&mut remainder.schemas), ..Default::default() };
    let mut parts = CatalogParts { parts: vec![first_part], byte_count: 0 };
    let add_schema_name =
        |part: &mut CatalogDump, TableDefinition { name, .. }: &TableDefinition| {
            part.relation_schemas.insert(name.clone(), catalog.get_schema_name(name).to_owned());
        };
    let views = remainder.take_sorted_views();
    for table in remainder.tables {
        let part = parts.reserve_part(&table)?;
        add_schema_name(part, &table.definition);
        part.tables.push(table);
    }
    for policy in remainder.retention_policies {
        parts.reserve_part(&policy)?.retention_policies.push(policy);
    }
    for view in views {
        let part = parts.reserve_part(&view)?;
        add_schema_name(part, &view.0);
        part.views.push(view);
    }
    for role in remainder.roles {
        parts.reserve_part(&role)?.roles.push(role);
    }
    for RelationDump { name, owner_name, comments } in remainder.relations {
        let owner = owner_name.map(|owner_name| (Some(owner_name), Vec::new()));
        for (owner_name, comments) in
            owner.into_iter().chain(comments.into_iter().map(|comment| (None, vec![comment])))
        {
            let relation = RelationDump { name: name.clone(), owner_name, comments };
            parts.reserve_part(&relation)?.relations.push(relation);
        }
    }
    for grant in remainder.grants {
        parts.reserve_part(&grant)?.grants.push(grant);
    }
    for membership in remainder.memberships {
        parts.reserve_part(&membership)?.memberships.push(membership);
    }
    for grant in remainder.default_grants {
        parts.reserve_part(&grant)?.default_grants.push(grant);
    }
    for grants in remainder.schema_grants {
        parts.reserve_part(&grants)?.schema_grants.push(grants);
    }
    for conflict in remainder.conflicts {
        parts.reserve_part(&conflict)?.conflicts.push(conflict);
    }
    parts.reserve_part(&remainder.database_grants)?.database_grants =
        remainder.database_grants.clone();
    let format_call = |part| {
        Ok(format!(
            "CALL rumordb.restore_catalog({})",
            quote_literal(&serde_json::to_string(part)?)
        ))
    };
    parts.parts.iter().map(format_call).collect()
}

impl CatalogParts {
    /// Returns the part to which `object` must be added.
    fn reserve_part(&mut self, object: &impl Serialize) -> Result<&mut CatalogDump> {
        let byte_count = serde_json::to_vec(object)?.len();
        if self.byte_count + byte_count > MAX_CALL_BYTES {
            self.parts.push(CatalogDump::default());
            self.byte_count = 0;
        }
        self.byte_count += byte_count;
        Ok(self.parts.last_mut().expect("there is a first part"))
    }
}
