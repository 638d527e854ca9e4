package transaction

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The value is the example in docs/reference/history.md.
func TestPartitionHashIsStable(t *testing.T) {
	require.EqualValues(t, 1066427309, HashKey([]byte("container/MSCU1234566")))
}

func FuzzParsePartition(f *testing.F) {
	for _, seed := range []string{"0/1", "255/256", "0/0", "4/4", "0/257", "-1/2", "1"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if partition, err := ParsePartition(text); err == nil {
			require.True(t, 0 <= partition.Index && partition.Index < partition.Count && partition.Count <= MaxPartitionCount, "partition %+v", partition)
		}
	})
}
