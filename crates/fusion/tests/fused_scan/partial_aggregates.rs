//! Partial aggregates give the answers of a scan at the same cut, while all tables change.

use std::time::Duration;

use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rumordb_storage::build_erasure;
use rumordb_types::{Cut, Mutation, Operation, Value};

use crate::dimension_cache::{build_mutation, build_update, generate_mutations};
use crate::fixture::{Fixture, Mode};
use crate::tables::{build_item_id, generate_tables};

const SALE_COUNT: i64 = 30_000;
const MAIN_QUERY: &str = "SELECT region, date_trunc('week', sold_at), sum(quantity * price - discount) \
    FROM sales s JOIN items i ON i.id = s.item_id JOIN stores st ON st.id = s.store_id GROUP BY 1, 2";
/// `$N` is a number from 1 to 19, and `$D` the same with two digits.
const QUERIES: [&str; 13] = [
    MAIN_QUERY,
    "SELECT store_id, sum(quantity * cost - 0.$D), avg($N.125 - quantity * price * 1.$D), sum(quantity * 0.$D + $N) \
     $ITEMS GROUP BY 1",
    "SELECT category, count(*), count(cost), avg(cost), sum(price - cost) $ITEMS GROUP BY 1",
    "SELECT count(*), sum(cost), sum(quantity) $ITEMS WHERE category = 'category-$N'",
    "SELECT category, sum(price) $ITEMS WHERE store_id IN ($N, 50) AND sold_at >= '1970-01-$D' GROUP BY 1",
    "SELECT store_id, sum(cost) $ITEMS WHERE sold_at < '1970-01-$D 12:00' AND price > cost * 90 GROUP BY 1",
    "SELECT store_id, sum(price) $ITEMS WHERE s.id >= 0 AND s.id < $N * 3000 AND quantity <> 0 GROUP BY 1",
    "SELECT upper(category), count(i.id), sum(price) FROM sales s \
     LEFT JOIN items i ON i.id = s.item_id AND maker_id < 15 WHERE quantity > $N / 5 GROUP BY 1",
    "SELECT code, count(*) FROM sales s WHERE NOT EXISTS (SELECT 1 FROM items i WHERE i.id = s.item_id) GROUP BY 1",
    "SELECT country, count(*), sum(large) FROM sales s JOIN makers m ON m.id = s.store_id \
     WHERE country <> 'country-$N' GROUP BY 1",
    "SELECT store_id, min(price), max(discount), count(weight) $ITEMS GROUP BY 1",
    "SELECT a.region, b.region, count(*) FROM sales s JOIN stores a ON a.id = s.store_id \
     JOIN stores b ON b.id = s.quantity GROUP BY 1, 2",
    // The division fails only for rows that the lifted filter removes.
    "SELECT sum(1000 / quantity) $ITEMS WHERE quantity >= 1 + $N / 9",
];

/// Each of three partitions then has more final segments than one partial aggregate holds.
const SMALL_SEGMENT_ROW_COUNT: usize = 400;

async fn start_fixture(node_count: u16) -> Fixture {
    start_with_segments(node_count, None).await
}

async fn start_with_segments(node_count: u16, segment_row_count: Option<usize>) -> Fixture {
    let tables = generate_tables(SALE_COUNT);
    let fixture =
        Fixture::start_with_segments(node_count, tables, 1 << 30, segment_row_count).await;
    fixture.enable_dimension_cache();
    fixture
}

fn build_query(template: &str, number: u32) -> String {
    let sql = template.replace("$ITEMS", "FROM sales s JOIN items i ON i.id = s.item_id");
    sql.replace("$N", &number.to_string()).replace("$D", &format!("{number:02}"))
}

/// Returns the number of rows that the query with partial aggregates has read.
async fn compare_with_scan(fixture: &Fixture, sql: &str) -> u64 {
    let expected = fixture.run_sql(sql, Mode::SendKeys).await.unwrap();
    fixture.runner.take_scanned_row_count();
    assert_eq!(fixture.run_sql(sql, Mode::PartialAggregates).await.unwrap(), expected, "{sql}");
    fixture.runner.take_scanned_row_count()
}

/// Also deletes and updates stored sales, and changes the replicated table.
fn generate_changes(fixture: &Fixture, random: &mut StdRng) -> Vec<Mutation> {
    let generate_operation = |_| {
        let id = Value::Integer(random.random_range(0..200) * (SALE_COUNT / 200));
        match random.random_range(0..4) {
            0 => Operation::Delete { key: vec![id] },
            1 => build_update(id, 1, build_item_id(random.random_range(0..20))),
            2 => build_update(id, 6, Value::Null),
            _ => build_update(id, 2, Value::Integer(random.random_range(0..60))),
        }
    };
    let sales = (0..8).map(generate_operation).collect();
    let country = Value::Text(format!("country-{}", random.random_range(0..9)));
    let makers = vec![build_update(Value::Integer(random.random_range(0..22)), 1, country)];
    let mut mutations = generate_mutations(fixture, random);
    mutations.extend(
        [("sales", sales), ("makers", makers)]
            .map(|(name, operations)| build_mutation(fixture, name, operations)),
    );
    // These items have enough sales for slopes.
    let generate_price = |_| {
        let (rank, column) = (*[0, 1, 7, 7].choose(random).unwrap(), random.random_range(2..4));
        build_update(build_item_id(rank), column, Value::Decimal(random.random_range(-99..999)))
    };
    mutations.push(build_mutation(fixture, "items", (0..3).map(generate_price).collect()));
    mutations.retain(|_| random.random_bool(0.7));
    mutations.extend(mutations.is_empty().then(|| generate_mutations(fixture, random).remove(0)));
    mutations
}

/// Commits at any node after any earlier cut, so that the cuts of the queries are old, new and concurrent.
async fn check_random_history(
    node_count: u16,
    step_count: usize,
    segment_row_count: Option<usize>,
) {
    let mut fixture = start_with_segments(node_count, segment_row_count).await;
    let mut random = StdRng::seed_from_u64(node_count.into());
    let mut cuts = vec![fixture.runner.read_plan.cut.clone()];
    let mut node_tokens = vec![Cut::default(); node_count.into()];
    for _ in
        0..std::env::var("RUMORDB_TEST_CASES").map_or(step_count, |count| count.parse().unwrap())
    {
        let node_index = random.random_range(0..node_tokens.len());
        let token = &mut node_tokens[node_index];
        token.join(cuts.choose(&mut random).unwrap());
        let mutations = generate_changes(&fixture, &mut random);
        *token = fixture.cluster.commit_after(node_index, token.clone(), mutations).await;
        cuts.push(token.clone());
        for template in QUERIES.sample(&mut random, 3).collect_vec() {
            for cut in [&*token, cuts.choose(&mut random).unwrap()] {
                fixture.runner.read_plan.cut = cut.clone();
                compare_with_scan(&fixture, &build_query(template, random.random_range(1..20)))
                    .await;
            }
        }
    }
    assert!(fixture.count_partial_aggregates().iter().sum::<usize>() > 0);
    fixture.cluster.shutdown().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn partial_aggregates_are_exact_at_every_cut_of_a_random_history() {
    check_random_history(3, 16, None).await;
}

/// Two nodes change the same prices concurrently, and sell items that no block has. Each combination of their
/// commits is a cut. A busy machine can delay a refresh, so the test repeats until it has delivered all of them.
#[tokio::test(flavor = "multi_thread")]
async fn queries_at_new_and_concurrent_cuts_make_no_call_for_changed_rows() {
    let mut fixture = start_fixture(6).await;
    let mut random = StdRng::seed_from_u64(3);
    compare_with_scan(&fixture, MAIN_QUERY).await;
    for round in 0.. {
        assert!(round < 20, "expected a round whose queries make no call");
        let mut histories = vec![vec![fixture.runner.read_plan.cut.clone()]; 2];
        for (node_index, cuts) in histories.iter_mut().enumerate() {
            let price = Value::Decimal(random.random_range(0..999));
            let updates = [0, 7].map(|rank| build_update(build_item_id(rank), 2, price.clone()));
            let mut mutations = generate_mutations(&fixture, &mut random);
            mutations[0] = build_mutation(&fixture, "items", updates.into());
            mutations.truncate(2);
            cuts.push(fixture.cluster.commit_after(node_index, cuts[0].clone(), mutations).await);
        }
        let join_cuts = |(one, other): (&Cut, &Cut)| {
            let mut cut = one.clone();
            cut.join(other);
            cut
        };
        let cuts =
            histories[0].iter().cartesian_product(&histories[1]).map(join_cuts).collect_vec();
        tokio::time::sleep(Duration::from_secs(1 + round / 4)).await;
        let count_requests = |fixture: &Fixture| {
            ["history", "shared_call", "owners"]
                .map(|source| fixture.count_dimension_requests(source))
        };
        let start_counts = count_requests(&fixture);
        for index in [1, 2, 0, 3] {
            fixture.runner.read_plan.cut = cuts[index].clone();
            compare_with_scan(&fixture, MAIN_QUERY).await;
        }
        let counts = count_requests(&fixture);
        if counts[0] > start_counts[0] && counts[1..] == start_counts[1..] {
            break;
        }
    }
    fixture.cluster.shutdown().await;
}

/// After a network partition, cuts and labels are older than the histories. A busy machine can delay a shared
/// call, so the test repeats with an older cut each time.
#[tokio::test(flavor = "multi_thread")]
async fn queries_below_the_floor_of_the_histories_share_a_call() {
    let mut fixture = Fixture::start(21, generate_tables(SALE_COUNT), 1 << 30).await;
    let mut cuts = vec![fixture.runner.read_plan.cut.clone()];
    for price in 0..20 {
        let update = build_update(build_item_id(price % 8), 2, Value::Decimal(price.into()));
        let mutations = vec![build_mutation(&fixture, "items", vec![update])];
        let mut cut = fixture.cluster.commit_visibly(mutations).await;
        cut.join(&cuts[cuts.len() - 1]);
        cuts.push(cut);
    }
    fixture.enable_dimension_cache();
    fixture.runner.read_plan.cut = cuts.pop().unwrap();
    compare_with_scan(&fixture, MAIN_QUERY).await;
    let count_requests = |fixture: &Fixture| {
        ["shared_call", "owners"].map(|source| fixture.count_dimension_requests(source))
    };
    let mut shared_round_count = 0;
    while shared_round_count < 3 {
        fixture.runner.read_plan.cut =
            cuts.pop().expect("expected rounds without a call to the owners");
        let [start_shared_count, start_owner_count] = count_requests(&fixture);
        compare_with_scan(&fixture, MAIN_QUERY).await;
        let [shared_count, owner_count] = count_requests(&fixture);
        if shared_count > start_shared_count && owner_count == start_owner_count {
            shared_round_count += 1;
        } else {
            // The nodes make no further call for 2 s after a failed one.
            tokio::time::sleep(Duration::from_secs(2)).await;
        }
    }
    fixture.cluster.shutdown().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn merged_partial_aggregates_are_exact_at_every_cut_of_a_random_history() {
    check_random_history(3, 12, Some(SMALL_SEGMENT_ROW_COUNT)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn partial_aggregates_are_exact_through_relays() {
    check_random_history(21, 2, None).await;
}

/// Repeats `sql` until it reads few rows. A merge of segments or a hedged task can delay that.
async fn wait_until_served(fixture: &Fixture, sql: &str) {
    let repeat_query =
        async { while compare_with_scan(fixture, sql).await > SALE_COUNT as u64 / 20 {} };
    tokio::time::timeout(Duration::from_secs(120), repeat_query).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn every_order_of_the_joins_uses_one_view() {
    let mut fixture = start_fixture(1).await;
    let mut random = StdRng::seed_from_u64(5);
    let joins = [
        "JOIN items i ON i.id = s.item_id AND category <> 'category-3'",
        "JOIN stores st ON st.id = s.store_id AND length(region) + st.id > 9",
        "LEFT JOIN makers m ON m.id = s.quantity",
    ];
    let build_sql = |joins: Vec<&str>| {
        format!(
            "SELECT region, country, sum(quantity * price), count(m.id) FROM sales s {} \
             WHERE discount < cost AND quantity + store_id > 2 GROUP BY 1, 2",
            joins.join(" ")
        )
    };
    let queries = joins.into_iter().permutations(joins.len()).map(build_sql).collect_vec();
    let describe_scan = |sql: &String| fixture.describe_leaves(sql, Mode::PartialAggregates);
    assert!(queries.iter().map(describe_scan).all_unique());
    let mut column_counts = Vec::new();
    for sql in &queries {
        compare_with_scan(&fixture, sql).await;
        column_counts.push(fixture.count_view_columns());
        let mutations = generate_changes(&fixture, &mut random);
        let token = fixture.cluster.commit_visibly(mutations).await;
        fixture.runner.read_plan.cut.join(&token);
    }
    assert!(column_counts[0] > 0 && column_counts.iter().all_equal(), "{column_counts:?}");
    fixture.cluster.shutdown().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn query_with_other_literals_after_changes_reads_few_rows() {
    let (mut fixture, mut random) = (start_fixture(3).await, StdRng::seed_from_u64(1));
    for template in &QUERIES[..5] {
        // Each attempt has new literals. It fails if a merge has just replaced the segments.
        for number in 2.. {
            assert!(number < 16, "no query has read few rows: {template}");
            wait_until_served(&fixture, &build_query(template, 1)).await;
            let mutations = generate_changes(&fixture, &mut random);
            let token = fixture.cluster.commit_visibly(mutations).await;
            fixture.runner.read_plan.cut.join(&token);
            if compare_with_scan(&fixture, &build_query(template, number)).await
                < SALE_COUNT as u64 / 4
            {
                break;
            }
        }
    }
    fixture.cluster.shutdown().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn repeated_change_of_a_popular_price_reads_none_of_its_sales() {
    let (mut fixture, mut random) = (start_fixture(3).await, StdRng::seed_from_u64(1));
    let mut served_count = 0;
    for step in 0..40 {
        // The item has a tenth of the sales. Other changes discard its slopes in some segments.
        let price =
            build_update(build_item_id(7), 2, Value::Decimal(random.random_range(-999..999)));
        let mut mutations = vec![build_mutation(&fixture, "items", vec![price])];
        if step % 8 == 7 {
            mutations = generate_changes(&fixture, &mut random);
        }
        let token = fixture.cluster.commit_visibly(mutations).await;
        fixture.runner.read_plan.cut.join(&token);
        served_count +=
            usize::from(compare_with_scan(&fixture, MAIN_QUERY).await < SALE_COUNT as u64 / 30);
        compare_with_scan(&fixture, &build_query(QUERIES[1 + step % 2], 1 + step as u32 / 3)).await;
    }
    assert!(served_count > 0);
    fixture.cluster.shutdown().await;
}

/// Returns new prices and costs for the items with `ranks`. Few of the costs are NULL.
fn build_prices(fixture: &Fixture, ranks: &[i64], random: &mut StdRng) -> Mutation {
    let build_price = |&rank: &i64| {
        let (column, value) = (random.random_range(2..4), random.random_range(-999..999));
        let is_null = column == 3 && value % 16 == 0;
        build_update(
            build_item_id(rank),
            column,
            if is_null { Value::Null } else { Value::Decimal(value) },
        )
    };
    build_mutation(fixture, "items", ranks.iter().map(build_price).collect())
}

/// Returns the rank of an item that has few sales.
fn generate_rare_rank(random: &mut StdRng) -> i64 {
    random.random_range(3..104_i64).pow(2) + random.random_range(0..3)
}

#[tokio::test(flavor = "multi_thread")]
async fn prices_of_rare_items_soon_read_no_sales_and_stay_exact_beside_other_changes() {
    let mut fixture = start_with_segments(3, Some(SMALL_SEGMENT_ROW_COUNT)).await;
    let (mut random, mut cuts) = (StdRng::seed_from_u64(1), Vec::new());
    let generate_ranks =
        |random: &mut StdRng| (0..40).map(|_| generate_rare_rank(random)).unique().collect_vec();
    // About 1,000 sales have a changed price and no slope at first. A merge of segments or a hedged task can delay the end.
    for step in 0.. {
        assert!(step < 100, "no query has read few rows");
        let prices = build_prices(&fixture, &generate_ranks(&mut random), &mut random);
        let token = fixture.cluster.commit_visibly(vec![prices]).await;
        fixture.runner.read_plan.cut.join(&token);
        if compare_with_scan(&fixture, MAIN_QUERY).await < SALE_COUNT as u64 / 300 {
            break;
        }
    }
    let summaries = fixture.summarize_partial_aggregates().concat();
    assert!(summaries.iter().any(|summary| summary.uses_file && summary.member_count >= 8));
    for step in 0..12 {
        cuts.push(fixture.runner.read_plan.cut.clone());
        let mut mutations = generate_changes(&fixture, &mut random);
        mutations.push(build_prices(&fixture, &generate_ranks(&mut random), &mut random));
        let mut token = fixture.cluster.commit_visibly(mutations).await;
        token.join(&fixture.runner.read_plan.cut);
        for cut in [&token, cuts.choose(&mut random).unwrap(), &token] {
            fixture.runner.read_plan.cut = cut.clone();
            compare_with_scan(&fixture, MAIN_QUERY).await;
            compare_with_scan(&fixture, &build_query(QUERIES[[1, 2, 4, 7][step % 4]], 2)).await;
        }
    }
    fixture.cluster.shutdown().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn later_segments_are_merged_and_a_rewritten_member_changes_no_answer() {
    let mut fixture = start_with_segments(3, Some(SMALL_SEGMENT_ROW_COUNT)).await;
    let partition = fixture.runner.read_plan.layout.partitions[0].id;
    fixture.runner.partition = Some(partition);
    fixture.runner.read_plan.replicas[partition.0 as usize].truncate(1);
    let node_index = usize::from(fixture.runner.read_plan.replicas[partition.0 as usize][0].0);
    let count_merged_segments = |fixture: &Fixture| -> usize {
        let summaries = fixture.summarize_partial_aggregates().remove(node_index);
        summaries.iter().map(|summary| summary.member_count).filter(|&count| count >= 8).sum()
    };
    let mut random = StdRng::seed_from_u64(1);
    let mut commit_and_compare = async |fixture: &mut Fixture, sales| {
        let prices = build_prices(fixture, &[1, 7], &mut random);
        let mutations = vec![build_mutation(fixture, "sales", sales), prices];
        let token = fixture.cluster.commit_visibly(mutations).await;
        fixture.runner.read_plan.cut.join(&token);
        compare_with_scan(fixture, MAIN_QUERY).await;
    };
    wait_until_served(&fixture, MAIN_QUERY).await;
    let (loaded_count, sales) = (count_merged_segments(&fixture), generate_tables(1500).remove(0));
    // Each commit gives the partition about one final segment.
    for step in 0.. {
        assert!(step < 100, "the new segments have not been merged");
        let build_insert = |(row, id): (&Vec<Value>, i64)| Operation::Insert {
            row: [Value::Integer(id)].into_iter().chain(row[1..].iter().cloned()).collect(),
        };
        let inserts = sales.rows.iter().zip(SALE_COUNT + step * 1500..).map(build_insert);
        commit_and_compare(&mut fixture, inserts.collect()).await;
        if count_merged_segments(&fixture) >= loaded_count + 8 {
            break;
        }
    }
    // Compaction rewrites a segment that has lost a quarter of its rows, and a snapshot omits an empty one.
    for first_id in (0..4000).step_by(250) {
        let build_delete = |id| Operation::Delete { key: vec![Value::Integer(id)] };
        commit_and_compare(&mut fixture, (first_id..first_id + 250).map(build_delete).collect())
            .await;
    }
    fixture.cluster.shutdown().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn partial_aggregates_are_exact_before_and_after_too_many_changes() {
    let mut fixture = start_fixture(3).await;
    wait_until_served(&fixture, MAIN_QUERY).await;
    let prices =
        (0..36_000).map(|rank| build_update(build_item_id(rank), 2, Value::Decimal(rank.into())));
    let deletes = (0..SALE_COUNT / 2).map(|id| Operation::Delete { key: vec![Value::Integer(id)] });
    for (name, operations) in [("items", prices.collect()), ("sales", deletes.collect())] {
        let old_cut = fixture.runner.read_plan.cut.clone();
        let mutation = build_mutation(&fixture, name, operations);
        let mut new_cut = fixture.cluster.commit_visibly(vec![mutation]).await;
        new_cut.join(&old_cut);
        for cut in [&new_cut, &old_cut, &new_cut] {
            fixture.runner.read_plan.cut = cut.clone();
            compare_with_scan(&fixture, MAIN_QUERY).await;
        }
    }
    fixture.cluster.shutdown().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn standby_replicas_build_the_partial_aggregates_of_a_repeated_query() {
    let mut fixture = start_fixture(3).await;
    let partition = fixture.runner.read_plan.layout.partitions[0].id;
    fixture.runner.partition = Some(partition);
    fixture.runner.read_plan.replicas[partition.0 as usize].truncate(1);
    wait_until_served(&fixture, MAIN_QUERY).await;
    let wait_for_standbys = async {
        while fixture.count_partial_aggregates().contains(&0) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(240), wait_for_standbys).await.unwrap();
    for node in fixture.runner.read_plan.layout.partitions[0].replicas.clone() {
        fixture.runner.read_plan.replicas[partition.0 as usize] = vec![node];
        compare_with_scan(&fixture, MAIN_QUERY).await;
    }
    fixture.cluster.shutdown().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn erased_text_leaves_the_dimension_cache_and_enters_no_later_view() {
    const TEXT: &str = "erased category";
    let (mut fixture, sql) = (start_fixture(3).await, build_query(QUERIES[2], 1));
    let update = build_update(build_item_id(7), 1, Value::Text(TEXT.into()));
    for operation in [update, Operation::Delete { key: vec![build_item_id(7)] }] {
        let mutation = build_mutation(&fixture, "items", vec![operation]);
        let token = fixture.cluster.commit_visibly(vec![mutation]).await;
        fixture.runner.read_plan.cut.join(&token);
        compare_with_scan(&fixture, &sql).await;
        assert!(fixture.has_interned_text(TEXT));
    }
    let frontier = fixture.runner.read_plan.cut.vector.clone();
    let token = fixture.cluster.commit_visibly(vec![build_erasure(&frontier, &frontier)]).await;
    fixture.runner.read_plan.cut.join(&token);
    let repeat_query = async {
        while fixture.has_interned_text(TEXT) {
            compare_with_scan(&fixture, &sql).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), repeat_query).await.unwrap();
    wait_until_served(&fixture, &sql).await;
    assert!(!fixture.has_interned_text(TEXT));
    fixture.cluster.shutdown().await;
}
