package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

const copyBufferBytes = 256 << 10

// errRecordsUnreadable reports records that no copy supplies.
var errRecordsUnreadable = errors.New("records are damaged or missing")

// chunkCopy is one file or object with a chunk, or with a prefix of one.
type chunkCopy struct {
	name ledger.ChunkName
	// lastVersion is the version that the copy reaches if it is intact, or 0 if its name does not say.
	lastVersion ledger.Version
	// location names the copy in messages. If isFile is set, it is a path.
	location string
	isFile   bool
	// isUntrusted subjects the frames to ledgerCopies.checkUntrustedFrame.
	isUntrusted bool
	// isQuarantined ranks the copy after the logs, because a node also quarantines altered records with valid checksums.
	isQuarantined bool
	open          func() (content *io.SectionReader, release func(), err error)
}

// ledgerCopies reads a ledger from copies that may each be damaged. A record has
// the same offset in every copy of its chunk, so it need be intact in only one.
// Headers and footers are derived from the records, and are not needed.
// The caller authenticates the records.
type ledgerCopies struct {
	genesis *ledger.Genesis
	// copies is in order of first version, and then of preference.
	copies []chunkCopy
	logs   []frameFinder
	// prefersLogs takes a record from a log that has the same ID, even if a chunk has a valid frame.
	prefersLogs bool
	// maxLoggedVersion, unless 0, is the last version that a log supplies if no copy does.
	maxLoggedVersion ledger.Version
	// checkUntrustedFrame, unless nil, precedes the use of a frame from an untrusted copy. Its error counts as damage of that copy.
	checkUntrustedFrame func(frame []byte) error
}

// frameVisitor receives a frame that is valid during the call, and the state after it.
type frameVisitor func(frame []byte, state *ledger.ChunkHeader) error

// chunkEnd describes where the reading of a chunk stopped.
type chunkEnd struct {
	builder *ledger.ChunkBuilder
	// isSealed is set if the next record belongs to another chunk.
	isSealed bool
	// damage is non-nil if the chunk has later records that no copy supplies.
	damage error
}

func (l *ledgerCopies) addCopies(copies ...chunkCopy) {
	l.copies = append(l.copies, copies...)
	slices.SortStableFunc(l.copies, func(left, right chunkCopy) int { return cmp.Compare(left.name.FirstVersion, right.name.FirstVersion) })
}

// countThrough returns the number of copies that start at or before version.
func (l *ledgerCopies) countThrough(version ledger.Version) int {
	return sort.Search(len(l.copies), func(index int) bool { return l.copies[index].name.FirstVersion > version })
}

func (l *ledgerCopies) listCopies(first ledger.Version) []chunkCopy {
	return l.copies[l.countThrough(first-1):l.countThrough(first)]
}

// findStart returns the first version of the last chunk that starts at or before version, or 0.
func (l *ledgerCopies) findStart(version ledger.Version) ledger.Version {
	if count := l.countThrough(version); count > 0 {
		return l.copies[count-1].name.FirstVersion
	}
	return 0
}

// findNextStart returns the first version of the first chunk that starts after version, or 0.
func (l *ledgerCopies) findNextStart(version ledger.Version) ledger.Version {
	if count := l.countThrough(version); count < len(l.copies) {
		return l.copies[count].name.FirstVersion
	}
	return 0
}

func readHeader(genesis *ledger.Genesis, first ledger.Version, content io.ReaderAt) (ledger.ChunkHeader, error) {
	encoding, err := io.ReadAll(io.NewSectionReader(content, 0, int64(ledger.GetChunkHeaderSize(first))))
	if err != nil {
		return ledger.ChunkHeader{}, err
	}
	return genesis.ParseChunkHeader(encoding, first)
}

func (c chunkCopy) readHeader(genesis *ledger.Genesis) (ledger.ChunkHeader, error) {
	content, release, err := c.open()
	if err != nil {
		return ledger.ChunkHeader{}, err
	}
	defer release()
	return readHeader(genesis, c.name.FirstVersion, content)
}

// readContent also returns the readable bytes with a failure.
func (c chunkCopy) readContent() ([]byte, error) {
	content, release, err := c.open()
	if err != nil {
		return nil, err
	}
	defer release()
	return archive.SalvageContent(content, 0)
}

// findHeader returns the header of the chunk that starts at first. If no copy has it, it is computed from the previous chunk.
func (l *ledgerCopies) findHeader(ctx context.Context, first ledger.Version) (header ledger.ChunkHeader, err error) {
	if header = l.genesis.GetFirstChunkHeader(); header.GetFirstVersion() == first {
		return header, nil
	}
	failure := fmt.Errorf("%w: no valid header starts the chunk of version %d", errRecordsUnreadable, first)
	for _, candidate := range l.listCopies(first) {
		if header, err = candidate.readHeader(l.genesis); !isChunkLost(err) {
			return header, err
		}
		failure = fmt.Errorf("%w; %s: %w", failure, candidate.location, err)
	}
	if previous := l.findStart(first - 1); previous != 0 {
		var end chunkEnd
		if header, err = l.findHeader(ctx, previous); err == nil {
			end, err = l.readChunk(ctx, &header, first-1, nil)
		}
		if err == nil && end.builder.GetLastID().Version == first-1 {
			return *end.builder.GetNextHeader(), nil
		} else if isOutage(err) {
			return ledger.ChunkHeader{}, err
		}
	}
	return ledger.ChunkHeader{}, cmp.Or(ctx.Err(), failure)
}

// readRange visits versions first through last. Only the first header is taken from
// a copy, so the root of a later state authenticates every visited frame.
func (l *ledgerCopies) readRange(ctx context.Context, first, last ledger.Version, visit frameVisitor) error {
	header, err := l.findHeader(ctx, cmp.Or(l.findStart(first), l.genesis.GetFirstAvailableVersion()))
	for err == nil && header.GetFirstVersion() <= last {
		var end chunkEnd
		if end, err = l.readChunk(ctx, &header, last, func(frame []byte, state *ledger.ChunkHeader) error {
			if state.Tree.GetSize() < first {
				return nil
			}
			return visit(frame, state)
		}); err != nil {
			return err
		}
		if header = *end.builder.GetNextHeader(); !end.isSealed && header.GetFirstVersion() <= last {
			return cmp.Or(end.damage, newGapError(header.GetFirstVersion()))
		}
	}
	return err
}

func newGapError(version ledger.Version) error {
	return fmt.Errorf("%w: no chunk has version %d", errRecordsUnreadable, version)
}

// readChunk visits the frames of the chunk that starts with header, at most through
// version last. visit may be nil. Damage is no error, but a failed request is.
func (l *ledgerCopies) readChunk(ctx context.Context, header *ledger.ChunkHeader, last ledger.Version, visit frameVisitor) (chunkEnd, error) {
	merger := chunkMerger{builder: ledger.NewChunkBuilder(l.genesis, header), logs: l.logs, prefersLogs: l.prefersLogs,
		maxLoggedVersion: l.maxLoggedVersion, checkUntrustedFrame: l.checkUntrustedFrame}
	for _, candidate := range l.listCopies(header.GetFirstVersion()) {
		merger.cursors = append(merger.cursors, &copyCursor{chunkCopy: candidate, genesis: l.genesis, release: func() {}})
	}
	defer func() {
		for _, cursor := range merger.cursors {
			cursor.release()
		}
	}()
	for !merger.isSealed && merger.builder.GetLastID().Version < last && merger.addNextFrame() {
		err := cmp.Or(ctx.Err(), merger.logFailure)
		if err == nil && visit != nil {
			err = visit(merger.frame, merger.builder.GetNextHeader())
		}
		if err != nil {
			return chunkEnd{}, err
		}
	}
	if merger.logFailure != nil {
		return chunkEnd{}, merger.logFailure
	}
	version := merger.builder.GetLastID().Version
	end := chunkEnd{builder: merger.builder, isSealed: merger.isSealed || !merger.builder.IsEmpty() && len(l.listCopies(version+1)) > 0}
	if !end.isSealed && version < last {
		for _, cursor := range merger.cursors {
			if cursor.failure != io.EOF && !isChunkLost(cursor.failure) { //nolint:errorlint // A wrapped io.EOF is a broken connection.
				return chunkEnd{}, fmt.Errorf("read %s: %w", cursor.location, cursor.failure)
			}
		}
		end.damage = merger.describeDamage()
	}
	return end, ctx.Err()
}

// chunkMerger takes each frame of one chunk from the first copy that has it.
type chunkMerger struct {
	cursors []*copyCursor
	logs    []frameFinder
	builder *ledger.ChunkBuilder
	// frame is the last one that builder has added, or empty.
	frame                 []byte
	isSealed, prefersLogs bool
	maxLoggedVersion      ledger.Version
	// logFailure is the first failed read of a log. It ends the merge.
	logFailure          error
	checkUntrustedFrame func(frame []byte) error
}

func (m *chunkMerger) readLoggedFrame(findFrame frameFinder, version ledger.Version) []byte {
	frame, err := findFrame(version)
	m.logFailure = cmp.Or(m.logFailure, err)
	return frame
}

// selectFrame returns stored, or a log's version of that record.
func (m *chunkMerger) selectFrame(stored []byte) []byte {
	for index := 0; m.prefersLogs && index < len(m.logs); index++ {
		if logged := m.readLoggedFrame(m.logs[index], getFrameID(stored).Version); logged != nil && getFrameID(logged) == getFrameID(stored) {
			return logged
		}
	}
	return stored
}

// addNextFrame reports whether a copy or a log supplied the next frame.
func (m *chunkMerger) addNextFrame() bool {
	// A failed read can take seconds, so it is repeated only for a frame that nothing else supplies.
	var deferred []*copyCursor
	for _, cursor := range m.cursors {
		if isOutage(cursor.failure) || errors.Is(cursor.failure, objectstore.ErrUnreadable) || cursor.isQuarantined {
			deferred = append(deferred, cursor)
		} else if m.addCopiedFrame(cursor) {
			return true
		}
	}
	return m.addLoggedFrame() || !m.isSealed && slices.ContainsFunc(deferred, m.addCopiedFrame)
}

func (m *chunkMerger) addCopiedFrame(cursor *copyCursor) bool {
	frame, err := cursor.readFrame(m.builder, m.frame)
	if err == nil && cursor.isUntrusted && m.checkUntrustedFrame != nil {
		err = m.checkUntrustedFrame(frame)
	}
	if err == nil {
		frame = m.selectFrame(frame)
		err = m.builder.AddFrame(frame)
	}
	if cursor.failure = err; err != nil {
		cursor.frames = nil
		return false
	}
	m.frame, m.isSealed = append(m.frame[:0], frame...), cursor.name.LastVersion == m.builder.GetLastID().Version
	return true
}

func (m *chunkMerger) addLoggedFrame() bool {
	previousID := m.builder.GetLastID()
	if m.maxLoggedVersion != 0 && previousID.Version >= m.maxLoggedVersion {
		return false
	}
	for _, findFrame := range m.logs {
		if logged := m.readLoggedFrame(findFrame, previousID.Version); logged != nil && getFrameID(logged) != previousID {
			continue
		}
		if frame := m.readLoggedFrame(findFrame, previousID.Version+1); frame != nil && getFrameID(frame).Term >= previousID.Term {
			if m.isSealed = !m.builder.HasCapacity(len(frame)); m.isSealed || m.builder.AddFrame(frame) != nil {
				return false
			}
			m.frame = append(m.frame[:0], frame...)
			return true
		}
	}
	return false
}

// getFrameID returns the zero ID for a malformed record.
func getFrameID(frame []byte) ledger.TransactionID {
	id, _, _ := ledger.DecodeRecordPrefix(frame[ledger.FrameHeaderBytes:])
	return id
}

// describeDamage returns nil unless a copy shows that the chunk has a later record.
func (m *chunkMerger) describeDamage() error {
	version := m.builder.GetLastID().Version
	hiddenVersion, details := version, ""
	for _, cursor := range m.cursors {
		lastVersion := cursor.lastVersion
		if lastVersion == 0 && cursor.content != nil {
			lastVersion = findLastVersion(cursor.content, m.builder.GetSize(), version)
		}
		if lastVersion > version || cursor.content == nil {
			hiddenVersion = max(hiddenVersion, lastVersion, version+1)
			details += fmt.Sprintf("; %s, offset %d: %v", cursor.location, m.builder.GetSize(), cursor.failure)
		}
	}
	if hiddenVersion == version {
		return nil
	}
	return fmt.Errorf("%w: version %d is unreadable in a chunk that reaches version %d%s", errRecordsUnreadable, version+1, hiddenVersion, details)
}

// findLastVersion searches content from offset for valid frames that follow version, and returns the highest version.
func findLastVersion(content *io.SectionReader, offset int64, version ledger.Version) ledger.Version {
	// After a read error, the readable bytes are still searched.
	remainder, _ := archive.SalvageContent(content, offset)
	return searchFrames(remainder, version, func([]byte) {})
}

// searchFrames visits the valid frames that follow version in remainder, across any damage, and returns the highest version.
func searchFrames(remainder []byte, version ledger.Version, visit func(frame []byte)) ledger.Version {
	for skippedBytes := 0; len(remainder) > ledger.FrameHeaderBytes; {
		// Each skipped record occupies more than a frame header, which spares nearly all checksums.
		if id := getFrameID(remainder); id.Version > version && id.Version-version <= ledger.Version(1+skippedBytes/ledger.FrameHeaderBytes) {
			if frame, later, err := ledger.CutFrame(remainder); err == nil {
				visit(frame)
				remainder, version, skippedBytes = later, id.Version, 0
				continue
			}
		}
		remainder, skippedBytes = remainder[1:], skippedBytes+1
	}
	return version
}

// copyCursor opens its copy when the first frame is requested.
type copyCursor struct {
	chunkCopy
	genesis *ledger.Genesis
	content *io.SectionReader
	release func()
	// frames is nil, or reads from offset.
	frames *ledger.FrameReader
	offset int64
	// exclusion is why the copy supplies no frame at all, and failure why it lacked the last one.
	exclusion, failure error
}

var errOtherHistory = errors.New("the copy continues other records than the earlier ones")

// readFrame returns the frame after those of builder, the last of which is previous.
func (c *copyCursor) readFrame(builder *ledger.ChunkBuilder, previous []byte) ([]byte, error) {
	if c.content == nil && c.exclusion == nil {
		c.exclusion = c.openCopy(builder.GetHeader())
	}
	if c.exclusion == nil && (c.frames == nil || c.offset != builder.GetSize()) {
		c.exclusion = c.seekFrame(builder.GetSize(), previous)
	}
	if c.exclusion != nil {
		return nil, c.exclusion
	}
	frame, err := c.frames.ReadFrame()
	c.offset += int64(len(frame))
	return frame, err
}

func (c *copyCursor) openCopy(expected *ledger.ChunkHeader) error {
	content, release, err := c.open()
	if err != nil {
		return err
	}
	c.content, c.release = content, release
	switch header, err := readHeader(c.genesis, c.name.FirstVersion, content); {
	case err == nil && header.Tree != expected.Tree:
		return errOtherHistory
	case isOutage(err) || errors.Is(err, ledger.ErrForeignLedger) || errors.Is(err, ledger.ErrUnsupportedFormat):
		return err
	}
	return nil
}

func (c *copyCursor) seekFrame(offset int64, previous []byte) error {
	if offset >= c.content.Size() {
		return fmt.Errorf("%w: the copy has %d bytes", ledger.ErrTruncated, c.content.Size())
	}
	stored := make([]byte, len(previous))
	if _, err := c.content.ReadAt(stored, offset-int64(len(previous))); err == nil && !bytes.Equal(stored, previous) {
		if _, _, err := ledger.CutFrame(stored); err == nil {
			return errOtherHistory
		}
	}
	bufferBytes := min(copyBufferBytes, c.content.Size()-offset)
	c.frames, c.offset = ledger.NewFrameReader(io.NewSectionReader(c.content, offset, c.content.Size()-offset), int(bufferBytes)), offset
	return nil
}
