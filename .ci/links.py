"""Checks that each link in the Markdown files leads to a file and a heading, and that each journal entry that code names exists."""

import functools
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
BLOCK = re.compile(r"^\s*```.*?^\s*```", re.MULTILINE | re.DOTALL)
LINK = re.compile(r"\]\((?!\w+:)([^)\s#]*)(?:#([^)\s]*))?\)")
ENTRY = re.compile(r"\bjournal/[\w./-]+\.md")


@functools.cache
def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", BLOCK.sub("", page.read_text()), re.MULTILINE)
    plain = (re.sub(r"\]\([^)]*\)", "", heading).lower() for heading in headings)
    return {re.sub(r"[^\w -]", "", heading).replace(" ", "-") for heading in plain}


def broken(file: Path) -> Iterator[str]:
    text = file.read_text()
    if not file.is_relative_to(ROOT / "journal"):
        yield from (entry for entry in ENTRY.findall(text) if not (ROOT / entry).exists())
    if file.suffix == ".md":
        for path, anchor in LINK.findall(re.sub(r"`[^`\n]*`", "", BLOCK.sub("", text))):
            target = file.parent / path if path else file
            if not target.exists() or anchor and target.suffix == ".md" and anchor not in anchors(target):
                yield f"{path}#{anchor}".rstrip("#")


def main() -> int:
    listing = ["git", "ls-files", "*.md", "*.rs", "*.py", "*.js", "*.toml", "*.patch"]
    names = subprocess.check_output(listing, cwd=ROOT, text=True).splitlines()
    faults = [f"{name}: nothing is at {link}" for name in names for link in broken(ROOT / name)]
    print("\n".join(faults) or f"The links in {len(names)} files are sound.")
    return 1 if faults else 0


if __name__ == "__main__":
    sys.exit(main())
