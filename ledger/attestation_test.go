package ledger

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

var testAttestation = &ChunkAttestation{
	Name: ChunkName{FirstVersion: 5, LastVersion: 9}, SizeBytes: AttestedSegmentBytes + 1, SHA256: Hash{1}, SegmentHashes: []Hash{{2}, {3}},
}

func TestAttestationNeedsItsMembersSignature(t *testing.T) {
	genesis, keys, err := NewGenesis("test", DefaultChunkSizeBytes, 10, []NodeID{1, 2}, 0, rand.NewChaCha8([32]byte{}))
	require.NoError(t, err)
	signer, err := NewSigner(genesis, keys[1])
	require.NoError(t, err)
	verifier, err := NewVerifier(genesis)
	require.NoError(t, err)

	encoded := signer.SignAttestation(testAttestation)
	actual, err := verifier.OpenAttestation(1, encoded)
	require.NoError(t, err)
	require.Equal(t, testAttestation, actual)
	for _, otherID := range []NodeID{2, 3} {
		_, err = verifier.OpenAttestation(otherID, encoded)
		require.ErrorIs(t, err, ErrInvalidAttestation)
	}
	_, err = verifier.OpenAttestation(1, bytes.Replace(encoded, []byte("09.chunk"), []byte("08.chunk"), 1))
	require.ErrorIs(t, err, ErrInvalidAttestation)
	_, err = genesis.ParseNote(encoded)
	require.ErrorIs(t, err, ErrInvalidCheckpoint)

	largest := *testAttestation
	largest.SizeBytes, largest.SegmentHashes = maxChunkSizeBytes, make([]Hash, maxChunkSizeBytes/AttestedSegmentBytes)
	_, err = verifier.OpenAttestation(1, signer.SignAttestation(&largest))
	require.NoError(t, err)
}

func FuzzParseAttestationText(f *testing.F) {
	f.Add(testAttestation.formatText("origin"))
	f.Fuzz(func(t *testing.T, text string) {
		if attestation, err := parseAttestationText(text, "origin"); err == nil {
			require.Equal(t, text, attestation.formatText("origin"))
			require.GreaterOrEqual(t, int64(len(attestation.SegmentHashes))*AttestedSegmentBytes, attestation.SizeBytes)
		}
	})
}
