"""Writes the list of entries in each folder's README.md, below its introduction. With --check it only compares."""

import sys
from pathlib import Path

JOURNAL = Path(__file__).resolve().parent


def title(entry: Path) -> str:
    return entry.read_text().partition("\n")[0].removeprefix("# ")


def index(folder: Path) -> str:
    introduction = (folder / "README.md").read_text().partition("\n- [")[0].rstrip()
    entries = [entry for entry in folder.glob("*.md") if entry.name != "README.md"]
    listed = [*sorted(folder.glob("*/README.md")), *sorted(entries)]
    return introduction + "\n\n" + "".join(f"- [{title(it)}]({it.relative_to(folder)})\n" for it in listed)


def main() -> int:
    faults = [f"{it.name} belongs in a folder" for it in JOURNAL.glob("*.md") if it.name != "README.md"]
    for page in sorted(JOURNAL.glob("*/**/README.md")):
        text = index(page.parent)
        if "--check" not in sys.argv:
            page.write_text(text)
        elif page.read_text() != text:
            faults.append(f"{page} is out of date: run journal/index.py")
    print("\n".join(faults) or "The journal's indexes are up to date.")
    return 1 if faults else 0


if __name__ == "__main__":
    sys.exit(main())
