# A close during the registration of a socket left the connection open

No case script. The race detector found it in `transport/TestNonMemberMaySendUntilItBecomesAPeer`, on an overloaded machine.

**Cause.** `Socket.Register` allowed no overlapping call, but the transport closes a dialled socket from other goroutines: when a peer's context ends, and when its certificate is no longer trusted.
Such a close could reach only the original descriptor, after `Register` had duplicated it.

**Fix.** Both take the socket's lifetime lock, and a closed socket is not registered.

**Test.** `reactor/TestCloseDuringRegistrationEndsTheConnection`. Without the fix, a write after the close succeeded.

**Cost.** One uncontended lock for each connection.
