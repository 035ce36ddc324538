//! Joins that use cached dimension columns, while both tables change.

use std::time::Duration;

use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rumordb_types::{
    Assignment, AssignmentAction, ColumnId, Cut, Mutation, MutationBody, Operation, Value,
};

use crate::failures::LOOKUP_SERVICE;
use crate::fixture::{Answer, Fixture, Mode};
use crate::tables::{build_item_id, generate_tables};

/// `$KEY` is the column of `sales` that refers to `items`.
const QUERIES: [&str; 6] = [
    "SELECT region, sum(quantity * price) FROM sales s JOIN items i ON i.id = $KEY \
     JOIN stores st ON st.id = s.store_id GROUP BY 1",
    "SELECT category, sum(price - cost), count(*) FROM sales s JOIN items i ON i.id = $KEY GROUP BY 1",
    "SELECT count(*), sum(cost) FROM sales s JOIN items i ON i.id = $KEY WHERE category = 'category-3'",
    "SELECT upper(category), count(*) FROM sales s JOIN items i ON i.id = $KEY WHERE price > cost * 90 GROUP BY 1",
    "SELECT category, count(i.id), sum(price) FROM sales s LEFT JOIN items i ON i.id = $KEY GROUP BY 1",
    "SELECT count(*) FROM sales s WHERE NOT EXISTS (SELECT 1 FROM items i WHERE i.id = $KEY)",
];

async fn start_fixture(node_count: u16) -> Fixture {
    let fixture = Fixture::start(node_count, generate_tables(6000), 1 << 30).await;
    fixture.enable_dimension_cache();
    fixture
}

/// Returns the answer of the ordinary lookup: no block serves a computed key.
async fn run_uncached(fixture: &Fixture, sql: &str) -> Answer {
    fixture.run_sql(&sql.replace("$KEY", "s.item_id + s.id - s.id"), Mode::SendKeys).await.unwrap()
}

async fn compare_with_uncached(fixture: &Fixture, sql: &str, mode: Mode) {
    let actual = fixture.run_sql(&sql.replace("$KEY", "s.item_id"), mode).await.unwrap();
    assert_eq!(actual, run_uncached(fixture, sql).await, "{sql}");
}

pub fn build_mutation(fixture: &Fixture, table_name: &str, operations: Vec<Operation>) -> Mutation {
    Mutation { schema: fixture.get_schema(table_name), body: MutationBody::Operations(operations) }
}

pub fn build_update(id: Value, column: u64, value: Value) -> Operation {
    let assignment = Assignment { column: ColumnId(column), action: AssignmentAction::Set(value) };
    Operation::Update { key: vec![id], assignments: vec![assignment] }
}

/// Updates, deletes and inserts items, and inserts sales of known, new and missing items.
pub fn generate_mutations(fixture: &Fixture, random: &mut StdRng) -> Vec<Mutation> {
    let (mut items, mut sales) = (Vec::new(), Vec::new());
    for _ in 0..12 {
        let [id, sold_id] = [(); 2].map(|()| {
            build_item_id(if random.random() {
                random.random_range(0..20_i64).pow(2)
            } else {
                random.random_range(10_990..11_010)
            })
        });
        // Some prices need a wider integer type than the cached ones.
        let price =
            Value::Decimal(random.random_range(-9..100) * 100_i128.pow(random.random_range(0..5)));
        let category = Value::Text(format!("category-{}", random.random_range(0..20)));
        items.push(match random.random_range(0..6) {
            0 => Operation::Delete { key: vec![id] },
            1 => Operation::Insert {
                row: [id, category, price].into_iter().pad_using(7, |_| Value::Null).collect(),
            },
            2 => build_update(id, 1, category),
            3 => build_update(id, random.random_range(1..4), Value::Null),
            _ => build_update(id, random.random_range(2..4), price),
        });
        let mut row = vec![Value::Null; 11];
        (row[0], row[1]) = (Value::Integer(random.random_range(5000..100_000)), sold_id);
        (row[2], row[6]) = (Value::Integer(random.random_range(0..60)), Value::Integer(2));
        sales.push(Operation::Insert { row });
    }
    let region = Value::Text(format!("region-{}", random.random_range(0..9)));
    let stores = vec![build_update(Value::Integer(random.random_range(0..40)), 1, region)];
    let tables = [("items", items), ("sales", sales), ("stores", stores)];
    tables.map(|(name, operations)| build_mutation(fixture, name, operations)).into()
}

/// Commits at any node after any earlier cut, so that the cuts of the queries are old, new and concurrent.
async fn check_random_history(node_count: u16, step_count: usize) {
    let (mut fixture, mut random) =
        (start_fixture(node_count).await, StdRng::seed_from_u64(node_count.into()));
    let mut cuts = vec![fixture.runner.read_plan.cut.clone()];
    let mut node_tokens = vec![Cut::default(); node_count.into()];
    for _ in
        0..std::env::var("RUMORDB_TEST_CASES").map_or(step_count, |count| count.parse().unwrap())
    {
        let node_index = random.random_range(0..node_tokens.len());
        let token = &mut node_tokens[node_index];
        token.join(cuts.choose(&mut random).unwrap());
        let mutations = generate_mutations(&fixture, &mut random);
        *token = fixture.cluster.commit_after(node_index, token.clone(), mutations).await;
        cuts.push(token.clone());
        for cut in [&*token, cuts.choose(&mut random).unwrap()] {
            fixture.runner.read_plan.cut = cut.clone();
            let mode = *[Mode::SendKeys, Mode::FetchRows].choose(&mut random).unwrap();
            compare_with_uncached(&fixture, QUERIES.choose(&mut random).unwrap(), mode).await;
        }
    }
    fixture.cluster.shutdown().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn cached_join_is_exact_at_every_cut_of_a_random_history() {
    check_random_history(6, 25).await;
}

/// The owners hold all commits before the first query, so each response can serve other cuts. Each node
/// commits to one table at a time, so many cuts hold the same operations of `items`.
#[tokio::test(flavor = "multi_thread")]
async fn shared_changes_are_exact_at_cuts_before_and_after_their_own() {
    let (mut fixture, mut random) = (start_fixture(3).await, StdRng::seed_from_u64(7));
    compare_with_uncached(&fixture, QUERIES[1], Mode::SendKeys).await;
    let mut histories = vec![vec![fixture.runner.read_plan.cut.clone()]; 3];
    for (node_index, cuts) in histories.iter_mut().enumerate() {
        for mutation in generate_mutations(&fixture, &mut random) {
            let token = cuts[cuts.len() - 1].clone();
            cuts.push(fixture.cluster.commit_after(node_index, token, vec![mutation]).await);
        }
    }
    let join_cuts = |cuts: Vec<&Cut>| {
        let mut joined = Cut::default();
        cuts.into_iter().for_each(|cut| joined.join(cut));
        joined
    };
    let mut cuts = histories.iter().multi_cartesian_product().map(join_cuts).collect_vec();
    fixture.runner.read_plan.cut = cuts[cuts.len() - 1].clone();
    run_uncached(&fixture, QUERIES[1]).await;
    cuts.shuffle(&mut random);
    for cut in cuts {
        fixture.runner.read_plan.cut = cut;
        compare_with_uncached(&fixture, QUERIES[1], Mode::SendKeys).await;
    }
    fixture.cluster.shutdown().await;
}

/// The first limit takes the hashes from the blocks, and the second also evicts some of those.
#[tokio::test(flavor = "multi_thread")]
async fn cached_join_is_exact_in_a_cache_that_is_too_small() {
    let mut fixture = start_with_dictionaries(150_000, 4001).await;
    compare_with_uncached(&fixture, QUERIES[1], Mode::SendKeys).await;
    let mut random = StdRng::seed_from_u64(1);
    for size_limit in [200_000, 70_000] {
        assert!(fixture.limit_dimension_caches(size_limit) > 0, "expected some blocks to stay");
        for sql in [QUERIES[1], QUERIES[4], QUERIES[1]] {
            let mutations = generate_mutations(&fixture, &mut random);
            let token = fixture.cluster.commit_visibly(mutations).await;
            fixture.runner.read_plan.cut.join(&token);
            compare_with_uncached(&fixture, sql, Mode::SendKeys).await;
        }
    }
    fixture.cluster.shutdown().await;
}

/// Each of `item_count` items is sold equally often, so that the segments have large dictionaries.
async fn start_with_dictionaries(sale_count: i64, item_count: i64) -> Fixture {
    start_with_memory_limit(sale_count, item_count, 1 << 30).await
}

async fn start_with_memory_limit(sale_count: i64, item_count: i64, memory_limit: usize) -> Fixture {
    let mut tables = generate_tables(sale_count);
    tables.truncate(3);
    for (row, index) in tables[0].rows.iter_mut().zip(0..) {
        row[1] = build_item_id(index * 7919 % item_count);
    }
    let fixture = Fixture::start(3, tables, memory_limit).await;
    fixture.enable_dimension_cache();
    fixture
}

/// With 24 MiB, a partition has several segment groups. Each query needs another column, so the later
/// ones find the keys of their blocks already indexed.
#[tokio::test(flavor = "multi_thread")]
async fn blocks_of_several_segment_groups_are_exact_and_receive_changes() {
    let mut fixture = start_with_memory_limit(900_000, 20_011, 24 << 20).await;
    for sql in [QUERIES[0], QUERIES[4], QUERIES[2]].map(|sql| sql.replace("$KEY", "s.item_id")) {
        let expected = fixture.run_sql(&sql, Mode::Plain).await.unwrap();
        assert_eq!(fixture.run_sql(&sql, Mode::SendKeys).await.unwrap(), expected, "{sql}");
    }
    let ids = (0..40).map(|rank| build_item_id(rank * 250)).collect_vec();
    let deletes = ids.iter().map(|id| Operation::Delete { key: vec![id.clone()] }).collect();
    let mutation = build_mutation(&fixture, "items", deletes);
    let token = fixture.cluster.commit_visibly(vec![mutation]).await;
    fixture.runner.read_plan.cut.join(&token);
    // The plain plan reads the initial rows.
    let format_id = |id: &Value| match id {
        Value::Integer(id) => id.to_string(),
        other => panic!("expected an integer id, found {other:?}"),
    };
    let remaining = format!("s.item_id AND i.id NOT IN ({})", ids.iter().map(format_id).join(", "));
    let expected = fixture.run_sql(&QUERIES[0].replace("$KEY", &remaining), Mode::Plain).await;
    let actual = fixture.run_sql(&QUERIES[0].replace("$KEY", "s.item_id"), Mode::SendKeys).await;
    assert_eq!(actual.unwrap(), expected.unwrap());
    fixture.cluster.shutdown().await;
}

/// Repeats a query until blocks are in the file. Compaction can replace their segments at any time.
async fn wait_for_spilled_blocks(fixture: &Fixture) {
    let repeat_query = async {
        while fixture.count_spilled_blocks() == 0 {
            compare_with_uncached(fixture, QUERIES[1], Mode::SendKeys).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), repeat_query).await.unwrap();
}

/// The queries read different columns, at old and new cuts, while the limit moves blocks both ways.
#[tokio::test(flavor = "multi_thread")]
async fn spilled_blocks_are_exact_at_every_cut_of_a_random_history() {
    let mut fixture = start_with_dictionaries(150_000, 4001).await;
    let mut random = StdRng::seed_from_u64(2);
    let mut cuts = vec![fixture.runner.read_plan.cut.clone()];
    for size_limit in [30_000, 100_000, usize::MAX, 30_000] {
        fixture.limit_dimension_caches(size_limit);
        if size_limit == 30_000 {
            wait_for_spilled_blocks(&fixture).await;
        }
        for _ in 0..5 {
            let mutations = generate_mutations(&fixture, &mut random);
            let mut token = fixture.cluster.commit_visibly(mutations).await;
            token.join(cuts.last().unwrap());
            cuts.push(token.clone());
            // A refresh logs the changes meanwhile.
            tokio::time::sleep(Duration::from_millis(random.random_range(0..700))).await;
            for cut in [cuts.choose(&mut random).unwrap(), &token] {
                fixture.runner.read_plan.cut = cut.clone();
                let sql = QUERIES.choose(&mut random).unwrap();
                compare_with_uncached(&fixture, sql, Mode::SendKeys).await;
            }
        }
    }
    fixture.cluster.shutdown().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn spilled_blocks_return_to_memory_once_it_has_room() {
    let fixture = start_with_dictionaries(150_000, 4001).await;
    fixture.limit_dimension_caches(30_000);
    wait_for_spilled_blocks(&fixture).await;
    fixture.limit_dimension_caches(usize::MAX);
    let wait_for_blocks = async {
        while fixture.count_spilled_blocks() > 0 {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), wait_for_blocks).await.unwrap();
    compare_with_uncached(&fixture, QUERIES[1], Mode::SendKeys).await;
    fixture.cluster.shutdown().await;
}

/// The limit takes only the hashes from the blocks, so each changed key would be searched in their dictionaries.
#[tokio::test(flavor = "multi_thread")]
async fn blocks_that_no_query_scans_move_to_the_file_while_keys_change() {
    let mut fixture = start_with_dictionaries(150_000, 4001).await;
    compare_with_uncached(&fixture, QUERIES[1], Mode::SendKeys).await;
    fixture.limit_dimension_caches(400_000);
    for price in 0.. {
        assert!(price < 200, "expected spilled blocks");
        let updates =
            (0..600).map(|rank| build_update(build_item_id(rank), 2, Value::Decimal(price)));
        let mutation = build_mutation(&fixture, "items", updates.collect());
        let token = fixture.cluster.commit_visibly(vec![mutation]).await;
        fixture.runner.read_plan.cut.join(&token);
        tokio::time::sleep(Duration::from_millis(400)).await;
        if fixture.count_spilled_blocks() > 0 {
            break;
        }
    }
    compare_with_uncached(&fixture, QUERIES[1], Mode::SendKeys).await;
    fixture.cluster.shutdown().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn cached_join_is_exact_through_relays_and_collectors() {
    check_random_history(39, 4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn cached_join_is_exact_before_and_after_too_many_changes() {
    let mut fixture = start_fixture(3).await;
    compare_with_uncached(&fixture, QUERIES[0], Mode::SendKeys).await;
    let updates =
        (0..36_000).map(|rank| build_update(build_item_id(rank), 2, Value::Decimal(rank.into())));
    let new_cut = fixture
        .cluster
        .commit_visibly(vec![build_mutation(&fixture, "items", updates.collect())])
        .await;
    let old_cut = fixture.runner.read_plan.cut.clone();
    for cut in [&new_cut, &old_cut, &new_cut] {
        fixture.runner.read_plan.cut = cut.clone();
        compare_with_uncached(&fixture, QUERIES[0], Mode::SendKeys).await;
    }
    fixture.cluster.shutdown().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn cached_join_is_exact_around_a_price_feed() {
    check_price_feed(start_with_dictionaries(240_000, 50_021).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn spilled_blocks_are_exact_around_a_price_feed() {
    let fixture = start_with_dictionaries(600_000, 20_011).await;
    fixture.limit_dimension_caches(100_000);
    wait_for_spilled_blocks(&fixture).await;
    check_price_feed(fixture).await;
}

/// The blocks have more keys than the feed changes, so they are updated instead of fetched again.
async fn check_price_feed(mut fixture: Fixture) {
    compare_with_uncached(&fixture, QUERIES[1], Mode::SendKeys).await;
    let changes = (0..36_000).map(|rank| match (build_item_id(rank), rank % 9) {
        (id, 0) => Operation::Delete { key: vec![id] },
        (id, 1) => {
            let row = [id, Value::Text("new".into()), Value::Decimal(7), Value::Decimal(1)];
            Operation::Insert { row: row.into_iter().pad_using(7, |_| Value::Null).collect() }
        }
        (id, _) => build_update(id, 2, Value::Decimal(rank.into())),
    });
    let feed = build_mutation(&fixture, "items", changes.collect());
    let old_cut = fixture.runner.read_plan.cut.clone();
    let mut new_cut = fixture.cluster.commit_visibly(vec![feed]).await;
    new_cut.join(&old_cut);
    for cut in [&new_cut, &old_cut, &new_cut, &new_cut] {
        fixture.runner.read_plan.cut = cut.clone();
        compare_with_uncached(&fixture, QUERIES[1], Mode::SendKeys).await;
    }
    fixture.cluster.shutdown().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn node_that_takes_over_a_partition_needs_no_scan_of_the_dimension() {
    let mut fixture = start_fixture(6).await;
    compare_with_uncached(&fixture, QUERIES[0], Mode::SendKeys).await;
    let wait_for_blocks = async {
        while fixture.count_uncached_segments() > 0 {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), wait_for_blocks).await.unwrap();
    let mutations = generate_mutations(&fixture, &mut StdRng::seed_from_u64(1));
    let token = fixture.cluster.commit_visibly(mutations).await;
    fixture.runner.read_plan.cut.join(&token);
    let expected = run_uncached(&fixture, QUERIES[0]).await;
    fixture.cluster.stop_node(4).await;
    for node in fixture.cluster.list_nodes() {
        node.get_network().register_handler(LOOKUP_SERVICE, |_, _| async { Default::default() });
    }
    let sql = QUERIES[0].replace("$KEY", "s.item_id");
    assert_eq!(fixture.run_sql(&sql, Mode::SendKeys).await.unwrap(), expected);
    fixture.cluster.shutdown().await;
}
