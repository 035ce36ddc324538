"""Random schedules of full and incremental backups with rotating names. RUMORDB_SEED_COUNT adds seeds."""

import json
import os
import random
import shutil

import pytest
from support.cluster import fetch_rows
from support.loading import restore_backup, write_backup

BACKUP_COUNT = 14
TABLE_NAMES = ["items", "prices", "sales"]


def list_file_paths(directory):
    manifest = json.loads((directory / "manifest.json").read_text())
    return [directory / file["path"] for file in manifest["backup"]["files"]]


def fetch_tables(cluster):
    with cluster.connect() as connection:
        return [fetch_rows(connection, f"SELECT * FROM {name} ORDER BY id") for name in TABLE_NAMES]


@pytest.mark.parametrize("seed", range(int(os.environ.get("RUMORDB_SEED_COUNT", "1"))))
def test_each_backup_of_a_random_rotation_restores(start_cluster, tmp_path, seed):
    """Each backup replaces the oldest one or a random one. An earlier backup may also lose a file."""
    generator = random.Random(seed)
    source, target = start_cluster(1), start_cluster(1)
    for name in TABLE_NAMES:
        source.run_statements(
            f"CREATE TABLE {name} (id int PRIMARY KEY, value int)",
            f"INSERT INTO {name} SELECT generate_series(1, 50), {generator.randrange(2)}",
        )
    directories = [tmp_path / "backups" / name for name in ["monday", "tuesday", "wednesday"]]
    for index in range(BACKUP_COUNT):
        # The first table never changes, so its files stay in the oldest backup.
        name = generator.choice(TABLE_NAMES[1:])
        source.run_statements(
            generator.choice(
                [
                    f"UPDATE {name} SET value = {generator.randrange(2)}",
                    f"INSERT INTO {name} VALUES ({100 + index}, 0)",
                    f"DELETE FROM {name} WHERE id > 50",
                ]
            )
        )
        directory = directories.pop(0 if generator.random() < 0.8 else 1)
        shutil.rmtree(directory, ignore_errors=True)
        base = directories[-1]
        directories.append(directory)
        is_incremental = base.exists() and generator.random() < 0.9
        if is_incremental and generator.random() < 0.2:
            paths = [path for path in list_file_paths(base) if path.suffix == ".parquet"]
            generator.choice(paths).unlink(missing_ok=True)
        write_backup(source, directory, *(["--base", base] if is_incremental else []))
        restore_backup(target, directory)
        assert fetch_tables(target) == fetch_tables(source), f"backup {index}"
        target.run_statements(f"DROP TABLE {', '.join(TABLE_NAMES)}")
