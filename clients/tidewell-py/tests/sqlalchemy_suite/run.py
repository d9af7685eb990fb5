"""Runs SQLAlchemy's suite for dialects, once blocking and once under asyncio. Any arguments go to pytest."""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import for_sqlalchemy, running


def run(cluster, driver):
    url = for_sqlalchemy(*cluster.create()).replace("+tidewell", f"+{driver}")
    command = [sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider", "--dburi", url, *sys.argv[1:]]
    done = subprocess.run(command, check=False, cwd=Path(__file__).parent, stdout=subprocess.PIPE, text=True)
    print(f"{driver}:\n{done.stdout}", flush=True)
    return done.returncode == 0


with running(os.environ["TIDEWELL_BINARY"]) as cluster, ThreadPoolExecutor() as pool:
    sys.exit(not all(list(pool.map(lambda driver: run(cluster, driver), ["tidewell", "tidewell_async"]))))
