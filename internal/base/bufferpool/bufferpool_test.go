package bufferpool

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBufferIsEmptyAndFitsWhateverWasReleased(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	sizes := []int{0, minBytes - 1, minBytes, maxBytes, maxBytes + 1}
	for range 100 {
		sizes = append(sizes, random.IntN(2*minBytes))
	}
	for _, sizeBytes := range sizes {
		ReleaseBuffer(make([]byte, sizeBytes))
		buffer := AcquireBuffer(sizeBytes)
		require.Empty(t, buffer)
		require.GreaterOrEqual(t, cap(buffer), sizeBytes)
		require.Less(t, cap(buffer), sizeBytes+2*classBytes)
	}
}
