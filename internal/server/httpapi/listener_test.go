package httpapi

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConnectionLimitLeavesDescriptorsForStorage(t *testing.T) {
	for descriptorLimit, expected := range map[uint64]int{1024: 512, 20_000: 10_000, 65_536: 55_536, math.MaxUint64: 65_536} {
		require.Equal(t, expected, computeConnectionLimit(descriptorLimit), "descriptorLimit=%d", descriptorLimit)
	}
}
