# Copies of a large response shared a slow downlink

It had no script. A model found it by reading, while fixing the uplink.

**How it showed.** A hedged read received its response on every connection at once, so a response that fits the attempt timeout alone could miss it.

**Cause.** An attempt counted as unanswered until its last byte.

**Fix.** The first attempt that has received 4 KiB is the call's only receiver. No further attempt starts, and another that reaches 4 KiB is closed without a penalty, until the receiver ends or stalls for a fifth of the attempt timeout.

**Test.** `tests/TestConformanceOfASlowDownlink`, for both clients.

**Cost.** A node that pauses within a large response delays the call by 1 s with the defaults, instead of one hedge delay. A response must still fit one attempt timeout.
