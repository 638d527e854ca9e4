"""The time that dates client IDs."""

from __future__ import annotations

import email.utils
import math
import time

MAX_DATE_AGE_SECONDS = 24 * 3600


class ClusterClock:
    """The local clock, advanced to the Date header of a response.

    The date must be right before the first attempt: after request_expired no other ID is safe,
    since a node or a proxy may have submitted even a single attempt twice.
    """

    def __init__(self) -> None:
        # It is not monotonic, so that a step of the local clock outdates the measurement.
        self._measurement_time = -math.inf
        # It is never negative, because the cluster accepts any future date.
        self._offset_seconds = 0.0

    def needs_measurement(self) -> bool:
        return abs(time.time() - self._measurement_time) > MAX_DATE_AGE_SECONDS

    def record_response(self, date_header: str) -> None:
        """Accepts the local clock if date_header is empty or invalid."""
        if self.needs_measurement():
            now = time.time()
            try:
                self._offset_seconds = max(email.utils.parsedate_to_datetime(date_header).timestamp() - now, 0.0)
            except (ValueError, OverflowError):
                self._offset_seconds = 0.0
            self._measurement_time = now

    def get_time(self) -> float:
        return time.time() + self._offset_seconds
