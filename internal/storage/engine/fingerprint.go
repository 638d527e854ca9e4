package engine

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
)

// A fingerprint block lets a reader that already has a row's payload, such as the value of a
// condition, confirm it and learn the row's header without the data block. Fingerprint blocks
// are adjacent in the file, so they stay in the page cache when the data blocks do not.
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

// splitValue returns a nil header unless value starts with two varints.
func splitValue(value []byte) (header, payload []byte) {
	payload = value
	for range 2 {
		_, fieldBytes := binary.Uvarint(payload)
		if fieldBytes <= 0 {
			return nil, nil
		}
		payload = payload[fieldBytes:]
	}
	return value[:len(value)-len(payload)], payload
}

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
		if header, payload := splitValue(rows.Value); header != nil {
			fingerprint := computeFingerprint(salt, rows.Key, payload)
			output = append(append(output, fingerprint[:]...), header...)
		}
	}
	return output, nil
}

// findHeader returns the header of the put of key that has payload, or nil. It aliases fingerprints.
func findHeader(fingerprints, key, payload []byte) (header []byte, err error) {
	if len(fingerprints) < saltBytes {
		return nil, errors.New("fingerprint block is shorter than its salt")
	}
	expected := computeFingerprint(fingerprintSalt(fingerprints), key, payload)
	for remainder := fingerprints[saltBytes:]; len(remainder) > fingerprintBytes; {
		isMatch := [fingerprintBytes]byte(remainder) == expected
		if header, remainder = splitValue(remainder[fingerprintBytes:]); isMatch {
			return header, nil
		}
	}
	return nil, nil
}

// verifyFingerprints fails unless fingerprints describes exactly the rows of content.
func verifyFingerprints(fingerprints, content []byte) error {
	expected, err := appendFingerprints(make([]byte, 0, len(fingerprints)), content)
	if err == nil && !bytes.Equal(expected, fingerprints) {
		return errors.New("fingerprint block contradicts its data block")
	}
	return err
}
