package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

func TestAcceptedDigestOffsetCoversLaterRecordsAndNoOtherMismatch(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	options.FlushBytes = 1
	store := openTestStore(t, options)
	commitWrite := func(write ledger.Write) {
		id := ledger.TransactionID{Term: 2, Version: store.GetPosition().LastID.Version + 1}
		entry := testEntry{
			position: cluster.LogPosition{Term: 2, Index: cluster.LogIndex(id.Version)},
			header:   transaction.BatchHeader{Term: 2, FirstVersion: id.Version, RecordCount: 1, Time: 2000},
			records:  []ledger.Record{{Kind: ledger.KindTransaction, ID: id, Time: 2000, Writes: []ledger.Write{write}}},
		}
		flush, err := entry.applyTo(store)
		require.NoError(t, err)
		require.NoError(t, writeTestFlush(store, flush))
	}
	// The leader has missed the first write.
	key := []byte("key")
	commitWrite(ledger.Write{Key: key})
	commitWrite(ledger.Write{Key: key})
	require.NoError(t, store.ExportDigestOffset(options.DataDirectory))
	require.NoError(t, store.VerifyDigest(nil))

	commitWrite(ledger.Write{Key: key, PreviousVersion: 3, Replaces: true, ReplacedHash: ledger.HashEntry(key, 3, nil)})
	require.NoError(t, store.VerifyDigest(nil))
	commitWrite(ledger.Write{Key: key})
	err := store.VerifyDigest(nil)
	require.ErrorIs(t, err, ErrDamaged)
	require.ErrorAs(t, err, new(*DigestMismatchError))
}
