package chunkstore

import (
	"errors"
	"fmt"
	"io"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/ledger"
)

// AppendSealedChunk continues the ledger with another replica's copy of the sealed chunk that starts at first, which is the
// open chunk or a later one. Any versions between them become a run of missing files. The copy is not authenticated, so the
// caller checks a later root. A malformed copy changes nothing. No other call may be in progress, and after any other error the caller closes the Store.
func (s *Store) AppendSealedChunk(first ledger.Version, source io.Reader) error {
	if err := s.Sync(); err != nil {
		return err
	}
	openName, last := s.unsealed[0].getOpenName(), s.GetLastID().Version
	path, err := s.writeSiblingFile(stagingSuffix, ledger.ChunkName{FirstVersion: first}.String(), io.LimitReader(source, s.getMaxChunkBytes(first)))
	if err != nil {
		return err
	}
	name, err := s.readStagedName(path, first)
	if err == nil && (name.LastVersion < last || first != openName.FirstVersion && first <= last) {
		err = fmt.Errorf("%w: chunk %s does not continue %s, which ends at version %d", ledger.ErrCorrupt, name, openName, last)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("verify copy of the chunk that starts at version %d: %w", first, err), s.fs.Remove(path))
	}
	if err := s.Close(); err != nil {
		return err
	}
	if err := errors.Join(s.renameFile(path, s.getChunkPath(name)), durable.SyncDirectory(s.fs, s.directory)); err != nil {
		return err
	}
	// Recovery quarantines an open chunk that the copy does not contain.
	if first == openName.FirstVersion {
		if err := s.fs.Remove(s.getChunkPath(openName)); err != nil {
			return err
		}
	}
	s.unsealed, s.terminalErr = nil, nil
	return s.recoverLedger()
}

// readStagedName returns the name of the sealed chunk at path, which must start at first.
func (s *Store) readStagedName(path string, first ledger.Version) (ledger.ChunkName, error) {
	file, err := s.fs.Open(path)
	if err != nil {
		return ledger.ChunkName{}, err
	}
	defer closeReadOnly(file)
	builder, hasFooter, err := s.replayCopy(ledger.ChunkName{FirstVersion: first}, file)
	if err != nil {
		return ledger.ChunkName{}, err
	} else if !hasFooter {
		return ledger.ChunkName{}, fmt.Errorf("%w: copy has no footer", ledger.ErrTruncated)
	}
	return getSealedName(builder), nil
}
