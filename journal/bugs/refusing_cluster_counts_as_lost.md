# A repeated switch took a cluster that refused it for one that is lost

A model tester found it in the code. A test against mock nodes showed it; it was not run with processes. No release has it.

**How it showed.** After status 401, 403 or 404, or an untrusted certificate, the command continued an earlier switch without checking that its fence was still in force.

**Cause.** `checkContinuation` ignored every failure to read the cluster's state.

**Fix.** Such an answer stops the command. An incomplete switch also no longer advises `standby cancel`, which its final fence refuses. [445](../decisions/445-evidence-of-an-earlier-promotion.md) has the options.

**Test.** `promotion/TestOnlyASilentOrSupersededClusterLetsASwitchContinueUnchecked`.

**Cost.** If another ledger has taken the addresses of the lost cluster, the repeat needs `--accept-loss`.
