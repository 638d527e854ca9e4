package audit

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"hubbard.example/ledgerkv/ledger"
)

// ledgerVerifier joins the results of the chunks, in ledger order.
type ledgerVerifier struct {
	result         VerifyResult
	lastScan       *chunkScan
	roots          rootFinder
	lastCheckpoint checkpointPoint
	restored       restoredState
	upgrades       upgradeChecker
	// trustVersions holds the versions of the genesis, checkpoint, membership and upgrade records in the unsigned tail.
	trustVersions []ledger.Version
	// trust is the state after the joined chunks. The readers of later chunks load it.
	trust atomic.Pointer[ledger.Verifier]
}

func (v *ledgerVerifier) addChunk(ctx context.Context, chunk *chunkVerifier) error {
	result, scan := &v.result, chunk.scan
	if previous := v.lastScan; previous != nil && scan.firstFrameBytes > 0 && previous.builder.HasCapacity(scan.firstFrameBytes) {
		return newCheckError(previous.handle.getLocation(previous.builder.GetSize(), previous.getLastVersion()),
			"chunk ends before its boundary: the next record of %d bytes fits in the chunk size of %d bytes", scan.firstFrameBytes, scan.genesis.ChunkSizeBytes)
	}
	if err := v.checkEarlierRoots(ctx, chunk.earlierCheckpoints); err != nil {
		return err
	}
	trust, err := chunk.trust.confirmTrust(ctx, scan, v.trust.Load())
	if err != nil {
		return err
	}
	v.trust.Store(trust)
	if err := v.upgrades.addChecker(chunk.upgrades); err != nil {
		return err
	}
	if chunk.snapshotCount > 0 {
		if result.FirstVersion > ledger.GenesisID.Version && result.SnapshotCount == 0 {
			// The kept checkpoint authenticates the first snapshot after a resume point.
			result.StateDigest = chunk.firstSnapshot.computeStartDigest()
		} else if err := chunk.firstSnapshot.checkDigest(result.StateDigest); err != nil {
			return &CheckError{Location: chunk.firstSnapshot.location, Err: err}
		}
	}
	if chunk.checkpointCount > 0 {
		if err := chunk.firstCheckpoint.checkOrder(v.lastCheckpoint); err != nil {
			return &CheckError{Location: chunk.firstCheckpoint.location, Err: err}
		}
		v.lastCheckpoint = chunk.lastCheckpoint
	}

	v.lastScan = scan
	v.trustVersions = dropVersionsThrough(append(v.trustVersions, chunk.trustVersions...), v.lastCheckpoint.Version)
	result.StateDigest.AddHash(ledger.Hash(chunk.digestChange))
	v.restored.addState(chunk.restored)
	result.ChunkCount++
	result.TransactionCount += chunk.transactionCount
	result.SnapshotCount += chunk.snapshotCount
	result.CheckpointCount += chunk.checkpointCount
	result.HasOpenChunk = !scan.handle.name.IsSealed()
	if scan.builder != nil {
		result.LastID = scan.builder.GetLastID()
		result.LastVersion = result.LastID.Version
	}
	if scan.incompleteTail != nil {
		result.IncompleteTails = append(result.IncompleteTails, *scan.incompleteTail)
	}
	return nil
}

// checkEarlierRoots omits the roots before the first chunk, which that chunk's own root covers.
func (v *ledgerVerifier) checkEarlierRoots(ctx context.Context, checkpoints []checkpointPoint) error {
	for _, checkpoint := range checkpoints {
		if checkpoint.Version < v.result.FirstVersion {
			continue
		} else if checkpoint.Version >= v.lastScan.handle.name.FirstVersion {
			v.roots.cached = v.lastScan
		}
		root, err := v.roots.findRoot(ctx, checkpoint.Version)
		if err != nil {
			return err
		} else if err := checkRoot(checkpoint.Checkpoint, root); err != nil {
			return &CheckError{Location: checkpoint.location, Err: err}
		}
	}
	return nil
}

// completeResult runs the checks that need the whole ledger, after the last addChunk.
func (v *ledgerVerifier) completeResult(ctx context.Context, options VerifyOptions, first chunkFile, allKept []keptCheckpoint) (*VerifyResult, error) {
	result, genesis := &v.result, options.Genesis
	roots := &v.roots
	if result.LastVersion == 0 {
		return nil, newCheckError(v.lastScan.frameLocation, "%w: ledger has no genesis record", ledger.ErrTruncated)
	}
	if err := v.checkParent(genesis, first); err != nil {
		return nil, err
	}
	newestNote := v.lastCheckpoint.note
	result.SignedVersion = v.lastCheckpoint.Version
	for _, kept := range allKept {
		if kept.note == nil {
			continue
		}
		if err := v.checkKeptCheckpoint(ctx, roots, kept); err != nil {
			return nil, err
		}
		if kept.Version > result.SignedVersion {
			result.SignedVersion, newestNote = kept.Version, kept.note
		}
	}
	if end := max(options.From, options.To); result.LastVersion < end {
		return nil, fmt.Errorf("cannot verify version %d: ledger ends at version %d", end, result.LastVersion)
	} else if result.SignedVersion < end {
		return nil, fmt.Errorf("cannot verify version %d: the checkpoints cover version %d", end, result.SignedVersion)
	}
	trust := v.trust.Load()
	result.Checkpoint = ledger.EncodeKeptCheckpoint(newestNote, trust.GetChain(result.SignedVersion))
	result.Membership, result.PendingMembership = trust.GetMembership(), trust.GetPendingMembership()
	result.UnsignedRecordCount = uint64(result.LastVersion - result.SignedVersion)
	result.UnsignedTransactionCount = v.countTransactionsAfter(max(result.SignedVersion, ledger.GenesisID.Version), genesis)
	if options.Child != nil {
		if err := v.checkChild(ctx, roots, options.findChildLink()); err != nil {
			return nil, err
		}
		result.ChildID = options.Child.LedgerID
	}
	if err := v.computeSignedDigest(ctx); err != nil {
		return nil, err
	}
	return result, nil
}

// computeSignedDigest subtracts the changes of the unsigned tail from the last digest.
func (v *ledgerVerifier) computeSignedDigest(ctx context.Context) (err error) {
	result := &v.result
	if result.SignedVersion == 0 {
		return nil
	}
	var tailChange ledger.StateDigest
	if result.UnsignedTransactionCount > 0 {
		// A read without the genesis would search the whole source for it.
		tail, files := Range{From: result.SignedVersion + 1, To: result.LastVersion}, v.roots.files
		err = readListedRange(ctx, files[max(findChunkIndex(files, tail.From), 0):], v.roots.genesis, tail, func(record *ledger.Record, _ Location) error {
			tailChange.ApplyRecord(record)
			return nil
		})
	}
	result.SignedStateDigest = result.StateDigest
	result.SignedStateDigest.SubtractHash(ledger.Hash(tailChange))
	return err
}

func dropVersionsThrough(sorted []ledger.Version, last ledger.Version) []ledger.Version {
	index, _ := slices.BinarySearch(sorted, last+1)
	return sorted[index:]
}

// countTransactionsAfter requires a version that is not below the newest checkpoint's.
func (v *ledgerVerifier) countTransactionsAfter(version ledger.Version, genesis *ledger.Genesis) uint64 {
	last := v.result.LastVersion
	snapshotCount := genesis.CountSnapshots(last) - genesis.CountSnapshots(version)
	return uint64(last-version) - snapshotCount - uint64(len(dropVersionsThrough(v.trustVersions, version)))
}

func (v *ledgerVerifier) checkKeptCheckpoint(ctx context.Context, roots *rootFinder, kept keptCheckpoint) error {
	if kept.Version > v.result.LastVersion {
		return newTruncationError(v.lastScan, kept)
	}
	if _, err := v.trust.Load().OpenNote(kept.note); err != nil {
		return fmt.Errorf("open kept checkpoint: %w", err)
	}
	if err := checkVersionAvailable(roots.genesis, kept.Version); err != nil {
		return fmt.Errorf("kept checkpoint: %w", err)
	}
	root, err := roots.findRoot(ctx, kept.Version)
	if err != nil {
		return err
	}
	if err := checkRoot(kept.Checkpoint, root); err != nil {
		return locateError(ctx, v.lastScan.handle.source, kept.Version, fmt.Errorf("kept checkpoint: %w", err))
	}
	return nil
}
