package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strconv"
	"strings"

	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// The records after the last archived chunk are stored as increments. An
// increment is the header of one chunk and a run of that chunk's frames, so its
// content is a function of its name. Increments of several writers may overlap.
const (
	IncrementDirectory = "increments"
	IncrementSuffix    = ".increment"

	// MergeFactor is the least growth of an increment that is merged, so a byte
	// is uploaded at most 1 + log(chunk size / increment size) times, to this base.
	MergeFactor = 8
	// maxMergeBytes keeps a merge short, since the newest records wait for it.
	maxMergeBytes = 16 << 20
	// MaxChainLength increments of one chunk are merged whatever their sizes.
	MaxChainLength = 128
)

type Increment struct {
	FirstVersion, LastVersion ledger.Version
	SizeBytes                 int64
	// isDeleted marks a name whose object was gone at the end of a complete listing.
	isDeleted bool
}

// GetMaxChainBytes bounds the increments that a further one may follow, and so the memory of a reader.
func GetMaxChainBytes(genesis *ledger.Genesis) int64 {
	return 2*genesis.ChunkSizeBytes + 4*ledger.MaxRecordBytes
}

func getMaxIncrementBytes(genesis *ledger.Genesis) int64 {
	return genesis.ChunkSizeBytes + 2*ledger.MaxRecordBytes
}

// GetIncrementName sorts by last version, so a listing can skip the increments that a chunk supersedes.
func (a *Archive) GetIncrementName(stored Increment) string {
	return a.GetObjectName(IncrementDirectory, fmt.Sprintf("%020d-%020d%s", stored.LastVersion, stored.FirstVersion, IncrementSuffix))
}

func (a *Archive) parseIncrementName(object objectstore.Object) (Increment, bool) {
	lastText, firstText, _ := strings.Cut(strings.TrimSuffix(path.Base(object.Name), IncrementSuffix), "-")
	// A number that does not parse fails the comparison.
	last, _ := strconv.ParseUint(lastText, 10, 63)
	first, _ := strconv.ParseUint(firstText, 10, 63)
	stored := Increment{ledger.Version(first), ledger.Version(last), object.SizeBytes, object.IsDeleted}
	return stored, first != 0 && first <= last && a.GetIncrementName(stored) == object.Name
}

// ListIncrements returns the increments that end after version, in the order of their last versions.
func (a *Archive) ListIncrements(ctx context.Context, version ledger.Version) (increments []Increment, err error) {
	for object, err := range objectstore.IterateObjects(ctx, a.Bucket, a.GetObjectName(IncrementDirectory), a.GetIncrementName(Increment{LastVersion: version + 1})) {
		if err != nil {
			return nil, err
		}
		if stored, isValid := a.parseIncrementName(object); isValid {
			increments = append(increments, stored)
		}
	}
	return increments, nil
}

// ListIncrementsAsTails returns the increments that end after version, for a search of their unverified frames with OpenTail.
func (a *Archive) ListIncrementsAsTails(ctx context.Context, version ledger.Version) (tails []Tail, _ error) {
	var increments []Increment
	err := RetryRequest(ctx, func() (err error) {
		increments, err = a.ListIncrements(objectstore.WithCompleteListings(ctx), version)
		if slices.ContainsFunc(increments, func(stored Increment) bool { return stored.isDeleted }) {
			return errors.New("an increment was deleted during the listing, which may lack its replacement")
		}
		return err
	})
	for _, stored := range increments {
		tails = append(tails, Tail{ledger.ChunkName{FirstVersion: stored.FirstVersion}, stored.LastVersion, a.GetIncrementName(stored), stored.SizeBytes})
	}
	return tails, err
}

// SelectChain returns the fewest increments that continue from version next as
// far as possible without a gap. It takes the order of listIncrements.
func SelectChain(increments []Increment, next ledger.Version) (chain []Increment) {
	for index := len(increments) - 1; index >= 0 && increments[index].LastVersion >= next; index-- {
		if stored := increments[index]; stored.FirstVersion <= next {
			chain, next, index = append(chain, stored), stored.LastVersion+1, len(increments)
		}
	}
	return chain
}

// FindMergeStart returns the index from which the next increment replaces
// chain, the increments of one chunk; len(chain) if it replaces none.
func FindMergeStart(chain []Increment) int {
	if len(chain) >= MaxChainLength {
		return 0
	}
	start := len(chain)
	var totalBytes, largestBytes int64
	for index, stored := range slices.Backward(chain) {
		totalBytes, largestBytes = totalBytes+stored.SizeBytes, max(largestBytes, stored.SizeBytes)
		if totalBytes >= MergeFactor*largestBytes && totalBytes <= maxMergeBytes {
			start = index
		}
	}
	return start
}

// IncrementContent is a well-formed increment. Nothing has authenticated it.
type IncrementContent struct {
	Header ledger.ChunkHeader
	// frames starts at the version that was passed to parseIncrement.
	frames []byte
}

// ReadIncrement fails with ErrDamaged for a malformed object, and with objectstore.ErrNotFound for a missing one.
func (a *Archive) ReadIncrement(ctx context.Context, genesis *ledger.Genesis, stored Increment, from ledger.Version) (IncrementContent, error) {
	name := a.GetIncrementName(stored)
	var encoded bytes.Buffer
	if err := a.copyContent(ctx, name, getMaxIncrementBytes(genesis), &encoded, nil); err != nil {
		return IncrementContent{}, err
	}
	content, err := parseIncrement(genesis, stored, encoded.Bytes(), from)
	if err != nil {
		return content, fmt.Errorf("%w: object %q: %s", ErrDamaged, name, err.Error())
	}
	return content, nil
}

func parseIncrement(genesis *ledger.Genesis, stored Increment, encoded []byte, from ledger.Version) (content IncrementContent, err error) {
	if content.Header, _, err = ledger.ParseChunkHeader(encoded); err != nil {
		return content, err
	}
	chunkFirst := min(content.Header.GetFirstVersion(), stored.FirstVersion)
	if _, err := genesis.ParseChunkHeader(encoded, chunkFirst); err != nil {
		return content, err
	}
	remainder := encoded[ledger.GetChunkHeaderSize(chunkFirst):]
	for version := stored.FirstVersion; version <= stored.LastVersion; version++ {
		if version == from {
			content.frames = remainder
		}
		var frame []byte
		if frame, remainder, err = ledger.CutFrame(remainder); err != nil {
			return content, fmt.Errorf("version %d: %w", version, err)
		}
		if id, _, err := ledger.DecodeRecordPrefix(frame[ledger.FrameHeaderBytes:]); err != nil || id.Version != version {
			return content, errors.Join(err, fmt.Errorf("record has version %d, expected %d", id.Version, version))
		}
	}
	if len(remainder) > 0 {
		return content, fmt.Errorf("%d bytes follow version %d", len(remainder), stored.LastVersion)
	}
	return content, nil
}

// AssembledChunk is a chunk that was built from increments.
type AssembledChunk struct {
	Name        ledger.ChunkName
	Content     []byte
	LastVersion ledger.Version
}

// AssembleChunks builds the chunks from version next, which starts one. It continues those of an earlier call that
// follow next. The last is open. With an error, it returns those of the increments before the failed one.
func (a *Archive) AssembleChunks(ctx context.Context, genesis *ledger.Genesis, increments []Increment, next ledger.Version, earlier []AssembledChunk) (chunks []AssembledChunk, err error) {
	var chainBytes int64
	for _, chunk := range earlier {
		if chunk.Name.FirstVersion == next {
			chunks, next, chainBytes = append(chunks, chunk), chunk.LastVersion+1, chainBytes+int64(len(chunk.Content))
		}
	}
	for _, stored := range SelectChain(increments, next) {
		if chainBytes > GetMaxChainBytes(genesis) {
			return chunks, fmt.Errorf("%w: the increments before version %d have %d bytes, expected at most %d", ErrDamaged, next, chainBytes, GetMaxChainBytes(genesis))
		}
		content, err := a.ReadIncrement(ctx, genesis, stored, next)
		if err != nil {
			return chunks, err
		}
		if content.Header.GetFirstVersion() == next {
			if len(chunks) > 0 {
				if err := chunks[len(chunks)-1].appendFooter(genesis); err != nil {
					return chunks, err
				}
			}
			chunks = append(chunks, AssembledChunk{Name: ledger.ChunkName{FirstVersion: next}, Content: content.Header.AppendEncoding(nil, genesis)})
		} else if len(chunks) == 0 {
			break
		}
		open := &chunks[len(chunks)-1]
		open.Content, next, chainBytes = append(open.Content, content.frames...), stored.LastVersion+1, chainBytes+int64(len(content.frames))
		open.LastVersion = stored.LastVersion
	}
	if last := increments[len(increments)-1]; last.LastVersion >= next {
		return chunks, fmt.Errorf("%w: no chunk or increment continues at version %d, before object %q", ErrDamaged, next, a.GetIncrementName(last))
	}
	return chunks, nil
}

func (c *AssembledChunk) appendFooter(genesis *ledger.Genesis) error {
	reader, err := ledger.NewChunkReader(genesis, c.Name.FirstVersion, bytes.NewReader(c.Content))
	for err == nil {
		_, err = reader.ReadFrame()
	}
	if !errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: the increments of chunk %s: %s", ErrDamaged, c.Name, err.Error())
	}
	c.Name.LastVersion, c.Content = reader.GetBuilder().GetLastID().Version, reader.GetBuilder().AppendFooter(c.Content)
	return nil
}

// MaxListingAttempts bounds the consecutive listings that add no record, which the nodes' deletions of increments may have disturbed.
const MaxListingAttempts = 4
