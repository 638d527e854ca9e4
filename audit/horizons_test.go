package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestReplayAcceptsAMissingLinkOnlyToAnExpiredDelete(t *testing.T) {
	put, remove := ledger.Write{Key: []byte("key"), Value: []byte("value")}, ledger.Write{Key: []byte("key"), Delete: true}
	newManifest := func(horizon string) ledger.Write {
		return ledger.Write{Key: []byte(ledger.DeletionIndexKey), Value: []byte(`{"horizon":` + horizon + `}`)}
	}
	for _, test := range []struct {
		writes        []ledger.Write
		unlinkedIndex int
		expectedText  string
	}{
		{[]ledger.Write{remove, newManifest("2"), put}, 3, ""},
		{[]ledger.Write{remove, newManifest("1"), put}, 3, "previous version is 0"},
		{[]ledger.Write{remove, put, newManifest("2")}, 2, "previous version is 0"},
		{[]ledger.Write{put, newManifest("2"), put}, 3, "previous version is 0"},
		{[]ledger.Write{remove, newManifest("3"), put}, 3, "tombstone horizon is 3"},
	} {
		l := generateLedger(t, 1, 1)
		for _, write := range test.writes {
			l.appendTransaction(write)
		}
		l.records[test.unlinkedIndex].Writes[0] = put
		l.appendCheckpoint(4)
		_, err := Source{Directory: writeChunks(t, l.encodeChunks())}.Replay(t.Context(), ReplayOptions{MemoryBytes: 1 << 20}, func(*Entry) error { return nil })
		if test.expectedText == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, test.expectedText)
		}
	}
}
