package archiveaudit

import (
	"cmp"
	"math"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/transfer"
	"hubbard.example/ledgerkv/ledger"
)

const (
	AttestationPollInterval = 250 * time.Millisecond
	// polledChunkCount bounds the newest chunks whose attestations an audit waits for.
	polledChunkCount = 64
)

// waitForVoters returns the ranges of chunks that voters have not attested. A running
// cluster attests a chunk after uploading it, so the newest chunks get AttestationTimeout.
// A backup has no attestation, and none is expected of it.
func (c *attestationComparison) waitForVoters(genesis *ledger.Genesis, chunks []ledger.ChunkName) ([]AttestedRange, error) {
	if len(c.ranges) == 0 {
		if isArchive, err := c.archive.IsWrittenByNodes(c.ctx); err != nil || !isArchive {
			return []AttestedRange{}, err
		}
	}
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

// precedesRemoval reports whether the node of gap lost its vote within RemovalInterval after the first chunk of gap was sealed.
// A node attests a chunk after its upload, and stops at its removal, so even a healthy one leaves such a gap. One that had been down for longer leaves an older gap.
func (c *attestationComparison) precedesRemoval(gap AttestedRange, chunks []ledger.ChunkName) (bool, error) {
	first := chunks[slices.IndexFunc(chunks, func(name ledger.ChunkName) bool { return name.FirstVersion == gap.FirstVersion })]
	for _, handover := range c.verifier.GetChain(math.MaxUint64) {
		var change ledger.Record
		if err := change.DecodeBody(handover.Record); err != nil {
			return false, err
		}
		if change.ID.Version < gap.LastVersion || c.verifier.GetSigningMembership(change.ID.Version+1).IsVoter(gap.NodeID) {
			continue
		}
		// Only another node's attestation authenticates the time in the chunk.
		if len(c.attesterIDs[first.LastVersion]) == 0 {
			return false, nil
		}
		content, err := c.OpenChunk(first)
		if err != nil {
			return false, err
		}
		var last ledger.Record
		err = transfer.VisitObjectFrames(content, first.LastVersion, first.LastVersion, func(frame []byte) error { return last.DecodeBody(frame[ledger.FrameHeaderBytes:]) })
		return change.Time.Subtract(last.Time) <= c.RemovalInterval, err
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
