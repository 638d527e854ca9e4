package engine

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"hubbard.example/ledgerkv/internal/storage/fingerprint"
)

// The deltas of cluster version 2 have fingerprint blocks, since their bytes must equal those that release 0.2.0
// writes. Only that release looks rows up in them; package fingerprint has replaced them with sets in memory.
//
// The content is a salt and, for each put of one data block, a fingerprint and the header.
// The header is the two varints that start the value, and the payload is the rest.
const (
	// The salt is a hash of the rows, so a client that wants a false match needs a second preimage, and not only a collision.
	saltBytes = 12
	// A wrong payload matches with a probability of 2^-96 per row of the block.
	fingerprintBytes = 12
	// A data block gets fingerprints only if it is this many times larger than they are.
	minFingerprintGain = 7
	// Larger blocks would cost more to hash than their rare lookups save.
	maxFingerprintedBlockBytes = 2 * compressedBlockBytes
)

type fingerprintSalt [saltBytes]byte

func computeFingerprint(salt fingerprintSalt, key, payload []byte) [fingerprintBytes]byte {
	input := binary.AppendUvarint(append(make([]byte, 0, 1024), salt[:]...), uint64(len(key)))
	hash := sha256.Sum256(append(append(input, key...), payload...))
	return [fingerprintBytes]byte(hash[:])
}

// appendFingerprints appends the content of the fingerprint block of a data block's content.
func appendFingerprints(output, content []byte) ([]byte, error) {
	contentHash := sha256.Sum256(content)
	salt := fingerprintSalt(contentHash[:])
	output = append(output, salt[:]...)
	for rows := (blockCursor{remainder: content}); len(rows.remainder) > 0; {
		if err := rows.advanceRow(); err != nil {
			return nil, err
		}
		if header, payload := fingerprint.SplitValue(rows.Value); header != nil {
			stored := computeFingerprint(salt, rows.Key, payload)
			output = append(append(output, stored[:]...), header...)
		}
	}
	return output, nil
}

// verifyFingerprints fails unless fingerprints describes exactly the rows of content.
func verifyFingerprints(fingerprints, content []byte) error {
	expected, err := appendFingerprints(make([]byte, 0, len(fingerprints)), content)
	if err == nil && !bytes.Equal(expected, fingerprints) {
		return errors.New("fingerprint block contradicts its data block")
	}
	return err
}
