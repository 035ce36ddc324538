"""Sequences of statements with RETURNING, window functions or CASE that list only real conflicts."""

import pytest
from support.conflicts import fetch_lost_values
from support.connections import connect_two_clients, pass_token

SETUP = """CREATE TABLE jobs (id int PRIMARY KEY, amount int, state text);
    INSERT INTO jobs VALUES (1, 10, 'ready'), (2, 20, 'waiting'), (3, 30, 'done')"""
NEXT_JOB = "SELECT id FROM jobs WHERE state = 'ready' ORDER BY id LIMIT 1"
CLAIMS = {
    "update": f"UPDATE jobs SET state = 'running' WHERE id = ({NEXT_JOB}) RETURNING *",
    "delete": f"DELETE FROM jobs WHERE id = ({NEXT_JOB}) RETURNING *",
    "in": f"UPDATE jobs SET state = 'running' WHERE id IN ({NEXT_JOB}) RETURNING *",
    "join": f"""WITH next AS ({NEXT_JOB}) UPDATE jobs SET state = 'running', amount = amount * 2
        FROM next WHERE jobs.id = next.id RETURNING jobs.*, next.id""",
}
RANKING = "SELECT id, amount, rank() OVER (ORDER BY amount) FROM jobs ORDER BY amount LIMIT 2"
INCREMENT = "UPDATE jobs SET amount = amount + 1 WHERE id = 1 RETURNING amount"
OTHER_WRITE = (1, "UPDATE jobs SET amount = 5 WHERE id = 1")
OVERWRITE = (0, "UPDATE jobs SET amount = 7 WHERE id = 1")
ROLLBACKS = {
    "later_savepoint": ["BEGIN", INCREMENT, "SAVEPOINT later", "ROLLBACK TO later", "COMMIT"],
    "transaction": ["BEGIN", INCREMENT, "ROLLBACK"],
}


def run_steps(start_cluster, steps):
    """Run each (client_index, statement) of `steps` after the previous one is visible, and return the conflicts."""
    connections, previous_index = connect_two_clients(start_cluster, SETUP), 0
    for client_index, statement in steps:
        if client_index != previous_index:
            pass_token(connections[previous_index], connections[client_index])
        connections[client_index].execute(statement)
        previous_index = client_index
    return fetch_lost_values(connections[previous_index])


@pytest.mark.parametrize("claim", CLAIMS.values(), ids=CLAIMS)
def test_claim_of_a_released_job_is_no_conflict(start_cluster, claim):
    release = "UPDATE jobs SET state = 'ready', amount = 21 WHERE id = 2"
    steps = [(0, claim), (1, release), (0, claim), (0, "DELETE FROM jobs WHERE id = 2")]
    assert run_steps(start_cluster, steps) == []


def test_insert_that_returns_its_key_shows_no_other_row(start_cluster):
    insert = "INSERT INTO jobs SELECT 9, max(amount) + 1 FROM jobs RETURNING id"
    assert run_steps(start_cluster, [(0, insert), OTHER_WRITE, OVERWRITE]) == []


def test_deletion_of_a_row_that_has_changed_since_a_ranking_is_listed(start_cluster):
    steps = [
        (0, RANKING),
        (1, "UPDATE jobs SET state = 'paid' WHERE id = 1"),
        (0, "SELECT count(*) FROM jobs"),
        (0, "DELETE FROM jobs WHERE id = 1"),
    ]
    lost_row = {"id": 1, "amount": 10, "state": "paid"}
    assert run_steps(start_cluster, steps) == [("concurrent_delete", lost_row)]


def test_repeated_ranking_replaces_the_earlier_one(start_cluster):
    assert run_steps(start_cluster, [(0, RANKING), OTHER_WRITE, (0, RANKING), OVERWRITE]) == []


@pytest.mark.parametrize("statements", ROLLBACKS.values(), ids=ROLLBACKS)
def test_returning_replaces_the_values_before_a_rollback(start_cluster, statements):
    steps = [(0, statement) for statement in statements]
    assert run_steps(start_cluster, [*steps, OTHER_WRITE, (0, INCREMENT), OVERWRITE]) == []


def test_returning_after_an_overwrite_keeps_the_rolled_back_source(start_cluster):
    steps = [(0, statement) for statement in ROLLBACKS["transaction"]]
    steps += [OTHER_WRITE, (0, "BEGIN"), OVERWRITE, (0, INCREMENT), (0, "COMMIT")]
    assert run_steps(start_cluster, steps) == [("concurrent_update", {"amount": 5})]


@pytest.mark.parametrize("amount", ["amount - 1", "greatest(amount - 1, 0)"])
def test_state_that_follows_a_computed_column_is_no_conflict(start_cluster, amount):
    update = f"""UPDATE jobs SET amount = {amount},
        state = CASE WHEN amount > 1 THEN 'ready' ELSE 'done' END WHERE id = 1"""
    steps = [(0, "SELECT * FROM jobs WHERE id = 1"), (1, update), (0, update)]
    assert run_steps(start_cluster, steps) == []
