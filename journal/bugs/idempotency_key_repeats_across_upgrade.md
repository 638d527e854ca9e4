# A request with Idempotency-Key executes twice across an upgrade (open)

Case: `idempotency_key_repeats_across_upgrade`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** wrong answer

**Trigger:** one ordinary fault, a lost response, during a rolling upgrade. An addition commits through a node of 0.2.0. Its retry reaches an upgraded node, and is sent again after finalizing, as the refusal advises.

**Promise:** SESSION-7 and UPGRADE-5. docs/reference/api.md says that 0.2.0 ignores the header; the limits in docs/reference/guarantees.md omit it.

**Observed:** the attempts get 200, 409 `upgrade_required` with "send the request again", and 200. The counter is 2 (3 of 3 runs). The control, with all nodes upgraded first, passes.

**Cause:** release 0.2.0 ignores the header. internal/server/service/identity_version2.go:70 refuses the retry, and its message advises a repeat without that warning.

**Elsewhere:** two attempts through nodes of 0.2.0 cannot be told apart by this release.

**Fix hint:** say in the refusal that an earlier attempt may have executed. Add the limit to guarantees.md, and tell programs to use the header only after finalizing.
