package ledger

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"
)

// provingLedger is a ledger of three members whose proofs come from the reference tree.
type provingLedger struct {
	genesis    *Genesis
	signerKeys map[NodeID]string
	bodies     [][]byte
	tree       *testonly.Tree
}

// newProvingLedger gives equal seeds equal keys. The record of version 5 holds value.
func newProvingLedger(t testing.TB, seed byte, value string) *provingLedger {
	genesis, signerKeys, err := NewGenesis("test", DefaultChunkSizeBytes, 1000, []NodeID{1, 2, 3}, 0, rand.NewChaCha8([32]byte{seed}))
	require.NoError(t, err)
	l := &provingLedger{genesis: genesis, signerKeys: signerKeys, tree: testonly.New(rfc6962.DefaultHasher)}
	for version := Version(1); version <= 20; version++ {
		record := Record{Kind: KindTransaction, ID: TransactionID{Term: 2, Version: version}}
		if version == 5 {
			record.Writes = []Write{{Key: []byte("key"), Value: []byte(value)}}
		}
		l.bodies = append(l.bodies, record.appendBody(nil))
	}
	l.tree.AppendData(l.bodies...)
	return l
}

func (l *provingLedger) signTree(t testing.TB, size uint64, signerIDs ...NodeID) SignedCheckpoint {
	checkpoint, signatures := Checkpoint{Version: Version(size), Root: Hash(l.tree.HashAt(size))}, map[NodeID][]byte{}
	for _, id := range signerIDs {
		signer, err := NewSigner(l.genesis, l.signerKeys[id])
		require.NoError(t, err)
		signatures[id] = signer.SignCheckpoint(checkpoint)
	}
	verifier, err := NewVerifier(l.genesis)
	require.NoError(t, err)
	return SignedCheckpoint{Note: string(verifier.EncodeNote(checkpoint, signatures))}
}

func (l *provingLedger) encodeReceipt(t testing.TB, signerIDs ...NodeID) []byte {
	hashes, err := l.tree.InclusionProof(4, 13)
	require.NoError(t, err)
	encoded, err := json.Marshal(Receipt{
		FormatVersion: ProofFormatVersion, TransactionID: TransactionID{Term: 2, Version: 5},
		Record: l.bodies[4], InclusionProof: hashes, SignedCheckpoint: l.signTree(t, 13, signerIDs...),
	})
	require.NoError(t, err)
	return encoded
}

func (l *provingLedger) verifyReceipt(encoded []byte) (*Record, error) {
	receipt, err := ParseReceipt(encoded)
	if err != nil {
		return nil, err
	}
	record, _, err := receipt.Verify(l.genesis)
	return record, err
}

func TestReceiptProvesOnlyItsRecord(t *testing.T) {
	l := newProvingLedger(t, 1, "held by A")
	valid := l.encodeReceipt(t, 1, 3)
	expected, err := l.verifyReceipt(valid)
	require.NoError(t, err)
	require.Equal(t, "held by A", string(expected.Writes[0].Value))

	replaceText := func(old, replacement string) []byte {
		require.Contains(t, string(valid), old)
		return []byte(strings.Replace(string(valid), old, replacement, 1))
	}
	for message, encoded := range map[string][]byte{
		"signed by 1 of 3":      l.encodeReceipt(t, 2),
		"expected origin":       newProvingLedger(t, 2, "held by A").encodeReceipt(t, 1, 3),
		"but the record is 2.5": replaceText(`"2.5"`, `"3.5"`),
		"is not version 6":      replaceText(`"2.5"`, `"2.6"`),
		"is not version 0":      replaceText(`"2.5"`, `"2.0"`),
		"unknown object member": replaceText(`"record"`, `"value":"held by B","record"`),
		"duplicate":             replaceText(`"record"`, `"record":"","record"`),
		"proof is 2":            replaceText(`"format_version":1`, `"format_version":2,"other":1`),
		"size exceeds":          bytes.Repeat([]byte(" "), MaxReceiptBytes+1),
	} {
		_, err := l.verifyReceipt(encoded)
		require.ErrorContains(t, err, message)
	}
	for offset := range valid {
		damaged := bytes.Clone(valid)
		damaged[offset] ^= 1
		// The last digit of base64 has bits that encode nothing.
		if actual, err := l.verifyReceipt(damaged); err == nil {
			require.Equal(t, expected, actual, "offset %d", offset)
		}
	}
}

func TestConsistencyProofDetectsTruncationAndRewriting(t *testing.T) {
	original, rewritten := newProvingLedger(t, 1, "held by A"), newProvingLedger(t, 1, "held by B")
	kept := []byte(original.signTree(t, 7, 1, 2).Note)
	verifyTree := func(l *provingLedger, size uint64, signerIDs ...NodeID) (Checkpoint, error) {
		hashes, err := l.tree.ConsistencyProof(min(7, size), size)
		require.NoError(t, err)
		proof := ConsistencyProof{FormatVersion: ProofFormatVersion, FromVersion: 7, Hashes: hashes, SignedCheckpoint: l.signTree(t, size, signerIDs...)}
		return proof.Verify(original.genesis, kept)
	}
	for _, size := range []uint64{7, 8, 20} {
		checkpoint, err := verifyTree(original, size, 2, 3)
		require.NoError(t, err)
		require.EqualValues(t, size, checkpoint.Version)
		_, err = verifyTree(rewritten, size, 1, 2, 3)
		require.ErrorIs(t, err, ErrInconsistent)
		require.ErrorContains(t, err, "rewritten")
	}
	_, err := verifyTree(original, 6, 1, 2, 3)
	require.ErrorIs(t, err, ErrInconsistent)
	require.ErrorContains(t, err, "truncated")
	_, err = verifyTree(original, 20, 3)
	require.ErrorIs(t, err, ErrInvalidCheckpoint)
}

func FuzzReceipt(f *testing.F) {
	l := newProvingLedger(f, 1, "held by A")
	f.Add(l.encodeReceipt(f, 1, 2))
	f.Add([]byte(`{"format_version":1,"inclusion_proof":["",null]}`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if record, err := l.verifyReceipt(encoded); err == nil {
			require.Equal(t, l.bodies[record.ID.Version-1], record.appendBody(nil))
		}
	})
}
