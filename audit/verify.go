package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"hubbard.example/ledgerkv/ledger"
)

// VerifyOptions configures Verify.
type VerifyOptions struct {
	// Genesis is the content of trust.json. It is required.
	Genesis *ledger.Genesis
	// Checkpoint is a signed note that the auditor kept, or nil. The ledger must
	// reach its version and have its root there.
	Checkpoint []byte
	// Resume states that the ledger was verified through Checkpoint. Verification
	// starts at the chunk of the last snapshot that Checkpoint covers, and earlier
	// chunks are not read.
	Resume bool
	// Child, if set, is the trust.json of a ledger that was restored from this one.
	// This ledger must have the root and the state that Child names.
	Child *ledger.Genesis
	// ReportProgress, if set, is called after each chunk, never concurrently.
	ReportProgress func(verifiedChunkCount, totalChunkCount int)
}

// VerifyResult describes the verified records, FirstVersion through LastID.
type VerifyResult struct {
	FirstVersion     ledger.Version       `json:"first_version"`
	LastVersion      ledger.Version       `json:"last_version"`
	LastID           ledger.TransactionID `json:"last_transaction_id"`
	ChunkCount       int                  `json:"chunk_count"`
	TransactionCount uint64               `json:"transaction_count"`
	SnapshotCount    uint64               `json:"snapshot_count"`
	CheckpointCount  uint64               `json:"checkpoint_count"`
	// SignedVersion is the highest version that a checkpoint covers, or 0. The
	// UnsignedRecordCount later records are consistent but not authenticated.
	SignedVersion       ledger.Version `json:"signed_version"`
	UnsignedRecordCount uint64         `json:"unsigned_record_count"`
	// UnsignedTransactionCount of those are transactions, which anyone could have written.
	UnsignedTransactionCount uint64 `json:"unsigned_transaction_count"`
	// IncompleteTails holds the start of each header, frame or footer that an open chunk ends in.
	IncompleteTails []Location `json:"incomplete_tails"`
	// HasOpenChunk is false if the last file is sealed, so the copy omits the node's newest records.
	HasOpenChunk bool `json:"has_open_chunk"`
	// Membership is the newest one that its previous voters signed.
	// PendingMembership is a later record without their signatures, or nil.
	Membership        *ledger.Membership `json:"membership"`
	PendingMembership *ledger.Membership `json:"pending_membership,omitempty"`
	// Parent is that of trust.json, if the restored records were read and are the state that it names.
	Parent *ledger.Parent `json:"parent,omitempty"`
	// ChildID is the ledger ID of VerifyOptions.Child.
	ChildID string `json:"child_ledger_id,omitempty"`
	// Checkpoint is the signed note of SignedVersion with its handovers, or nil.
	Checkpoint []byte `json:"-"`
	// StateDigest is the digest of the state at LastID.
	StateDigest ledger.StateDigest `json:"-"`
}

// Verify checks every byte of the ledger, on all cores. A failed check
// is returned as a *CheckError.
func (s Source) Verify(ctx context.Context, options VerifyOptions) (*VerifyResult, error) {
	if options.Genesis == nil || (options.Resume && options.Checkpoint == nil) {
		return nil, errors.New("verify ledger: option Genesis is required, and option Resume requires option Checkpoint")
	}
	genesis := options.Genesis
	if child := options.Child; child != nil && (child.Parent == nil || child.Parent.LedgerID != genesis.LedgerID) {
		return nil, fmt.Errorf("verify ledger: ledger %s was not restored from ledger %s", child.LedgerID, genesis.LedgerID)
	}
	kept, err := readKeptCheckpoint(options)
	if err != nil {
		return nil, err
	}
	var resumeVersion ledger.Version
	if options.Resume {
		if resumeVersion = kept.Version; options.Child != nil {
			resumeVersion = min(resumeVersion, options.Child.Parent.TransactionID.Version)
		}
		resumeVersion -= resumeVersion % genesis.SnapshotInterval
	}
	files, err := listChunks(s, resumeVersion, 0)
	if err != nil {
		return nil, err
	}

	// The scan reads the membership records from its first chunk on.
	trust, err := ledger.NewVerifier(genesis, kept.trust.GetChain(files[0].name.FirstVersion)...)
	if err != nil {
		return nil, err
	}
	verifier := ledgerVerifier{result: VerifyResult{FirstVersion: files[0].name.FirstVersion, IncompleteTails: []Location{}}}
	verifier.trust.Store(trust)
	err = scanChunksInParallel(ctx, files, genesis,
		func(ctx context.Context, scan *chunkScan) (*chunkVerifier, error) {
			chunk := &chunkVerifier{scan: scan, trust: newTrustChecker(verifier.trust.Load()), roots: rootFinder{files: files, genesis: genesis}}
			return chunk, chunk.verifyRecords(ctx)
		},
		func(_ *chunkScan, chunk *chunkVerifier) error {
			err := verifier.addChunk(ctx, chunk)
			if err == nil && options.ReportProgress != nil {
				options.ReportProgress(verifier.result.ChunkCount, len(files))
			}
			return err
		})
	if err != nil {
		return nil, err
	}
	result := &verifier.result
	if result.LastVersion == 0 {
		return nil, newCheckError(verifier.lastScan.frameLocation, "%w: ledger has no genesis record", ledger.ErrTruncated)
	}
	if genesis.Parent != nil && result.FirstVersion == ledger.GenesisID.Version {
		if err := verifier.restored.checkComplete(genesis.Parent); err != nil {
			return nil, &CheckError{Location: files[0].getStartLocation(), Err: err}
		}
		result.Parent = genesis.Parent
	}
	if options.Child != nil {
		if err := verifier.checkChild(ctx, &rootFinder{files: files, genesis: genesis}, options.Child.Parent); err != nil {
			return nil, err
		}
		result.ChildID = options.Child.LedgerID
	}
	newestNote := verifier.lastCheckpoint.note
	result.SignedVersion = verifier.lastCheckpoint.Version
	if options.Checkpoint != nil {
		if err := verifier.checkKeptCheckpoint(ctx, &rootFinder{files: files, genesis: genesis}, kept); err != nil {
			return nil, err
		}
		if kept.Version > result.SignedVersion {
			result.SignedVersion, newestNote = kept.Version, kept.note
		}
	}
	trust = verifier.trust.Load()
	result.Checkpoint = ledger.EncodeKeptCheckpoint(newestNote, trust.GetChain(result.SignedVersion))
	result.Membership, result.PendingMembership = trust.GetMembership(), trust.GetPendingMembership()
	result.UnsignedRecordCount = uint64(result.LastVersion - result.SignedVersion)
	result.UnsignedTransactionCount = verifier.countTransactionsAfter(max(result.SignedVersion, ledger.GenesisID.Version), genesis.SnapshotInterval)
	return result, nil
}

// ledgerVerifier joins the results of the chunks, in ledger order.
type ledgerVerifier struct {
	result         VerifyResult
	lastScan       *chunkScan
	lastCheckpoint checkpointPoint
	restored       restoredState
	// trustVersions holds the versions of the checkpoint and membership records in the unsigned tail.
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
	trust, err := chunk.trust.confirmTrust(ctx, scan, v.trust.Load())
	if err != nil {
		return err
	}
	v.trust.Store(trust)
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

func dropVersionsThrough(sorted []ledger.Version, last ledger.Version) []ledger.Version {
	index, _ := slices.BinarySearch(sorted, last+1)
	return sorted[index:]
}

// countTransactionsAfter requires a version that is not below the newest checkpoint's.
func (v *ledgerVerifier) countTransactionsAfter(version, snapshotInterval ledger.Version) uint64 {
	last := v.result.LastVersion
	snapshotCount := last/snapshotInterval - version/snapshotInterval
	return uint64(last-version-snapshotCount) - uint64(len(dropVersionsThrough(v.trustVersions, version)))
}

func (v *ledgerVerifier) checkKeptCheckpoint(ctx context.Context, roots *rootFinder, kept keptCheckpoint) error {
	if kept.Version > v.result.LastVersion {
		return newCheckError(v.lastScan.frameLocation, "ledger is truncated: it ends at version %d, and the kept checkpoint covers version %d",
			v.result.LastVersion, kept.Version)
	}
	if _, err := v.trust.Load().OpenNote(kept.note); err != nil {
		return fmt.Errorf("open kept checkpoint: %w", err)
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
