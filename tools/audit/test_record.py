"""Shows that only a live read accepts a record that ends inside an event."""

import tempfile
import unittest
from pathlib import Path

from record import read_events


class RecordTest(unittest.TestCase):
    def test_truncated_record_is_an_error_unless_it_is_live(self) -> None:
        with tempfile.TemporaryDirectory() as name:
            Path(name, "events.jsonl").write_text('{"time": 1}\n{"time": 2')
            self.assertEqual(read_events([Path(name)], is_live=True), [{"time": 1}])
            with self.assertRaisesRegex(ValueError, "ends inside an event"):
                read_events([Path(name)])
