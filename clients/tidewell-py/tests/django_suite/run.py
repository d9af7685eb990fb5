"""Runs Django's own tests through the backend. The arguments are its runtests.py, and any modules to run instead."""

import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import running

# Each group has a process and two databases.
GROUPS = [
    "migrations",
    "schema transactions transaction_hooks migrate_signals migration_test_data_persistence introspection indexes",
    "db_functions timezones datetimes dates expressions aggregation lookup",
    "basic bulk_create constraints custom_pk delete get_or_create model_fields queries raw_query update",
]


def run(cluster, modules):
    environment = os.environ | {
        "DATABASES": json.dumps({"default": cluster.create(), "other": cluster.create()}),
        "PYTHONPATH": str(Path(__file__).parent),
    }
    command = [sys.executable, sys.argv[1], "--settings=suite_settings", "--parallel=1", "--noinput", *modules.split()]
    done = subprocess.run(
        command, check=False, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    print(f"{modules}:\n{done.stdout}", flush=True)
    return done.returncode == 0


with running(os.environ["TIDEWELL_BINARY"]) as cluster, ThreadPoolExecutor() as pool:
    sys.exit(not all(list(pool.map(lambda modules: run(cluster, modules), sys.argv[2:] or GROUPS))))
