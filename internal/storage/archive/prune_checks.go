package archive

import (
	"context"
	"fmt"
	"strings"
	"time"

	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// The members share the read that precedes the pruning of a chunk. One reads the object, and stores an
// empty marker. A marker has no signature, because whoever could forge one could also delete the chunk after any read.
const (
	pruneCheckDirectory     = "prune-checks"
	pruneCheckLifetimePolls = 300
	// minSharedCheckBytes is the smallest chunk whose read costs more than the requests that share it.
	minSharedCheckBytes = 8 << 20
)

func (a *Archive) getPruneCheckName(at time.Time, name ledger.ChunkName) string {
	return a.getName(pruneCheckDirectory, fmt.Sprintf("%020d%s", at.UnixMicro(), formatPruneCheckSuffix(name)))
}

func formatPruneCheckSuffix(name ledger.ChunkName) string {
	return fmt.Sprintf("-%020d", name.LastVersion)
}

// hasRecentCheck reports whether a member has lately read the chunk. A wrong clock costs only a further read.
func (p *pruner) hasRecentCheck(ctx context.Context, name ledger.ChunkName) (bool, error) {
	for marker, err := range objectstore.IterateObjects(ctx, p.archive.bucket, p.archive.getName(pruneCheckDirectory), p.getPruneCheckBound(-1)) {
		if err != nil || marker.Name > p.getPruneCheckBound(1) {
			return false, err
		}
		if strings.HasSuffix(marker.Name, formatPruneCheckSuffix(name)) {
			return true, nil
		}
	}
	return false, nil
}

// getPruneCheckBound returns the name of a marker that is lifetimeCount lifetimes in the future.
func (p *pruner) getPruneCheckBound(lifetimeCount int) string {
	return p.archive.getPruneCheckName(time.Now().Add(p.getDelay(lifetimeCount*pruneCheckLifetimePolls)), ledger.ChunkName{})
}

// recordCheck stores a marker, and deletes the expired ones. A failure costs only further reads.
func (p *pruner) recordCheck(ctx context.Context, name ledger.ChunkName) {
	_ = objectstore.CreateSmallObject(ctx, p.archive.bucket, p.archive.getPruneCheckName(time.Now(), name), nil)
	for marker, err := range objectstore.IterateObjects(ctx, p.archive.bucket, p.archive.getName(pruneCheckDirectory), "") {
		if err != nil || marker.Name > p.getPruneCheckBound(-1) || p.archive.bucket.DeleteObject(ctx, marker.Name) != nil {
			return
		}
	}
}

// verifyChunkOnce is Archive.verifyChunk, unless the object declares the content of own and a member has just read it.
// It fails with errNotCurrent while this node waits for that read. The live member with the highest ID does not wait.
func (p *pruner) verifyChunkOnce(ctx context.Context, own *ledger.ChunkAttestation) (err error) {
	var isDeclared bool
	if own.SizeBytes >= p.minSharedCheckBytes {
		if isDeclared, err = p.archive.declaresContent(ctx, own.Name, getAttestedDigest(own)); err != nil {
			return err
		}
	}
	if !isDeclared {
		return p.archive.verifyChunk(ctx, own, p.throttle)
	}
	if isChecked, err := p.hasRecentCheck(ctx, own.Name); err != nil || isChecked {
		p.waitingSince = time.Time{}
		return err
	}
	if p.waitingSince.IsZero() {
		p.waitingSince = time.Now()
	}
	if higherCount := len(p.ListLiveMembers()) - 1 - p.getRank(); time.Since(p.waitingSince) < p.getSlowTransferTime()*time.Duration(higherCount) && !p.needsSpace() {
		return errNotCurrent
	}
	if err = p.archive.verifyChunk(ctx, own, p.throttle); err == nil {
		p.recordCheck(ctx, own.Name)
	}
	return err
}

// needsSpace is true also for a closed replica, whose disk was full.
func (s *session) needsSpace() bool {
	return s.WaitUntilCurrent == nil || s.options.IsDiskLow != nil && s.options.IsDiskLow()
}
