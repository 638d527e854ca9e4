package history

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

func TestTimeSearchNeedsOnlyTheRecordsOnBothSidesOfTheTime(t *testing.T) {
	const chunkCount, chunkVersions, versionsPerTime = 12, 50, 3
	const lastVersion = chunkCount * chunkVersions
	random := rand.New(rand.NewPCG(1, 0))
	for trial := range 100 {
		isLost := map[ledger.Version]bool{}
		for range trial % 5 {
			isLost[ledger.Version(random.IntN(chunkCount))] = true
		}
		isDamaged := func(version ledger.Version) bool { return version > 0 && isLost[(version-1)/chunkVersions] }
		readCount := 0
		source := func(version, _ ledger.Version, visit func([]byte) error) error {
			if readCount++; isDamaged(version) {
				return chunkstore.ErrArchivedChunkDamaged
			}
			record := ledger.Record{Kind: ledger.KindTransaction, ID: ledger.TransactionID{Term: 1, Version: version}, Time: ledger.Timestamp((version + versionsPerTime - 1) / versionsPerTime)}
			return visit(record.AppendFrame(nil)[ledger.FrameHeaderBytes:])
		}
		for expected := ledger.Version(0); expected <= lastVersion; expected += versionsPerTime {
			readCount = 0
			actual, err := FindLastID(source, 1, lastVersion, ledger.Timestamp(expected/versionsPerTime))
			if isDamaged(expected) || isDamaged(expected+1) {
				require.ErrorIs(t, err, chunkstore.ErrArchivedChunkDamaged, "version %d is a guess", actual.Version)
			} else {
				require.NoError(t, err, "version %d is intact; lost chunks: %v", expected, isLost)
				require.Equal(t, expected, actual.Version)
			}
			require.Less(t, readCount, 100)
		}
	}
}

func TestTimeSearchEndsAtAnOutage(t *testing.T) {
	readCount := 0
	_, err := FindLastID(func(_, _ ledger.Version, _ func([]byte) error) error {
		readCount++
		return chunkstore.ErrArchiveUnavailable
	}, 1, 1000, 1)
	require.ErrorIs(t, err, chunkstore.ErrArchiveUnavailable)
	require.Equal(t, 1, readCount)
}
