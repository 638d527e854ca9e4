package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/ledger"
)

const tailPollInterval = 100 * time.Millisecond

// ErrUnsigned reports a request for records that no signature covers.
var ErrUnsigned = errors.New("no signature covers the requested records")

// SignatureOptions configures how Export, Replay, ReadRecords, ReadSnapshots and
// ReadMemberships authenticate records. With the zero value they return only the
// records that a checkpoint covers, under the keys of the ledger's first record.
type SignatureOptions struct {
	// Genesis is the content of trust.json. Without it, a ledger that was replaced together with its keys passes.
	Genesis *ledger.Genesis
	// Checkpoint is a kept checkpoint, or nil. It supplies the membership changes before
	// the range. The ledger must have its root, so the chunks between its version and the range are read too.
	Checkpoint []byte
	// IncludeUnsigned also returns the unsigned tail. Without Genesis and Checkpoint, no signature is checked.
	IncludeUnsigned bool
	// TailTimeout is how long after the last write to the open chunk a running node may take to sign the selected records.
	TailTimeout time.Duration
	// ReportCoverage, if set, is called once before a successful return.
	ReportCoverage func(Coverage)
}

// Coverage states what the signatures of a read covered.
type Coverage struct {
	// SignedVersion is the highest examined version that a verified checkpoint covers, or 0.
	SignedVersion ledger.Version
	// UnsignedCount selected records, other than checkpoints, follow SignedVersion.
	// They were omitted, unless IncludeUnsigned is set.
	UnsignedCount uint64
	// UnsignedVersions spans those records.
	UnsignedVersions Range
	// MatchesCheckpoint is set if the ledger was compared with the root of the kept checkpoint.
	MatchesCheckpoint bool
	// lastVersion is that of the last record examined.
	lastVersion ledger.Version
	// end is the root at the last released version, and keptCheckpoint covers it.
	end            ledger.Checkpoint
	keptCheckpoint []byte
	// signers has the membership changes through the examined records. It is nil if no signature was checked.
	signers *ledger.Verifier
}

// addEarlierRead extends c by the coverage of a read of the versions that precede those of c.
func (c *Coverage) addEarlierRead(earlier Coverage) {
	c.SignedVersion = max(c.SignedVersion, min(earlier.SignedVersion, c.lastVersion))
	if c.UnsignedCount += earlier.UnsignedCount; earlier.UnsignedCount > 0 {
		c.UnsignedVersions = Range{From: earlier.UnsignedVersions.From, To: max(earlier.UnsignedVersions.To, c.UnsignedVersions.To)}
	}
}

// checkRange fails unless c has every selected record of versions. A range without an end may start just after the last record.
func (c *Coverage) checkRange(versions Range, includesUnsigned bool) error {
	if versions.To > c.lastVersion || versions.From > c.lastVersion+1 {
		return fmt.Errorf("ledger ends at version %d, before version %d, so the copy may lack records of the range", c.lastVersion, max(versions.From, versions.To))
	} else if versions.To != 0 && c.UnsignedCount > 0 && !includesUnsigned {
		return fmt.Errorf("%w: no checkpoint follows versions %d to %d", ErrUnsigned, c.UnsignedVersions.From, c.UnsignedVersions.To)
	}
	return nil
}

func (o SignatureOptions) checksNoSignature() bool {
	return o.IncludeUnsigned && o.Genesis == nil && o.Checkpoint == nil
}

func (s Source) getSignatureOptions() SignatureOptions {
	if s.Signatures == nil {
		return SignatureOptions{}
	}
	return *s.Signatures
}

// deferCoverageReport returns s without ReportCoverage, for an operation of several reads, and the function that reports their total.
func (s Source) deferCoverageReport() (_ Source, reportCoverage func(Coverage)) {
	options := s.getSignatureOptions()
	if reportCoverage = options.ReportCoverage; reportCoverage == nil {
		reportCoverage = func(Coverage) {}
	}
	options.ReportCoverage, s.Signatures = nil, &options
	return s, reportCoverage
}

// FindSignedVersion returns the highest version, up to versions.To, that a verified
// checkpoint covers, or 0. It reads the chunks from versions.From on.
func (s Source) FindSignedVersion(ctx context.Context, versions Range) (ledger.Version, error) {
	versions.From = s.resolveFirstVersion(versions.From)
	coverage, err := s.readSignedBatches(ctx, recordSelector{versions: versions, matches: func(*ledger.Record) bool { return false }}, nil)
	return min(coverage.SignedVersion, cmp.Or(versions.To, coverage.SignedVersion)), err
}

// readSignedRecords is readSignedBatches with one call of visit per record.
func (s Source) readSignedRecords(ctx context.Context, selector recordSelector, visit func(*ledger.Record, Location) error) (Coverage, error) {
	return s.readSignedBatches(ctx, selector, func(batch *recordBatch) error { return batch.visitRecords(visit) })
}

// readSignedBatches submits the selected records in order, each after a signature that covers it was verified.
func (s Source) readSignedBatches(ctx context.Context, selector recordSelector, submit func(*recordBatch) error) (Coverage, error) {
	options := s.getSignatureOptions()
	reader := &signedReader{source: s, options: options, selector: selector, submit: submit}
	if err := reader.readChunks(ctx); err != nil {
		return Coverage{}, err
	}
	// The wait releases no record after those of the first pass, so the coverage ends with them.
	examinedVersion := reader.coverage.lastVersion
	for deadline := getTailDeadline(reader.lastFile, options.TailTimeout); selector.getAwaitedVersion(reader.coverage) != 0 && !options.IncludeUnsigned && time.Now().Before(deadline); {
		if !timing.SleepContext(ctx, tailPollInterval) {
			return Coverage{}, ctx.Err()
		}
		reader.selector.versions = Range{From: max(selector.versions.From, reader.releasedVersion+1), To: selector.getAwaitedVersion(reader.coverage)}
		if err := reader.readChunks(ctx); err != nil {
			return Coverage{}, err
		}
	}
	coverage := reader.coverage
	coverage.signers = reader.signers
	coverage.lastVersion, coverage.SignedVersion = min(coverage.lastVersion, examinedVersion), min(coverage.SignedVersion, examinedVersion)
	if coverage.SignedVersion == 0 && coverage.UnsignedCount > 0 && !options.IncludeUnsigned {
		return Coverage{}, fmt.Errorf("%w: no checkpoint follows versions %d to %d", ErrUnsigned, coverage.UnsignedVersions.From, coverage.UnsignedVersions.To)
	}
	if selector.needsWholeRange {
		if err := coverage.checkRange(selector.versions, options.IncludeUnsigned); err != nil {
			return Coverage{}, err
		}
	}
	if options.ReportCoverage != nil {
		options.ReportCoverage(coverage)
	}
	return coverage, nil
}

// getAwaitedVersion returns the last version whose signature the read still needs, or 0.
func (s recordSelector) getAwaitedVersion(coverage Coverage) ledger.Version {
	if last := s.versions.To; s.needsSignedEnd && coverage.SignedVersion < last && last <= coverage.lastVersion {
		return last
	}
	return coverage.UnsignedVersions.To
}

// getTailDeadline returns a past time unless a node may still be appending to file.
func getTailDeadline(file chunkFile, timeout time.Duration) time.Time {
	if file.isArchived {
		return time.Time{}
	}
	var age time.Duration // A file that is missing was just sealed.
	if info, err := os.Stat(file.getStartLocation().File); err == nil {
		age = max(time.Since(info.ModTime()), 0)
	}
	return time.Now().Add(timeout - age)
}
