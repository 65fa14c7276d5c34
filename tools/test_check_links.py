"""The link check accepts valid links, and reports each kind of broken one."""

import tempfile
import unittest
from pathlib import Path

from check_links import list_broken_links, list_missing_pages


class LinkTest(unittest.TestCase):
    def setUp(self) -> None:
        self.root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (self.root / "docs").mkdir()
        (self.root / "target.md").write_text(
            "# 1. The `[node]` table\n## Limits\n## Limits\n```sh\n# Comment\n```\n"
        )
        self.page = self.root / "docs" / "page.md"

    def test_valid_links_and_code_are_accepted(self) -> None:
        self.page.write_text(
            "# Title\n[a](#title) [b](../target.md#1-the-node-table) [c](..)\n"
            "[d](../target.md#limits-1) [e](https://host.example/a) `[f](code.md)`\n"
        )
        self.assertEqual(list(list_broken_links(self.page)), [])

    def test_missing_files_and_anchors_are_reported(self) -> None:
        self.page.write_text(
            "| A |\n| --- |\n| [a](target.md) |\n\n[b](#title) ![c](plot.png)\n"
            "[d](../target.md#comment) [e][limits]\n\n[limits]: ../target.md#limits-2\n"
        )
        expected = ["target.md", "#title", "plot.png"]
        expected += ["../target.md#comment", "../target.md#limits-2"]
        self.assertEqual(list(list_broken_links(self.page)), expected)

    def test_page_that_a_comment_names_must_exist(self) -> None:
        present, missing = (f"docs/{name}.md" for name in ("page", "moved"))
        self.page.write_text(f"//! See `{present}` and {missing}.")
        self.assertEqual(list_missing_pages(self.root, self.page), [missing])
