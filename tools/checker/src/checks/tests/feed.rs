//! Planted violations in a table that is reloaded and swapped.

use super::builders::*;
use crate::checks::Promise::*;
use crate::history::*;

fn build_feed_scan(load_ids: &[i64]) -> (Query, Answer) {
    let rows = Vec::from_iter(load_ids.iter().flat_map(|&id| [1, 2, 3].map(|line| [id, line])));
    (Query::Feed { table_name: "feed".into() }, build_answer(&rows))
}

#[test]
fn finds_doubled_empty_and_replaced_loads() {
    for (load_ids, promise) in [(&[1, 2][..], Atomicity), (&[], Atomicity), (&[1], ExactAnswers)] {
        assert_planted(&[promise], |history, is_bad| {
            add_write(history, TOKEN_CLIENT, 0, Write::Feed { id: 1, action: FeedAction::Reload });
            let swap = Write::Feed { id: 2, action: FeedAction::Swap };
            set_read_cut(add_write(history, OTHER_CLIENT, 1, swap), [1, 0]);
            let scan = build_feed_scan(if is_bad { load_ids } else { &[2] });
            add_read(history, OTHER_CLIENT, [1, 1], vec![scan]);
        });
    }
}

#[test]
fn finds_appended_row_that_a_reload_has_removed_without_a_conflict() {
    assert_planted(&[Conflicts], |history, is_bad| {
        add_write(history, TOKEN_CLIENT, 0, Write::Feed { id: 1, action: FeedAction::Append });
        add_write(history, OTHER_CLIENT, 1, Write::Feed { id: 2, action: FeedAction::Reload });
        let conflict = ["feed", "{}", "dropped_table", r#"{"id": 1, "line_number": 0}"#];
        let mut conflicts = Answer::default();
        conflicts.rows.extend((!is_bad).then(|| conflict.map(|cell| Some(cell.into())).into()));
        let results = vec![build_feed_scan(&[2]), (Query::Conflicts, conflicts)];
        add_read(history, FINAL_CLIENT, [1, 1], results);
    });
}

#[test]
fn finds_reload_that_fails_after_a_swap_is_stable() {
    assert_planted(&[NamedFailures], |history, is_bad| {
        add_write(history, TOKEN_CLIENT, 0, Write::Feed { id: 1, action: FeedAction::Swap });
        let stable_cut = build_cut([u32::from(is_bad), 0]);
        history.held_commits.push(HeldCommits { node: 1, stable_cut, ..Default::default() });
        add_write(history, OTHER_CLIENT, 1, Write::Feed { id: 2, action: FeedAction::Reload })
            .outcome = build_failure("40001", "the table was replaced");
    });
}
