package audit

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplayFailsForAStartBeyondTheEnd(t *testing.T) {
	l, snapshots := generateLedger(t, 1, 60), modelSnapshots{}
	snapshots.addSnapshot(l)
	l.appendCheckpoint(l.getLastVersion())
	source := snapshots.newSource(l, l.encodeChunks())
	_, _, err := replayEntries(t, source, ReplayOptions{From: l.getLastVersion() + 1})
	require.NoError(t, err)
	_, _, err = replayEntries(t, source, ReplayOptions{From: l.getLastVersion() + 2})
	require.ErrorContains(t, err, "ledger ends at version")
}
