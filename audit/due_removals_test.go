package audit

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

// appendRetentionWrites appends a transaction of ledger.RetentionPrincipal, delay later.
func (l *testLedger) appendRetentionWrites(delay time.Duration, writes ...ledger.Write) {
	index := len(l.records)
	l.timeOffset += ledger.Timestamp(delay.Microseconds())
	l.appendTransaction(writes...)
	l.records[index].Principal = []byte(ledger.RetentionPrincipal)
}

func (l *testLedger) appendEvidence(version ledger.Version, age time.Duration) {
	evidence := ledger.TimeEvidence{Ages: []ledger.VersionAge{{Version: version, Age: age}}}
	l.appendRetentionWrites(0, ledger.Write{Key: []byte(ledger.TimeEvidenceKey), Value: evidence.Encode()})
}

// Each removal gets the same verdict from version 1, from a saved state and from a snapshot. The policy is one second.
func TestReplayChecksEachRemovalFromEveryBase(t *testing.T) {
	deletion := ledger.Write{Key: []byte("e/1"), Delete: true}
	deleteAtOnce := func(l *testLedger, _ ledger.Version) { l.appendRetentionWrites(0, deletion) }
	for name, test := range map[string]struct {
		statedAge     time.Duration
		appendRemoval func(l *testLedger, put ledger.Version)
		expected      string
	}{
		"due cut": {0, func(l *testLedger, put ledger.Version) { l.appendCut("e/", put, keepChange) }, ""},
		"early cut": {time.Hour, func(l *testLedger, put ledger.Version) {
			l.appendCut("e/", put, func(*ledger.CutChange) { l.timeOffset -= 1_500_000 })
		}, `the cut of prefix "e/" removes version`},
		"due delete":        {0, func(l *testLedger, _ ledger.Version) { l.appendRetentionWrites(2*time.Second, deletion) }, ""},
		"delete due by age": {time.Second, deleteAtOnce, ""},
		"early delete":      {999 * time.Millisecond, deleteAtOnce, `a delete under prefix "e/" removes version`},
		"delete of later put": {time.Second, func(l *testLedger, put ledger.Version) {
			l.appendTransaction(newExpiringPut("e/1"))
			deleteAtOnce(l, put)
		}, "removes version"},
		"delete of other key": {time.Second, func(l *testLedger, _ ledger.Version) {
			l.appendRetentionWrites(time.Hour, deletion, ledger.Write{Key: []byte("kept"), Delete: true})
		}, "without a retention policy"},
		"put": {0, func(l *testLedger, _ ledger.Version) { l.appendRetentionWrites(time.Hour, newExpiringPut("e/2")) }, "expected only deletes"},
	} {
		t.Run(name, func(t *testing.T) {
			l, snapshots := newTestLedger(t, 1, 1<<20, 1000), modelSnapshots{}
			l.appendPolicy()
			l.timeOffset += 60_000_000
			l.appendTransaction(newExpiringPut("e/1"))
			put := l.getLastVersion()
			l.appendEvidence(put, test.statedAge)
			base := snapshots.addSnapshot(l)
			l.appendCheckpoint(base)
			test.appendRemoval(l, put)
			l.appendCheckpoint(l.getLastVersion())
			source := snapshots.newSource(l, l.encodeChunks())
			_, state, _, err := replayFromState(t, source, nil, base, 0)
			require.NoError(t, err)

			_, _, fullErr := replayEntries(t, source, ReplayOptions{})
			_, _, _, stateErr := replayFromState(t, source, state, 0, 0)
			_, result, snapshotErr := replayEntries(t, source, ReplayOptions{From: base + 1})
			for _, err := range []error{fullErr, stateErr, snapshotErr} {
				if test.expected == "" {
					require.NoError(t, err)
				} else {
					requireCheckError(t, err, test.expected)
				}
			}
			require.Zero(t, result.UncheckedRemovalCount)
		})
	}
}

func TestSavedStateKeepsTheFlagExpires(t *testing.T) {
	l := newTestLedger(t, 1, 1<<20, 1000)
	l.appendPolicy()
	l.appendTransaction(ledger.Write{Key: []byte("e/1"), Value: []byte("value")})
	put := l.getLastVersion()
	l.appendCheckpoint(put)
	l.appendCut("e/", put, keepChange)
	l.appendCheckpoint(l.getLastVersion())
	source := Source{Directory: l.writeDirectory(), Signatures: &SignatureOptions{Genesis: l.genesis}}
	_, state, _, err := replayFromState(t, source, nil, put, 0)
	require.NoError(t, err)
	_, _, _, err = replayFromState(t, source, state, 0, 0)
	requireCheckError(t, err, "lacks the flag expires")
}

func TestReplayWithoutEarlierChunksUsesSavedTimesOrReportsTheRemovals(t *testing.T) {
	l, snapshots := newTestLedger(t, 1, 4096, 1000), modelSnapshots{}
	l.appendPolicy()
	l.appendTransaction(newExpiringPut("e/1"))
	put := l.getLastVersion()
	for index := range 100 {
		l.appendTransaction(ledger.Write{Key: fmt.Append(nil, index), Value: make([]byte, 100)})
	}
	base := snapshots.addSnapshot(l)
	l.appendCheckpoint(base)
	l.appendCut("e/", put, func(*ledger.CutChange) { l.timeOffset -= 1_500_000 })
	l.appendCheckpoint(l.getLastVersion())
	chunks := l.encodeChunks()
	_, state, _, err := replayFromState(t, snapshots.newSource(l, chunks), nil, base, 0)
	require.NoError(t, err)

	source := Source{Directory: writeChunks(t, chunks[1:]), Snapshots: &snapshots, Signatures: &SignatureOptions{Genesis: l.genesis}}
	_, _, _, err = replayFromState(t, source, state, 0, 0)
	requireCheckError(t, err, "removes version")
	_, _, err = replayEntries(t, source, ReplayOptions{From: base + 1})
	require.ErrorIs(t, err, ErrRemovalsUnchecked, "the replay passes an unchecked removal")
	_, result, err := replayEntries(t, source, ReplayOptions{From: base + 1, AcceptsUncheckedRemovals: true})
	require.NoError(t, err)
	require.Equal(t, 1, result.UncheckedRemovalCount)
}
