package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/retention"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/ledger"
)

// Position summarizes the state after one log entry.
type Position struct {
	Log    cluster.LogPosition
	LastID ledger.TransactionID
	// ClusterVersion applies to the records after LastID. It is also the format
	// version of every row of a database or delta at this position.
	ClusterVersion ledger.ClusterVersion
	// Time is the time of the last batch.
	Time     ledger.Timestamp
	Digest   ledger.StateDigest
	KeyCount uint64
	// LastTransaction is the version of the newest transaction or upgrade record,
	// which a checkpoint must come to cover; 1 at genesis.
	LastTransaction ledger.Version
	// CheckpointNote is the payload of the newest checkpoint record.
	CheckpointNote []byte
	// Chain holds every membership change that has its handover, in order.
	Chain []ledger.Handover
	// PendingMembership is the body of a later membership record, or nil.
	PendingMembership []byte
	Expiry            Expiry
}

// progress is the part of the metadata that changes with every entry.
type progress struct {
	Position
	// termFirstVersion is the first version of LastID.Term, which has no term row yet.
	termFirstVersion ledger.Version
}

// applyMembership applies a record to Chain and PendingMembership. The replica verifies both.
func (p *progress) applyMembership(record *ledger.Record, genesis *ledger.Genesis) error {
	switch {
	case record.Kind == ledger.KindMembership && p.PendingMembership != nil:
		return errors.New("the previous membership record has no handover")
	case record.Kind == ledger.KindMembership:
		p.PendingMembership = record.AppendFrame(nil)[ledger.FrameHeaderBytes:]
	case record.Kind == ledger.KindCheckpoint && p.PendingMembership != nil:
		checkpoint, err := genesis.ParseNote(record.Payload)
		if err != nil || !checkpoint.IsHandover() {
			return err
		}
		handover := ledger.Handover{Record: p.PendingMembership, Checkpoint: string(record.Payload)}
		p.Chain, p.PendingMembership = append(slices.Clip(p.Chain), handover), nil
	}
	return nil
}

// metadata describes a flush point. Each delta holds it as one row.
type metadata struct {
	progress
	previousIndex cluster.LogIndex
	retention     snapshot.Retention
	isSnapshot    bool
	root          ledger.Hash
}

func newGenesisMetadata(genesis *ledger.Genesis) metadata {
	return metadata{progress: progress{
		Position: Position{
			Log: cluster.GenesisPosition, LastID: ledger.GenesisID, ClusterVersion: genesis.GetClusterVersion(),
			Time: genesis.CreatedAt, LastTransaction: ledger.GenesisID.Version,
		},
		termFirstVersion: ledger.GenesisID.Version,
	}}
}

func (m *metadata) buildManifest(ledgerID string) snapshot.Manifest {
	return snapshot.Manifest{
		FormatVersion: snapshot.ManifestFormatVersion,
		LedgerID:      ledgerID,
		TransactionID: m.LastID,
		LogIndex:      m.Log.Index,
		StateDigest:   m.Digest.String(),
		KeyCount:      m.KeyCount,
		TreeRoot:      m.root.String(),
	}
}

func (m *metadata) encodeRow(ledgerID string) []byte {
	value := codec.AppendBytes([]byte{byte(m.ClusterVersion)}, ledgerID)
	value = codec.AppendUvarint(codec.AppendUvarint(value, m.Log.Term), m.Log.Index)
	value = codec.AppendUvarint(transaction.AppendID(value, m.LastID), m.Time)
	value = codec.AppendUvarint(codec.AppendUvarint(value, m.KeyCount), m.LastTransaction)
	value = codec.AppendUvarint(codec.AppendBytes(value, m.CheckpointNote), m.termFirstVersion)
	value = codec.AppendUvarint(codec.AppendUvarint(value, m.previousIndex), m.retention.FlushOrdinal)
	for _, base := range []snapshot.Point{m.retention.NewestBase, m.retention.OldestBase} {
		value = codec.AppendUvarint(codec.AppendUvarint(value, base.Index), base.Version)
	}
	value = codec.AppendUvarint(codec.AppendBytes(value, m.PendingMembership), len(m.Chain))
	for _, handover := range m.Chain {
		value = codec.AppendBytes(codec.AppendBytes(value, handover.Record), handover.Checkpoint)
	}
	if m.ClusterVersion >= ledger.ClusterVersion2 {
		value = m.Expiry.appendEncoding(value)
	}
	if m.ClusterVersion >= ledger.ClusterVersion3 {
		value = m.Expiry.Retention.AppendEncoding(value)
	}
	return append(append(codec.AppendBool(value, m.isSnapshot), m.Digest[:]...), m.root[:]...)
}

// readMetadata returns the flush point of view, which is the genesis if view is empty.
func readMetadata(view *engine.View, genesis *ledger.Genesis) (metadata, error) {
	value, err := view.GetRow(keyspaceMetadata.encodeKey(nil))
	switch {
	case err != nil:
		return metadata{}, fmt.Errorf("read metadata row: %w", err)
	case len(view.ListTablePaths()) == 0:
		return newGenesisMetadata(genesis), nil
	}
	return decodeMetadata(value, genesis.LedgerID)
}

// decodeMetadata reads what encodeRow wrote. The result does not alias value.
func decodeMetadata(value []byte, ledgerID string) (metadata, error) {
	if len(value) > 0 && (value[0] == 0 || value[0] > byte(ledger.MaxClusterVersion)) {
		return metadata{}, fmt.Errorf("%w: format version is %d, expected 1 to %d", ErrIncompatible, value[0], ledger.MaxClusterVersion)
	}
	decoder := codec.NewDecoder(value)
	var m metadata
	m.ClusterVersion = ledger.ClusterVersion(decoder.ReadUint8())
	storedLedgerID := decoder.ReadBytes()
	m.Log = cluster.LogPosition{Term: ledger.Term(decoder.ReadUvarint()), Index: cluster.LogIndex(decoder.ReadUvarint())}
	m.LastID, m.Time = transaction.ReadID(&decoder), ledger.Timestamp(decoder.ReadUvarint())
	m.KeyCount, m.LastTransaction = decoder.ReadUvarint(), ledger.Version(decoder.ReadUvarint())
	if note := decoder.ReadBytes(); len(note) > 0 {
		m.CheckpointNote = bytes.Clone(note)
	}
	m.termFirstVersion = ledger.Version(decoder.ReadUvarint())
	m.previousIndex, m.retention.FlushOrdinal = cluster.LogIndex(decoder.ReadUvarint()), decoder.ReadUvarint()
	for _, base := range []*snapshot.Point{&m.retention.NewestBase, &m.retention.OldestBase} {
		*base = snapshot.Point{Index: cluster.LogIndex(decoder.ReadUvarint()), Version: ledger.Version(decoder.ReadUvarint())}
	}
	if body := decoder.ReadBytes(); len(body) > 0 {
		m.PendingMembership = bytes.Clone(body)
	}
	for count := decoder.ReadCount(2); count > 0; count-- {
		m.Chain = append(m.Chain, ledger.Handover{Record: bytes.Clone(decoder.ReadBytes()), Checkpoint: string(decoder.ReadBytes())})
	}
	if m.ClusterVersion >= ledger.ClusterVersion2 {
		m.Expiry = readExpiry(&decoder)
	}
	if m.ClusterVersion >= ledger.ClusterVersion3 {
		m.Expiry.Retention = retention.ReadState(&decoder)
	}
	m.isSnapshot = decoder.ReadBool()
	copy(m.Digest[:], decoder.ReadFixed(len(m.Digest)))
	copy(m.root[:], decoder.ReadFixed(len(m.root)))
	if err := decoder.Finish(); err != nil {
		return metadata{}, fmt.Errorf("%w: decode metadata row: %w", ErrDamaged, err)
	}
	if string(storedLedgerID) != ledgerID {
		return metadata{}, fmt.Errorf("%w: ledger ID is %.64q, expected %q", ErrIncompatible, storedLedgerID, ledgerID)
	}
	return m, nil
}
