package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// readModelInReverse lets every test that calls readModel check the reverse iterator too.
func readModelInReverse(t *testing.T, view *View, keys KeyRange) model {
	t.Helper()
	rows, previousKey := model{}, "\xff"
	merged := view.NewScanIterator(keys, true)
	for row := merged.GetRow(); row != nil; row = merged.GetRow() {
		if string(row.Key) >= previousKey {
			t.Errorf("key %s follows %s", row.Key, previousKey)
		}
		if previousKey = string(row.Key); row.Value != nil {
			rows[previousKey] = string(row.Value)
		}
		merged.Advance()
	}
	require.NoError(t, merged.Close())
	return rows
}
