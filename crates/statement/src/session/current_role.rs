//! `SET ROLE`. The role is part of the settings, so it follows transactions and savepoints as they do.

use std::sync::Arc;

use rumordb_types::{SqlError, SqlResult, SqlState};

use super::Session;
use super::settings::{NO_ROLE, ROLE};
use super::transaction::ScopedSettings;
use crate::principal::Principal;

impl Session {
    /// Returns the role whose privileges the session has.
    pub(super) fn get_principal(&self) -> &Principal {
        self.get_settings().get_assumed_role().unwrap_or(&self.login_role)
    }

    /// Makes `name` the current role, or else the one with which the session has started.
    pub(super) fn set_role(&mut self, name: Option<&str>, is_local: bool) -> SqlResult<()> {
        let role = name
            .map(|name| self.resolve_assumed_role(name).map(|role| (name, role)))
            .transpose()?;
        let ScopedSettings { current, on_commit, .. } = &mut self.settings;
        for settings in
            [current].into_iter().chain((!is_local).then_some(on_commit)).map(Arc::make_mut)
        {
            match &role {
                Some((name, role)) => settings.set_role(name, role.clone()),
                None => settings.copy_role(&self.initial_settings),
            }
        }
        Ok(())
    }

    /// Applies `ALTER ROLE ... SET role` at a login. As in PostgreSQL, a failure is only a warning.
    pub(super) fn assume_default_role(&mut self) {
        let name = self.get_settings().get_value(ROLE).expect("the parameter exists");
        if let Err(error) = self.set_role(Some(&name), false) {
            self.add_warning(error.state, error.message);
            self.set_role(Some(NO_ROLE), false).expect("that needs no privilege");
        }
    }

    /// Returns the role `name` as this session assumes it, or `None` if it has the privileges of its login.
    fn resolve_assumed_role(&self, name: &str) -> SqlResult<Option<Principal>> {
        if name == NO_ROLE || name == self.get_settings().get_user() {
            return Ok(None);
        }
        let catalog = self.node.replication.get_storage().get_catalog();
        let role = catalog.get_access_control().find_role(name);
        if role.is_none() && name != &*self.node.administrator {
            let message = format!("role \"{name:.100}\" does not exist");
            return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message));
        }
        self.require_permission(
            &self.login_role,
            |access| self.login_role.is_member(access, role),
            |_| format!("permission denied to set role \"{name}\""),
        )?;
        // Only a superuser gets the role of the configuration, and it has the same privileges itself.
        Ok(role
            .map(|role| Principal::Role(name.into(), role, Some(self.login_role.clone().into()))))
    }
}
