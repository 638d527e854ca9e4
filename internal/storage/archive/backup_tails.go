package archive

import (
	"context"
	"fmt"
	"io"
	"path"

	"hubbard.example/ledgerkv/ledger"
)

const (
	tailDirectory  = "tails"
	tailNameFormat = "%020d-%020d.open"
	// keptTailCount lets a reader finish while the next backup completes.
	keptTailCount = 2
)

// Tail is a backup's copy of the open chunk.
type Tail struct {
	Name        ledger.ChunkName
	LastVersion ledger.Version
	ObjectName  string
	SizeBytes   int64
}

func (a *Archive) getTailName(first, last ledger.Version) string {
	return a.GetObjectName(tailDirectory, fmt.Sprintf(tailNameFormat, last, first))
}

// ListTails returns the tails in ascending order of their last version.
func (a *Archive) ListTails(ctx context.Context) (tails []Tail, err error) {
	objects, err := a.listObjects(ctx, tailDirectory)
	for _, object := range objects {
		tail := Tail{ObjectName: object.Name, SizeBytes: object.SizeBytes}
		_, err := fmt.Sscanf(path.Base(object.Name), tailNameFormat, &tail.LastVersion, &tail.Name.FirstVersion)
		if err == nil && tail.Name.FirstVersion != 0 && object.Name == a.getTailName(tail.Name.FirstVersion, tail.LastVersion) {
			tails = append(tails, tail)
		}
	}
	return tails, err
}

// OpenTail returns the unverified content of tail.
func (a *Archive) OpenTail(ctx context.Context, tail Tail) *io.SectionReader {
	content, err := a.OpenRetryingContent(ctx, tail.ObjectName, tail.SizeBytes)
	if err != nil {
		return io.NewSectionReader(failedObject{MarkMissingAsDamage(err)}, 0, tail.SizeBytes)
	}
	return content
}

// failedObject reports at each read why an object could not be opened.
type failedObject struct {
	err error
}

func (f failedObject) ReadAt([]byte, int64) (int, error) {
	return 0, f.err
}

// openObject returns the stored bytes. It reads ahead, and repeats failed requests.
func (a *Archive) openObject(ctx context.Context, name string, sizeBytes int64) *io.SectionReader {
	object := &ChunkObject{ctx: ctx, archive: a, tailName: name, SizeBytes: sizeBytes, segments: &recentItems[segment]{maxCount: ReadAheadSegments + 2}}
	return io.NewSectionReader(retryingObject{object}, 0, sizeBytes)
}

// WriteTail stores the open chunk that holds versions first through last.
func (d Destination) WriteTail(ctx context.Context, first, last ledger.Version, content []byte) error {
	name := d.getTailName(first, last)
	return d.replaceDamaged(ctx, name, func() error {
		return RetryRequest(ctx, func() error {
			digest, err := d.CreateContent(ctx, name, first, newMemorySource(content), nil)
			if IgnoreExists(err) != nil {
				return err
			}
			return d.CopyVerifiedContent(ctx, name, digest, io.Discard, nil)
		})
	})
}

// ExpireTails deletes all but the newest tails. The caller has stored their records in chunks.
func (a *Archive) ExpireTails(ctx context.Context) error {
	tails, err := a.ListTails(ctx)
	for _, superseded := range tails[:max(len(tails)-keptTailCount, 0)] {
		// A bucket may forbid deletions, which costs only space.
		_ = a.Bucket.DeleteObject(ctx, superseded.ObjectName)
	}
	return err
}
