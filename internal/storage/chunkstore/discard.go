package chunkstore

import (
	"errors"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/ledger"
)

// AlteredRecordError reports a stored record that has the ID of a replayed one, but other bytes. It matches
// ErrDiverged. No other history can have that ID, so the file was altered, and DiscardRecords lets the replay correct it.
type AlteredRecordError struct {
	ID ledger.TransactionID
}

func (e *AlteredRecordError) Error() string {
	return fmt.Sprintf("%v: replayed record %s has other bytes", ErrDiverged, e.ID)
}

// Unwrap returns ErrDiverged.
func (e *AlteredRecordError) Unwrap() error {
	return ErrDiverged
}

// DiscardRecords closes the Store, and moves the local records from version first on to the quarantine directory.
// The caller has another source for them. Each step leaves a prefix of the ledger, so a crash only repeats the work.
func (s *Store) DiscardRecords(first ledger.Version) error {
	if err := errors.Join(s.Close(), s.removeOpenIndex()); err != nil {
		return err
	}
	sealed, unsealed, err := listChunks(s.fs, s.directory)
	if err != nil {
		return err
	}
	for _, name := range slices.Backward(slices.Concat(sealed, unsealed)) {
		if name.FirstVersion < first {
			return s.cutChunk(name, first)
		}
		if err := s.quarantineChunk(name); err != nil {
			return err
		}
	}
	return nil
}

// cutChunk makes the last chunk an open one that ends before version first.
func (s *Store) cutChunk(name ledger.ChunkName, first ledger.Version) error {
	file, err := s.openChunk(name)
	if err != nil {
		return err
	}
	defer closeReadOnly(file)
	reader, err := ledger.NewChunkReader(s.genesis, name.FirstVersion, file)
	for err == nil && reader.GetBuilder().GetLastID().Version+1 < first {
		_, err = reader.ReadFrame()
	}
	if err != nil {
		return wrapChunkError(name, 0, err)
	}
	// The footer goes too, because the size of the next record decides whether the chunk ends here.
	openName := ledger.ChunkName{FirstVersion: name.FirstVersion}
	if name.IsSealed() {
		if err := errors.Join(s.renameFile(s.getChunkPath(name), s.getChunkPath(openName)), durable.SyncDirectory(s.fs, s.directory)); err != nil {
			return err
		}
	}
	return s.truncateChunk(openName, reader.GetBuilder().GetSize(), false)
}
