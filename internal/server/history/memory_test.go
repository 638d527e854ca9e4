package history

import (
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestWalkKeepsNoBodyWhileItsSourceWaits(t *testing.T) {
	var previous weak.Pointer[byte]
	key, visitCount := []byte("key"), 0
	require.NoError(t, NewGetter().VisitWrites(bindSource(func(version, _ ledger.Version, visit func([]byte) error) error {
		runtime.GC()
		require.Nil(t, previous.Value(), "the body before version %d", version)
		record := ledger.Record{
			Kind: ledger.KindTransaction, ID: ledger.TransactionID{Term: 2, Version: version},
			Writes: []ledger.Write{{Key: key, Value: make([]byte, 1000), PreviousVersion: version - 1}},
		}
		body := record.AppendFrame(nil)[ledger.FrameHeaderBytes:]
		previous = weak.Make(&body[0])
		return visit(body)
	}), bindFinder(findNoDelete), Query{Key: key, LatestVersion: 3, MaxVersion: 3}, func(*ledger.Record, *ledger.Write, bool) bool {
		visitCount++
		return true
	}))
	require.Equal(t, 3, visitCount)
}
