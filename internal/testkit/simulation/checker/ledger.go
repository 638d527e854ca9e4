package checker

import (
	"bytes"
	"fmt"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

type agreedRecord struct {
	id    ledger.TransactionID
	time  ledger.Timestamp
	frame []byte
	// tree and digest include this record.
	tree   ledger.Tree
	digest ledger.StateDigest
	// request is nil for a system record.
	request *Request
}

// GetLastID returns the end of the longest ledger that any replica has had.
func (c *Checker) GetLastID() ledger.TransactionID {
	if len(c.records) == 0 {
		return ledger.TransactionID{}
	}
	return c.records[len(c.records)-1].id
}

// IsCommitted reports whether id is in the agreed ledger.
func (c *Checker) IsCommitted(id ledger.TransactionID) bool {
	return id.Version >= 1 && int(id.Version) <= len(c.records) && c.records[id.Version-1].id == id
}

// GetCheckpoint returns the tree root at a version of the agreed ledger.
func (c *Checker) GetCheckpoint(version ledger.Version) ledger.Checkpoint {
	return ledger.Checkpoint{Version: version, Root: c.records[version-1].tree.GetRootHash()}
}

// GetRecordTime returns the time of a version of the agreed ledger.
func (c *Checker) GetRecordTime(version ledger.Version) ledger.Timestamp {
	return c.records[version-1].time
}

// GetStateDigest returns the ID and the state digest at a version of the agreed ledger.
func (c *Checker) GetStateDigest(version ledger.Version) (ledger.TransactionID, ledger.StateDigest) {
	record := &c.records[version-1]
	return record.id, record.digest
}

// RecordFrames checks frames of a replica's ledger that follow version
// previous, and returns their last version. The first replica to append a
// version defines it. The Checker keeps frames.
func (c *Checker) RecordFrames(previous ledger.Version, frames []byte) (ledger.Version, error) {
	err := visitFrames(frames, func(id ledger.TransactionID, frame []byte) error {
		if previous++; int(previous) > len(c.records) {
			return c.appendFrame(frame)
		}
		if agreed := &c.records[previous-1]; !bytes.Equal(agreed.frame, frame) {
			return fmt.Errorf("P3: record %v differs from the committed record %v", id, agreed.id)
		}
		return nil
	})
	return previous, err
}

func (c *Checker) appendFrame(frame []byte) error {
	var record ledger.Record
	body := frame[ledger.FrameHeaderBytes:]
	if err := record.DecodeBody(body); err != nil {
		return err
	}
	if err := c.checkRecord(&record); err != nil {
		return fmt.Errorf("committed record %v: %w", record.ID, err)
	}
	if err := c.checkRecordTime(frame); err != nil {
		return err
	}
	agreed := agreedRecord{id: record.ID, time: record.Time, frame: frame}
	var err error
	switch {
	case record.Kind != ledger.KindTransaction:
	case len(record.Writes) == 0:
		err = c.voidRequest(&record)
	case string(record.Principal) == ledger.RetentionPrincipal:
		err = c.commitCut(&record)
	default:
		agreed.request = c.requestsByContent[getRecordKey(&record)]
		err = c.commitRequest(agreed.request, &record)
	}
	if err != nil {
		return fmt.Errorf("committed record %v: %w", record.ID, err)
	}
	c.tree.AppendLeaf(body)
	agreed.tree, agreed.digest = c.tree, c.digest
	c.records = append(c.records, agreed)
	return nil
}

// checkRecord checks what does not depend on a request.
func (c *Checker) checkRecord(record *ledger.Record) error {
	if len(c.records) == 0 {
		return nil
	}
	previous := &c.records[len(c.records)-1]
	isSnapshotVersion := record.ID.Version%c.genesis.SnapshotInterval == 0
	switch disclosed := c.disclosures[record.ID]; {
	case record.ID.Version != previous.id.Version+1 || record.ID.Term < previous.id.Term:
		return fmt.Errorf("P3: it does not follow %v", previous.id)
	case record.Time < previous.time:
		return fmt.Errorf("time=%d is before the previous time=%d", record.Time, previous.time)
	case c.finalStatuses[record.ID] == transaction.StatusInvalid:
		return fmt.Errorf("P2: a node reported %v invalid", record.ID)
	case disclosed != nil && disclosed.recordKey != getRecordKey(record):
		return fmt.Errorf("P1: its ID was disclosed for another transaction, %v", disclosed)
	case isSnapshotVersion != (record.Kind == ledger.KindSnapshot):
		return fmt.Errorf("P3: kind=%d contradicts snapshot_interval=%d", record.Kind, c.genesis.SnapshotInterval)
	case isSnapshotVersion && !bytes.Equal(record.Payload, c.digest[:]):
		return fmt.Errorf("P3: state digest is %x, expected %v", record.Payload, c.digest)
	}
	return c.followSignatures(record)
}

// commitRequest checks that request may take effect as record, and applies it.
func (c *Checker) commitRequest(request *Request, record *ledger.Record) error {
	if request == nil {
		return fmt.Errorf("P2: no client submitted it (client_id=%q request_number=%d)", record.ClientID, record.RequestNumber)
	}
	for _, other := range request.getVariants() {
		if !other.committedID.IsZero() {
			return fmt.Errorf("P1: its request ID already committed as %v: %v", other.committedID, other)
		}
	}
	if err := request.checkSessionCommit(record); err != nil {
		return err
	}
	previousVersion := record.ID.Version - 1
	if previousVersion < request.submittedAfter {
		return fmt.Errorf("P4: %v was submitted after version %d had committed", request, request.submittedAfter)
	}
	if index := c.state.findRefusal(request, previousVersion); index >= 0 {
		return fmt.Errorf("P1: condition %d of %v does not hold", index, request)
	}
	if err := c.state.checkRecordedValues(request, record); err != nil {
		return err
	}
	request.committedID = record.ID
	if err := request.checkOutcome(); err != nil {
		return err
	}
	for _, write := range record.Writes {
		if err := c.applyWrite(write, record.ID); err != nil {
			return err
		}
	}
	return nil
}

func (c *Checker) applyWrite(write ledger.Write, id ledger.TransactionID) error {
	previous := c.resolveRemoval(&write, c.state.getEntry(write.Key, id.Version))
	if expires := c.retention.isExpiring(&write, id.Version); write.Expires != expires {
		return fmt.Errorf("P3: write of key %q has expires=%t, expected %t", write.Key, write.Expires, expires)
	} else if string(write.Key) == ledger.RetentionKey {
		c.retention.applySettings(write.Value, id)
	}
	if previous.Deleted && previous.ID.Term != 0 && previous.ID.Version <= c.horizon && write.PreviousVersion == 0 {
		previous = transaction.Entry{}
		c.ExpiredLinkCount++
	}
	if string(write.Key) == ledger.DeletionIndexKey {
		horizon, err := ledger.DecodeTombstoneHorizon(write.Value, id.Version)
		if c.horizon = max(c.horizon, horizon); err != nil {
			return err
		}
	}
	var replacedHash ledger.Hash
	if hasValue(previous) {
		replacedHash = ledger.HashEntry(write.Key, previous.ID.Version, previous.Value)
		c.digest.SubtractHash(replacedHash)
	}
	if write.PreviousVersion != previous.ID.Version || write.Replaces != hasValue(previous) || write.ReplacedHash != replacedHash {
		return fmt.Errorf("P3: write of key %q has previous_version=%d replaces=%t replaced_hash=%v, expected %d, %t and %v",
			write.Key, write.PreviousVersion, write.Replaces, write.ReplacedHash, previous.ID.Version, hasValue(previous), replacedHash)
	}
	if !write.Delete {
		c.digest.AddHash(ledger.HashEntry(write.Key, id.Version, write.Value))
	}
	c.state[string(write.Key)] = append(c.state[string(write.Key)], transaction.Entry{ID: id, Value: write.Value, Deleted: write.Delete})
	return nil
}

// ComputeChunkFiles returns the ledger directory, by file name, that the agreed records give.
func (c *Checker) ComputeChunkFiles() (map[string][]byte, error) {
	files := map[string][]byte{}
	builder := ledger.NewChunkBuilder(c.genesis, &ledger.ChunkHeader{})
	content := builder.GetHeader().AppendEncoding(nil, c.genesis)
	for _, record := range c.records {
		if !builder.HasCapacity(len(record.frame)) {
			name := ledger.ChunkName{FirstVersion: builder.GetHeader().GetFirstVersion(), LastVersion: builder.GetLastID().Version}
			files[name.String()] = builder.AppendFooter(content)
			builder = ledger.NewChunkBuilder(c.genesis, builder.GetNextHeader())
			content = builder.GetHeader().AppendEncoding(nil, c.genesis)
		}
		if err := builder.AddFrame(record.frame); err != nil {
			return nil, fmt.Errorf("recompute the chunk of record %v: %w", record.id, err)
		}
		content = append(content, record.frame...)
	}
	files[ledger.ChunkName{FirstVersion: builder.GetHeader().GetFirstVersion()}.String()] = content
	return files, nil
}
