package transaction

import (
	"slices"

	"github.com/cespare/xxhash/v2"
)

// ClaimPrincipal, with the ledger's tag after a restore, is the principal of every claim. It is no valid name, so no caller shares its request IDs.
const ClaimPrincipal = "(claim)"

// NewClaimContent returns the content of a claim, with which cluster version 2 reserves a request ID for
// holder. Its conditions contradict each other, so it leaves no record. The request table
// answers ConditionFailed to the first holder, and RequestConflict to every other.
func NewClaimContent(holder []byte) Request {
	key := slices.Concat([]byte(ClaimPrincipal), holder)
	return Request{Conditions: []Condition{{Kind: KeyExists, Key: key}, {Kind: KeyAbsent, Key: key}}, Writes: []Write{{Key: key}}}
}

// ComputeClaimFingerprint returns the fingerprint of every claim for holder.
func ComputeClaimFingerprint(holder []byte) Fingerprint {
	claim := NewClaimContent(holder)
	return Fingerprint(xxhash.Sum64(claim.AppendContent(nil)))
}
