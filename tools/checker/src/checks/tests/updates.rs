//! Planted violations in row counts, in conflicts of equal updates, and in joins with updated rows.

use super::builders::*;
use crate::checks::Promise::*;
use crate::history::*;
use crate::schema::{ITEM_COUNT, STOCK_ROW_COUNT, get_price};

#[test]
fn finds_wrong_row_counts() {
    assert_planted(&[ExactAnswers], |history, is_bad| {
        add_register_write(history, TOKEN_CLIENT, 0, 1, RegisterAction::Insert, [0, 0]);
        let write = Write::Register { key: 0, value: 2, action: RegisterAction::Delete };
        let cut = Some(build_cut([is_bad.into(), 0]));
        add_write(history, OTHER_CLIENT, 1, write).outcome =
            Outcome::Acknowledged { row_count: 0, commit: None, cut };
    });
    assert_planted(&[Increments], |history, is_bad| {
        let method = if is_bad { IncrementMethod::KeyList } else { IncrementMethod::Update };
        add_write(history, TOKEN_CLIENT, 0, Write::Increment { counter: 0, amount: 1, method });
    });
}

#[test]
fn finds_missing_and_spurious_conflicts_of_equal_updates_and_key_changes() {
    for new_keys in [[None; 2], [Some(STOCK_ROW_COUNT), Some(2 * STOCK_ROW_COUNT)]] {
        for is_concurrent in [false, true] {
            assert_planted(&[Conflicts], |history, is_bad| {
                let [first, second] = new_keys.map(|new_key| Write::Stock { key: 0, new_key });
                set_read_cut(add_write(history, TOKEN_CLIENT, 0, first), [0, 0]);
                let second_cut = [u32::from(!is_concurrent), 0];
                set_read_cut(add_write(history, OTHER_CLIENT, 1, second), second_cut);
                let stock = build_answer(&new_keys.map(|key| [key.unwrap_or(0).into()]));
                let mut conflicts = Answer::default();
                if is_concurrent != is_bad {
                    conflicts.rows.push(vec![Some("stock".into()), Some(r#"{"id": 0}"#.into())]);
                }
                let results = vec![(Query::ChangedStock, stock), (Query::Conflicts, conflicts)];
                add_read(history, FINAL_CLIENT, [1, 1], results);
            });
        }
    }
}

#[test]
fn finds_price_of_another_cut_in_a_join_or_a_scan() {
    use PriceAction::*;
    // The price of item 0 after each number of writes.
    let states = [Some(get_price(0)), Some(2000), None, Some(2002)];
    for (sequence, wrong_sequence) in [(1, 0), (2, 1), (3, 2), (3, 1), (0, 1), (1, 2)] {
        for is_scan_wrong in [false, true] {
            assert_planted(&[ExactAnswers], |history, is_bad| {
                for (price, action) in (2000..).zip([Update, Delete, Insert]) {
                    let write = Write::Price { first_item: 0, item_count: 1, price, action };
                    add_write(history, TOKEN_CLIENT, 0, write);
                }
                let get_state = |is_wrong| states[if is_wrong { wrong_sequence } else { sequence }];
                let joined_row = get_state(is_bad).map(|price| [0, 2, 5 * price]);
                let mut prices: Vec<_> =
                    (1..ITEM_COUNT).map(|item| [item, get_price(item)]).collect();
                prices.extend(get_state(is_bad && is_scan_wrong).map(|price| [0, price]));
                let answers = [
                    build_answer(joined_row.as_slice()),
                    build_answer(&[[0, 2, 5]]),
                    build_answer(&prices),
                ];
                let results = Query::list_price_join(0..=9, false).into_iter().zip(answers);
                add_read(history, OTHER_CLIENT, [sequence as u32, 0], results.collect());
            });
        }
    }
}

#[test]
fn finds_write_by_key_that_reads_an_older_cut_than_a_query() {
    assert_planted(&[StalenessNotices], |history, is_bad| {
        add_basket(history, Client { id: 9, kind: ClientKind::Token }, 1, 1);
        add_scan(history, OTHER_CLIENT, [0, 1], &[1]);
        add_register_write(
            history,
            TOKEN_CLIENT,
            0,
            1,
            RegisterAction::Delete,
            [0, u32::from(!is_bad)],
        );
    });
}

#[test]
fn finds_skipped_write_conflict_without_a_write_of_zero_rows() {
    let event = Write::Event { id: 0, action: EventAction::Delete };
    let register = Write::Register { key: 0, value: 1, action: RegisterAction::Delete };
    for (table, write) in [("events", event), ("registers", register)] {
        let valid = [table, r#"{"id": 0}"#, "skipped_delete", "{}"];
        for (index, invalid_cell) in [(1, r#"{"id": 1}"#), (2, "skipped_update")] {
            assert_planted(&[Conflicts], |history, is_bad| {
                add_write(history, OTHER_CLIENT, 0, write).outcome =
                    Outcome::Acknowledged { row_count: 0, commit: None, cut: None };
                let mut conflict = valid;
                if is_bad {
                    conflict[index] = invalid_cell;
                }
                add_final_registers(history, &[], Some(conflict));
            });
        }
    }
}

#[test]
fn finds_dropped_table_conflict_of_a_drop_that_had_to_see_the_row() {
    assert_planted(&[Conflicts], |history, is_bad| {
        add_table_steps(history, &[TableStep::Create]);
        let client = if is_bad { TOKEN_CLIENT } else { OTHER_CLIENT };
        add_write(history, client, 1, Write::Table { id: 7, step: TableStep::Drop });
        let conflict = ["temporary_7", r#"{"id": 0}"#, "dropped_table", r#"{"id": 0}"#];
        add_final_registers(history, &[], Some(conflict));
    });
}
