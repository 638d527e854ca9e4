package archive

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"path"
	"slices"
	"strconv"
	"strings"

	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// NewWithAncestors is New for the ledger of genesis, and also finds the chunks that a restore left under the ID of an ancestor.
func NewWithAncestors(bucket objectstore.Bucket, genesis *ledger.Genesis) *Archive {
	if link := genesis.Parent; link != nil && link.SharedVersion != 0 {
		bucket = &sharedBucket{Bucket: bucket, ledgerID: genesis.LedgerID, parent: NewWithAncestors(bucket, link.Genesis), lastVersion: link.SharedVersion}
	}
	return New(bucket, genesis.LedgerID)
}

// sharedBucket shows a parent's chunks and attestations through lastVersion under the
// ID of its child, unless the child has an object of that name. It never changes the parent's objects.
type sharedBucket struct {
	objectstore.Bucket
	ledgerID    string
	parent      *Archive
	lastVersion ledger.Version
}

// getParentPath reports false unless name is in, or is, a shared directory.
func (b *sharedBucket) getParentPath(name string) (string, bool) {
	relative, isOwn := strings.CutPrefix(name, b.ledgerID+"/")
	directory, _, _ := strings.Cut(relative, "/")
	return b.parent.ledgerID + "/" + relative, isOwn && (directory == ChunkDirectory || directory == AttestationDirectory)
}

// parseLeadingVersion returns the version with which the name of every chunk and attestation starts.
func parseLeadingVersion(name string) (ledger.Version, bool) {
	const versionDigits = 20
	baseName := path.Base(name)
	version, err := strconv.ParseUint(baseName[:min(versionDigits, len(baseName))], 10, 64)
	return ledger.Version(version), err == nil
}

func (b *sharedBucket) isSharedVersion(name string) bool {
	version, isVersioned := parseLeadingVersion(name)
	return isVersioned && version <= b.lastVersion
}

// ReadObject implements objectstore.Bucket.
func (b *sharedBucket) ReadObject(ctx context.Context, name string, offset, lengthBytes int64, output io.Writer) error {
	err := b.Bucket.ReadObject(ctx, name, offset, lengthBytes, output)
	if parentName, isShared := b.getParentPath(name); errors.Is(err, objectstore.ErrNotFound) && isShared && b.isSharedVersion(name) {
		return b.parent.Bucket.ReadObject(ctx, parentName, offset, lengthBytes, output)
	}
	return err
}

// GetObjectSize implements objectstore.Bucket.
func (b *sharedBucket) GetObjectSize(ctx context.Context, name string) (int64, error) {
	sizeBytes, err := b.Bucket.GetObjectSize(ctx, name)
	if parentName, isShared := b.getParentPath(name); errors.Is(err, objectstore.ErrNotFound) && isShared && b.isSharedVersion(name) {
		return b.parent.Bucket.GetObjectSize(ctx, parentName)
	}
	return sizeBytes, err
}

// ListObjects implements objectstore.Bucket.
func (b *sharedBucket) ListObjects(ctx context.Context, directory, startAfter string, limit int) ([]objectstore.Object, error) {
	objects, err := b.Bucket.ListObjects(ctx, directory, startAfter, limit)
	parentDirectory, isShared := b.getParentPath(directory)
	if err != nil || !isShared {
		return objects, err
	}
	if startAfter != "" {
		startAfter, _ = b.getParentPath(startAfter)
	}
	shared, err := b.listSharedObjects(ctx, parentDirectory, startAfter, limit)
	objects = append(objects, shared...)
	slices.SortStableFunc(objects, func(left, right objectstore.Object) int { return cmp.Compare(left.Name, right.Name) })
	objects = slices.CompactFunc(objects, func(left, right objectstore.Object) bool { return left.Name == right.Name })
	return objects[:min(limit, len(objects))], err
}

// listSharedObjects returns the parent's objects under the child's names. Within one layout names sort by version, so it stops at the first later one.
func (b *sharedBucket) listSharedObjects(ctx context.Context, directory, startAfter string, limit int) (shared []objectstore.Object, err error) {
	for len(shared) < limit {
		page, err := b.parent.Bucket.ListObjects(ctx, directory, startAfter, limit)
		for _, object := range page {
			startAfter = object.Name
			if version, isVersioned := parseLeadingVersion(object.Name); version > b.lastVersion {
				return shared, nil
			} else if isVersioned {
				object.Name = b.ledgerID + strings.TrimPrefix(object.Name, b.parent.ledgerID)
				shared = append(shared, object)
			}
		}
		if err != nil || len(page) < limit {
			return shared, err
		}
	}
	return shared, nil
}

// FindAttestedEnd returns the last version, at most limit, through which the listed chunks follow version first-1 without a gap, and each has
// an attestation. A node finds a chunk by that, and a cluster may have stopped between an upload and its attestations.
func (a *Archive) FindAttestedEnd(ctx context.Context, first, limit ledger.Version) (ledger.Version, error) {
	readAttestation, stop := iter.Pull2(a.IterateAttestations(ctx, first))
	defer stop()
	last, attested := first-1, first-1
	for stored, err := range a.IterateChunks(ctx, first) {
		for hasMore := true; err == nil && hasMore && attested < stored.Name.LastVersion; {
			var object objectstore.Object
			object, err, hasMore = readAttestation()
			if key, isValid := a.ParseAttestationName(object.Name); isValid {
				attested = key.LastVersion
			}
		}
		if err != nil || stored.Name.FirstVersion != last+1 || attested != stored.Name.LastVersion {
			return last, err
		}
		if last = attested; last >= limit {
			return limit, nil
		}
	}
	return last, nil
}
