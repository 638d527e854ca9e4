package client

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestResultsWithEqualSumsAreEqual(t *testing.T) {
	body := resultBody{TransactionID: committedID, Sums: map[string]jsonInteger{"a": math.MinInt64, "b": 0, "c": math.MaxInt64}}
	distinctResults := map[Result]bool{}
	for range 20 {
		result := body.convertToResult(RequestID{})
		require.Equal(t, map[string]int64{"a": math.MinInt64, "b": 0, "c": math.MaxInt64}, result.GetSums())
		distinctResults[result] = true
	}
	require.Len(t, distinctResults, 1)
	require.Nil(t, Result{}.GetSums())
}
