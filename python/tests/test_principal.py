import math
import unittest

from ledgerkv import RequestId
from ledgerkv._principal import PrincipalBindings

EXACT_CLIENT_COUNT = 1 << 16


class PrincipalBindingsTest(unittest.TestCase):
    def test_former_principal_keeps_exactly_its_request_ids(self) -> None:
        bindings = PrincipalBindings()

        def submit_request(index: int, offset: int) -> str:
            request_id = RequestId(f"scanner-{index}", 1 + index + offset)
            name = bindings.begin_write(request_id, math.inf)
            bindings.end_write(request_id, may_be_submitted=True)
            return name

        bindings.set_name("former")
        for index in range(EXACT_CLIENT_COUNT + 1000):
            submit_request(index, 0)
        bindings.set_name("current")
        self.assertEqual({submit_request(index, 0) for index in range(EXACT_CLIENT_COUNT + 1000)}, {"former"})
        self.assertEqual({submit_request(index, 1) for index in range(EXACT_CLIENT_COUNT)}, {"current"})
