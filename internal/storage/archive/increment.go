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
	incrementDirectory = "increments"
	incrementSuffix    = ".increment"

	// mergeFactor is the least growth of an increment that is merged, so a byte
	// is uploaded at most 1 + log(chunk size / increment size) times, to this base.
	mergeFactor = 8
	// maxMergeBytes keeps a merge short, since the newest records wait for it.
	maxMergeBytes = 16 << 20
	// maxChainLength increments of one chunk are merged whatever their sizes.
	maxChainLength = 128
)

type increment struct {
	firstVersion, lastVersion ledger.Version
	sizeBytes                 int64
	// isDeleted marks a name whose object was gone at the end of a complete listing.
	isDeleted bool
}

// getMaxChainBytes bounds the increments that a further one may follow, and so the memory of a reader.
func getMaxChainBytes(genesis *ledger.Genesis) int64 {
	return 2*genesis.ChunkSizeBytes + 4*ledger.MaxRecordBytes
}

func getMaxIncrementBytes(genesis *ledger.Genesis) int64 {
	return genesis.ChunkSizeBytes + 2*ledger.MaxRecordBytes
}

// getIncrementName sorts by last version, so a listing can skip the increments that a chunk supersedes.
func (a *Archive) getIncrementName(stored increment) string {
	return a.getName(incrementDirectory, fmt.Sprintf("%020d-%020d%s", stored.lastVersion, stored.firstVersion, incrementSuffix))
}

func (a *Archive) parseIncrementName(object objectstore.Object) (increment, bool) {
	lastText, firstText, _ := strings.Cut(strings.TrimSuffix(path.Base(object.Name), incrementSuffix), "-")
	// A number that does not parse fails the comparison.
	last, _ := strconv.ParseUint(lastText, 10, 63)
	first, _ := strconv.ParseUint(firstText, 10, 63)
	stored := increment{ledger.Version(first), ledger.Version(last), object.SizeBytes, object.IsDeleted}
	return stored, first != 0 && first <= last && a.getIncrementName(stored) == object.Name
}

// listIncrements returns the increments that end after version, in the order of their last versions.
func (a *Archive) listIncrements(ctx context.Context, version ledger.Version) (increments []increment, err error) {
	for object, err := range objectstore.IterateObjects(ctx, a.bucket, a.getName(incrementDirectory), a.getIncrementName(increment{lastVersion: version + 1})) {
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
	var increments []increment
	err := retryRequest(ctx, func() (err error) {
		increments, err = a.listIncrements(objectstore.WithCompleteListings(ctx), version)
		if slices.ContainsFunc(increments, func(stored increment) bool { return stored.isDeleted }) {
			return errors.New("an increment was deleted during the listing, which may lack its replacement")
		}
		return err
	})
	for _, stored := range increments {
		tails = append(tails, Tail{ledger.ChunkName{FirstVersion: stored.firstVersion}, stored.lastVersion, a.getIncrementName(stored), stored.sizeBytes})
	}
	return tails, err
}

// selectChain returns the fewest increments that continue from version next as
// far as possible without a gap. It takes the order of listIncrements.
func selectChain(increments []increment, next ledger.Version) (chain []increment) {
	for index := len(increments) - 1; index >= 0 && increments[index].lastVersion >= next; index-- {
		if stored := increments[index]; stored.firstVersion <= next {
			chain, next, index = append(chain, stored), stored.lastVersion+1, len(increments)
		}
	}
	return chain
}

// findMergeStart returns the index from which the next increment replaces
// chain, the increments of one chunk; len(chain) if it replaces none.
func findMergeStart(chain []increment) int {
	if len(chain) >= maxChainLength {
		return 0
	}
	start := len(chain)
	var totalBytes, largestBytes int64
	for index, stored := range slices.Backward(chain) {
		totalBytes, largestBytes = totalBytes+stored.sizeBytes, max(largestBytes, stored.sizeBytes)
		if totalBytes >= mergeFactor*largestBytes && totalBytes <= maxMergeBytes {
			start = index
		}
	}
	return start
}

// incrementContent is a well-formed increment. Nothing has authenticated it.
type incrementContent struct {
	header ledger.ChunkHeader
	// frames starts at the version that was passed to parseIncrement.
	frames []byte
}

// readIncrement fails with ErrDamaged for a malformed object, and with objectstore.ErrNotFound for a missing one.
func (a *Archive) readIncrement(ctx context.Context, genesis *ledger.Genesis, stored increment, from ledger.Version) (incrementContent, error) {
	name := a.getIncrementName(stored)
	var encoded bytes.Buffer
	if err := a.copyContent(ctx, name, getMaxIncrementBytes(genesis), &encoded, nil); err != nil {
		return incrementContent{}, err
	}
	content, err := parseIncrement(genesis, stored, encoded.Bytes(), from)
	if err != nil {
		return content, fmt.Errorf("%w: object %q: %s", ErrDamaged, name, err.Error())
	}
	return content, nil
}

func parseIncrement(genesis *ledger.Genesis, stored increment, encoded []byte, from ledger.Version) (content incrementContent, err error) {
	if content.header, _, err = ledger.ParseChunkHeader(encoded); err != nil {
		return content, err
	}
	chunkFirst := min(content.header.GetFirstVersion(), stored.firstVersion)
	if _, err := genesis.ParseChunkHeader(encoded, chunkFirst); err != nil {
		return content, err
	}
	remainder := encoded[ledger.GetChunkHeaderSize(chunkFirst):]
	for version := stored.firstVersion; version <= stored.lastVersion; version++ {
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
		return content, fmt.Errorf("%d bytes follow version %d", len(remainder), stored.lastVersion)
	}
	return content, nil
}

// assembledChunk is a chunk that was built from increments.
type assembledChunk struct {
	name        ledger.ChunkName
	content     []byte
	lastVersion ledger.Version
}

// assembleChunks builds the chunks from version next, which starts one. It continues those of an earlier call that
// follow next. The last is open. With an error, it returns those of the increments before the failed one.
func (a *Archive) assembleChunks(ctx context.Context, genesis *ledger.Genesis, increments []increment, next ledger.Version, earlier []assembledChunk) (chunks []assembledChunk, err error) {
	var chainBytes int64
	for _, chunk := range earlier {
		if chunk.name.FirstVersion == next {
			chunks, next, chainBytes = append(chunks, chunk), chunk.lastVersion+1, chainBytes+int64(len(chunk.content))
		}
	}
	for _, stored := range selectChain(increments, next) {
		if chainBytes > getMaxChainBytes(genesis) {
			return chunks, fmt.Errorf("%w: the increments before version %d have %d bytes, expected at most %d", ErrDamaged, next, chainBytes, getMaxChainBytes(genesis))
		}
		content, err := a.readIncrement(ctx, genesis, stored, next)
		if err != nil {
			return chunks, err
		}
		if content.header.GetFirstVersion() == next {
			if len(chunks) > 0 {
				if err := chunks[len(chunks)-1].appendFooter(genesis); err != nil {
					return chunks, err
				}
			}
			chunks = append(chunks, assembledChunk{name: ledger.ChunkName{FirstVersion: next}, content: content.header.AppendEncoding(nil, genesis)})
		} else if len(chunks) == 0 {
			break
		}
		open := &chunks[len(chunks)-1]
		open.content, next, chainBytes = append(open.content, content.frames...), stored.lastVersion+1, chainBytes+int64(len(content.frames))
		open.lastVersion = stored.lastVersion
	}
	if last := increments[len(increments)-1]; last.lastVersion >= next {
		return chunks, fmt.Errorf("%w: no chunk or increment continues at version %d, before object %q", ErrDamaged, next, a.getIncrementName(last))
	}
	return chunks, nil
}

func (c *assembledChunk) appendFooter(genesis *ledger.Genesis) error {
	reader, err := ledger.NewChunkReader(genesis, c.name.FirstVersion, bytes.NewReader(c.content))
	for err == nil {
		_, err = reader.ReadFrame()
	}
	if !errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: the increments of chunk %s: %s", ErrDamaged, c.name, err.Error())
	}
	c.name.LastVersion, c.content = reader.GetBuilder().GetLastID().Version, reader.GetBuilder().AppendFooter(c.content)
	return nil
}
