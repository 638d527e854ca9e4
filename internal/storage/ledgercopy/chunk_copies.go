package ledgercopy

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

// ErrRecordsUnreadable reports records that no copy supplies.
var ErrRecordsUnreadable = errors.New("records are damaged or missing")

// Chunk is one file or object with a chunk, or with a prefix of one.
type Chunk struct {
	Name ledger.ChunkName
	// LastVersion is the version that the copy reaches if it is intact, or 0 if its name does not say.
	LastVersion ledger.Version
	// Location names the copy in messages. If IsFile is set, it is a path.
	Location string
	IsFile   bool
	// IsUntrusted subjects the frames to Reader.checkUntrustedFrame.
	IsUntrusted bool
	// IsQuarantined ranks the copy after the logs, because a node also quarantines altered records with valid checksums.
	IsQuarantined bool
	Open          func() (content *io.SectionReader, release func(), err error)
}

// Reader reads a ledger from copies that may each be damaged. A record has
// the same offset in every copy of its chunk, so it need be intact in only one.
// Headers and footers are derived from the records, and are not needed.
// The caller authenticates the records.
type Reader struct {
	Genesis *ledger.Genesis
	// Copies is in order of first version, and then of preference.
	Copies []Chunk
	Logs   []FrameFinder
	// PrefersLogs takes a record from a log that has the same ID, even if a chunk has a valid frame.
	PrefersLogs bool
	// MaxLoggedVersion, unless 0, is the last version that a log supplies if no copy does.
	MaxLoggedVersion ledger.Version
	// CheckUntrustedFrame, unless nil, precedes the use of a frame from an untrusted copy. Its error counts as damage of that copy.
	CheckUntrustedFrame func(frame []byte) error
}

// frameVisitor receives a frame that is valid during the call, and the state after it.
type frameVisitor func(frame []byte, state *ledger.ChunkHeader) error

// ChunkEnd describes where the reading of a chunk stopped.
type ChunkEnd struct {
	Builder *ledger.ChunkBuilder
	// IsSealed is set if the next record belongs to another chunk.
	IsSealed bool
	// Damage is non-nil if the chunk has later records that no copy supplies.
	Damage error
}

func (l *Reader) AddCopies(copies ...Chunk) {
	l.Copies = append(l.Copies, copies...)
	slices.SortStableFunc(l.Copies, func(left, right Chunk) int { return cmp.Compare(left.Name.FirstVersion, right.Name.FirstVersion) })
}

// CountThrough returns the number of copies that start at or before version.
func (l *Reader) CountThrough(version ledger.Version) int {
	return sort.Search(len(l.Copies), func(index int) bool { return l.Copies[index].Name.FirstVersion > version })
}

func (l *Reader) ListCopies(first ledger.Version) []Chunk {
	return l.Copies[l.CountThrough(first-1):l.CountThrough(first)]
}

// FindStart returns the first version of the last chunk that starts at or before version, or 0.
func (l *Reader) FindStart(version ledger.Version) ledger.Version {
	if count := l.CountThrough(version); count > 0 {
		return l.Copies[count-1].Name.FirstVersion
	}
	return 0
}

// FindNextStart returns the first version of the first chunk that starts after version, or 0.
func (l *Reader) FindNextStart(version ledger.Version) ledger.Version {
	if count := l.CountThrough(version); count < len(l.Copies) {
		return l.Copies[count].Name.FirstVersion
	}
	return 0
}

func ReadHeader(genesis *ledger.Genesis, first ledger.Version, content io.ReaderAt) (ledger.ChunkHeader, error) {
	encoding, err := io.ReadAll(io.NewSectionReader(content, 0, int64(ledger.GetChunkHeaderSize(first))))
	if err != nil {
		return ledger.ChunkHeader{}, err
	}
	return genesis.ParseChunkHeader(encoding, first)
}

func (c Chunk) ReadHeader(genesis *ledger.Genesis) (ledger.ChunkHeader, error) {
	content, release, err := c.Open()
	if err != nil {
		return ledger.ChunkHeader{}, err
	}
	defer release()
	return ReadHeader(genesis, c.Name.FirstVersion, content)
}

// ReadContent also returns the readable bytes with a failure.
func (c Chunk) ReadContent() ([]byte, error) {
	content, release, err := c.Open()
	if err != nil {
		return nil, err
	}
	defer release()
	return archive.SalvageContent(content, 0)
}

// FindHeader returns the header of the chunk that starts at first. If no copy has it, it is computed from the previous chunk.
func (l *Reader) FindHeader(ctx context.Context, first ledger.Version) (header ledger.ChunkHeader, err error) {
	if header = l.Genesis.GetFirstChunkHeader(); header.GetFirstVersion() == first {
		return header, nil
	}
	failure := fmt.Errorf("%w: no valid header starts the chunk of version %d", ErrRecordsUnreadable, first)
	for _, candidate := range l.ListCopies(first) {
		if header, err = candidate.ReadHeader(l.Genesis); !IsChunkLost(err) {
			return header, err
		}
		failure = fmt.Errorf("%w; %s: %w", failure, candidate.Location, err)
	}
	if previous := l.FindStart(first - 1); previous != 0 {
		var end ChunkEnd
		if header, err = l.FindHeader(ctx, previous); err == nil {
			end, err = l.ReadChunk(ctx, &header, first-1, nil)
		}
		if err == nil && end.Builder.GetLastID().Version == first-1 {
			return *end.Builder.GetNextHeader(), nil
		} else if IsOutage(err) {
			return ledger.ChunkHeader{}, err
		}
	}
	return ledger.ChunkHeader{}, cmp.Or(ctx.Err(), failure)
}

// ReadRange visits versions first through last. Only the first header is taken from
// a copy, so the root of a later state authenticates every visited frame.
func (l *Reader) ReadRange(ctx context.Context, first, last ledger.Version, visit frameVisitor) error {
	header, err := l.FindHeader(ctx, cmp.Or(l.FindStart(first), l.Genesis.GetFirstAvailableVersion()))
	for err == nil && header.GetFirstVersion() <= last {
		var end ChunkEnd
		if end, err = l.ReadChunk(ctx, &header, last, func(frame []byte, state *ledger.ChunkHeader) error {
			if state.Tree.GetSize() < first {
				return nil
			}
			return visit(frame, state)
		}); err != nil {
			return err
		}
		if header = *end.Builder.GetNextHeader(); !end.IsSealed && header.GetFirstVersion() <= last {
			return cmp.Or(end.Damage, NewGapError(header.GetFirstVersion()))
		}
	}
	return err
}

func NewGapError(version ledger.Version) error {
	return fmt.Errorf("%w: no chunk has version %d", ErrRecordsUnreadable, version)
}

// ReadChunk visits the frames of the chunk that starts with header, at most through
// version last. visit may be nil. Damage is no error, but a failed request is.
func (l *Reader) ReadChunk(ctx context.Context, header *ledger.ChunkHeader, last ledger.Version, visit frameVisitor) (ChunkEnd, error) {
	merger := chunkMerger{builder: ledger.NewChunkBuilder(l.Genesis, header), logs: l.Logs, prefersLogs: l.PrefersLogs,
		maxLoggedVersion: l.MaxLoggedVersion, checkUntrustedFrame: l.CheckUntrustedFrame}
	for _, candidate := range l.ListCopies(header.GetFirstVersion()) {
		merger.cursors = append(merger.cursors, &copyCursor{Chunk: candidate, genesis: l.Genesis, release: func() {}})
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
			return ChunkEnd{}, err
		}
	}
	if merger.logFailure != nil {
		return ChunkEnd{}, merger.logFailure
	}
	version := merger.builder.GetLastID().Version
	end := ChunkEnd{Builder: merger.builder, IsSealed: merger.isSealed || !merger.builder.IsEmpty() && len(l.ListCopies(version+1)) > 0}
	if !end.IsSealed && version < last {
		for _, cursor := range merger.cursors {
			if cursor.failure != io.EOF && !IsChunkLost(cursor.failure) { //nolint:errorlint // A wrapped io.EOF is a broken connection.
				return ChunkEnd{}, fmt.Errorf("read %s: %w", cursor.Location, cursor.failure)
			}
		}
		end.Damage = merger.describeDamage()
	}
	return end, ctx.Err()
}

// chunkMerger takes each frame of one chunk from the first copy that has it.
type chunkMerger struct {
	cursors []*copyCursor
	logs    []FrameFinder
	builder *ledger.ChunkBuilder
	// frame is the last one that builder has added, or empty.
	frame                 []byte
	isSealed, prefersLogs bool
	maxLoggedVersion      ledger.Version
	// logFailure is the first failed read of a log. It ends the merge.
	logFailure          error
	checkUntrustedFrame func(frame []byte) error
}

func (m *chunkMerger) readLoggedFrame(findFrame FrameFinder, version ledger.Version) []byte {
	frame, err := findFrame(version)
	m.logFailure = cmp.Or(m.logFailure, err)
	return frame
}

// selectFrame returns stored, or a log's version of that record.
func (m *chunkMerger) selectFrame(stored []byte) []byte {
	for index := 0; m.prefersLogs && index < len(m.logs); index++ {
		if logged := m.readLoggedFrame(m.logs[index], GetFrameID(stored).Version); logged != nil && GetFrameID(logged) == GetFrameID(stored) {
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
		if IsOutage(cursor.failure) || errors.Is(cursor.failure, objectstore.ErrUnreadable) || cursor.IsQuarantined {
			deferred = append(deferred, cursor)
		} else if m.addCopiedFrame(cursor) {
			return true
		}
	}
	return m.addLoggedFrame() || !m.isSealed && slices.ContainsFunc(deferred, m.addCopiedFrame)
}

func (m *chunkMerger) addCopiedFrame(cursor *copyCursor) bool {
	frame, err := cursor.readFrame(m.builder, m.frame)
	if err == nil && cursor.IsUntrusted && m.checkUntrustedFrame != nil {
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
	m.frame, m.isSealed = append(m.frame[:0], frame...), cursor.Name.LastVersion == m.builder.GetLastID().Version
	return true
}

func (m *chunkMerger) addLoggedFrame() bool {
	previousID := m.builder.GetLastID()
	if m.maxLoggedVersion != 0 && previousID.Version >= m.maxLoggedVersion {
		return false
	}
	for _, findFrame := range m.logs {
		if logged := m.readLoggedFrame(findFrame, previousID.Version); logged != nil && GetFrameID(logged) != previousID {
			continue
		}
		if frame := m.readLoggedFrame(findFrame, previousID.Version+1); frame != nil && GetFrameID(frame).Term >= previousID.Term {
			if m.isSealed = !m.builder.HasCapacity(len(frame)); m.isSealed || m.builder.AddFrame(frame) != nil {
				return false
			}
			m.frame = append(m.frame[:0], frame...)
			return true
		}
	}
	return false
}

// GetFrameID returns the zero ID for a malformed record.
func GetFrameID(frame []byte) ledger.TransactionID {
	id, _, _ := ledger.DecodeRecordPrefix(frame[ledger.FrameHeaderBytes:])
	return id
}

// describeDamage returns nil unless a copy shows that the chunk has a later record.
func (m *chunkMerger) describeDamage() error {
	version := m.builder.GetLastID().Version
	hiddenVersion, details := version, ""
	for _, cursor := range m.cursors {
		lastVersion := cursor.LastVersion
		if lastVersion == 0 && cursor.content != nil {
			lastVersion = findLastVersion(cursor.content, m.builder.GetSize(), version)
		}
		if lastVersion > version || cursor.content == nil {
			hiddenVersion = max(hiddenVersion, lastVersion, version+1)
			details += fmt.Sprintf("; %s, offset %d: %v", cursor.Location, m.builder.GetSize(), cursor.failure)
		}
	}
	if hiddenVersion == version {
		return nil
	}
	return fmt.Errorf("%w: version %d is unreadable in a chunk that reaches version %d%s", ErrRecordsUnreadable, version+1, hiddenVersion, details)
}

// findLastVersion searches content from offset for valid frames that follow version, and returns the highest version.
func findLastVersion(content *io.SectionReader, offset int64, version ledger.Version) ledger.Version {
	// After a read error, the readable bytes are still searched.
	remainder, _ := archive.SalvageContent(content, offset)
	return SearchFrames(remainder, version, func([]byte) {})
}

// SearchFrames visits the valid frames that follow version in remainder, across any damage, and returns the highest version.
func SearchFrames(remainder []byte, version ledger.Version, visit func(frame []byte)) ledger.Version {
	for skippedBytes := 0; len(remainder) > ledger.FrameHeaderBytes; {
		// Each skipped record occupies more than a frame header, which spares nearly all checksums.
		if id := GetFrameID(remainder); id.Version > version && id.Version-version <= ledger.Version(1+skippedBytes/ledger.FrameHeaderBytes) {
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
	Chunk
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
	content, release, err := c.Open()
	if err != nil {
		return err
	}
	c.content, c.release = content, release
	switch header, err := ReadHeader(c.genesis, c.Name.FirstVersion, content); {
	case err == nil && header.Tree != expected.Tree:
		return errOtherHistory
	case IsOutage(err) || errors.Is(err, ledger.ErrForeignLedger) || errors.Is(err, ledger.ErrUnsupportedFormat):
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

// FrameFinder returns the frame of a version from a write-ahead log, or nil if the log lacks it.
type FrameFinder func(ledger.Version) ([]byte, error)

// FindLocalStart returns the first version of the chunk files that lead without a gap to the one that starts at first.
func (l *Reader) FindLocalStart(first ledger.Version) ledger.Version {
	for _, candidate := range slices.Backward(l.Copies) {
		if candidate.IsFile && candidate.Name.IsSealed() && candidate.Name.LastVersion == first-1 {
			first = candidate.Name.FirstVersion
		}
	}
	return first
}

// FindLoggedFrame returns the frame of id from a log, or nil.
func (l *Reader) FindLoggedFrame(id ledger.TransactionID) ([]byte, error) {
	for _, findFrame := range l.Logs {
		if frame, err := findFrame(id.Version); err != nil || frame != nil && GetFrameID(frame) == id {
			return frame, err
		}
	}
	return nil, nil
}
