# The leader checks a certificate's pin

**Problem.** A pinned certificate takes precedence over its common name. The leader rechecked only the record of a request's principal, which a pin of another principal does not change.
A relaying or lagging node therefore kept committing the certificate's writes under the common name. Release 0.2.0 rewrote the holder of that name in a second transaction, which
[needed the certificate](../bugs/relaying_node_ignores_pin_without_certificate.md) and [could be interrupted](../bugs/interrupted_pin_leaves_common_name_holder.md).

**Decision.** The transaction that pins a certificate also writes the system key `pin/HASH`, and the one that releases it deletes that key. A request that only its common name
authenticated carries the certificate's hash. The leader refuses it if that key is newer than the request's authorization, by the rule that it already applied to the principal's record.
Unless a system key has changed since the authorization, that is still one comparison, and the entry node reads nothing. A request by common name grows by 65 bytes, and any other by one.

Watches and streams hold an `access.Authentication`, which resolves the certificate again at each change of a principal.

| Option | Verdict |
|---|---|
| A linearizable read before each write by common name | Tried in commit 799ebe79 and undone: relayed writes fell from 3,005 to 552 a second, and a follower's slow disk stopped them |
| A flag for "by common name", compared with the last change of any principal | It needs no key, but each change of any principal would refuse all such terminals on a relaying node until its link returns |
| A pin key that is never deleted | It grows with every rotation of a certificate |
| One cached principal per certificate, which a pin supersedes | Streams and watches would need no change, but the cache needs a bound, and each eviction would end a watch |

**The upgrade.** A leader of 0.2.0 rejects the new field, so an entry node sends it only once it knows that the cluster version is 3. A node that has not yet learned this could hide a pin.
At version 3 the leader therefore compares a request without the field with the last change of any principal. That is exact for safety, and only such a node pays for it.

At version 2 no leader can check a pin. Keeping the second transaction for that period would have kept both bugs, so an upgraded node refuses a pin that may override another principal's
common name, and names the finalize step. Other pins work. A node of 0.2.0 that receives a pin still behaves as that release does.
A pin from before version 3 has no key. It needs none, because finalizing requires every member to have caught up.

The throughput of relayed writes was not measured again. Their path gained one lookup in memory and no round trip.
