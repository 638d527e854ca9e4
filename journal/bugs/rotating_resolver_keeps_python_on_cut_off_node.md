# A rotating resolver kept the Python client on a cut-off node

Case `rotating_resolver_keeps_python_on_cut_off_node`. Found by a model tester.

**How it showed.** With round-robin DNS for two addresses, every attempt got 503 until the timeout.

**Cause.** The client kept an index into the resolver's answer, and the two rotations canceled each other.

**Fix.** It keeps the address that failed, and starts after it in sorted order, as the Go client does.

**Test and cost.** Those of [name_keeps_leading_to_cut_off_proxy](name_keeps_leading_to_cut_off_proxy.md), whose test also rotates the answers.
