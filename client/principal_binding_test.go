package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPrincipalChangesAfterTheActiveWrites(t *testing.T) {
	var bindings principalBindings
	submitted, refused := []RequestID{{ClientID: "gate", Number: 1}}, []RequestID{{ClientID: "gate", Number: 2}}
	requireName := func(expected string, requestIDs []RequestID) {
		t.Helper()
		name, failure := bindings.beginWrite(t.Context(), time.Now(), requestIDs, "")
		require.Nil(t, failure)
		require.Equal(t, expected, name)
	}
	requireName("", submitted)
	bindings.setName("former")
	requireName("former", refused)
	bindings.setName("current")
	bindings.endWrite(refused, false)
	_, failure := bindings.beginWrite(t.Context(), time.Now(), submitted, "")
	require.NotNil(t, failure, "expected a timeout while a write is active")
	require.ErrorIs(t, failure, ErrTimeout)

	bindings.endWrite(submitted, true)
	requireName("former", submitted)
	requireName("current", refused)
	_, failure = bindings.beginWrite(t.Context(), time.Now(), append(refused, submitted...), "")
	require.ErrorIs(t, failure, ErrUnauthenticated, "batch of two principals")
	_, failure = bindings.beginWrite(t.Context(), time.Now(), submitted, "current")
	require.ErrorIs(t, failure, ErrUnauthenticated, "import that is repeated as another principal")
}

func TestFormerPrincipalKeepsExactlyItsRequestIDs(t *testing.T) {
	var bindings principalBindings
	bindings.setName("former")
	const clientCount = maxBoundClientIDs + 1000
	newID := func(index, offset int) RequestID {
		return RequestID{ClientID: fmt.Sprint("scanner-", index), Number: uint64(1 + index + offset)}
	}
	for index := range clientCount {
		bindings.activeCount++
		bindings.endWrite([]RequestID{newID(index, 0)}, true)
	}
	require.Len(t, bindings.current.maxNumbers, maxBoundClientIDs)
	bindings.setName("current")
	for index := range clientCount {
		require.Equal(t, "former", bindings.findNameLocked(newID(index, 0)), "submitted request of client %d", index)
		if index < maxBoundClientIDs {
			require.Equal(t, "current", bindings.findNameLocked(newID(index, 1)), "new request of client %d", index)
		}
	}
}
