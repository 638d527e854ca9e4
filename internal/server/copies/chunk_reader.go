package copies

import (
	"errors"
	"io"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

// archiveRetryInterval is how long after a failed read of the archive the peers are asked first.
const archiveRetryInterval = time.Minute

type archiveReader interface {
	chunkstore.Archive
	chunkstore.AttestingArchive
}

// chunkReader implements chunkstore.Archive for a node with an archive.
//
// Invariant: while chunks are deferred, a read fails only if both the archive and the peers fail it.
type chunkReader struct {
	archiveReader
	chunkstore.PeerRootSource
	peers                           chunkstore.Archive
	isIncomplete, isArchiveImpaired func() bool
	archiveFailedAt                 atomic.Pointer[time.Time]
}

// listSources returns the sources in order of preference.
func (r *chunkReader) listSources() []chunkstore.Archive {
	switch failedAt := r.archiveFailedAt.Load(); {
	case !r.isIncomplete():
		return []chunkstore.Archive{r.archiveReader}
	case r.isArchiveImpaired() || failedAt != nil && time.Since(*failedAt) < archiveRetryInterval:
		return []chunkstore.Archive{r.peers, r.archiveReader}
	}
	return []chunkstore.Archive{r.archiveReader, r.peers}
}

func (r *chunkReader) trySources(read func(chunkstore.Archive) error) (failures error) {
	for _, source := range r.listSources() {
		err := read(source)
		if err == nil {
			return nil
		}
		if now := time.Now(); source != r.peers {
			r.archiveFailedAt.Store(&now)
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

func (r *chunkReader) OpenChunk(version ledger.Version) (ledger.ChunkName, *io.SectionReader, error) {
	if !r.isIncomplete() {
		return r.archiveReader.OpenChunk(version)
	}
	var name ledger.ChunkName
	chunk := deferredChunk{reader: r, version: version}
	if err := r.trySources(func(source chunkstore.Archive) (err error) {
		chunk.source = source
		name, chunk.content, err = source.OpenChunk(version)
		return err
	}); err != nil {
		return name, nil, err
	}
	return name, io.NewSectionReader(chunk, 0, chunk.content.Size()), nil
}

func (r *chunkReader) FindLeafHashes(name ledger.ChunkName) []ledger.Hash {
	if source, isHashing := r.listSources()[0].(chunkstore.HashingArchive); isHashing {
		return source.FindLeafHashes(name)
	}
	return nil
}

func (r *chunkReader) ReportDamage(name ledger.ChunkName, err error) {
	r.listSources()[0].ReportDamage(name, err)
}

// deferredChunk selects a source for each read, because the archive opens a chunk from its cache also during an outage.
type deferredChunk struct {
	reader  *chunkReader
	version ledger.Version
	// source has opened content.
	source  chunkstore.Archive
	content *io.SectionReader
}

func (c deferredChunk) ReadAt(buffer []byte, offset int64) (count int, _ error) {
	err := c.reader.trySources(func(source chunkstore.Archive) (err error) {
		content := c.content
		if source != c.source {
			_, content, err = source.OpenChunk(c.version)
		}
		if err == nil {
			count, err = io.ReadFull(io.NewSectionReader(content, offset, int64(len(buffer))), buffer)
		}
		return err
	})
	return count, err
}
