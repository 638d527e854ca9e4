# A node that knows no majority's time accepts an expired client certificate if its own clock is slow (open)

Case: `isolated_slow_clock_accepts_expired_certificate`. A model developer wrote it for a known limit of [the check against the majority's time](slow_clock_accepts_expired_certificate.md).

**Trigger.** Three nodes, and a principal with a pinned certificate. All nodes stop, and the certificate expires. Only node 1 returns, with a clock that is 20 minutes slow.

**How it shows.** A node that had restarted alone, 20 minutes slow, answered `/v1/status` with 200. It had run past the expiry before its restart.

**Cause.** The majority's time is not saved, so only the local clock decides.

**Fix.** None is built.
