"""Shows that a block which keeps getting status 503 is recorded as unavailable."""

import unittest
from unittest.mock import Mock, patch

from observer import MAX_RETRY_COUNT, Observer


class ObserverTest(unittest.TestCase):
    @patch("observer.time.sleep", Mock())
    def test_restart_does_not_reset_the_retry_limit(self) -> None:
        recorder, api = Mock(), Mock()
        observer = Observer(Mock(), recorder, timeout=1)
        api.fetch_status.return_value = {"committed_height": 5}
        # Each retry sends two requests, so one connection uses half of the limit.
        replies = [(503, b"unavailable")] * MAX_RETRY_COUNT
        api.fetch_path.side_effect = [*replies, ConnectionError(), *replies, *replies[:2]]
        with self.assertRaises(ConnectionError):
            observer.record_api_block(api, 3)
        recorder.write_event.assert_not_called()
        observer.record_api_block(api, 3)
        self.assertEqual(recorder.write_event.call_args.kwargs["error"], "503 unavailable")
