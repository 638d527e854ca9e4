package archive

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

func TestMergesOfAFullChunkAreBounded(t *testing.T) {
	for _, maxBytes := range []int64{1, 1000, 100_000} {
		random := rand.New(rand.NewPCG(1, 0))
		var chain []Increment
		var totalBytes, uploadedBytes int64
		maxCount := 0
		for totalBytes < ledger.DefaultChunkSizeBytes {
			added := Increment{SizeBytes: 800 + random.Int64N(maxBytes)}
			totalBytes += added.SizeBytes
			start := FindMergeStart(chain)
			for _, merged := range chain[start:] {
				added.SizeBytes += merged.SizeBytes
			}
			chain, uploadedBytes, maxCount = append(chain[:start], added), uploadedBytes+added.SizeBytes, max(maxCount, start+1)
		}
		t.Logf("max_bytes=%d: %d objects, %.1f uploads per byte", maxBytes, maxCount, float64(uploadedBytes)/float64(totalBytes))
		require.Less(t, maxCount, 64)
		require.Less(t, uploadedBytes, 6*totalBytes)
	}
}

func FuzzParseIncrement(f *testing.F) {
	genesis, _, err := ledger.NewGenesis("test", 1<<10, 10, []ledger.NodeID{1}, 1, rand.NewChaCha8([32]byte{}))
	require.NoError(f, err)
	archived, record := New(nil, genesis.LedgerID), genesis.GetRecord()
	f.Add(archived.GetIncrementName(Increment{1, 1, 0, false}), record.AppendFrame(new(ledger.ChunkHeader).AppendEncoding(nil, genesis)))
	f.Fuzz(func(t *testing.T, name string, encoded []byte) {
		if stored, isValid := archived.parseIncrementName(objectstore.Object{Name: name}); isValid {
			if content, err := parseIncrement(genesis, stored, encoded, stored.FirstVersion); err == nil {
				require.Equal(t, encoded, append(content.Header.AppendEncoding(nil, genesis), content.frames...))
			}
		}
	})
}
