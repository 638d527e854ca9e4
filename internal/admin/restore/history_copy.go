package restore

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// checkedChunkCount shared chunks are checked even with Target.AcceptUncheckedHistory.
const checkedChunkCount = 256

// historyCopier carries a parent's chunks into a new ledger. The nodes receive all of
// them or, if the new cluster has an archive, its local retention; the archive receives the rest,
// unless it holds them under the parent's ID. A restore then reads the history, but does not copy it.
type historyCopier struct {
	genesis *ledger.Genesis
	// sources starts with directoryCount ledger directories.
	sources        []chunkSource
	directoryCount int
	// archiveBucket is nil if the new cluster has no archive.
	archiveBucket objectstore.Bucket
	localBytes    int64
	// skipsRest omits the chunks beyond localBytes. With isDryRun no chunk is written.
	skipsRest, isDryRun bool

	// localStart is the header of the oldest chunk that the nodes receive.
	localStart []byte
	// sharedSource is the parent's part of archiveBucket.
	sharedSource chunkSource
	// skipsOldChunks is set with Target.AcceptUncheckedHistory if only archiveBucket can have the old chunks, and no loss is accepted.
	skipsOldChunks bool
	// uncheckedVersion ends the chunks that findSharedEnd has left to the new nodes, or is 0.
	uncheckedVersion ledger.Version
}

// newHistoryCopier also looks for each ancestor's chunks under that ancestor's ID. archiveConfig may be nil.
func (t Target) newHistoryCopier(ctx context.Context, genesis *ledger.Genesis, parent *ParentState, archiveConfig *config.Archive) *historyCopier {
	c := &historyCopier{genesis: genesis, archiveBucket: parent.ArchiveBucket, localBytes: math.MaxInt64, skipsRest: t.SkipHistory, isDryRun: t.DryRun}
	for _, directory := range parent.LedgerDirectories {
		c.sources = append(c.sources, newDirectoryChunkSource(directory, genesis))
	}
	c.directoryCount = len(c.sources)
	// A location is listed again only for a chunk that its first listing does not supply.
	for _, stored := range parent.Locations {
		c.sources = append(c.sources, newListedChunkSource(ctx, stored))
	}
	buckets := slices.Concat(parent.buckets, t.HistoryBuckets)
	if archiveConfig != nil {
		// The new nodes create the directory of a new archive.
		if !parent.IsArchiveAbsent {
			buckets = append(buckets, c.archiveBucket)
		}
		c.localBytes = archiveConfig.LocalRetentionBytes
		locations := slices.Clone(t.HistoryLocations)
		if len(parent.buckets) > 0 {
			locations = append(locations, parent.sourceLocation)
		}
		c.skipsOldChunks = t.AcceptUncheckedHistory && !t.AcceptMissingHistory && len(t.HistoryLocations) == len(t.HistoryBuckets) && !slices.ContainsFunc(locations, func(location string) bool {
			parsed, err := objectstore.ParseLocation(location)
			return err != nil || parsed != archiveConfig.Location
		})
	}
	for _, bucket := range buckets {
		for ancestor := genesis; ancestor != nil; ancestor = ancestor.GetContinuedGenesis() {
			c.sources = append(c.sources, newArchivedChunkSource(ctx, archive.NewWithAncestors(archive.ConfirmUnreadable(bucket), ancestor), ancestor))
		}
	}
	if t.SkipHistory {
		c.localBytes = 0
	}
	return c
}

// copyLocalChunks authenticates the chunks through end, and writes the newest to
// directory. It records in link where they start, and returns why that is not version 1.
func (c *historyCopier) copyLocalChunks(ctx context.Context, directory string, end ledger.Checkpoint, link *ledger.Parent) (loss, err error) {
	if err := durable.CreateDirectoryIfMissing(vfs.Default, directory, DirectoryMode); err != nil {
		return nil, err
	}
	var writtenBytes int64
	var localFirst ledger.Version
	findSharedEnd := sync.OnceValues(func() (ledger.Version, error) { return c.findSharedEnd(ctx, link, localFirst) })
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
		if err != nil || c.skipsRest || writtenBytes < c.localBytes || name.FirstVersion <= link.Genesis.GetFirstAvailableVersion() {
			return !c.skipsRest, err
		}
		localFirst = cmp.Or(localFirst, name.FirstVersion)
		if sharedEnd, err := findSharedEnd(); err != nil || sharedEnd < name.FirstVersion-1 {
			return true, err
		}
		return !c.shareEarlierChunks(ctx, chunk.GetHeader(), link), nil
	})
}

// findSharedEnd returns the version before localFirst through which the new archive is also the whole archive of the parent, or 0.
// Shared chunks start where the parent's do, so nothing is shared if a source has earlier ones.
func (c *historyCopier) findSharedEnd(ctx context.Context, link *ledger.Parent, localFirst ledger.Version) (ledger.Version, error) {
	parent := link.Genesis
	if isExtensible, err := c.canExtendHistory(ctx, parent); err != nil || isExtensible {
		return 0, err
	}
	stored := archive.NewWithAncestors(archive.ConfirmUnreadable(c.archiveBucket), parent)
	c.sharedSource = newArchivedChunkSource(ctx, stored, c.genesis)
	verifier, err := ledger.NewVerifier(parent, link.Chain...)
	if err != nil {
		return 0, err
	}
	// A node's files can replace a damaged chunk, so none of them is left unchecked.
	firstLocal := ledger.Version(math.MaxUint64)
	for _, source := range c.sources[:c.directoryCount] {
		listed, err := source.listFrom(0)
		if err != nil {
			return 0, err
		}
		firstLocal = min(firstLocal, cmp.Or(listed.FindNextStart(0), firstLocal))
	}
	checkFrom := func(first ledger.Version) (ledger.Version, error) {
		last, err := stored.FindAttestedEnd(ctx, first, localFirst-1)
		if err != nil {
			return 0, err
		}
		// As in pruning, only archived bytes that were read are relied on.
		return stored.FindVerifiableEnd(ctx, verifier, first, first, last)
	}
	first, err := c.findFirstChecked(ctx, stored, link, min(localFirst, firstLocal))
	if err != nil {
		return 0, err
	} else if first > parent.GetFirstAvailableVersion() {
		if last, err := checkFrom(first); err != nil || last >= first {
			c.uncheckedVersion = first - 1
			return last, err
		}
	}
	return checkFrom(parent.GetFirstAvailableVersion())
}

// findFirstChecked returns the start of the first shared chunk that must be read, or 0 for all of them. The earlier ones are listed.
//
// No other source could replace a damaged older one, so a check could repair only the loss of all attestations of an intact chunk.
// The new nodes find it in their inspection and scrub, as the old ones would have, and authenticate each chunk that they read.
func (c *historyCopier) findFirstChecked(ctx context.Context, stored *archive.Archive, link *ledger.Parent, limit ledger.Version) (ledger.Version, error) {
	if !c.skipsOldChunks {
		return 0, nil
	}
	// Members that joined after the kept version may have attested any chunk, and the new ledger does not know their keys.
	if chain, err := stored.ReadHandovers(ctx); err != nil || len(chain) > len(link.Chain) {
		return 0, archive.IgnoreDamage(err)
	}
	first, err := stored.FindEarlierStart(ctx, limit, checkedChunkCount)
	if err != nil {
		return 0, err
	}
	if isWhole, err := hasConsecutiveChunks(ctx, stored, link.Genesis.GetFirstAvailableVersion(), first); err != nil || !isWhole {
		return 0, err
	}
	return first, nil
}

// hasConsecutiveChunks reports whether the listed chunks hold each version from next and before end once. It reads no object.
func hasConsecutiveChunks(ctx context.Context, stored *archive.Archive, next, end ledger.Version) (bool, error) {
	err := archive.RetryRequest(ctx, func() error {
		for chunk, err := range stored.IterateChunks(ctx, next) {
			if err != nil || next >= end || chunk.Name.FirstVersion != next {
				return err
			}
			next = chunk.Name.LastVersion + 1
		}
		return nil
	})
	return next >= end, err
}

// shareEarlierChunks records in link that the chunks before next stay in sharedSource, if the last
// of them is authentic. The nodes authenticate the others at each read, and in their scrub.
func (c *historyCopier) shareEarlierChunks(ctx context.Context, next *ledger.ChunkHeader, link *ledger.Parent) bool {
	if last, err := c.sharedSource.readSealedChunk(ctx, c.genesis, next.Tree.GetSize()); err != nil || *last.GetNextHeader() != *next {
		return false
	}
	link.SharedVersion, link.FirstVersion, link.FirstChunkHeader = next.Tree.GetSize(), 0, nil
	if earlier := link.Genesis.Parent; earlier != nil {
		link.FirstVersion, link.FirstChunkHeader = earlier.FirstVersion, earlier.FirstChunkHeader
	}
	return true
}

// copyArchivedChunks writes the chunks before those in directory to the archive of child, and marks them as pruned.
func (c *historyCopier) copyArchivedChunks(ctx context.Context, directory string, child *ledger.Genesis, signers []*ledger.Signer) error {
	start, _, err := ledger.ParseChunkHeader(c.localStart)
	if err != nil || start.GetFirstVersion() == child.GetFirstAvailableVersion() {
		return err
	}
	destination := archive.New(c.archiveBucket, child.LedgerID)
	destination.EnableChunkRanges(child.ChunkSizeBytes)
	var loss error
	first := max(child.GetFirstAvailableVersion(), child.Parent.SharedVersion+1)
	if err = destination.Initialize(ctx, child); err == nil && first < start.GetFirstVersion() {
		reader := &historyReader{genesis: c.genesis, sources: c.sources, end: ledger.Checkpoint{Version: start.Tree.GetSize(), Root: start.Tree.GetRootHash()}}
		loss, err = reader.visitChunks(ctx, func(chunk *sealedChunk) (bool, error) {
			name := chunk.getName()
			return name.FirstVersion > first, destination.WriteInheritedChunk(ctx, name, chunk.content, signers)
		})
	}
	if err = cmp.Or(err, loss); err != nil {
		return fmt.Errorf("copy the versions before %d, which exceed the local retention, to the new archive: %w", start.GetFirstVersion(), err)
	}
	return durable.ReplaceFile(vfs.Default, directory+ledger.PrunedMarkerSuffix, c.localStart)
}
