package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/ledger"
)

// signedReader scans chunks on all cores, and holds the spans of the selected
// records back until a verified checkpoint covers them. One checkpoint covers
// every earlier record, because each header holds the tree of its predecessors.
type signedReader struct {
	source   Source
	options  SignatureOptions
	selector recordSelector
	submit   func(*recordBatch) error

	genesis *ledger.Genesis
	// signers is nil if no signature is checked.
	signers *ledger.Verifier
	// knowsAllSigners is false while membership records before the range may be unread.
	knowsAllSigners bool
	kept            keptCheckpoint
	// lastNote is the verified note of coverage.SignedVersion.
	lastNote []byte

	sequence sequenceChecker
	lastFile chunkFile
	// pending holds the chunks from that of releasedVersion on.
	pending         []*pendingChunk
	releasedVersion ledger.Version
	coverage        Coverage
}

// pendingChunk is what remains of a chunk after its scan.
type pendingChunk struct {
	file         chunkFile
	spans        []frameSpan
	trustRecords []trustRecord
	// builder is dropped for all but the newest chunks; end identifies the scanned content without it.
	builder *ledger.ChunkBuilder
	end     ledger.Checkpoint
}

// readChunks reads the selected range, the chunks that link it to the kept checkpoint, and then as many as its signature needs.
func (r *signedReader) readChunks(ctx context.Context) error {
	versions := r.selector.versions
	files, err := listChunksFrom(r.source, versions)
	if err != nil {
		return err
	}
	if err := r.loadTrust(ctx, files[0]); err != nil {
		return err
	}
	// Only the chunks in between prove that a header continues the tree of the kept checkpoint.
	if r.kept.Version != 0 && r.kept.Version+1 < files[0].name.FirstVersion {
		if files, err = listChunksFrom(r.source, Range{From: r.kept.Version + 1, To: versions.To}); err != nil {
			return fmt.Errorf("read on from the kept checkpoint of version %d: %w", r.kept.Version, err)
		}
	}
	if last := files[len(files)-1]; !last.isLast && last.name.FirstVersion < r.kept.Version {
		if files, err = listChunksFrom(r.source, Range{From: files[0].name.FirstVersion, To: r.kept.Version}); err != nil {
			return err
		}
	}
	if r.signers != nil {
		if r.signers, err = ledger.NewVerifier(r.genesis, r.signers.GetChain(files[0].name.FirstVersion)...); err != nil {
			return err
		}
		r.knowsAllSigners = r.knowsAllSigners || files[0].name.FirstVersion <= r.kept.Version+1
	}
	r.sequence, r.pending, r.lastFile, r.coverage.MatchesCheckpoint = sequenceChecker{}, nil, files[len(files)-1], false
	firstVersion, count := files[0].name.FirstVersion, len(files)
	if versions.To != 0 {
		count = max(findChunkIndex(files, max(versions.To, r.kept.Version))+1, 1)
	}
	for ; len(files) > 0 && err == nil; files, count = files[count:], 1 {
		err = scanChunksInParallel(ctx, iterateListedChunks(files[:count]), r.genesis, r.newChunkScanner(), func(scan *chunkScan, chunk *pendingChunk) error {
			return r.addChunk(ctx, scan, chunk)
		})
		if err == nil && count == len(files) && !r.lastFile.isLast {
			var later []chunkFile
			if later, err = listLaterChunks(firstVersion, r.lastFile); err == nil {
				files, r.lastFile = append(files, later...), later[len(later)-1]
			}
		}
	}
	if err == nil && r.kept.Version > r.coverage.lastVersion {
		err = newTruncationError(r.sequence.previous, r.kept)
	}
	if errors.Is(err, errRangeEnd) {
		err = nil
	}
	if err != nil {
		return err
	}
	return r.finishTail()
}

// loadTrust sets the genesis record, the kept checkpoint and the signers that these two name.
func (r *signedReader) loadTrust(ctx context.Context, first chunkFile) (err error) {
	if r.options.checksNoSignature() {
		r.genesis, err = inferGenesis(first)
		return err
	}
	if r.signers != nil {
		return nil
	}
	if r.genesis = r.options.Genesis; r.genesis == nil {
		if r.genesis, err = r.source.readGenesis(ctx); err != nil {
			return err
		}
	}
	r.kept, err = readKeptCheckpoint(r.genesis, r.options.Checkpoint, r.options.Checkpoint != nil)
	r.signers = r.kept.trust
	return err
}

// newChunkScanner returns a function that runs concurrently with addChunk.
func (r *signedReader) newChunkScanner() func(context.Context, *chunkScan) (*pendingChunk, error) {
	selector, checksSignatures, keptVersion := r.selector, r.signers != nil, r.kept.Version
	return func(ctx context.Context, scan *chunkScan) (*pendingChunk, error) {
		chunk := &pendingChunk{file: scan.handle.chunkFile}
		return chunk, scan.visitRecords(ctx, func(record *ledger.Record, frame []byte) (err error) {
			if selector.selectsRecord(record) {
				chunk.spans = appendFrameToSpans(chunk.spans, scan.frameLocation, frame)
				if selector.needsEarlyRead != nil && selector.needsEarlyRead(record) {
					chunk.spans[len(chunk.spans)-1].needsEarlyRead = true
				}
			}
			coveredVersion := record.ID.Version
			if checksSignatures {
				if chunk.trustRecords, err = appendTrustRecord(chunk.trustRecords, scan, record, frame); err != nil || record.Kind != ledger.KindCheckpoint {
					return err
				}
				coveredVersion = chunk.trustRecords[len(chunk.trustRecords)-1].checkpoint.Version
			}
			if last := selector.versions.To; last != 0 && coveredVersion >= max(last, keptVersion) {
				return errRangeEnd
			}
			return nil
		})
	}
}

// addChunk returns errRangeEnd once the whole range is released, and the kept checkpoint is compared.
func (r *signedReader) addChunk(ctx context.Context, scan *chunkScan, chunk *pendingChunk) error {
	if err := r.sequence.addChunk(scan); err != nil || scan.builder == nil {
		return err
	}
	chunk.builder, chunk.end = scan.builder, getEndCheckpoint(scan.builder)
	if count := len(r.pending); count >= 2 {
		r.pending[count-2].builder = nil
	}
	r.pending, r.coverage.lastVersion = append(r.pending, chunk), chunk.end.Version
	if err := r.checkKeptCheckpoint(ctx, chunk); err != nil {
		return err
	}
	if start := r.selector.start; start.Version != 0 && chunk.hasRoot(start.Version) {
		if root, err := chunk.computeRoot(ctx, r.genesis, start.Version); err != nil {
			return err
		} else if root != start.Root {
			return newCheckError(chunk.file.getLocation(0, start.Version), "root of version %d is %s, expected %s from the saved state or the snapshot, which is of another history", start.Version, root, start.Root)
		}
	}
	for index := range chunk.trustRecords {
		if err := r.addTrustRecord(ctx, &chunk.trustRecords[index]); err != nil {
			return err
		}
	}
	releasable := r.coverage.SignedVersion
	if r.signers == nil {
		releasable = chunk.end.Version
	}
	if err := r.recordEnd(ctx, releasable); err != nil {
		return err
	}
	if err := r.releaseRecords(releasable); err != nil {
		return err
	}
	if last := r.selector.versions.To; last != 0 && r.releasedVersion >= last && chunk.end.Version >= r.kept.Version {
		return errRangeEnd
	}
	return nil
}

// recordEnd precedes the release of the records through last.
func (r *signedReader) recordEnd(ctx context.Context, last ledger.Version) (err error) {
	version := min(last, cmp.Or(r.selector.versions.To, last))
	if !r.selector.needsEndRoot || version <= r.releasedVersion || version < r.selector.versions.From {
		return nil
	}
	r.coverage.end.Version, r.coverage.keptCheckpoint = version, ledger.EncodeKeptCheckpoint(r.lastNote, r.signers.GetChain(last))
	r.coverage.end.Root, err = r.findPendingChunk(version).computeRoot(ctx, r.genesis, version)
	return err
}

func (r *signedReader) findPendingChunk(version ledger.Version) *pendingChunk {
	return r.pending[slices.IndexFunc(r.pending, func(chunk *pendingChunk) bool { return chunk.end.Version >= version })]
}

// recordSignature takes a verified note.
func (r *signedReader) recordSignature(version ledger.Version, note []byte) {
	if version > r.coverage.SignedVersion {
		r.coverage.SignedVersion, r.lastNote = version, note
	}
}

// hasRoot reports whether version is in the chunk, or directly precedes it.
func (c *pendingChunk) hasRoot(version ledger.Version) bool {
	return c.file.name.FirstVersion-1 <= version && version <= c.end.Version
}

func getEndCheckpoint(builder *ledger.ChunkBuilder) ledger.Checkpoint {
	tree := &builder.GetNextHeader().Tree
	return ledger.Checkpoint{Version: tree.GetSize(), Root: tree.GetRootHash()}
}

func (r *signedReader) checkKeptCheckpoint(ctx context.Context, chunk *pendingChunk) error {
	if r.kept.Version == 0 || !chunk.hasRoot(r.kept.Version) {
		return nil
	}
	root, err := chunk.computeRoot(ctx, r.genesis, r.kept.Version)
	if err != nil {
		return err
	}
	if err := checkRoot(r.kept.Checkpoint, root); err != nil {
		return newCheckError(chunk.file.getLocation(0, r.kept.Version), "kept checkpoint: %w", err)
	}
	r.recordSignature(r.kept.Version, r.kept.note)
	r.coverage.MatchesCheckpoint = true
	return nil
}

func (r *signedReader) addTrustRecord(ctx context.Context, record *trustRecord) error {
	signers, err := record.applyTo(r.signers)
	if err != nil && !r.knowsAllSigners {
		if archived := r.source.readArchivedSigners(r.genesis, record.location.Version); archived != nil {
			signers, err = record.applyTo(archived)
		}
	}
	if err != nil && !r.knowsAllSigners {
		earlier, readErr := r.source.readSigners(ctx, r.genesis, record.location.Version-1)
		if readErr != nil {
			return fmt.Errorf("%w; with the known keys: %w", readErr, err)
		}
		r.knowsAllSigners = true
		signers, err = record.applyTo(earlier)
	}
	if err != nil {
		return err
	}
	r.signers = signers
	version := record.checkpoint.Version
	if record.note == nil || version < r.pending[0].file.name.FirstVersion-1 {
		// It covers no pending record, but shows that the ledger is signed.
		r.recordSignature(version, record.note)
		return nil
	}
	if version <= r.kept.Version {
		// A ledger can omit a membership change that the kept checkpoint proves.
		if _, err := r.kept.trust.OpenNote(record.note); err != nil {
			return newCheckError(record.location, "under the memberships of the kept checkpoint: %w", err)
		}
	}
	root, err := r.findPendingChunk(version).computeRoot(ctx, r.genesis, version)
	if err != nil {
		return err
	}
	if err := checkRoot(record.checkpoint, root); err != nil {
		return &CheckError{Location: record.location, Err: err}
	}
	r.recordSignature(version, record.note)
	return nil
}

// computeRoot returns the root of the scanned content at version, which is in the chunk or directly precedes it.
func (c *pendingChunk) computeRoot(ctx context.Context, genesis *ledger.Genesis, version ledger.Version) (root ledger.Hash, err error) {
	_, err = scanChunk(c.file, genesis, func(scan *chunkScan) (err error) {
		if c.builder == nil {
			if err := scan.skipFrames(ctx); err != nil {
				return err
			}
			if scan.builder == nil || getEndCheckpoint(scan.builder) != c.end {
				return &CheckError{Location: c.file.getStartLocation(), Err: errChunkChanged}
			}
			c.builder = scan.builder
		}
		root, err = computeRoot(scan.handle, c.builder, version)
		return err
	})
	return root, err
}

// releaseRecords submits the selected records through version last.
func (r *signedReader) releaseRecords(last ledger.Version) error {
	if last <= r.releasedVersion {
		return nil
	}
	err := r.readPendingBatches(last, r.selector.needsEarlyRead != nil, r.submit)
	r.releasedVersion = last
	r.pending = slices.DeleteFunc(r.pending, func(chunk *pendingChunk) bool { return chunk.end.Version < last })
	return err
}

// readPendingBatches passes the batches through version last to visit. With defersReads, only those that need an early read have their frames.
func (r *signedReader) readPendingBatches(last ledger.Version, defersReads bool, visit func(*recordBatch) error) error {
	released := Range{From: r.releasedVersion + 1, To: last}
	var reader batchReader
	defer reader.closeChunk()
	for _, chunk := range r.pending {
		for _, span := range chunk.spans {
			if span.lastVersion < released.From || span.start.Version > last {
				continue
			}
			batch := span.newBatch(chunk.file, r.selector, released)
			if !defersReads || span.needsEarlyRead {
				if err := reader.readFrames(batch, nil); err != nil {
					return err
				}
			}
			if err := visit(batch); err != nil {
				return err
			}
		}
	}
	return nil
}

// finishTail counts the selected records that are still pending, and releases them on request.
func (r *signedReader) finishTail() error {
	coverage := &r.coverage
	coverage.UnsignedCount, coverage.UnsignedVersions = 0, Range{}
	err := r.readPendingBatches(coverage.lastVersion, false, func(batch *recordBatch) error {
		return batch.visitRecords(func(record *ledger.Record, _ Location) error {
			if record.Kind == ledger.KindCheckpoint {
				return nil
			}
			if coverage.UnsignedCount++; coverage.UnsignedCount == 1 {
				coverage.UnsignedVersions.From = record.ID.Version
			}
			coverage.UnsignedVersions.To = record.ID.Version
			return nil
		})
	})
	if err != nil || !r.options.IncludeUnsigned {
		return err
	}
	return r.releaseRecords(coverage.lastVersion)
}
