#!/usr/bin/env python3
"""Checks that each relative link and anchor in the repository's Markdown files resolves.

Also checks each path such as `docs/guarantees.md` that any tracked text file outside `journal/`
names. Prints one line for each broken link, and exits with 1 if there is any.
"""

import re
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from functools import cache
from itertools import pairwise
from pathlib import Path
from urllib.parse import unquote, urlsplit

from markdown_it import MarkdownIt
from markdown_it.token import Token

PARSER = MarkdownIt().enable("table")
PAGE_PATH = re.compile(r"(?<![\w/.-])(?:docs|journal)/[\w/-]+\.md\b")


@cache
def parse_page(path: Path) -> list[Token]:
    """Returns the block tokens of the Markdown file at `path`."""
    return PARSER.parse(path.read_text(encoding="utf-8-sig"))


def list_anchors(path: Path) -> Iterator[str]:
    """Yields the anchor that GitHub gives each heading of the Markdown file at `path`."""
    counts: Counter[str] = Counter()
    tokens = parse_page(path)
    for opening, content in pairwise(tokens):
        if opening.type == "heading_open":
            title = "".join(child.content for child in content.children or [])
            slug = re.sub(r"[^\w -]", "", title.lower()).replace(" ", "-")
            yield f"{slug}-{counts[slug]}" if counts[slug] else slug
            counts[slug] += 1


def list_broken_links(path: Path) -> Iterator[str]:
    """Yields each relative link or image in the Markdown file at `path` that has no target."""
    for token in parse_page(path):
        for child in token.children or []:
            link = str(child.attrGet("href") or child.attrGet("src") or "")
            url = urlsplit(link)
            if not link or url.scheme or url.netloc:
                continue
            target = (path.parent / unquote(url.path)).resolve() if url.path else path
            anchor = unquote(url.fragment) if target.suffix == ".md" else ""
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                yield link


def list_missing_pages(root: Path, path: Path) -> list[str]:
    """Returns the page paths that the file at `path` names and that do not exist under `root`."""
    names = PAGE_PATH.findall(path.read_text(encoding="utf-8", errors="replace"))
    return [name for name in names if not (root / name).exists()]


def main() -> int:
    """Checks every tracked file."""
    root = Path(__file__).resolve().parent.parent
    names = subprocess.check_output(["git", "ls-files", "-z"], cwd=root, text=True)
    errors = []
    for name in filter(None, names.split("\0")):
        path = root / name
        links = list(list_broken_links(path)) if path.suffix == ".md" else []
        # The journal names pages as they were at the time.
        if path.is_file() and not name.startswith("journal/"):
            links += list_missing_pages(root, path)
        errors += [f"{name}: {link} does not exist" for link in dict.fromkeys(links)]
    for error in errors:
        print(error, file=sys.stderr)
    return int(bool(errors))


if __name__ == "__main__":
    sys.exit(main())
