package chunkstore

import (
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/ledger"
)

const scanBufferBytes = 64 << 10

// chunkView gives random access to the records that one chunk held at an
// instant. It is used without locks, and the caller closes file.
type chunkView struct {
	genesis *ledger.Genesis
	name    ledger.ChunkName
	file    chunkFile
	// sizeBytes is the size of a sealed chunk.
	sizeBytes   int64
	lastVersion ledger.Version
	// framesEnd is the offset after the last frame.
	framesEnd int64
	// blocks is the index of an unsealed chunk. The writer may still set the
	// hash of the last entry, which is read only if that block was complete.
	blocks []ledger.BlockEntry
	// endRoot is the root in the trailer of a sealed chunk.
	endRoot ledger.Hash
}

// openView opens the chunk that holds, or would next hold, version, which is at least 1.
func (s *Store) openView(version ledger.Version) (*chunkView, error) {
	view, err := s.openLocalView(version)
	if errors.Is(err, errPruned) {
		return s.openArchivedView(version)
	}
	return view, err
}

func (s *Store) openLocalView(version ledger.Version) (*chunkView, error) {
	s.renameMutex.RLock()
	defer s.renameMutex.RUnlock()
	view, err := s.locateChunk(version)
	if err != nil {
		return nil, err
	}
	return view, s.openViewFile(view)
}

func (s *Store) locateChunk(version ledger.Version) (*chunkView, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if version < s.start.GetFirstVersion() {
		return nil, errPruned
	}
	if name, isSealed := s.findSealedChunkLocked(version); isSealed {
		return s.newView(name), nil
	}
	if err := s.writeBufferedLocked(); err != nil {
		return nil, err
	}
	index := len(s.unsealed) - 1
	for s.unsealed[index].getOpenName().FirstVersion > version {
		index--
	}
	chunk := s.unsealed[index]
	view := s.newView(chunk.getOpenName())
	view.lastVersion, view.framesEnd = chunk.builder.GetLastID().Version, chunk.builder.GetSize()
	view.blocks = chunk.builder.GetBlocks()
	return view, nil
}

func (s *Store) newView(name ledger.ChunkName) *chunkView {
	return &chunkView{genesis: s.genesis, name: name, lastVersion: name.LastVersion}
}

func (s *Store) openChunk(name ledger.ChunkName) (vfs.File, error) {
	file, err := s.fs.Open(s.getChunkPath(name))
	if err != nil {
		return nil, wrapChunkError(name, 0, err)
	}
	return file, nil
}

func (s *Store) openViewFile(view *chunkView) error {
	file, err := s.openChunk(view.name)
	if view.file = file; err != nil || !view.name.IsSealed() {
		return err
	}
	info, err := file.Stat()
	if err == nil {
		view.sizeBytes = info.Size()
		err = view.readTrailer()
	} else {
		err = wrapChunkError(view.name, 0, err)
	}
	if err != nil {
		closeReadOnly(file)
	}
	return err
}

// readTrailer locates the index. The index is addressed from the end of the
// file, so the trailer is verified first, to detect a changed file size.
func (v *chunkView) readTrailer() error {
	v.framesEnd = v.sizeBytes - ledger.GetChunkFooterSize(v.name.FirstVersion, v.name.LastVersion)
	if v.framesEnd <= 0 || v.framesEnd >= v.sizeBytes {
		return wrapChunkError(v.name, v.sizeBytes, fmt.Errorf("%w: file is smaller than its footer", ledger.ErrTruncated))
	}
	offset := v.sizeBytes - int64(ledger.ChunkTrailerBytes)
	encoding, err := v.readSection(offset, ledger.ChunkTrailerBytes)
	if err != nil {
		return err
	}
	end, err := ledger.ParseChunkTrailer(encoding)
	if err == nil && end.Version != v.name.LastVersion {
		err = fmt.Errorf("%w: last version in the trailer is %d, expected %d", ledger.ErrCorrupt, end.Version, v.name.LastVersion)
	}
	if err != nil {
		return wrapChunkError(v.name, offset, err)
	}
	v.endRoot = end.Root
	return nil
}

func (v *chunkView) readSection(offset int64, sizeBytes int) ([]byte, error) {
	section := make([]byte, sizeBytes)
	count, err := v.file.ReadAt(section, offset)
	if count == sizeBytes {
		return section, nil
	}
	if errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: section has %d of %d bytes", ledger.ErrTruncated, count, sizeBytes)
	}
	return nil, wrapChunkError(v.name, offset, err)
}

func (v *chunkView) readHeader() (ledger.ChunkHeader, error) {
	// Reading up to the largest header lets a newer or foreign header be named as such.
	encoding, err := io.ReadAll(io.NewSectionReader(v.file, 0, int64(ledger.MaxChunkHeaderBytes)))
	if err != nil {
		return ledger.ChunkHeader{}, wrapChunkError(v.name, 0, err)
	}
	header, err := v.genesis.ParseChunkHeader(encoding, v.name.FirstVersion)
	if err != nil {
		return ledger.ChunkHeader{}, wrapChunkError(v.name, 0, err)
	}
	return header, nil
}

// readBlocks returns the index entries from start up to, and excluding, end.
func (v *chunkView) readBlocks(start, end int) ([]ledger.BlockEntry, error) {
	if !v.name.IsSealed() {
		return v.blocks[start:end], nil
	}
	offset := v.framesEnd + int64(len(ledger.FooterMagic)+start*ledger.BlockEntryBytes)
	encoding, err := v.readSection(offset, (end-start)*ledger.BlockEntryBytes)
	if err != nil {
		return nil, err
	}
	blocks := make([]ledger.BlockEntry, end-start)
	for index := range blocks {
		entryOffset := index * ledger.BlockEntryBytes
		if blocks[index], err = ledger.ParseBlockEntry(encoding[entryOffset:]); err != nil {
			return nil, wrapChunkError(v.name, offset+int64(entryOffset), err)
		}
	}
	return blocks, nil
}

// scanFrames passes the verified frames from version first to visit, until the
// view ends or visit returns false. A frame is valid only during the call.
func (v *chunkView) scanFrames(first ledger.Version, visit func(ledger.Version, []byte) bool) error {
	blockIndex := ledger.GetBlockIndex(v.name.FirstVersion, first)
	blocks, err := v.readBlocks(blockIndex, blockIndex+1)
	if err != nil {
		return err
	}
	start := int64(blocks[0].Offset)
	sizeBytes := max(v.framesEnd-start, 0)
	reader := ledger.NewFrameReader(io.NewSectionReader(v.file, start, sizeBytes), int(min(scanBufferBytes, sizeBytes)))
	for version := max(v.name.FirstVersion, getBlockFirstVersion(first)); version <= v.lastVersion; version++ {
		offset := start + reader.GetOffset()
		frame, err := readFrameOfVersion(reader, version)
		if err != nil {
			return wrapChunkError(v.name, offset, err)
		}
		if version >= first && !visit(version, frame) {
			break
		}
	}
	return nil
}

func readFrameOfVersion(reader *ledger.FrameReader, version ledger.Version) ([]byte, error) {
	frame, err := reader.ReadFrame()
	if errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%w: frames end before version %d", ledger.ErrTruncated, version)
	} else if err != nil {
		return nil, err
	}
	return frame, checkRecordVersion(frame[ledger.FrameHeaderBytes:], version)
}

func checkRecordVersion(body []byte, expected ledger.Version) error {
	id, _, err := ledger.DecodeRecordPrefix(body)
	if err == nil && id.Version != expected {
		err = fmt.Errorf("%w: record has version %d, expected %d", ledger.ErrCorrupt, id.Version, expected)
	}
	return err
}

// getBlockFirstVersion returns the first version of the block that holds version.
func getBlockFirstVersion(version ledger.Version) ledger.Version {
	return version - (version-1)%ledger.BlockVersions
}

// ReadChunkHeader returns the header of the local chunk that holds version or, if
// that is pruned, of the first local chunk.
func (s *Store) ReadChunkHeader(version ledger.Version) (ledger.ChunkHeader, error) {
	s.renameMutex.RLock()
	defer s.renameMutex.RUnlock()
	view, err := s.locateChunk(max(version, s.GetFirstLocalVersion()))
	if err != nil {
		return ledger.ChunkHeader{}, err
	}
	return s.readChunkHeader(view.name)
}

func (s *Store) readChunkHeader(name ledger.ChunkName) (header ledger.ChunkHeader, err error) {
	view := s.newView(name)
	if view.file, err = s.openChunk(name); err != nil {
		return ledger.ChunkHeader{}, err
	}
	defer closeReadOnly(view.file)
	return view.readHeader()
}

func (v *chunkView) getBlockCount() int {
	return ledger.GetBlockIndex(v.name.FirstVersion, v.lastVersion) + 1
}
