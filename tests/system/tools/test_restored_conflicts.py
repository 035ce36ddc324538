"""A restore keeps the values that survive only as conflicts."""

from support.cluster import fetch_rows
from support.loading import restore_backup, write_backup

CONFLICTS = "SELECT * FROM system.conflicts ORDER BY 1"


def test_restore_loads_the_conflicts_of_its_backup(start_cluster, tmp_path):
    source, target = start_cluster(1), start_cluster(3)
    rows = """SELECT id, repeat('"é', 200), id * 1.10, id * 1e300::float8, 0.1::float4, id % 2 = 0,
        '2020-01-01'::date, NULL::text FROM generate_series(1, 2000) AS id"""
    source.run_statements(
        """CREATE TABLE prices (id int PRIMARY KEY, label text, price numeric(10, 2), large float8,
            small float4, is_even boolean, day date, note text)""",
        f"INSERT INTO prices {rows}",
        "INSERT INTO prices (id) SELECT generate_series(1, 2000)",
    )
    expected_rows = fetch_rows(source.connect(), CONFLICTS)
    assert len(expected_rows) == 2000
    write_backup(source, tmp_path / "backup")
    office = target.connect()
    restore_backup(target, tmp_path / "backup", "--table", "prices", "--as", "old_prices")
    assert fetch_rows(office, CONFLICTS) == []
    assert (
        "restored 2000 rows of system.conflicts"
        in restore_backup(target, tmp_path / "backup").stdout
    )
    assert fetch_rows(office, CONFLICTS) == expected_rows
    assert office.execute("DELETE FROM system.conflicts").rowcount == 2000
    assert fetch_rows(office, CONFLICTS) == []
