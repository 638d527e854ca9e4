package audit

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

// modelSnapshots implements SnapshotReader with states that a testLedger had.
type modelSnapshots map[ledger.Version]*SignedSnapshot

func (m modelSnapshots) ListSnapshots() ([]ledger.Version, error) {
	return slices.Sorted(maps.Keys(m)), nil
}

func (m modelSnapshots) OpenSnapshot(_ *ledger.Genesis, signers *ledger.Verifier, version ledger.Version) (snapshot *SignedSnapshot, _ error) {
	if _, err := signers.OpenStateStatement(m[version].Note); err == nil {
		snapshot = m[version]
	}
	return snapshot, nil
}

// addSnapshot stores the current state of l without the keys in omittedKeys. Nodes 1 and 2 sign it.
func (m modelSnapshots) addSnapshot(l *testLedger, omittedKeys ...string) ledger.Version {
	var tree ledger.Tree
	summary, entries := &SnapshotSummary{StateDigest: l.digest}, maps.Clone(l.entries)
	for _, record := range l.records {
		body := record.AppendFrame(nil)[ledger.FrameHeaderBytes:]
		if tree.AppendLeaf(body); record.Kind == ledger.KindMembership {
			summary.MembershipRecords = append(summary.MembershipRecords, body)
		}
	}
	for _, key := range omittedKeys {
		delete(entries, key)
	}
	statement, signatures := ledger.StateStatement{ID: l.records[len(l.records)-1].ID, Root: tree.GetRootHash()}, map[ledger.NodeID][]byte{}
	for _, id := range []ledger.NodeID{1, 2} {
		signer, err := ledger.NewSigner(l.genesis, l.signerKeys[id])
		require.NoError(l.t, err)
		signatures[id] = signer.SignStateStatement(statement)
	}
	verifier, err := ledger.NewVerifier(l.genesis)
	require.NoError(l.t, err)
	m[l.getLastVersion()] = &SignedSnapshot{StateStatement: statement, Note: verifier.EncodeStateStatement(statement, signatures),
		ReadRows: func(visit func(*SnapshotRow) error) (*SnapshotSummary, error) {
			for _, key := range slices.Sorted(maps.Keys(entries)) {
				if err := visit(&SnapshotRow{Entry: entries[key], IsDelete: entries[key].Value == nil}); err != nil {
					return nil, err
				}
			}
			return summary, nil
		}}
	return l.getLastVersion()
}

func (m modelSnapshots) newSource(l *testLedger, chunks []testChunk) Source {
	return Source{Archive: &rangeArchive{chunks}, Snapshots: m, Signatures: &SignatureOptions{Genesis: l.genesis}}
}

func replayEntries(t *testing.T, source Source, options ReplayOptions) (entries []Entry, result ReplayResult, err error) {
	result, err = source.Replay(t.Context(), options, func(entry *Entry) error {
		entries = append(entries, Entry{bytes.Clone(entry.Key), bytes.Clone(entry.Value), entry.TransactionID})
		return nil
	})
	return entries, result, err
}

func listMemberships(t *testing.T, source Source, versions Range) (records []MembershipRecord, err error) {
	err = source.ReadMemberships(t.Context(), versions, func(record MembershipRecord) error {
		records = append(records, record)
		return nil
	})
	return records, err
}

func TestSnapshotsGiveTheResultsOfTheRecords(t *testing.T) {
	l, snapshots := newChangingLedger(t), modelSnapshots{}
	l.appendTransaction(ledger.Write{Key: []byte("idle"), Value: []byte("value")}, ledger.Write{Key: []byte("deleted"), Delete: true})
	l.changeMembers(l.addLearner)
	l.appendRandomRecords(150)
	first := snapshots.addSnapshot(l.testLedger)
	l.appendRandomRecords(250)
	l.appendCheckpoint(l.getLastVersion())
	l.changeMembers(l.addLearner)
	second := snapshots.addSnapshot(l.testLedger)
	l.changeMembers(l.addLearner)
	chunks := l.encodeChunks()
	source, plain := snapshots.newSource(l.testLedger, chunks), Source{Archive: chunkListArchive(chunks)}
	for _, to := range []ledger.Version{0, first - 1, first, first + 1, first + 40, second, second + 1} {
		for _, key := range []string{"idle", "deleted", "absent", "key", "key/1", "key/2"} {
			expected, err := plain.FindLastWrite(t.Context(), []byte(key), to)
			require.NoError(t, err)
			actual, err := source.FindLastWrite(t.Context(), []byte(key), to)
			require.NoError(t, err)
			require.Equal(t, expected, actual, "key=%s to=%d", key, to)
		}
		for _, from := range []ledger.Version{0, 50, first - 1} {
			expected, err := listMemberships(t, plain, Range{from, to})
			require.NoError(t, err)
			actual, err := listMemberships(t, source, Range{from, to})
			require.NoError(t, err)
			require.Equal(t, expected, actual, "from=%d to=%d", from, to)
		}
		expected, expectedResult, err := replayEntries(t, plain, ReplayOptions{To: to})
		require.NoError(t, err)
		actual, result, err := replayEntries(t, source, ReplayOptions{From: first + 1, To: to})
		if to != 0 && to <= first {
			require.ErrorIs(t, err, ErrNoSnapshot)
			continue
		}
		require.NoError(t, err)
		expectedResult.SavedVersion = first
		require.Equal(t, []any{expected, expectedResult}, []any{actual, result}, "to=%d", to)
	}
}

func TestSnapshotAfterTheEndOfTheRecordsIsNotUsed(t *testing.T) {
	l, snapshots := generateLedger(t, 1, 60), modelSnapshots{}
	l.appendCheckpoint(l.getLastVersion())
	chunks := l.encodeChunks()
	l.appendTransaction(ledger.Write{Key: []byte("later"), Value: []byte("value")})
	snapshots.addSnapshot(l)
	record, err := snapshots.newSource(l, chunks).FindLastWrite(t.Context(), []byte("later"), 0)
	require.NoError(t, err)
	require.Nil(t, record)
}

func TestSnapshotOfAnotherHistoryOrOfFormerVotersFails(t *testing.T) {
	requireFailures := func(source Source, expectedText string) {
		_, err := source.FindLastWrite(t.Context(), []byte("absent"), 0)
		require.ErrorContains(t, err, expectedText)
		_, err = listMemberships(t, source, Range{})
		require.ErrorContains(t, err, expectedText)
		_, _, err = replayEntries(t, source, ReplayOptions{From: lastPossibleVersion})
		require.ErrorContains(t, err, expectedText)
	}
	l, fork, snapshots := newChangingLedger(t), generateLedger(t, 1, 40), modelSnapshots{}
	fork.appendTransaction(ledger.Write{Key: []byte("forked"), Value: []byte("value")})
	snapshots.addSnapshot(fork)
	l.appendWrites(10)
	l.appendCheckpoint(l.getLastVersion())
	requireFailures(snapshots.newSource(l.testLedger, l.encodeChunks()), "of another history")

	// The archive withholds the handovers.
	clear(snapshots)
	snapshots.addSnapshot(l.testLedger)
	l.replaceAllMembers()
	requireFailures(snapshots.newSource(l.testLedger, l.encodeChunks()), "invalidates its snapshot")
}

func TestSnapshotWithAHorizonDoesNotShowThatAKeyWasNeverWritten(t *testing.T) {
	l, snapshots := generateLedger(t, 1, 1), modelSnapshots{}
	l.appendTransaction(ledger.Write{Key: []byte("key"), Delete: true})
	l.appendTransaction(ledger.Write{Key: []byte(ledger.DeletionIndexKey), Value: []byte(`{"horizon":2}`)})
	version := snapshots.addSnapshot(l, "key")
	l.appendTransaction(ledger.Write{Key: []byte("key"), Value: []byte("value")})
	l.appendCheckpoint(l.getLastVersion())
	source := snapshots.newSource(l, l.encodeChunks())
	_, err := source.FindLastWrite(t.Context(), []byte("key"), version)
	require.ErrorIs(t, err, ErrDeleteExpired)
	entries, _, err := replayEntries(t, source, ReplayOptions{From: version + 1})
	require.NoError(t, err, "a write may link to a delete that the snapshot omits")
	require.Equal(t, l.getLiveEntries(), entries)
}

func TestReplayFromASnapshotChecksLinksAndRules(t *testing.T) {
	for expectedText, appendDefect := range map[string]func(*testLedger){
		"violates a rule": func(l *testLedger) { l.appendTransaction(ledger.Write{Key: []byte("c/1"), Value: []byte("value")}) },
		"previous version is 0": func(l *testLedger) {
			delete(l.entries, "h/1/hold")
			l.appendTransaction(ledger.Write{Key: []byte("h/1/hold"), Value: []byte("value")})
		},
	} {
		l, snapshots := newTestLedger(t, 1, testChunkSizeBytes, 1000), modelSnapshots{}
		l.appendTransaction(ledger.Write{Key: []byte(ledger.RulesKey), Value: ledger.EncodeRules([]ledger.Rule{{Name: "a", Write: "c/{id}", RequiresAbsent: "h/{id}/"}})})
		l.appendTransaction(ledger.Write{Key: []byte("h/1/hold"), Value: []byte("value")})
		version := snapshots.addSnapshot(l)
		appendDefect(l)
		l.appendCheckpoint(l.getLastVersion())
		_, _, err := replayEntries(t, snapshots.newSource(l, l.encodeChunks()), ReplayOptions{From: version + 1})
		requireCheckError(t, err, expectedText)
	}
}
