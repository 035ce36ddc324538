//! Lets `VACUUM` wait until the rows of purged generations have left the files.

use std::sync::atomic::Ordering;

use crate::replica::Table;
use crate::state::State;
use crate::storage::Storage;

impl Storage {
    /// Lets maintenance discard the purged generations without the usual delay, and returns whether their
    /// rows have left all segments. The files then go with the checkpoint that an erasure waits for.
    pub(crate) fn expedite_discards(&self) -> bool {
        let state = self.state.load();
        let has_purged_rows = state.list_tables().any(|(_, table)| state.has_purged_rows(table));
        let was_awaited = self.is_discard_awaited.swap(has_purged_rows, Ordering::Relaxed);
        if was_awaited && !has_purged_rows {
            let mut writer = self.writer.lock();
            writer.erasure_file_number = self.files.allocate_number();
            writer.merge_count += 1;
        }
        !has_purged_rows
    }
}

impl State {
    fn has_purged_rows(&self, table: &Table) -> bool {
        let id = table.schema.id;
        self.catalog.find_drop(id).filter(|_| self.catalog.is_purged(id)).is_some_and(|seen| {
            table.segments.iter().any(|segment| {
                !segment.has_operations() || segment.commits.get_summary().intersects(seen)
            })
        })
    }
}
