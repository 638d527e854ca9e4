package archiveaudit

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/ledger"
)

const (
	AttestationPollInterval = 250 * time.Millisecond
	// polledChunkCount bounds the newest chunks whose attestations an audit waits for.
	polledChunkCount = 64
)

// waitForVoters returns the ranges of chunks that voters have not attested. A running
// cluster attests a chunk after uploading it, so the newest chunks get AttestationTimeout.
func (c *attestationComparison) waitForVoters(genesis *ledger.Genesis, chunks []ledger.ChunkName) ([]AttestedRange, error) {
	deadline := time.Now().Add(c.AttestationTimeout)
	for {
		missing := c.findMissingRanges(genesis, chunks)
		includesNewestChunk := func(gap AttestedRange) bool { return gap.LastVersion == chunks[len(chunks)-1].LastVersion }
		if !slices.ContainsFunc(missing, includesNewestChunk) || !time.Now().Before(deadline) {
			return missing, nil
		}
		timing.SleepContext(c.ctx, AttestationPollInterval)
		if err := c.compareFrom(chunks[max(len(chunks)-polledChunkCount, 0)].FirstVersion); err != nil {
			return nil, err
		}
	}
}

// addGap appends gap to Missing, unless other voters have attested its chunks and its node can never do so.
func (c *attestationComparison) addGap(report *AttestationReport, gap AttestedRange, chunks []ledger.ChunkName) error {
	category := &report.Missing
	first := sort.Search(len(chunks), func(index int) bool { return chunks[index].FirstVersion >= gap.FirstVersion })
	hasUnattestedChunk := slices.ContainsFunc(chunks[first:first+gap.ChunkCount], func(name ledger.ChunkName) bool { return len(c.attesterIDs[name.LastVersion]) == 0 })
	switch {
	case hasUnattestedChunk:
	case !c.verifier.GetMembership().IsVoter(gap.NodeID):
		category = &report.Removed
	default:
		if isImplied, err := c.hasLaterAttestation(gap); err != nil {
			return err
		} else if isImplied {
			category = &report.Implied
		}
	}
	*category = append(*category, gap)
	return nil
}

// hasLaterAttestation reports whether the node of gap has attested the archived bytes of a later chunk, also one after the compared range.
func (c *attestationComparison) hasLaterAttestation(gap AttestedRange) (bool, error) {
	if attested := c.ranges[gap.NodeID]; attested != nil && attested.LastVersion > gap.LastVersion {
		return true, nil
	}
	for object, err := range c.archive.IterateAttestations(c.ctx, gap.LastVersion+1) {
		if err != nil {
			return false, fmt.Errorf("%w: %w", audit.ErrArchiveUnreadable, err)
		}
		if key, isValid := c.archive.ParseAttestationName(object.Name); isValid && key.NodeID == gap.NodeID {
			later := c.newComparison(c.verifier)
			if err := later.compareChunk(c.ctx, []archive.AttestationKey{key}); err != nil {
				return false, fmt.Errorf("%w: %w", audit.ErrArchiveUnreadable, err)
			}
			return later.failure == nil, nil
		}
	}
	return false, nil
}

// findMissingRanges omits the chunks that end before genesis, since the voters of a parent ledger wrote those.
func (c *attestationComparison) findMissingRanges(genesis *ledger.Genesis, chunks []ledger.ChunkName) []AttestedRange {
	missing, lastIndexes := []AttestedRange{}, map[ledger.NodeID]int{}
	for _, chunk := range chunks {
		if chunk.LastVersion < genesis.GetID().Version {
			continue
		}
		for _, id := range c.verifier.GetSigningMembership(chunk.LastVersion).GetVoterIDs() {
			if c.hasMatch(archive.AttestationKey{LastVersion: chunk.LastVersion, NodeID: id}) {
				continue
			}
			if index, found := lastIndexes[id]; !found || missing[index].LastVersion+1 != chunk.FirstVersion {
				lastIndexes[id], missing = len(missing), append(missing, AttestedRange{NodeID: id, FirstVersion: chunk.FirstVersion})
			}
			gap := &missing[lastIndexes[id]]
			gap.ChunkCount, gap.LastVersion = gap.ChunkCount+1, chunk.LastVersion
		}
	}
	slices.SortStableFunc(missing, func(left, right AttestedRange) int { return cmp.Compare(left.NodeID, right.NodeID) })
	return missing
}
