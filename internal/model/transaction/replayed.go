package transaction

import "github.com/cespare/xxhash/v2"

// replayedPrefix separates these fingerprints from those of whole requests.
const replayedPrefix = "writes"

// ComputeWritesFingerprint returns the fingerprint of an outcome that a restore
// rebuilt from its ledger record, which lacks the request's conditions.
func ComputeWritesFingerprint(writes []Write) Fingerprint {
	request := Request{Writes: writes}
	return Fingerprint(xxhash.Sum64(request.AppendContent([]byte(replayedPrefix))))
}
