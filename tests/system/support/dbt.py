"""A dbt project. It needs dbt-postgres: set the environment variable DBT, or put `dbt` on PATH."""

import json
import os
import shutil
import subprocess

import psycopg
import pytest


class DbtProject:
    """A dbt project whose models are built in the schema `public`."""

    def __init__(self, directory):
        self.program = os.environ.get("DBT") or shutil.which("dbt")
        if not self.program:
            pytest.skip("dbt is not installed")
        self.directory = directory
        (directory / "models").mkdir(parents=True)
        (directory / "snapshots").mkdir()
        project = {
            "name": "retail",
            "profile": "retail",
            "flags": {"send_anonymous_usage_stats": False, "version_check": False},
        }
        self.write_file("dbt_project.yml", json.dumps(project))

    def write_file(self, name, text):
        (self.directory / name).write_text(text)

    def run_build(self, node, *options):
        """Run `dbt build` at `node`, an entry of cluster.json, and return whether it has succeeded."""
        parameters = psycopg.conninfo.conninfo_to_dict(node["dsn"])
        output = {
            **parameters,
            "port": int(parameters["port"]),
            "type": "postgres",
            "schema": "public",
            "threads": 4,
        }
        self.write_file("profiles.yml", json.dumps({"retail": {"outputs": {"default": output}}}))
        result = subprocess.run(
            [self.program, "build", *options],
            cwd=self.directory,
            env={**os.environ, "DO_NOT_TRACK": "1"},
            capture_output=True,
            text=True,
            timeout=180,
            check=False,
        )
        print(result.stdout)
        return result.returncode == 0


@pytest.fixture
def dbt_project(tmp_path):
    return DbtProject(tmp_path / "project")
