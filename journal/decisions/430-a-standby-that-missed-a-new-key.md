# 430. A standby that missed a new succession key

**Problem.** Such a standby is promoted with the former key, which [the old cluster ignored](../bugs/promotion_with_replaced_key_leaves_old_cluster_serving.md).

| Option | Verdict |
|---|---|
| Warn | Both clusters still confirm writes, and a standby that was cut off knows of no change |
| `set-key` waits for each standby | It narrows the window only, and a leaked key could not be replaced while a standby is down |
| The standby accepts the key of an unsigned record | Whoever can forge that record could promote it. It does not help a standby that was cut off |
| Members accept a former key from anyone, for a statement that ends before the replacement | The signer chooses that end, so replacing a leaked key would have no effect |
| **Members accept a former key in the answer of a registered standby** | Chosen. That standby has verified the key against its own newest one, and it serves, so the old cluster must stop |
| **The operator gives the newer key too, and the new ledger lists one statement for each** | Chosen for the clients. Every released client and member already tries each listed statement, so none changes |

**Cost.** The settings have the optional field `former_public_keys`, with at most 32 keys. It is emptied once no standby from that time is left. Release 0.3.0 ignores it, and drops it when it writes the settings.
A replaced key together with a standby's address and certificate can stop the cluster, but redirects no client that knows the newer key.
