"""Shows that addresses reach the peers as IP addresses."""

import unittest

from transport import parse_address


class ParseAddressTest(unittest.TestCase):
    def test_host_name_is_resolved(self) -> None:
        self.assertEqual(parse_address("localhost:9001"), ("127.0.0.1", 9001))

    def test_wildcard_address_is_unchanged(self) -> None:
        self.assertEqual(parse_address("0.0.0.0:9001"), ("0.0.0.0", 9001))
