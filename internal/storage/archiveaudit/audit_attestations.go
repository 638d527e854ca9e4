package archiveaudit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/ledger"
)

// AttestedRange describes ChunkCount archived chunks that one node has attested or, in AttestationReport.Missing, has not.
type AttestedRange struct {
	NodeID       ledger.NodeID  `json:"node_id"`
	ChunkCount   int            `json:"chunk_count"`
	FirstVersion ledger.Version `json:"first_version"`
	LastVersion  ledger.Version `json:"last_version"`
}

// AttestationReport is the result of CompareAttestations.
type AttestationReport struct {
	// ChunkCount counts the archived chunks, of which UnattestedCount have no attestation.
	ChunkCount      int             `json:"chunk_count"`
	UnattestedCount int             `json:"unattested_chunk_count"`
	Replicas        []AttestedRange `json:"replicas"`
	// Missing holds each run of chunks that a node has not attested, although it was a voter at their ends.
	Missing []AttestedRange `json:"missing"`
	// Removed and Implied hold, instead of Missing, the runs whose chunks other voters have attested. The node of one in Removed is
	// no longer a voter. That of one in Implied has attested a later chunk, whose header has the root of all earlier records.
	Removed []AttestedRange `json:"removed"`
	Implied []AttestedRange `json:"implied"`
	// FirstOpenVersion is the first version of the open chunk if Source.LastComparedVersion is in that chunk, which no voter has attested yet.
	FirstOpenVersion ledger.Version `json:"first_open_version,omitempty"`
}

// CompareAttestations checks the signature of every attestation from version
// from on, and that the archived chunk has the attested bytes. The failure with
// the lowest version is returned as an *audit.CheckError.
func (s *Source) CompareAttestations(genesis *ledger.Genesis, from ledger.Version) (*AttestationReport, error) {
	verifier, err := s.archive.LoadVerifier(s.ctx, genesis)
	if err != nil {
		return nil, err
	}
	comparison := s.newComparison(verifier)
	if err := comparison.compareFrom(from); err != nil {
		return nil, err
	}
	// Listed last, this holds every chunk that was compared, also while nodes add more.
	names, _, err := s.ListChunkRange(audit.Range{From: from, To: s.LastComparedVersion})
	if failure, isCheckError := errors.AsType[*audit.CheckError](err); isCheckError {
		return nil, failure
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", audit.ErrArchiveUnreadable, err)
	}
	// A backup has no attestation, and may omit its first chunks.
	isArchive := len(comparison.ranges) > 0
	if !isArchive {
		if isArchive, err = s.archive.IsWrittenByNodes(s.ctx); err != nil {
			return nil, err
		}
	}
	versions := audit.Range{From: max(from, genesis.GetFirstAvailableVersion()), To: s.LastComparedVersion}
	if names = SelectChunks(names, versions); isArchive && (len(names) > 0 || versions.To != 0) {
		if err := CheckChunksAreConsecutive(names, versions); err != nil {
			return nil, &audit.CheckError{Location: audit.Location{File: s.GetLocation()}, Err: err}
		}
	}
	var firstOpenVersion ledger.Version
	if isArchive && versions.To != 0 && len(names) > 0 && !names[len(names)-1].IsSealed() {
		firstOpenVersion = names[len(names)-1].FirstVersion
	}
	names = slices.DeleteFunc(names, func(name ledger.ChunkName) bool { return !name.IsSealed() })
	var missing []AttestedRange
	if isArchive {
		if missing, err = comparison.waitForVoters(genesis, names); err != nil {
			return nil, err
		}
	}
	report := &AttestationReport{ChunkCount: len(names), FirstOpenVersion: firstOpenVersion, Replicas: []AttestedRange{}, Missing: []AttestedRange{}, Removed: []AttestedRange{}, Implied: []AttestedRange{}}
	for _, gap := range missing {
		if err := comparison.addGap(report, genesis, gap, names); err != nil {
			return nil, err
		}
	}
	for _, name := range names {
		if len(comparison.attesterIDs[name.LastVersion]) == 0 {
			report.UnattestedCount++
		}
	}
	for _, id := range slices.Sorted(maps.Keys(comparison.ranges)) {
		report.Replicas = append(report.Replicas, *comparison.ranges[id])
	}
	return report, nil
}

type attestationComparison struct {
	*Source
	verifier *ledger.Verifier

	mutex sync.Mutex
	// attesterIDs holds the nodes whose attestations match, by the last version of the chunk.
	attesterIDs map[ledger.Version][]ledger.NodeID
	ranges      map[ledger.NodeID]*AttestedRange
	failure     *audit.CheckError
}

func (s *Source) newComparison(verifier *ledger.Verifier) *attestationComparison {
	return &attestationComparison{Source: s, verifier: verifier, ranges: map[ledger.NodeID]*AttestedRange{}, attesterIDs: map[ledger.Version][]ledger.NodeID{}}
}

// compareFrom checks the attestations from version from on that no earlier call has checked.
func (c *attestationComparison) compareFrom(from ledger.Version) error {
	if err := c.compareChunks(from); err != nil {
		return fmt.Errorf("%w: %w", audit.ErrArchiveUnreadable, err)
	}
	if c.failure != nil {
		return c.failure
	}
	return nil
}

func (c *attestationComparison) compareChunks(from ledger.Version) error {
	group, ctx := errgroup.WithContext(c.ctx)
	group.SetLimit(auditConcurrency)
	var keys []archive.AttestationKey
	var previousVersion ledger.Version
	submitKeys := func() {
		submitted := keys
		keys = nil
		group.Go(func() error { return c.compareChunk(ctx, submitted) })
	}
	for object, err := range c.archive.IterateAttestations(ctx, from) {
		if err != nil {
			return cmp.Or(group.Wait(), err)
		}
		key, isValid := c.archive.ParseAttestationName(object.Name)
		if isValid && key.LastVersion != previousVersion {
			if c.LastComparedVersion != 0 && previousVersion >= c.LastComparedVersion {
				break
			}
			previousVersion = key.LastVersion
		}
		if isValid && !c.hasMatch(key) {
			if len(keys) > 0 && keys[0].LastVersion != key.LastVersion {
				submitKeys()
			}
			keys = append(keys, key)
		}
	}
	if len(keys) > 0 {
		submitKeys()
	}
	return group.Wait()
}

// compareChunk takes the attestations of one chunk, and reads the chunk once if they are equal.
func (c *attestationComparison) compareChunk(ctx context.Context, keys []archive.AttestationKey) error {
	var matched *ledger.ChunkAttestation
	for _, key := range keys {
		var attestation *ledger.ChunkAttestation
		err := archive.RetryRequest(ctx, func() (err error) {
			attestation, err = c.archive.ReadAttestation(ctx, c.verifier, key)
			if err != nil || (matched != nil && attestation.Name == matched.Name && attestation.SHA256 == matched.SHA256) {
				return err
			}
			return c.archive.VerifyChunk(ctx, attestation, nil)
		})
		if errors.Is(err, archive.ErrDamaged) {
			c.recordFailure(key, attestation, err)
			return nil
		} else if err != nil {
			return err
		}
		c.recordMatch(key.NodeID, attestation.Name)
		matched = attestation
	}
	return nil
}

func (c *attestationComparison) hasMatch(key archive.AttestationKey) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Contains(c.attesterIDs[key.LastVersion], key.NodeID)
}

func (c *attestationComparison) recordMatch(id ledger.NodeID, name ledger.ChunkName) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.attesterIDs[name.LastVersion] = append(c.attesterIDs[name.LastVersion], id)
	if c.ranges[id] == nil {
		c.ranges[id] = &AttestedRange{NodeID: id, FirstVersion: name.FirstVersion}
	}
	attested := c.ranges[id]
	attested.ChunkCount++
	attested.FirstVersion, attested.LastVersion = min(attested.FirstVersion, name.FirstVersion), max(attested.LastVersion, name.LastVersion)
}

// recordFailure takes a nil attestation if that is itself invalid.
func (c *attestationComparison) recordFailure(key archive.AttestationKey, attestation *ledger.ChunkAttestation, cause error) {
	failure := &audit.CheckError{Location: audit.Location{File: c.location + "/" + c.archive.GetAttestationName(key), Version: key.LastVersion}, Err: cause}
	if attestation != nil {
		failure.Location = audit.Location{File: c.GetLocation() + "/" + attestation.Name.String(), Version: attestation.Name.FirstVersion}
		failure.Err = fmt.Errorf("not the chunk that node %d attested: %w", key.NodeID, cause)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.failure == nil || failure.Version < c.failure.Version {
		c.failure = failure
	}
}
