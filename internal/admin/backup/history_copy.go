package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// historyCopier carries a parent's chunks into a new ledger. The nodes receive all of
// them or, if the new cluster has an archive, its local retention; the archive receives the rest.
type historyCopier struct {
	genesis *ledger.Genesis
	sources []chunkSource
	// archiveBucket is nil if the new cluster has no archive.
	archiveBucket objectstore.Bucket
	localBytes    int64
	// skipsRest omits the chunks beyond localBytes. With isDryRun no chunk is written.
	skipsRest, isDryRun bool

	// localStart is the header of the oldest chunk that the nodes receive.
	localStart []byte
}

// newHistoryCopier also looks for each ancestor's chunks under that ancestor's ID. archiveConfig may be nil.
func (t Target) newHistoryCopier(ctx context.Context, genesis *ledger.Genesis, parent *parentState, archiveConfig *config.Archive) (c *historyCopier, err error) {
	c = &historyCopier{genesis: genesis, localBytes: math.MaxInt64, skipsRest: t.SkipHistory, isDryRun: t.DryRun}
	for _, directory := range parent.ledgerDirectories {
		c.sources = append(c.sources, newDirectoryChunkSource(directory))
	}
	buckets := slices.Concat(parent.buckets, t.HistoryBuckets)
	if archiveConfig != nil {
		if c.archiveBucket, err = objectstore.Open(archiveConfig.Location, objectstore.Options{CredentialsFile: t.CredentialsFile}); err != nil {
			return nil, err
		}
		buckets, c.localBytes = append(buckets, c.archiveBucket), archiveConfig.LocalRetentionBytes
	}
	for _, bucket := range buckets {
		for ancestor := genesis; ancestor != nil; ancestor = ancestor.GetContinuedGenesis() {
			c.sources = append(c.sources, newArchivedChunkSource(ctx, archive.New(bucket, ancestor.LedgerID)))
		}
	}
	if t.SkipHistory {
		c.localBytes = 0
	}
	return c, nil
}

// copyLocalChunks authenticates the chunks through end, and writes the newest to
// directory. It records in link where they start, and returns why that is not version 1.
func (c *historyCopier) copyLocalChunks(ctx context.Context, directory string, end ledger.Checkpoint, link *ledger.Parent) (loss, err error) {
	if err := durable.CreateDirectoryIfMissing(vfs.Default, directory, directoryMode); err != nil {
		return nil, err
	}
	var writtenBytes int64
	reader := &historyReader{genesis: c.genesis, sources: c.sources, end: end}
	return reader.visitChunks(ctx, func(chunk *sealedChunk) (hasMore bool, err error) {
		name, header := chunk.getName(), bytes.Clone(chunk.getEncodedHeader())
		if link.FirstVersion, link.FirstChunkHeader = 0, nil; name.FirstVersion > ledger.GenesisID.Version {
			link.FirstVersion, link.FirstChunkHeader = name.FirstVersion, header
		}
		if writtenBytes == 0 || writtenBytes < c.localBytes {
			if c.localStart, writtenBytes = header, writtenBytes+int64(len(chunk.content)); !c.isDryRun {
				err = durable.ReplaceFile(vfs.Default, filepath.Join(directory, name.String()), chunk.content)
			}
		}
		return !c.skipsRest, err
	})
}

// copyArchivedChunks writes the chunks before those in directory to the archive of child, and marks them as pruned.
func (c *historyCopier) copyArchivedChunks(ctx context.Context, directory string, child *ledger.Genesis, signers []*ledger.Signer) error {
	start, _, err := ledger.ParseChunkHeader(c.localStart)
	if err != nil || start.GetFirstVersion() == child.GetFirstAvailableVersion() {
		return err
	}
	destination := archive.New(c.archiveBucket, child.LedgerID)
	destination.EnableChunkRanges()
	var loss error
	if err = destination.Initialize(ctx, child); err == nil {
		reader := &historyReader{genesis: c.genesis, sources: c.sources, end: ledger.Checkpoint{Version: start.Tree.GetSize(), Root: start.Tree.GetRootHash()}}
		loss, err = reader.visitChunks(ctx, func(chunk *sealedChunk) (bool, error) {
			name := chunk.getName()
			return name.FirstVersion > child.GetFirstAvailableVersion(), destination.WriteInheritedChunk(ctx, name, chunk.content, signers)
		})
	}
	if err = cmp.Or(err, loss); err != nil {
		return fmt.Errorf("copy the versions before %d, which exceed the local retention, to the new archive: %w", start.GetFirstVersion(), err)
	}
	return durable.ReplaceFile(vfs.Default, directory+ledger.PrunedMarkerSuffix, c.localStart)
}
