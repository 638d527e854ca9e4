package chunkstore

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func readBodies(reader *RecordReader, first, last ledger.Version) (bodies [][]byte, err error) {
	err = reader.VisitBodies(first, last, func(body []byte) error {
		bodies = append(bodies, bytes.Clone(body))
		return nil
	})
	return bodies, err
}

func TestRecordReaderReturnsAnyRange(t *testing.T) {
	const recordCount = 1500
	// The larger size gives records that exceed windowBytes.
	for _, chunkSizeBytes := range []int64{1 << 10, 16 << 10, 2 * windowBytes} {
		f := newFixture(t, chunkSizeBytes, recordCount, 'x')
		store := f.openStore(t, f.copyFiles(t))
		reader := store.NewRecordReader()
		random := rand.New(rand.NewPCG(3, uint64(chunkSizeBytes)))
		for range 500 {
			first := 1 + random.IntN(recordCount)
			last := min(first+random.IntN(2)*random.IntN(150), recordCount)
			bodies, err := readBodies(reader, ledger.Version(first), ledger.Version(last))
			require.NoError(t, err)
			require.Len(t, bodies, last-first+1)
			for index, body := range bodies {
				require.True(t, bytes.Equal(f.frames[first-1+index][ledger.FrameHeaderBytes:], body), "version %d", first+index)
			}
		}
		_, err := readBodies(reader, recordCount, recordCount+1)
		require.ErrorIs(t, err, ErrNotFound)

		frame := appendFrame(nil, ledger.TransactionID{Term: 99, Version: recordCount + 1}, []byte("later"))
		require.NoError(t, store.AppendFrames(frame))
		bodies, err := readBodies(reader, recordCount+1, recordCount+1)
		require.NoError(t, err)
		require.Equal(t, [][]byte{frame[ledger.FrameHeaderBytes:]}, bodies)
		reader.Close()
		require.NoError(t, store.Close())
	}
}

func TestRecordReaderNeverReturnsADamagedRecord(t *testing.T) {
	f := newFixture(t, 1<<10, 200, 'x')
	name := f.sealed[2]
	for offset := range f.getFile(name) {
		fs := f.copyFiles(t)
		store := f.openStore(t, fs)
		writeFile(t, fs, name.String(), f.getDamagedFile(name, offset))
		reader := store.NewRecordReader()
		for version := name.FirstVersion; version <= name.LastVersion; version++ {
			if bodies, err := readBodies(reader, version, version); err != nil {
				require.True(t, isDamage(err), "offset %d: %v", offset, err)
			} else {
				require.Equal(t, f.frames[version-1][ledger.FrameHeaderBytes:], bodies[0], "offset %d", offset)
			}
		}
		reader.Close()
		require.NoError(t, store.Close())
	}
}
