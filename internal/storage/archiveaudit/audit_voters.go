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

// addGap appends gap to Missing, unless other voters have attested its chunks, its node can never do so, and no minority can have altered them.
func (c *attestationComparison) addGap(report *AttestationReport, genesis *ledger.Genesis, gap AttestedRange, chunks []ledger.ChunkName) error {
	category := &report.Missing
	first := sort.Search(len(chunks), func(index int) bool { return chunks[index].FirstVersion >= gap.FirstVersion })
	gapChunks, laterChunks := chunks[first:first+gap.ChunkCount], chunks[first+gap.ChunkCount:]
	hasUnattestedChunk := slices.ContainsFunc(gapChunks, func(name ledger.ChunkName) bool { return len(c.attesterIDs[name.LastVersion]) == 0 })
	switch {
	case hasUnattestedChunk:
	case !c.verifier.GetMembership().IsVoter(gap.NodeID):
		if isAuthentic, err := c.authenticateChunks(genesis, gapChunks); err != nil {
			return err
		} else if isAuthentic {
			category = &report.Removed
		}
	default:
		laterVersion, err := c.findLaterAttestation(gap, laterChunks)
		if err != nil {
			return err
		} else if laterVersion == 0 {
			break
		}
		// The read compares each chunk's header with the tree of the records before it.
		versions := audit.Range{From: gap.FirstVersion, To: laterVersion}
		if err := (audit.Source{Archive: c.Source}).ReadUnverifiedRecords(c.ctx, versions, func(*ledger.Record) error { return nil }); err != nil {
			return fmt.Errorf("compare the versions %d to %d with the later chunk that node %d attested: %w", gap.FirstVersion, gap.LastVersion, gap.NodeID, err)
		}
		category = &report.Implied
	}
	*category = append(*category, gap)
	return nil
}

// authenticateChunks reports whether a majority of the voters has attested each of the consecutive chunks, or else has signed its records.
func (c *attestationComparison) authenticateChunks(genesis *ledger.Genesis, chunks []ledger.ChunkName) (bool, error) {
	var versions audit.Range
	for _, chunk := range chunks {
		voterIDs := c.verifier.GetSigningMembership(chunk.LastVersion).GetVoterIDs()
		attesterIDs := slices.DeleteFunc(slices.Clone(c.attesterIDs[chunk.LastVersion]), func(id ledger.NodeID) bool { return !slices.Contains(voterIDs, id) })
		if 2*len(attesterIDs) <= len(voterIDs) {
			versions = audit.Range{From: cmp.Or(versions.From, chunk.FirstVersion), To: chunk.LastVersion}
		}
	}
	if versions.To == 0 {
		return true, nil
	}
	signedVersion, err := audit.Source{Archive: c.Source, Signatures: &audit.SignatureOptions{Genesis: genesis}}.FindSignedVersion(c.ctx, versions)
	return signedVersion >= versions.To, err
}

// findLaterAttestation returns a version of the first chunk after gap whose archived bytes its node has attested, also one after laterChunks, or 0.
func (c *attestationComparison) findLaterAttestation(gap AttestedRange, laterChunks []ledger.ChunkName) (ledger.Version, error) {
	for _, chunk := range laterChunks {
		if c.hasMatch(archive.AttestationKey{LastVersion: chunk.LastVersion, NodeID: gap.NodeID}) {
			return chunk.FirstVersion, nil
		}
	}
	for object, err := range c.archive.IterateAttestations(c.ctx, gap.LastVersion+1) {
		if err != nil {
			return 0, fmt.Errorf("%w: %w", audit.ErrArchiveUnreadable, err)
		}
		if key, isValid := c.archive.ParseAttestationName(object.Name); isValid && key.NodeID == gap.NodeID {
			later := c.newComparison(c.verifier)
			if err := later.compareChunk(c.ctx, []archive.AttestationKey{key}); err != nil {
				return 0, fmt.Errorf("%w: %w", audit.ErrArchiveUnreadable, err)
			} else if later.failure != nil {
				return 0, nil
			}
			return later.ranges[gap.NodeID].FirstVersion, nil
		}
	}
	return 0, nil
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
