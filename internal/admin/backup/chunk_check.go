package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/archiveaudit"
	"hubbard.example/ledgerkv/internal/storage/ledgercopy"
	"hubbard.example/ledgerkv/internal/storage/transfer"
	"hubbard.example/ledgerkv/ledger"
)

// maxRejectedHeaders bounds the copies from stored headers that no checkpoint confirms, since the fault may be the cluster's.
const maxRejectedHeaders = 16

// chunkCheck passes over the destination's chunks from the newest to the oldest, and
// copies what is missing or damaged. In that direction each header authenticates the chunk before it.
type chunkCheck struct {
	*copier
	// unchecked is in ascending order, and precedes version next, where the checked chunks start.
	unchecked []archive.StoredChunk
	next      ledger.Version
	// getNextHeader returns the header at version next. It is nil before a gap.
	getNextHeader func() (ledger.ChunkHeader, error)
	// firstRequired is the header from which the destination must have every record.
	firstRequired ledger.ChunkHeader
	// unbrokenStart follows the newest gap below firstRequired, or is 0.
	unbrokenStart ledger.Version
}

// copyLedger extends the destination to the end of the plan.
func (c *copier) copyLedger(ctx context.Context) (*chunkCheck, error) {
	check := &chunkCheck{copier: c, unchecked: c.listing.chunks, next: c.plan.LastVersion + 1, firstRequired: c.plan.Genesis.GetFirstChunkHeader()}
	offered, _, err := ledger.ParseChunkHeader(c.plan.ChunkHeader)
	if err != nil {
		return nil, err
	}
	if c.options.SkipHistory && offered.GetFirstVersion() <= c.plan.Snapshot.GetVersion() {
		check.firstRequired = offered
	}
	if err := c.destination.RepairHandovers(ctx, c.plan.Chain); err != nil {
		return nil, err
	}
	// The records after an earlier tail may replace the signers of its snapshot, so the new backup is stored first.
	if err := check.copyPrecedingChunks(ctx); err != nil {
		return nil, err
	}
	return check, check.completeTails(ctx)
}

// completeTails seals the open chunks of earlier runs that precede firstRequired, whose tails will be deleted.
func (c *chunkCheck) completeTails(ctx context.Context) error {
	for _, tail := range c.listing.tails {
		first := tail.Name.FirstVersion
		if first >= c.firstRequired.GetFirstVersion() || slices.ContainsFunc(c.unchecked, func(chunk archive.StoredChunk) bool { return chunk.Name.FirstVersion == first }) {
			continue
		}
		header, err := ledgercopy.NewTailCopy(ctx, c.destination.Archive, tail).ReadHeader(c.plan.Genesis)
		if err == nil {
			_, err = c.copyRecords(ctx, &header, first)
		}
		if err != nil && !ledgercopy.IsDamage(err) {
			return err
		}
	}
	return nil
}

// checkTails moves away the damaged tails of earlier runs. It lists them again, since a repair changes a tail's size.
func (c *chunkCheck) checkTails(ctx context.Context) error {
	tails, err := c.destination.ListTails(ctx)
	if err != nil {
		return err
	}
	for _, tail := range slices.DeleteFunc(tails, func(tail archive.Tail) bool { return tail.LastVersion >= c.plan.LastVersion }) {
		_, err := ledgercopy.NewTailCopy(ctx, c.destination.Archive, tail).VerifyContent(c.plan.Genesis, c.verifier)
		if ledgercopy.IsDamage(err) {
			err = c.destination.Quarantine(ctx, tail.ObjectName, err)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *chunkCheck) isComplete() bool {
	return len(c.unchecked) == 0 && c.next <= c.firstRequired.GetFirstVersion()
}

func (c *chunkCheck) getCopy(ctx context.Context, chunk archive.StoredChunk) ledgercopy.Chunk {
	return ledgercopy.NewChunkCopy(archiveaudit.NewSource(ctx, c.destination.Archive, ""), chunk.Name)
}

// checkPrecedingChunk handles the chunk or the gap before c.next. Unless readsContent is
// set, it accepts by its name a chunk that fits and was not modified since the last run.
func (c *chunkCheck) checkPrecedingChunk(ctx context.Context, readsContent bool) error {
	count := len(c.unchecked)
	if count == 0 || c.unchecked[count-1].Name.LastVersion+1 < c.next {
		if c.next <= c.firstRequired.GetFirstVersion() {
			c.unbrokenStart = cmp.Or(c.unbrokenStart, c.next)
			c.next, c.getNextHeader = c.unchecked[count-1].Name.LastVersion+1, nil
			return nil
		}
		last := c.next - 1
		if err := c.copyPrecedingChunks(ctx); err != nil {
			return fmt.Errorf("the location lacks the chunk of version %d, and the cluster did not supply it: %w", last, err)
		}
		c.reportRepair(fmt.Sprintf("copied the missing versions %d to %d", c.next, last))
		return nil
	}
	chunk := c.unchecked[count-1]
	stored := c.getCopy(ctx, chunk)
	fits := chunk.Name.LastVersion+1 == c.next && (count == 1 || c.unchecked[count-2].Name.LastVersion < chunk.Name.FirstVersion)
	getHeader := func() (ledger.ChunkHeader, error) { return stored.ReadHeader(c.plan.Genesis) }
	if readsContent || !fits || chunk.ModifiedAt.After(c.listing.lastRun.ModifiedAt) && c.listing.lastRun.Number != 0 {
		header, err := c.verifyChunk(ctx, stored)
		if c.result.VerifiedBytes += chunk.SizeBytes; ledgercopy.IsDamage(err) {
			return c.repairChunk(ctx, chunk, err)
		} else if err != nil {
			return err
		}
		getHeader = func() (ledger.ChunkHeader, error) { return header, nil }
	} else {
		c.result.UnreadBytes += chunk.SizeBytes
	}
	c.unchecked, c.next, c.getNextHeader = c.unchecked[:count-1], chunk.Name.FirstVersion, getHeader
	return nil
}

func (c *chunkCheck) verifyChunk(ctx context.Context, stored ledgercopy.Chunk) (ledger.ChunkHeader, error) {
	builder, err := stored.VerifyContent(c.plan.Genesis, c.verifier)
	if err != nil {
		return ledger.ChunkHeader{}, err
	}
	if c.getNextHeader != nil {
		var expected ledger.ChunkHeader
		if expected, err = c.getNextHeader(); err == nil && expected.Tree != builder.GetNextHeader().Tree {
			err = fmt.Errorf("%w: %s does not lead to the header at version %d", transfer.ErrNotAuthentic, stored.Location, c.next)
		} else if err == nil && expected != *builder.GetNextHeader() {
			// No root covers the term and the time in the next header.
			_, err = c.copyRecords(ctx, builder.GetNextHeader(), c.next)
		}
	}
	return *builder.GetHeader(), err
}

// repairChunk replaces the last unchecked chunk.
func (c *chunkCheck) repairChunk(ctx context.Context, chunk archive.StoredChunk, damage error) error {
	err := errNoHeader
	if chunk.Name.LastVersion < c.next {
		err = c.copyPrecedingChunks(ctx)
	}
	if errors.Is(err, errNoHeader) {
		c.unchecked = c.unchecked[:len(c.unchecked)-1]
		return c.destination.Quarantine(ctx, chunk.ObjectName, damage)
	} else if err != nil {
		return fmt.Errorf("the location is damaged (%s), and the cluster did not supply those records: %w", damage.Error(), err)
	}
	return nil
}

// errNoHeader reports a damaged chunk that follows a gap below firstRequired.
var errNoHeader = errors.New("no valid header precedes the records")

// copyPrecedingChunks copies the records before c.next, from the last header that a checkpoint confirms.
func (c *chunkCheck) copyPrecedingChunks(ctx context.Context) error {
	isRequired, rejectedCount := c.next > c.firstRequired.GetFirstVersion(), 0
	adjacent, limit := c.next, min(c.next-1, c.getLastStart())
	for _, chunk := range slices.Backward(c.unchecked) {
		if isRequired && chunk.Name.FirstVersion < c.firstRequired.GetFirstVersion() || !isRequired && chunk.Name.LastVersion+1 < adjacent {
			break
		}
		adjacent = chunk.Name.FirstVersion
		headers, err := c.listHeaders(c.getCopy(ctx, chunk), limit)
		if err != nil {
			return err
		}
		for _, header := range headers {
			err := c.copyFrom(ctx, &header)
			if rejectedCount++; !errors.Is(err, transfer.ErrNotAuthentic) || rejectedCount == maxRejectedHeaders {
				return err
			}
		}
	}
	if !isRequired {
		return errNoHeader
	}
	return c.copyFrom(ctx, &c.firstRequired)
}

// listHeaders returns those of the headers after and before a chunk that are valid, and start at most at version limit.
func (c *chunkCheck) listHeaders(stored ledgercopy.Chunk, limit ledger.Version) (headers []ledger.ChunkHeader, _ error) {
	if stored.Name.LastVersion < limit {
		if builder, err := stored.VerifyContent(c.plan.Genesis, c.verifier); err == nil {
			headers = append(headers, *builder.GetNextHeader())
		} else if !ledgercopy.IsDamage(err) {
			return nil, err
		}
	}
	if stored.Name.FirstVersion <= limit {
		if header, err := stored.ReadHeader(c.plan.Genesis); err == nil {
			headers = append(headers, header)
		} else if !ledgercopy.IsDamage(err) {
			return nil, err
		}
	}
	return headers, nil
}

func (c *chunkCheck) copyFrom(ctx context.Context, start *ledger.ChunkHeader) error {
	isWritten, err := c.copyRecords(ctx, start, c.next-1)
	if err != nil {
		return err
	}
	c.next, c.getNextHeader = start.GetFirstVersion(), func() (ledger.ChunkHeader, error) { return *start, nil }
	for _, chunk := range slices.Backward(c.unchecked) {
		if chunk.Name.FirstVersion < c.next || err != nil {
			break
		}
		if c.unchecked = c.unchecked[:len(c.unchecked)-1]; !isWritten[chunk.Name] {
			err = c.destination.Quarantine(ctx, chunk.ObjectName, errors.New("the ledger has no chunk of that name"))
		}
	}
	return err
}
