package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"hubbard.example/ledgerkv/ledger"
)

// VerifyOptions configures Verify.
type VerifyOptions struct {
	// Genesis is the content of trust.json. It is required.
	Genesis *ledger.Genesis
	// Checkpoint is a signed note that the auditor kept, or nil. The ledger must
	// reach its version and have its root there.
	Checkpoint []byte
	// OtherCheckpoints are further kept checkpoints or receipts that the ledger must extend.
	OtherCheckpoints [][]byte
	// Resume states that the ledger was verified through Checkpoint. Verification
	// starts at the chunk of the last snapshot that Checkpoint covers, and earlier
	// chunks are not read.
	Resume bool
	// Range narrows the verification. It starts at the chunk of the last snapshot through From and through each kept
	// checkpoint, and ends with the first chunk in which a checkpoint covers To and those. It excludes Resume and Child.
	Range
	// Child, if set, is the trust.json of a ledger that was restored from this one.
	// This ledger must have the root and the state that Child names.
	Child *ledger.Genesis
	// ReportProgress, if set, is called after each chunk, never concurrently.
	ReportProgress func(verifiedChunkCount, totalChunkCount int)
}

func (o *VerifyOptions) checkOptions() error {
	switch {
	case o.Genesis == nil || (o.Resume && o.Checkpoint == nil):
		return errors.New("verify ledger: option Genesis is required, and option Resume requires option Checkpoint")
	case o.Range != Range{} && (o.Resume || o.Child != nil):
		return errors.New("verify ledger: a range excludes the options Resume and Child")
	case o.Child != nil && o.findChildLink() == nil:
		return fmt.Errorf("verify ledger: ledger %s was not restored from ledger %s", o.Child.LedgerID, o.Genesis.LedgerID)
	}
	return nil
}

// findChildLink returns the Parent, of Child or of its ancestors, that names a record of the verified ledger, or nil.
// A restore to a version before that ledger's genesis record names the ancestor that wrote the version.
func (o *VerifyOptions) findChildLink() *ledger.Parent {
	if link := o.Child.FindLink(o.Genesis.LedgerID); link != nil {
		return link
	}
	if o.Child.LedgerID == o.Genesis.LedgerID || o.Genesis.FindLink(o.Child.LedgerID) != nil {
		return nil
	}
	for genesis := o.Genesis; genesis.GetContinuedGenesis() != nil; genesis = genesis.GetContinuedGenesis() {
		if link := o.Child.FindLink(genesis.Parent.LedgerID); link != nil {
			if link.TransactionID.Version > genesis.Parent.TransactionID.Version {
				return nil
			}
			return link
		}
	}
	return nil
}

// getResumeVersion returns the version at which verification starts: that of a snapshot, or the first.
func (o *VerifyOptions) getResumeVersion(keptVersion ledger.Version) ledger.Version {
	version := keptVersion
	if !o.Resume {
		version = min(o.From, cmp.Or(keptVersion, o.From))
	}
	if o.Child != nil {
		version = min(version, o.findChildLink().TransactionID.Version)
	}
	return max(o.Genesis.GetLastSnapshotVersion(version), o.Genesis.GetFirstAvailableVersion())
}

// getLastVersion returns the version that a checkpoint must cover before verification ends, or 0 for the end of the ledger.
func (o *VerifyOptions) getLastVersion(allKept []keptCheckpoint) ledger.Version {
	last := o.To
	for _, kept := range allKept {
		if last != 0 {
			last = max(last, kept.Version)
		}
	}
	return last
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
	// HasLaterChunks is set if the verification ended at VerifyOptions.To, so that a later chunk may sign the unsigned records.
	HasLaterChunks bool `json:"has_later_chunks,omitempty"`
	// Membership is the newest one that its previous voters signed.
	// PendingMembership is a later record without their signatures, or nil.
	Membership        *ledger.Membership `json:"membership"`
	PendingMembership *ledger.Membership `json:"pending_membership,omitempty"`
	// Parent is that of trust.json, if the records that it describes were read and match it.
	Parent *ledger.Parent `json:"parent,omitempty"`
	// ChildID is the ledger ID of VerifyOptions.Child.
	ChildID string `json:"child_ledger_id,omitempty"`
	// Discarded describes the transactions that the restore of that ledger did not keep. It is nil without a child.
	Discarded *DiscardedTransactions `json:"discarded,omitempty"`
	// Checkpoint is the signed note of SignedVersion with its handovers, or nil.
	Checkpoint []byte `json:"-"`
	// StateDigest is the digest of the state at LastID.
	StateDigest ledger.StateDigest `json:"-"`
	// SignedStateDigest is the digest of the state at SignedVersion.
	SignedStateDigest ledger.StateDigest `json:"-"`
}

// Verify checks every byte of the ledger, on all cores. A failed check
// is returned as a *CheckError. Success authenticates the records through SignedVersion only.
func (s Source) Verify(ctx context.Context, options VerifyOptions) (*VerifyResult, error) {
	if err := options.checkOptions(); err != nil {
		return nil, err
	}
	genesis := options.Genesis
	kept, err := readKeptCheckpoint(genesis, options.Checkpoint, options.Resume)
	if err != nil {
		return nil, err
	}
	allKept, oldestVersion := []keptCheckpoint{kept}, kept.Version
	for _, content := range options.OtherCheckpoints {
		other, err := readKeptCheckpoint(genesis, content, false)
		if err != nil {
			return nil, err
		}
		allKept, oldestVersion = append(allKept, other), min(oldestVersion, other.Version)
	}
	files, err := listChunksFrom(s, Range{From: options.getResumeVersion(oldestVersion), To: options.getLastVersion(allKept)})
	if err != nil {
		return nil, err
	}

	// The scan reads the membership records from its first chunk on.
	trust, err := ledger.NewVerifier(genesis, kept.trust.GetChain(files[0].name.FirstVersion)...)
	if err != nil {
		return nil, err
	}
	if options.From <= ledger.GenesisID.Version {
		return s.verifyChunks(ctx, options, files, trust, allKept)
	}
	first := files[0].name.FirstVersion
	if options.From < genesis.GetFirstAvailableVersion() {
		return nil, checkVersionAvailable(genesis, options.From)
	}
	if archived := s.readArchivedSigners(genesis, first); hasLaterMembership(archived, trust) {
		trust = archived
	}
	result, err := s.verifyChunks(ctx, options, files, trust, allKept)
	if first > genesis.GetID().Version && kept.Version < first && (errors.Is(err, ledger.ErrInvalidCheckpoint) || errors.Is(err, ledger.ErrInvalidMembership)) {
		// The known keys may lack a membership change before the range.
		earlier, readErr := s.readSigners(ctx, genesis, first-1)
		if readErr != nil {
			return nil, fmt.Errorf("%w; with the known keys: %w", readErr, err)
		}
		return s.verifyChunks(ctx, options, files, earlier, allKept)
	}
	return result, err
}

// verifyChunks takes the signers before the first of files.
func (s Source) verifyChunks(ctx context.Context, options VerifyOptions, files []chunkFile, trust *ledger.Verifier, allKept []keptCheckpoint) (*VerifyResult, error) {
	genesis, totalCount, last := options.Genesis, len(files), options.getLastVersion(allKept)
	if last != 0 {
		totalCount = findChunkIndex(files, last) + 1
	}
	verifier := ledgerVerifier{roots: rootFinder{genesis: genesis}, result: VerifyResult{FirstVersion: files[0].name.FirstVersion, IncompleteTails: []Location{}}}
	verifier.trust.Store(trust)
	err := scanChunksInParallel(ctx, iterateChunks(files), genesis,
		func(ctx context.Context, scan *chunkScan) (*chunkVerifier, error) {
			chunk := &chunkVerifier{scan: scan, trust: newTrustChecker(verifier.trust.Load())}
			err := chunk.verifyRecords(ctx)
			chunk.isComplete = err == nil
			return chunk, err
		},
		func(scan *chunkScan, chunk *chunkVerifier) error {
			verifier.roots.files = append(verifier.roots.files, scan.handle.chunkFile)
			err := verifier.addChunk(ctx, chunk)
			isCovered := last != 0 && verifier.lastCheckpoint.Version >= last && !scan.handle.isLast
			if err == nil && options.ReportProgress != nil {
				options.ReportProgress(verifier.result.ChunkCount, max(totalCount, verifier.result.ChunkCount))
			}
			if err == nil && isCovered && chunk.isComplete {
				return errRangeEnd
			}
			return err
		})
	if errors.Is(err, errRangeEnd) {
		verifier.result.HasLaterChunks, err = true, nil
	}
	if err == nil {
		err = s.compareArchivedCopies(ctx, verifier.roots.files)
	}
	if err != nil {
		return nil, err
	}
	return verifier.completeResult(ctx, options, files[0], allKept)
}
