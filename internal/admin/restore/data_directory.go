package restore

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/continuation"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
)

const chunkSuffix = ".chunk"

// immutableExtensions are those of the files that no node rewrites.
var immutableExtensions = []string{chunkSuffix, ".sst", snapshot.DeltaSuffix}

// writeDataDirectory completes a data directory that holds the parent's chunks. It closes the parent's store, and moves it there.
func writeDataDirectory(starter *continuation.Starter, directory string, transactions [][]transaction.Write) (err error) {
	writer := starter.Writer
	if writer.Chunks != nil {
		if err := writer.Chunks.Close(); err != nil {
			return err
		}
	}
	if writer.Chunks, err = chunkstore.Open(vfs.Default, filepath.Join(directory, datadir.LedgerDirectoryName), starter.Genesis); err != nil {
		return err
	}
	if starter.TimeBound, err = continuation.ReadTimeBound(writer, starter.Genesis.Parent.TransactionID.Version); err != nil {
		return err
	}
	_, _ = rand.Read(starter.SaltSeed[:]) // It never returns an error.
	if err := starter.WriteFirstTerm(transactions); err != nil {
		return err
	}
	if err := writer.Store.ExportDigestOffset(directory); err != nil {
		return err
	}
	if err := errors.Join(continuation.WriteLog(filepath.Join(directory, datadir.WALDirectoryName), writer.Store.GetPosition().Log, nil), writer.Close()); err != nil {
		return err
	}
	for _, name := range []string{datadir.StoreDirectoryName, datadir.SnapshotsDirectoryName} {
		if err := os.Rename(filepath.Join(writer.Store.GetDataDirectory(), name), filepath.Join(directory, name)); err != nil {
			return err
		}
	}
	return durable.SyncDirectory(vfs.Default, directory)
}
