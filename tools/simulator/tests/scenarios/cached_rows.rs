//! The check of cached rows detects a planted bug.

use rumordb_simulator::cached_rows::CachedTables;
use rumordb_simulator::tables::{REGISTER_SCHEMA, build_update};
use rumordb_storage::CutRange;
use rumordb_types::Cut;

use crate::support::*;

#[test]
#[should_panic(expected = "the cached rows differ")]
fn stale_value_under_a_newer_label_is_detected() {
    let ((mut cluster, _), mut tables) = (start_cluster(3, 3), CachedTables::default());
    for index in 0..2 {
        let token = commit_mutation(&mut cluster, FIRST, (build_update(0, index), Cut::default()));
        wait_until_visible(&mut cluster, &[FIRST], &token.vector, 10 * SECOND);
        let plan = choose_cut(&mut cluster, FIRST);
        // The planted bug advances the label without the rows.
        for table in tables.0.values_mut() {
            table.label = CutRange::from_cut(&plan.cut.vector);
        }
        tables.check_table(&cluster, &plan, &REGISTER_SCHEMA, 0..1);
    }
}
