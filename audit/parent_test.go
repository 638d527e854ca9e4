package audit

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

// generateChild returns a signed ledger that starts with the state of parent, after edit has seen each restored record.
func generateChild(t *testing.T, parent *testLedger, edit func(index int, record *ledger.Record)) *testLedger {
	var tree ledger.Tree
	for index := range parent.records {
		tree.AppendLeaf(parent.records[index].AppendFrame(nil)[ledger.FrameHeaderBytes:])
	}
	entries := parent.getLiveEntries()
	child := newTestLedger(t, 2, testChunkSizeBytes, testSnapshotInterval)
	child.term = 1000
	child.genesis.Parent = &ledger.Parent{
		LedgerID: parent.genesis.LedgerID, TransactionID: parent.records[len(parent.records)-1].ID, TreeRoot: tree.GetRootHash().String(),
		StateDigest: parent.digest.String(), KeyCount: uint64(len(entries)), FirstTerm: child.term,
	}
	child.records[0] = child.genesis.GetRecord()
	for index, entry := range entries {
		record := ledger.Record{
			Kind: ledger.KindTransaction, Principal: []byte(ledger.RestoredPrincipal), ClientID: []byte(entry.TransactionID.String()),
			Writes: []ledger.Write{{Key: entry.Key, Value: entry.Value}},
		}
		edit(index, &record)
		child.appendRecord(record)
	}
	child.term++
	child.appendCheckpoint(child.getLastVersion())
	return child
}

func TestVerifyRequiresTheParentsStateInARestoredLedger(t *testing.T) {
	parent := generateLedger(t, 1, 100)
	valid := generateChild(t, parent, func(int, *ledger.Record) {})
	result, err := valid.verifyDirectory(valid.writeDirectory())
	require.NoError(t, err)
	require.Equal(t, valid.genesis.Parent, result.Parent)

	for expectedText, edit := range map[string]func(*ledger.Record){
		"expected the parent's":         func(record *ledger.Record) { record.Writes[0].Value = []byte("forged") },
		"keys with digest":              func(record *ledger.Record) { record.ClientID = []byte("2.1") },
		"expected a transaction ID":     func(record *ledger.Record) { record.ClientID = []byte("2.9999") },
		"restored record has principal": func(record *ledger.Record) { record.Principal = []byte("clerk") },
		"expected one put":              func(record *ledger.Record) { record.Writes = append(record.Writes, ledger.Write{Key: []byte("added")}) },
	} {
		child := generateChild(t, parent, func(index int, record *ledger.Record) {
			if index == 3 {
				edit(record)
			}
		})
		_, err := child.verifyDirectory(child.writeDirectory())
		requireCheckError(t, err, expectedText)
	}

	valid.records[1].ID.Term--
	_, err = valid.verifyDirectory(valid.writeDirectory())
	requireCheckError(t, err, "expected at least the first term")
}

func TestVerifyChecksTheLinkFromAChild(t *testing.T) {
	for recordCount := 95; recordCount < 95+testSnapshotInterval; recordCount++ {
		parent := generateLedger(t, 1, recordCount)
		child := generateChild(t, parent, func(int, *ledger.Record) {}).genesis
		parent.appendRandomRecords(130)
		directory := parent.writeDirectory()
		verify := func(edit func(*ledger.Parent)) error {
			edited, link := *child, *child.Parent
			edited.Parent = &link
			edit(&link)
			_, err := Source{Directory: directory}.Verify(t.Context(), VerifyOptions{Genesis: parent.genesis, Child: &edited})
			return err
		}
		require.NoError(t, verify(func(*ledger.Parent) {}))
		requireCheckError(t, verify(func(link *ledger.Parent) { link.TreeRoot = strings.Repeat("0", 64) }), "the child names")
		requireCheckError(t, verify(func(link *ledger.Parent) { link.StateDigest = strings.Repeat("0", 64) }), "the child names")
		requireCheckError(t, verify(func(link *ledger.Parent) { link.TransactionID.Term++ }), "the child names")
		requireCheckError(t, verify(func(link *ledger.Parent) { link.TransactionID.Version = 999 }), "truncated")
		require.ErrorContains(t, verify(func(link *ledger.Parent) { link.LedgerID = child.LedgerID }), "was not restored from")
	}
}

func TestReadsOfACopiedStateNameTheRestore(t *testing.T) {
	parent := generateLedger(t, 1, 100)
	source := Source{Directory: generateChild(t, parent, func(int, *ledger.Record) {}).writeDirectory()}
	_, err := source.FindLastWrite(t.Context(), []byte("deleted in the parent"), 0)
	require.ErrorIs(t, err, ErrHistoryUnavailable)
	record, err := source.FindLastWrite(t.Context(), parent.getLiveEntries()[0].Key, 0)
	require.NoError(t, err)
	require.NotNil(t, record)

	ignoreEntry := func(*Entry) error { return nil }
	_, err = source.Replay(t.Context(), ReplayOptions{To: 3}, ignoreEntry)
	require.ErrorIs(t, err, ErrHistoryUnavailable)
	result, err := source.Replay(t.Context(), ReplayOptions{}, ignoreEntry)
	require.NoError(t, err)
	require.Len(t, parent.getLiveEntries(), int(result.KeyCount))
}
