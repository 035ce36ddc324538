//! The default settings and the connection limit of a role: their changes, and their use at a login.

use rumordb_catalog::{AccessChange, AccessControl, RoleAttribute, RoleId};
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::Settings;
use super::roles::generate_id;
use crate::parser::RoleOptions;
use crate::principal::Principal;

/// Returns the changes of the connection limit and of the default settings that `options` names.
pub(super) fn build_attribute_changes(
    access: &AccessControl,
    role: RoleId,
    options: &RoleOptions,
) -> SqlResult<Vec<AccessChange>> {
    let (attributes, mut values) = (access.get_attributes(role), Vec::new());
    if let Some(limit) = options.connection_limit {
        if !(-1..=i32::MAX.into()).contains(&limit) {
            let message = format!("invalid connection limit: {limit}");
            return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message));
        }
        values.push((RoleAttribute::ConnectionLimit, (limit >= 0).then(|| limit.to_string())));
    }
    if options.resets_all_settings {
        let names = attributes.list_settings().map(|(name, _)| name.to_owned());
        values.extend(names.map(|name| (RoleAttribute::Setting(name), None)));
    }
    for (name, value) in &options.settings {
        let (name, value) = Settings::normalize_role_default(name, value.as_deref())?;
        values.push((RoleAttribute::Setting(name.to_owned()), value));
    }
    let build_change = |(attribute, value)| AccessChange::SetAttribute {
        role,
        change: attributes.build_change(attribute, value, generate_id()),
    };
    Ok(values.into_iter().map(build_change).collect())
}

/// Returns the settings with which a session of `principal`, whose name is `user`, starts.
pub(super) fn build_role_settings(
    access: &AccessControl,
    principal: &Principal,
    user: String,
) -> SqlResult<Settings> {
    let mut settings = Settings::new(user);
    if let Principal::Role(_, role, _) = principal {
        for (name, value) in access.get_attributes(*role).list_settings() {
            settings.set_role_default(name, value)?;
        }
    }
    Ok(settings)
}

/// Returns the number of connections that `principal` may have at this node, if that is limited.
pub(super) fn find_connection_limit(access: &AccessControl, principal: &Principal) -> Option<u32> {
    let Principal::Role(_, role, _) = principal else { return None };
    access.get_attributes(*role).find_connection_limit().filter(|_| !principal.is_superuser(access))
}
