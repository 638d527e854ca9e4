package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRedoStatesShareOneLimit(t *testing.T) {
	const keyCount, stateBytes = 100, 100 * (7 + entryOverheadBytes)
	r := newModelReplica()
	r.commitKeys("key-%03d", keyCount, []byte("v"))
	budget := &indexBudget{options: ScannerOptions{Limits: ScanLimits{IndexMemoryBytes: 2 * stateBytes}}}
	for _, expected := range []error{nil, nil, errRedoTooLarge} {
		require.Equal(t, expected, (&redoState{budget: budget, asOf: r.id}).indexWrites(r.openSource, func() bool { return false }), "result of the redo")
	}
}
