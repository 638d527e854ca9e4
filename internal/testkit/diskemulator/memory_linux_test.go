package diskemulator

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSparseMemoryEqualsAByteSlice(t *testing.T) {
	const sizeBytes = 5*extentBytes + ProbeBytes
	source := rand.NewChaCha8([32]byte{1})
	random, expected := rand.New(source), make([]byte, sizeBytes)
	memory, err := newSparseMemory(sizeBytes, 0)
	require.NoError(t, err)
	for range 300 {
		offset := random.IntN(sizeBytes)
		part := expected[offset:min(offset+random.IntN(maxRequestBytes), sizeBytes)]
		if random.IntN(4) == 0 {
			_, _ = source.Read(part)
			memory.writeContent(int64(offset), part)
		}
		require.True(t, bytes.Equal(part, bytes.Join(memory.appendSlices(nil, int64(offset), len(part)), nil)), "offset %d", offset)
	}
}
