#!/usr/bin/env python3
"""Shows that the simulators have teeth: with any one rule in teeth.toml removed, one must fail.

It works on a scratch copy under target/teeth, so the shipped code has no switch for this.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[2]
SCRATCH = ROOT / "target" / "teeth"
ENVIRONMENT = os.environ | {
    "CARGO_TARGET_DIR": str(SCRATCH / "target"),
    "RUST_BACKTRACE": "0",
}


def weaken(source, text, replacement):
    pattern = r"\s*".join(re.escape(token) for token in re.findall(r"\w+|\S", text))
    weakened, count = re.subn(pattern, lambda _: replacement, source)
    if count != 1:
        sys.exit(f"teeth.toml is out of date: {text!r} occurs {count} times")
    return weakened


def cargo(*arguments):
    return subprocess.run(["cargo", *arguments], cwd=SCRATCH, env=ENVIRONMENT, capture_output=True, text=True)


def simulate(entry, options):
    """Gives the first failure, or None."""
    if "scene" in entry:
        command, arguments = ["test", "-q", "-p", "tidewell-sim", "--test", "scenes"], [entry["scene"]]
    elif "cluster" in entry:
        command = ["run", "-q", "-p", "tidewell-sim"]
        arguments = [f"--seeds={options.cluster_seeds}", f"--jobs={options.jobs}", *entry["cluster"]]
    else:
        command, arguments = ["run", "-q", "-p", "tidewell-log-sim"], [f"--seeds={options.seeds}", f"--threads={options.jobs}"]
        arguments.append(f"--from={entry.get('from', 0)}")
    result = cargo(*command, "--", *arguments)
    if result.returncode == 0:
        return None
    output = result.stdout + result.stderr
    seed = re.search(r"seed \d+(?= failed)", output)
    if not seed:
        sys.exit(output)
    for folder in re.findall(r"failed, in (/dev/shm/tidewell-sim-\w+)", output):
        shutil.rmtree(folder, ignore_errors=True)
    cause = re.search(r"BROKEN ((?!NoCrash: panicked).*)", output) or re.search(
        r"panicked at (?!.*isolate.rs).*?:\s(?:assertion .* failed: )?(.*)", output
    )
    return f"{seed[0]}: {cause[1][:120]}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pattern", nargs="?", default="", help="only the rules whose names match")
    parser.add_argument("--seeds", type=int, default=100_000, help="the most to try in the log's simulation")
    parser.add_argument("--cluster-seeds", type=int, default=1000, help="the most to try on whole clusters")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--check", action="store_true", help="only see that each edit still finds its text")
    options = parser.parse_args()

    rules = tomllib.loads((HERE / "teeth.toml").read_text())
    for entry in rules.values():
        for file, text, replacement in entry["edits"]:
            weaken((ROOT / "crates" / file).read_text(), text, replacement)
    if options.check:
        return

    shutil.rmtree(SCRATCH / "crates", ignore_errors=True)
    shutil.copytree(ROOT / "crates", SCRATCH / "crates", copy_function=shutil.copy, ignore=shutil.ignore_patterns("node_modules"))
    for name in ["Cargo.toml", "Cargo.lock"]:
        shutil.copy(ROOT / name, SCRATCH / name)
    survivors = 0
    for rule, entry in rules.items():
        if not re.search(options.pattern, rule):
            continue
        originals = {}
        for file, text, replacement in entry["edits"]:
            path = SCRATCH / "crates" / file
            originals.setdefault(path, path.read_text())
            path.write_text(weaken(path.read_text(), text, replacement))
        failure = simulate(entry, options)
        print(f"{rule:68} {failure or 'NOT CAUGHT'}", flush=True)
        survivors += failure is None
        for path, original in originals.items():
            path.write_text(original)
    sys.exit(survivors > 0)


if __name__ == "__main__":
    main()
