package ledger

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func (l *provingLedger) proveRecord(t testing.TB, version, size uint64) *Receipt {
	hashes, err := l.tree.InclusionProof(version-1, size)
	require.NoError(t, err)
	return &Receipt{
		FormatVersion: ProofFormatVersion, TransactionID: TransactionID{Term: 2, Version: Version(version)},
		Record: l.bodies[version-1], InclusionProof: hashes, SignedCheckpoint: l.signTree(t, size, 1, 2),
	}
}

func TestPrefixRootsEqualThoseOfTheReferenceTree(t *testing.T) {
	l := newProvingLedger(t, 1, "held by A")
	for size := uint64(1); size <= 20; size++ {
		for version := uint64(1); version <= size; version++ {
			receipt := l.proveRecord(t, version, size)
			roots := receipt.computePrefixRoots(Version(size))
			require.Len(t, roots, len(receipt.InclusionProof)+1)
			for prefixSize, root := range roots {
				require.Equal(t, l.tree.HashAt(uint64(prefixSize)), root[:])
			}
		}
	}
}

func TestReceiptAndKeptCheckpointThatProveAForkFail(t *testing.T) {
	original, fork := newProvingLedger(t, 1, "held by A"), newProvingLedger(t, 1, "held by B")
	receipt := original.proveRecord(t, 5, 13)
	isComparable := map[uint64]bool{4: true, 5: true, 6: true, 8: true, 13: true}
	for size := uint64(1); size <= 20; size++ {
		comparison, err := receipt.CompareWithKept(original.genesis, []byte(original.signTree(t, size, 2, 3).Note))
		require.NoError(t, err)
		require.Equal(t, KeptComparison{KeptVersion: Version(size), ExtendsKept: isComparable[size]}, comparison)

		if err := receipt.CheckSigners(original.genesis, []byte(fork.signTree(t, size, 2, 3).Note)); isComparable[size] && size >= 5 {
			require.ErrorIs(t, err, ErrInconsistent, "size %d", size)
		} else {
			require.NoError(t, err, "size %d", size)
		}
	}
	// Both receipts determine the root of size 8.
	keptReceipt, err := json.Marshal(fork.proveRecord(t, 10, 20))
	require.NoError(t, err)
	require.ErrorIs(t, receipt.CheckSigners(original.genesis, keptReceipt), ErrInconsistent)
	require.NoError(t, fork.proveRecord(t, 5, 13).CheckSigners(original.genesis, keptReceipt))
}

func TestKeptCheckpointSurvivesAnEditor(t *testing.T) {
	l := newProvingLedger(t, 1, "held by A")
	note := l.signTree(t, 7, 1, 2).Note
	for _, text := range []string{strings.TrimSpace(note), note + "\n \n", strings.ReplaceAll(note, "\n", " \r\n")} {
		checkpoint, err := OpenKeptCheckpoint(l.genesis, []byte(text))
		require.NoError(t, err)
		require.EqualValues(t, 7, checkpoint.Version)
	}
}
