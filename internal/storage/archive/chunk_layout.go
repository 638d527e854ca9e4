package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"path"
	"slices"
	"strings"
	"time"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// This file alone names, writes and lists the objects of sealed chunks.
//
// Layout 1 has every chunk directly in ChunkDirectory. Layout 2 has those from
// FirstRangeVersion on in a tree of version ranges. An archive changes its layout
// in place, so readers accept each chunk under either name.
const (
	ChunkDirectory = "ledger"
	// RangeDirectory sorts after every chunk name.
	RangeDirectory    = ChunkDirectory + "/ranges"
	FirstRangeVersion = 100_000
	// Layout 2 compresses chunks of MinLargeChunkBytes or more also before FirstRangeVersion, where a bulk load can put a hundred million keys.
	MinLargeChunkBytes = 8 << 20
	// LayoutMarkerName is an empty object that precedes the first chunk of layout 2. Release 0.1.0 takes it
	// for an open chunk after a gap, and so fails instead of restoring only the chunks of layout 1.
	LayoutMarkerName = tailDirectory + "/needs-a-newer-reader-09223372036854775807.open"
)

// StoredChunk is the object of a sealed chunk.
type StoredChunk struct {
	Name       ledger.ChunkName
	ObjectName string
	SizeBytes  int64
	// ModifiedAt and Revision are set only in a listing.
	ModifiedAt time.Time
	Revision   string
}

// EnableChunkRanges selects layout 2, with compression, for new objects. Release 0.1.0 cannot read
// them, so the caller has seen cluster version 2.
func (a *Archive) EnableChunkRanges(chunkSizeBytes int64) {
	a.compressesEveryChunk.Store(chunkSizeBytes >= MinLargeChunkBytes)
	a.writesRanges.Store(true)
}

// getRangeStem returns a name under directory that sorts by version. A leaf
// directory covers 10,000 versions, and the two levels above it 1,000 directories each.
func (a *Archive) getRangeStem(directory string, version ledger.Version) string {
	digits := fmt.Sprintf("%020d", version)
	return a.GetObjectName(directory, digits[:10], digits[10:13], digits[13:16], digits)
}

// listChunkObjectNames returns the possible names of a chunk, that of the newest layout first.
func (a *Archive) listChunkObjectNames(name ledger.ChunkName) []string {
	flatName := a.GetObjectName(ChunkDirectory, name.String())
	if name.FirstVersion < FirstRangeVersion {
		return []string{flatName}
	}
	return []string{path.Join(path.Dir(a.getRangeStem(RangeDirectory, name.FirstVersion)), name.String()), flatName}
}

// UseChunkObject calls use with each possible name of a chunk, until one exists.
func (a *Archive) UseChunkObject(name ledger.ChunkName, use func(objectName string) error) (err error) {
	for _, objectName := range a.listChunkObjectNames(name) {
		if err = use(objectName); !errors.Is(err, objectstore.ErrNotFound) {
			break
		}
	}
	return err
}

// FindChunk fails with objectstore.ErrNotFound if the archive lacks the chunk.
func (a *Archive) FindChunk(ctx context.Context, name ledger.ChunkName) (stored StoredChunk, err error) {
	err = a.UseChunkObject(name, func(objectName string) error {
		sizeBytes, err := a.Bucket.GetObjectSize(ctx, objectName)
		stored = StoredChunk{Name: name, ObjectName: objectName, SizeBytes: sizeBytes}
		return err
	})
	return stored, err
}

// CompareChunk fails with ErrDamaged unless the archived chunk has the expected digest.
func (a *Archive) CompareChunk(ctx context.Context, name ledger.ChunkName, expected objectstore.Digest, throttle pacing.Throttle) error {
	return a.UseChunkObject(name, func(objectName string) error {
		return a.CopyVerifiedContent(ctx, objectName, expected, io.Discard, throttle)
	})
}

// GetChunkObjectName returns the name under which a new chunk is written.
func (a *Archive) GetChunkObjectName(name ledger.ChunkName) string {
	names := a.listChunkObjectNames(name)
	if a.writesRanges.Load() {
		return names[0]
	}
	return names[len(names)-1]
}

func (a *Archive) IsRangedName(objectName string) bool {
	return strings.HasPrefix(objectName, a.GetObjectName(RangeDirectory))
}

// CreateChunk reads source, uploads it unless the chunk exists, and returns its digest.
func (a *Archive) CreateChunk(ctx context.Context, name ledger.ChunkName, source ContentSource, throttle pacing.Throttle) (objectstore.Digest, error) {
	if _, err := a.FindChunk(ctx, name); err == nil {
		return source(io.Discard)
	} else if !errors.Is(err, objectstore.ErrNotFound) {
		return objectstore.Digest{}, err
	}
	digest, err := a.UploadChunk(ctx, name, a.NewUpload(name.FirstVersion, source), throttle)
	return digest, IgnoreExists(err)
}

// UploadChunk returns the digest of the content, also with objectstore.ErrExists.
func (a *Archive) UploadChunk(ctx context.Context, name ledger.ChunkName, upload *ObjectUpload, throttle pacing.Throttle) (objectstore.Digest, error) {
	objectName := a.GetChunkObjectName(name)
	upload.isCompressed = upload.isCompressed || a.compressesEveryChunk.Load()
	if (upload.isCompressed || a.IsRangedName(objectName)) && !a.hasLayoutMarker.Load() {
		if err := IgnoreExists(objectstore.CreateSmallObject(ctx, a.Bucket, a.GetObjectName(LayoutMarkerName), nil)); err != nil {
			return objectstore.Digest{}, err
		}
		a.hasLayoutMarker.Store(true)
	}
	return upload.createObject(ctx, a.Bucket, objectName, throttle)
}

// IterateChunks yields the sealed chunks that start at or after version from,
// each once, in the order of their names. An error is the last element.
func (a *Archive) IterateChunks(ctx context.Context, from ledger.Version) iter.Seq2[StoredChunk, error] {
	return func(yield func(StoredChunk, error) bool) {
		for stored, err := range a.IterateChunkDirectory(ctx, from) {
			if (err != nil || stored.Name.IsSealed()) && !yield(stored, err) {
				return
			}
		}
	}
}

// IterateChunkDirectory is IterateChunks, and also yields the objects that are no chunks, with a zero Name.
func (a *Archive) IterateChunkDirectory(ctx context.Context, from ledger.Version) iter.Seq2[StoredChunk, error] {
	return func(yield func(StoredChunk, error) bool) {
		// The layouts interleave where a lost chunk was uploaded again.
		getNextRanged, stop := iter.Pull2(a.iterateRangedChunks(ctx, from))
		defer stop()
		ranged, rangedErr, hasRanged := getNextRanged()
		for flat, err := range a.iterateFlatChunks(ctx, from) {
			for ; hasRanged && ranged.Name.String() <= flat.Name.String(); ranged, rangedErr, hasRanged = getNextRanged() {
				if isDuplicate := flat.Name.IsSealed() && ranged.Name == flat.Name; !isDuplicate && (!yield(ranged, rangedErr) || rangedErr != nil) {
					return
				}
			}
			if !yield(flat, err) || err != nil {
				return
			}
		}
		for hasRanged && yield(ranged, rangedErr) {
			ranged, rangedErr, hasRanged = getNextRanged()
		}
	}
}

func (a *Archive) iterateFlatChunks(ctx context.Context, from ledger.Version) iter.Seq2[StoredChunk, error] {
	return func(yield func(StoredChunk, error) bool) {
		rangePrefix, hasRanges := a.GetObjectName(RangeDirectory)+"/", false
		for stored, err := range a.iterateChunkObjects(ctx, ChunkDirectory, a.GetObjectName(ChunkDirectory, fmt.Sprintf("%020d", from))) {
			if hasRanges = strings.HasPrefix(stored.ObjectName, rangePrefix); hasRanges || !yield(stored, err) {
				break
			}
		}
		if hasRanges {
			a.iterateChunkObjects(ctx, ChunkDirectory, rangePrefix+"~")(yield)
		}
	}
}

func (a *Archive) iterateRangedChunks(ctx context.Context, from ledger.Version) iter.Seq2[StoredChunk, error] {
	return a.iterateChunkObjects(ctx, RangeDirectory, a.getRangeStem(RangeDirectory, from))
}

func (a *Archive) iterateChunkObjects(ctx context.Context, directory, startAfter string) iter.Seq2[StoredChunk, error] {
	return func(yield func(StoredChunk, error) bool) {
		for object, err := range objectstore.IterateGrowingPages(ctx, a.Bucket, a.GetObjectName(directory), startAfter, probeChunkCount+1) {
			stored := StoredChunk{Name: a.parseChunkObjectName(object.Name), ObjectName: object.Name, SizeBytes: object.SizeBytes, ModifiedAt: object.ModifiedAt, Revision: object.Revision}
			if !yield(stored, err) {
				return
			}
		}
	}
}

// parseChunkObjectName returns the zero name for an object that is no chunk.
func (a *Archive) parseChunkObjectName(objectName string) ledger.ChunkName {
	if name, _ := ledger.ParseChunkName(path.Base(objectName)); name.IsSealed() && slices.Contains(a.listChunkObjectNames(name), objectName) {
		return name
	}
	return ledger.ChunkName{}
}
