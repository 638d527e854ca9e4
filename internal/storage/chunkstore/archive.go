package chunkstore

import (
	"errors"
	"fmt"
	"io"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// ErrArchiveUnavailable reports a pruned or deferred chunk that cannot be read now. It
// matches cluster.ErrUnavailable, and never counts as local damage.
var ErrArchiveUnavailable = fmt.Errorf("%w: the records are not on this node, and the archive or a peer did not supply them", cluster.ErrUnavailable)

// ErrArchiveDamaged is how an Archive reports that it is reachable, and lacks an object or holds other bytes. A Store never returns it.
var ErrArchiveDamaged = errors.New("archive is damaged")

// ErrArchivedChunkDamaged is an ErrArchiveUnavailable that is no outage, so other chunks may be readable.
var ErrArchivedChunkDamaged = fmt.Errorf("%w", ErrArchiveUnavailable)

// Archive supplies the pruned chunks. It is called without locks.
type Archive interface {
	// OpenChunk returns the sealed chunk that holds version. Neither its name nor its content is trusted.
	OpenChunk(version ledger.Version) (ledger.ChunkName, *io.SectionReader, error)
	// ReportDamage receives a chunk that failed authentication. The Archive must not serve it from a cache again.
	ReportDamage(name ledger.ChunkName, err error)
}

// SetArchive makes the pruned versions readable.
func (s *Store) SetArchive(archive Archive) {
	s.archive.Store(&archive)
}

// chunkFile is an open chunk, local or archived.
type chunkFile interface {
	io.ReaderAt
	io.Closer
}

// archivedFile hides the archive's errors, which could be taken for those of the local disk.
type archivedFile struct {
	archive Archive
	content *io.SectionReader
}

func (f archivedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.content.ReadAt(buffer, offset)
	if err != nil && err != io.EOF { //nolint:errorlint // A wrapped io.EOF is a broken connection.
		err = newArchiveError(err)
	}
	return count, err
}

func (archivedFile) Close() error {
	return nil
}

func newArchiveError(cause error) error {
	if errors.Is(cause, ErrArchiveDamaged) || isDamage(cause) {
		return fmt.Errorf("%w: %s", ErrArchivedChunkDamaged, cause.Error())
	}
	return fmt.Errorf("%w: %s", ErrArchiveUnavailable, cause.Error())
}

func (s *Store) openArchivedView(version ledger.Version) (*chunkView, error) {
	if first := s.genesis.GetFirstAvailableVersion(); version < first {
		return nil, fmt.Errorf("%w: version %d is needed, and the restore that created this ledger had no records before version %d",
			cluster.ErrHistoryUnavailable, version, first)
	}
	archive := s.archive.Load()
	if archive == nil {
		return nil, newArchiveError(errors.New("this node has no [archive] section"))
	}
	name, content, err := (*archive).OpenChunk(version)
	firstLocal := s.GetFirstLocalVersion()
	if version >= firstLocal {
		return s.openView(version) // The deferred chunk has arrived meanwhile.
	}
	if err != nil {
		return nil, newArchiveError(err)
	}
	view := s.newView(name)
	view.file, view.sizeBytes = archivedFile{*archive, content}, content.Size()
	if name.LastVersion >= firstLocal || view.sizeBytes > s.getMaxChunkBytes(name.FirstVersion) {
		return nil, view.reportError(0, fmt.Errorf("%w: no pruned chunk has that last version and %d bytes", ledger.ErrCorrupt, view.sizeBytes))
	}
	// The trailer only confirms the size, and would cost the transfer of a segment at each read.
	if summary, found := s.summaries.Get(name); found && summary.sizeBytes == view.sizeBytes {
		view.summary, view.framesEnd = summary, view.sizeBytes-ledger.GetChunkFooterSize(name.FirstVersion, name.LastVersion)
		return view, nil
	}
	return view, view.readTrailer()
}
