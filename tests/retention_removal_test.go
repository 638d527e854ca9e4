//go:build process

package tests

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestRemovalOfAMissingPolicySucceedsOnlyAsARepeat(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	connection := connectToCluster(t, startCluster(ctx, t, localcluster.Options{NodeCount: 1}).GetClientOptions())
	setID, err := connection.PutRetention(ctx, client.RetentionChange{Prefix: "event/", Duration: time.Hour, Confirm: "event/"})
	require.NoError(t, err)
	mistyped, removal := client.RetentionChange{Prefix: "event", TransactionID: setID}, client.RetentionChange{Prefix: "event/", TransactionID: setID}
	_, err = connection.PutRetention(ctx, mistyped)
	require.ErrorIs(t, err, client.ErrNotFound)

	removalID, err := connection.PutRetention(ctx, removal)
	require.NoError(t, err)
	repeatedID, err := connection.PutRetention(ctx, removal)
	require.NoError(t, err)
	require.Equal(t, removalID, repeatedID)
	_, err = connection.PutRetention(ctx, mistyped)
	require.ErrorIs(t, err, client.ErrNotFound, "an outdated transaction_id does not make the request a repeat")
}
