package chaos

import (
	"context"
	"fmt"
	"slices"
	"time"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/ledger"
)

const (
	deletedKeyPrefix = "deleted/"
	// A key stays deleted for deletedKeyCount times deleteInterval or more, in which its tombstone usually expires.
	deletedKeyCount = 40
	deleteInterval  = 250 * time.Millisecond
	historyTimeout  = 500 * time.Millisecond
)

// deleteCycle creates and deletes keys in turn, and compares their histories with its own writes.
type deleteCycle struct {
	historyCount int
	failure      error
}

// runDeletes returns when ctx ends, or with the first error.
func (d *deleteCycle) runDeletes(ctx context.Context, options client.Options) error {
	options.Timeout = maxDuration
	connection, err := client.New(options)
	if err != nil {
		return err
	}
	defer connection.Close()
	expected := map[string][]ledger.TransactionID{}
	for index := 0; timing.SleepContext(ctx, deleteInterval); index++ {
		key := fmt.Sprint(deletedKeyPrefix, index%deletedKeyCount)
		for _, write := range []client.Write{{Key: key, Value: []byte(key)}, {Key: key, Delete: true}} {
			// A fault may make the history unavailable, but never short.
			if actual, err := listWriteIDs(ctx, connection, key); err == nil {
				if d.historyCount++; !slices.Equal(actual, expected[key]) {
					return fmt.Errorf("history of %s is %v, expected %v", key, actual, expected[key])
				}
			}
			result, err := connection.Commit(ctx, client.Transaction{Writes: []client.Write{write}})
			if err != nil && ctx.Err() == nil {
				return err
			}
			expected[key] = slices.Insert(expected[key], 0, result.TransactionID)
		}
	}
	return nil
}

func listWriteIDs(ctx context.Context, connection *client.Client, key string) (ids []ledger.TransactionID, _ error) {
	ctx, cancel := context.WithTimeout(ctx, historyTimeout)
	defer cancel()
	for entry, err := range connection.IterateHistory(ctx, key, client.HistoryOptions{}) {
		if err != nil {
			return nil, err
		}
		ids = append(ids, entry.TransactionID)
	}
	return ids, ctx.Err()
}
