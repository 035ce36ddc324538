//! The connection limits and the default settings of roles. Of the values of one attribute, that with
//! the highest id applies, in any order of arrival.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::ChangeId;

/// A value of a role that has no effect on its privileges.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RoleAttribute {
    /// `CONNECTION LIMIT`, in decimal digits.
    ConnectionLimit,
    /// The default of the parameter with this name.
    Setting(String),
}

/// One assignment of an attribute.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AttributeChange {
    pub(super) attribute: RoleAttribute,
    id: ChangeId,
    /// `None` resets the attribute.
    value: Option<String>,
    replaced: Option<ChangeId>,
}

/// All assignments of the attributes of one role.
#[derive(Clone, Debug, Default)]
pub struct RoleAttributes(BTreeMap<RoleAttribute, BTreeMap<ChangeId, AttributeChange>>);

impl RoleAttribute {
    /// Returns the statement that assigns it, without the role and the value.
    pub(super) fn format_statement(&self) -> String {
        match self {
            Self::ConnectionLimit => "ALTER ROLE CONNECTION LIMIT".to_owned(),
            Self::Setting(name) => format!("ALTER ROLE SET {name}"),
        }
    }
}

impl RoleAttributes {
    pub(super) const EMPTY: &Self = &Self(BTreeMap::new());

    /// Returns the number of connections that the role may have at one node, if that is limited.
    pub fn find_connection_limit(&self) -> Option<u32> {
        self.find_last_change(&RoleAttribute::ConnectionLimit)?.value.as_ref()?.parse().ok()
    }

    /// Iterates over the names and the values of the role's default settings.
    pub fn list_settings(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.keys().filter_map(|attribute| {
            let RoleAttribute::Setting(name) = attribute else { return None };
            Some((name.as_str(), self.find_last_change(attribute)?.value.as_deref()?))
        })
    }

    /// Returns the change with the new `id` that sets or resets `attribute`.
    pub fn build_change(
        &self,
        attribute: RoleAttribute,
        value: Option<String>,
        id: ChangeId,
    ) -> AttributeChange {
        let replaced = self.find_last_change(&attribute).map(|change| change.id);
        AttributeChange { attribute, id: id.order_after(replaced), value, replaced }
    }

    pub(super) fn apply_change(&mut self, change: AttributeChange) {
        self.0.entry(change.attribute.clone()).or_default().insert(change.id, change);
    }

    /// Iterates over the changes that a concurrent one with another value has replaced.
    pub(super) fn list_lost_changes(&self) -> impl Iterator<Item = (ChangeId, &RoleAttribute)> {
        self.0.values().flat_map(|changes| {
            let is_lost = |(change, next): &(&AttributeChange, &AttributeChange)| {
                change.value != next.value
                    && changes.values().all(|other| other.replaced != Some(change.id))
            };
            let losers = changes.values().zip(changes.values().skip(1)).filter(is_lost);
            losers.map(|(change, _)| (change.id, &change.attribute))
        })
    }

    fn find_last_change(&self, attribute: &RoleAttribute) -> Option<&AttributeChange> {
        self.0.get(attribute)?.values().next_back()
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    fn merge_changes<'a>(changes: impl IntoIterator<Item = &'a AttributeChange>) -> RoleAttributes {
        let mut attributes = RoleAttributes::default();
        changes.into_iter().for_each(|change| attributes.apply_change(change.clone()));
        attributes
    }

    #[test]
    fn last_value_applies_and_only_a_concurrent_one_is_lost_in_any_order() {
        let build_change = |seen: &[&AttributeChange], value: &str, timestamp| {
            let (attribute, id) =
                (RoleAttribute::ConnectionLimit, ChangeId { timestamp, nonce: 0 });
            merge_changes(seen.iter().copied()).build_change(attribute, Some(value.into()), id)
        };
        let first = build_change(&[], "1", 9);
        let (second, concurrent) = (build_change(&[&first], "2", 3), build_change(&[], "3", 5));
        for changes in [&first, &second, &concurrent].into_iter().permutations(3) {
            let attributes = merge_changes(changes);
            assert_eq!(attributes.find_connection_limit(), Some(2));
            let lost_ids = attributes.list_lost_changes().map(|(id, _)| id).collect_vec();
            assert_eq!(lost_ids, [concurrent.id]);
        }
    }
}
