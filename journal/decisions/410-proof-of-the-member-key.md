# 410. A proof of the member's key on the peer port

**Problem.** [Any CA in `ca.crt` could create a member](../bugs/client_ca_in_ca_file_opens_peer_port.md). Nodes of 0.2.0 and 0.3.0 must remain peers, also after going back, so a caller can always claim to be one.

| Option | Verdict |
|---|---|
| Require a proof from cluster version 3 on | It excludes 0.3.0 |
| Accept only the CAs that members use | It refuses the first node of a new CA, splits a cluster with one CA for each site during its upgrade, and does not help if one CA issues everything |
| Accept only the key that answers at the member's address | Whoever takes the address of a stopped member passes |
| A signature in a header | The header is built before the handshake, so a renewal races with it, and the dialer's requests do not see the server's certificate |
| A signature of the TLS key in an extra certificate. Without one, the address, and for a member that has ever sent one also a CA in use | Chosen |

A copied proof is useless, because the handshake shows that the sender has the signed key. An invalid proof counts as none. `peer-keys.json` keeps a restart or a lost data directory
from forgetting who has sent a proof. A node that does not know a caller's signing key gets the signed handovers, as in 0.2.0. That release gave stalled senders 16 slots to fill; now the newest sender closes the oldest.
Standby nodes exchange only an echo on their peer ports, and check no proof until they are promoted.

Rolling upgrades from both releases with one CA for each node, going back, and the renewal of a node that went back were run once by hand. All links returned after each of the 18 restarts.

**Cost.** A known key costs one SHA-256 for each peer request; no message on a stream costs anything. A node that went back cannot be the first of a new CA. Nothing was timed.

**What remains,** because each input equals that of an honest node of 0.3.0:

- The holder of a certificate from the members' own CA is admitted if it answers at a member's address. Under an unknown node ID it may announce a membership, which the node adopts.
- The holder of a certificate from any CA in `ca.crt` is admitted at the address of a member that has never sent this node a proof, or after a restart if the node cannot write `peer-keys.json`.

A cluster version that excludes 0.3.0 can delete these paths, and require the proof from everybody.
