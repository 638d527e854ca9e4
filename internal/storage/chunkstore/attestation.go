package chunkstore

import (
	"crypto/sha256"
	"hash"
	"slices"

	"hubbard.example/ledgerkv/ledger"
)

// maxAttestationCount attestations of chunks of the default size take 2 MiB.
const maxAttestationCount = 256

// AttestationWriter computes the attestation of the bytes written to it.
type AttestationWriter struct {
	whole, segment hash.Hash
	sizeBytes      int64
	segmentBytes   int
	segmentHashes  []ledger.Hash
}

// NewAttestationWriter returns an AttestationWriter without content.
func NewAttestationWriter() *AttestationWriter {
	return &AttestationWriter{whole: sha256.New(), segment: sha256.New()}
}

// Write never fails.
func (w *AttestationWriter) Write(data []byte) (int, error) {
	for remainder := data; len(remainder) > 0; {
		if w.segmentBytes == ledger.AttestedSegmentBytes {
			w.segmentHashes, w.segmentBytes = append(w.segmentHashes, ledger.Hash(w.segment.Sum(nil))), 0
			w.segment.Reset()
		}
		count := min(len(remainder), ledger.AttestedSegmentBytes-w.segmentBytes)
		w.segment.Write(remainder[:count])
		w.segmentBytes, remainder = w.segmentBytes+count, remainder[count:]
	}
	w.sizeBytes += int64(len(data))
	return w.whole.Write(data)
}

// BuildAttestation follows the last Write.
func (w *AttestationWriter) BuildAttestation(name ledger.ChunkName) *ledger.ChunkAttestation {
	return &ledger.ChunkAttestation{
		Name: name, SizeBytes: w.sizeBytes, SHA256: ledger.Hash(w.whole.Sum(nil)),
		SegmentHashes: append(w.segmentHashes, ledger.Hash(w.segment.Sum(nil))),
	}
}

// EnableAttestations makes the Store hash each later chunk as it writes it, which saves reading it from the disk.
func (s *Store) EnableAttestations() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.computesAttestations = true
}

// FindAttestation returns the attestation of the bytes that this Store wrote for a recent chunk, or nil.
func (s *Store) FindAttestation(name ledger.ChunkName) *ledger.ChunkAttestation {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.IndexFunc(s.attestations, func(written *ledger.ChunkAttestation) bool { return written.Name == name }); index >= 0 {
		return s.attestations[index]
	}
	return nil
}

// addAttestationLocked follows the footer of chunk.
func (s *Store) addAttestationLocked(chunk *unsealedChunk) {
	if chunk.attestation == nil {
		return
	}
	name := ledger.ChunkName{FirstVersion: chunk.getOpenName().FirstVersion, LastVersion: chunk.builder.GetLastID().Version}
	s.attestations = append(s.attestations[max(len(s.attestations)+1-maxAttestationCount, 0):], chunk.attestation.BuildAttestation(name))
}
