package host

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCacheAllowanceFollowsTheNeedWithinTheMachine(t *testing.T) {
	memory, budgetBytes := machineMemory{totalBytes: 32 << 30, availableBytes: 30 << 30}, int64(2<<30)
	allowance := NewCacheAllowance(budgetBytes, 128<<20)
	allowance.readMemory, allowance.raiseBudget = func() machineMemory { return memory }, func(addedBytes int64) { budgetBytes += addedBytes }

	require.EqualValues(t, 128<<20, allowance.ReserveBytes(100<<20))
	require.EqualValues(t, 2<<30, budgetBytes)
	require.EqualValues(t, 1<<30, allowance.ReserveBytes(1<<30-1))
	require.EqualValues(t, 1<<30, allowance.ReserveBytes(0), "an allowance never shrinks")

	memory.availableBytes = 4 << 30
	require.EqualValues(t, 1<<30, allowance.ReserveBytes(2<<30), "other processes use the memory")

	memory.availableBytes = 28 << 30
	require.Greater(t, allowance.ReserveBytes(1<<40), int64(20<<30))
	require.LessOrEqual(t, budgetBytes, int64(24<<30))

	memory = machineMemory{}
	require.Less(t, allowance.ReserveBytes(1<<40), int64(21<<30))
}
