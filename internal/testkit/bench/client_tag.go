package bench

import (
	"context"
	"errors"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/ledger"
)

// clientTagFinder is a Driver whose store may require a tag in every client ID.
type clientTagFinder interface {
	findClientTag(ctx context.Context, keyPrefix string) (string, error)
}

// findClientTag returns "" unless the ledger was restored, since the tag lengthens every record.
// It sends one transaction under keyPrefix that cannot commit.
func (d *PlainDriver) findClientTag(ctx context.Context, keyPrefix string) (string, error) {
	connection, err := client.New(d.cluster)
	if err != nil {
		return "", err
	}
	defer connection.Close()
	key := keyPrefix + NewRunID()
	_, err = connection.Commit(ctx, client.Transaction{
		RequestID:  client.RequestID{ClientID: NewRunID(), Number: 1},
		Conditions: []client.Condition{client.RequireValue(key, []byte("absent"))},
		Writes:     []client.Write{{Key: key, Delete: true}},
	})
	if errors.Is(err, client.ErrConditionFailed) {
		return "", nil
	} else if !errors.Is(err, client.ErrLedgerRestored) {
		return "", err
	}
	status, err := connection.GetStatus(ctx)
	if err != nil {
		return "", err
	}
	return ledger.GetClientTag(status.LedgerID), nil
}
