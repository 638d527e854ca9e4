package service

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
)

func TestFindRetryIndex(t *testing.T) {
	committed, overloaded := transaction.Result{Code: transaction.Committed}, transaction.Result{Code: transaction.Overloaded}
	require.Equal(t, 1, findRetryIndex([]transaction.Result{committed, overloaded, overloaded}))
	require.Equal(t, 3, findRetryIndex([]transaction.Result{overloaded, committed, overloaded}))
	require.Equal(t, 2, findRetryIndex([]transaction.Result{{Code: transaction.Timeout}, overloaded}))
}
