package archiver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// One step prunes at most this much, so that its verification is recent and its deletions are few.
	maxPruneBytes      = 32 << 20
	maxPruneChunkCount = 256
)

// pruner deletes the local chunks that are archived and past the retention.
type pruner struct {
	*session
	throttle               pacing.Throttle
	getLastPrunableVersion func() ledger.Version
	// detachedDueAt is when the detached chunks are examined next.
	detachedDueAt time.Time
	// hasCheckedListings is set once checkListings has examined an archive with a description.
	hasCheckedListings bool
}

func newPruner(ctx context.Context, s *session, getLastPrunableVersion func() ledger.Version) *pruner {
	return &pruner{session: s, throttle: s.options.NewThrottle(ctx, TransferPrune), getLastPrunableVersion: getLastPrunableVersion}
}

func (p *pruner) pruneChunks(ctx context.Context) (hasMore bool, err error) {
	if !p.isKnownWhole() || p.isCopyingChunks() {
		return false, nil
	}
	if isAccepted, err := p.isBucketAccepted(ctx); !isAccepted {
		return false, err
	}
	if time.Now().After(p.detachedDueAt) {
		if err := p.removeDetachedChunks(ctx); err != nil {
			return false, err
		}
		p.detachedDueAt = time.Now().Add(p.getDelay(alarmRetryPolls))
	}
	lastPrunable := min(p.getPrunableArchivedVersion(), p.getLastPrunableVersion())
	first := p.Chunks.GetFirstLocalVersion()
	next, prunedBytes := first, int64(0)
	var name ledger.ChunkName
	var lostNames []ledger.ChunkName
	for index := range p.Chunks.CountSealedChunks() - p.GetRetainedChunkCount() {
		name, _ = p.Chunks.FindSealedChunk(max(first, name.LastVersion+1))
		if name.LastVersion > lastPrunable || next > first && (prunedBytes >= maxPruneBytes || index >= maxPruneChunkCount) {
			break
		}
		if own, copyErr := p.verifyArchivedCopy(ctx, name); copyErr == nil {
			prunedBytes += own.SizeBytes
		} else if !objectstore.IsRequestFailure(copyErr) && p.isLost(name) {
			lostNames = append(lostNames, name)
		} else {
			// The attester's recheck restores a lost object, and clears the alarm.
			err = p.updateAlarm(alarmKey{alarmConflict, name.FirstVersion}, copyErr)
			break
		}
		if !p.hasLostHeader(name.LastVersion + 1) {
			next = name.LastVersion + 1
		}
	}
	if next == first {
		return false, err
	}
	_, checkErr := p.checkLocation(ctx)
	if checkErr == nil {
		checkErr = p.checkDamageReports(ctx)
	}
	if checkErr != nil || p.getPrunableArchivedVersion() < next-1 {
		return false, checkErr
	}
	return true, errors.Join(err, p.Chunks.Prune(next, lostNames...))
}

// isBucketAccepted does not wait for the next inspection, since the first one may precede the archive's description.
func (p *pruner) isBucketAccepted(ctx context.Context) (bool, error) {
	if !p.hasCheckedListings {
		hasDescription := p.getProgress().IsInitialized
		if err := p.checkListings(ctx); err != nil {
			return false, err
		}
		p.hasCheckedListings = hasDescription
	}
	return !p.hasRefusedBucket(), nil
}

func (p *pruner) isLost(name ledger.ChunkName) bool {
	return name.LastVersion <= p.options.AcceptedLossVersion && p.isAcceptedLoss(name.LastVersion, p.Chunks.VerifyChunk(name.FirstVersion, nil))
}

// hasLostHeader reports whether an accepted loss prevents the local ledger from starting at version first.
func (p *pruner) hasLostHeader(first ledger.Version) bool {
	if first > p.options.AcceptedLossVersion {
		return false
	}
	_, err := p.Chunks.ReadChunkHeader(first)
	return p.isAcceptedLoss(first, err)
}

// verifyArchivedCopy reads the object, and compares it with what this node signed for its own copy.
func (p *pruner) verifyArchivedCopy(ctx context.Context, name ledger.ChunkName) (*ledger.ChunkAttestation, error) {
	verifier, err := p.getVerifier()
	if err != nil {
		return nil, err
	}
	own, err := p.archive.ReadAttestation(ctx, verifier, archive.AttestationKey{LastVersion: name.LastVersion, NodeID: p.options.Signer.GetNodeID()})
	if err != nil {
		return nil, err
	}
	if own.Name != name {
		// name is a run of missing files.
		return nil, errors.Join(fmt.Errorf("this node attested chunk %s, and lists %s", own.Name, name), p.Chunks.VerifyChunk(name.FirstVersion, nil))
	}
	// This node's key may have signed own for another history.
	local := p.Chunks.FindAttestation(name)
	if local == nil {
		if err := p.compareWithoutLocalRead(ctx, own); err == nil || ctx.Err() != nil || objectstore.IsRequestFailure(err) {
			return own, err
		}
		// The local file shows which of the two copies differs.
		local = new(ledger.ChunkAttestation)
		if _, err := p.newChunkSource(name, local, nil)(io.Discard); err != nil {
			// Without an authentic local chunk, only the Merkle tree identifies the history of the object.
			reader := &scrubber{session: p.session, throttle: p.throttle}
			return own, reader.authenticateChunk(objectstore.WithDurableReads(ctx), own)
		}
	}
	if archive.GetAttestedDigest(local) != archive.GetAttestedDigest(own) {
		return nil, fmt.Errorf("%w: this node's attestation of chunk %s does not match its local chunk", archive.ErrDamaged, name)
	}
	return own, p.archive.VerifyChunk(objectstore.WithDurableReads(ctx), own, p.throttle)
}

// compareWithoutLocalRead succeeds only if the object has the bytes of the intact local chunk, whose hashes a restart has discarded.
// The header and the records determine those bytes, and the Merkle tree in memory covers the records.
func (p *pruner) compareWithoutLocalRead(ctx context.Context, own *ledger.ChunkAttestation) error {
	header, err := p.Chunks.ReadChunkHeader(own.Name.FirstVersion)
	if err != nil {
		return err
	}
	expected := p.Chunks.EncodeChunkHeader(&header)
	actual := prefixWriter{prefix: make([]byte, 0, len(expected))}
	reader, durableContext := &scrubber{session: p.session, throttle: p.throttle}, objectstore.WithDurableReads(ctx)
	if err := reader.copyAuthenticChunk(durableContext, own, &actual); err != nil {
		return err
	}
	if !bytes.Equal(actual.prefix, expected) {
		return fmt.Errorf("%w: the header of chunk %s differs from the local one", archive.ErrDamaged, own.Name)
	}
	return nil
}

// prefixWriter keeps as many bytes as prefix has capacity, and discards the rest.
type prefixWriter struct {
	prefix []byte
}

func (w *prefixWriter) Write(data []byte) (int, error) {
	w.prefix = append(w.prefix, data[:min(len(data), cap(w.prefix)-len(w.prefix))]...)
	return len(data), nil
}

// removeDetachedChunks deletes each detached file that is a prefix of its archived chunk.
func (p *pruner) removeDetachedChunks(ctx context.Context) error {
	names, err := p.Chunks.ListDetachedChunks()
	if err != nil {
		return err
	}
	reader := p.archive.NewReader(objectstore.WithDurableReads(ctx), p.getVerifier)
	p.removeDetachedDamagedFiles(objectstore.WithDurableReads(ctx))
	remaining := map[ledger.Version]bool{}
	for _, name := range names {
		err := p.compareDetachedChunk(reader, name)
		if err == nil {
			err = p.Chunks.RemoveDetachedChunk(name)
		}
		if err != nil && archive.IsContentError(err) && name.FirstVersion < p.getFirstRequiredVersion() {
			continue // The loss is accepted. The file stays, since it may be the only copy.
		}
		remaining[name.FirstVersion] = err != nil
		if err := p.updateAlarm(alarmKey{alarmDetached, name.FirstVersion}, err); err != nil {
			return err
		}
	}
	// An operator resolves an alarm by moving the file away.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, version := range p.listAlarmsLocked(alarmDetached) {
		if !remaining[version] {
			delete(p.alarms, alarmKey{alarmDetached, version})
		}
	}
	return nil
}

// removeDetachedDamagedFiles deletes each such file whose archived chunk matches this node's Merkle tree.
// An attestation is insufficient, because the voters also sign another history. The next call repeats a failed step.
func (p *pruner) removeDetachedDamagedFiles(ctx context.Context) {
	reader := &scrubber{session: p.session, throttle: p.throttle}
	files, _ := p.Chunks.ListDetachedDamagedFiles()
	for _, file := range files {
		if _, err := reader.verifyArchivedChunk(ctx, file.FirstVersion, func(ledger.ChunkName) {}); err == nil {
			_ = p.Chunks.RemoveDetachedDamagedFile(file)
		}
	}
}

func (p *pruner) compareDetachedChunk(reader *archive.Reader, name ledger.ChunkName) error {
	file, err := p.Chunks.OpenDetachedChunk(name)
	if err != nil {
		return err
	}
	local, archived := objectstore.NewDigestWriter(), objectstore.NewDigestWriter()
	sizeBytes, err := io.Copy(io.MultiWriter(local, p.throttle), file)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	archivedName, content, err := reader.OpenChunk(name.FirstVersion)
	if err == nil {
		_, err = io.Copy(io.MultiWriter(archived, p.throttle), io.LimitReader(content, sizeBytes))
	}
	if err == nil && local.GetDigest() != archived.GetDigest() {
		err = fmt.Errorf("%w, or the file %s is: it is no prefix of the archived chunk %s", archive.ErrDamaged, p.Chunks.GetDetachedPath(name), archivedName)
	}
	return err
}
