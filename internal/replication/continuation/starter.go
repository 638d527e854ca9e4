// Package continuation writes the first term of a ledger that continues another, on top of the
// parent's state. A restore, a recovery and the promotion of a standby share these rules.
package continuation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/storage/statewriter"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

// Starter writes the records of a new ledger's first term. Equal fields and an equal parent give equal files.
type Starter struct {
	// Writer has the parent's state, and chunks that were opened with Genesis.
	// It may also have a durable prefix of the first term, from an earlier call with the same arguments.
	Writer  *statewriter.Writer
	Genesis *ledger.Genesis
	// TimeBound is that of the parent's last record, whose time the first term repeats.
	TimeBound time.Duration
	// SaltSeed must be random.
	SaltSeed [32]byte
	// Signers, unless empty, end the term with a checkpoint, so that the ledger can be audited before any node starts.
	Signers []*ledger.Signer

	// version is that of the last record of the term so far.
	version ledger.Version
}

// WriteFirstTerm writes the genesis record and the given transactions of ledger.RestorePrincipal, and makes them durable.
func (s *Starter) WriteFirstTerm(transactions [][]transaction.Write) error {
	s.version = s.Genesis.Parent.TransactionID.Version
	if err := s.appendRecord(s.Genesis.GetRecord()); err != nil {
		return err
	}
	salts := rand.NewChaCha8(s.SaltSeed)
	for _, writes := range transactions {
		if err := s.appendTransaction(writes, salts.Uint64()); err != nil {
			return err
		}
	}
	if len(s.Signers) > 0 {
		if err := s.appendCheckpoint(); err != nil {
			return err
		}
	}
	if err := s.Writer.WaitForFlushes(); err != nil {
		return err
	}
	if durableVersion, _, _ := s.Writer.Store.GetDurableRoot(); durableVersion == s.version {
		return nil
	}
	return s.Writer.FlushState()
}

// appendRecord applies record at the next version, and then a snapshot record if one is due.
func (s *Starter) appendRecord(record ledger.Record) error {
	s.version++
	record.ID, record.Time = ledger.TransactionID{Term: s.Genesis.Parent.FirstTerm, Version: s.version}, s.Genesis.CreatedAt
	// A read by time checks only the bound of its last record. That is never the genesis record, which a snapshot record follows at the same time.
	if record.Kind != ledger.KindGenesis {
		record.TimeBound = s.TimeBound
	}
	if s.version > s.Writer.Store.GetPosition().LastID.Version {
		if err := s.Writer.AddFrame(record.AppendFrame(nil)); err != nil {
			return err
		}
	}
	if err := s.Writer.ApplyPending(); err != nil || !s.Genesis.IsSnapshotVersion(s.version+1) {
		return err
	}
	digest := s.Writer.Store.GetPosition().Digest
	return s.appendRecord(ledger.Record{Kind: ledger.KindSnapshot, Payload: digest[:]})
}

func (s *Starter) appendTransaction(writes []transaction.Write, salt uint64) error {
	record := ledger.Record{Kind: ledger.KindTransaction, Principal: []byte(ledger.RestorePrincipal), Salt: salt}
	for _, requested := range writes {
		previous, err := s.Writer.Store.GetEntry(requested.Key)
		if err != nil {
			return err
		}
		write := ledger.Write{Key: requested.Key, Value: requested.Value, PreviousVersion: previous.ID.Version, Replaces: previous.HasValue()}
		if write.Replaces {
			write.ReplacedHash = ledger.HashEntry(write.Key, previous.ID.Version, previous.Value)
		}
		record.Writes = append(record.Writes, write)
	}
	return s.appendRecord(record)
}

func (s *Starter) appendCheckpoint() error {
	verifier, err := ledger.NewVerifier(s.Genesis)
	if err != nil {
		return err
	}
	checkpoint := ledger.Checkpoint{Version: s.version}
	if checkpoint.Root, err = s.Writer.Chunks.GetRootHash(checkpoint.Version); err != nil {
		return err
	}
	signatures := map[ledger.NodeID][]byte{}
	for _, signer := range s.Signers {
		signatures[signer.GetNodeID()] = signer.SignCheckpoint(checkpoint)
	}
	return s.appendRecord(ledger.Record{Kind: ledger.KindCheckpoint, Payload: verifier.EncodeNote(checkpoint, signatures)})
}

// ReadTimeBound returns the time bound of record version, the last that writer has. The genesis record of an earlier restore has none,
// and the chunk before it may be absent. No snapshot is at such a record, so the replay has passed its predecessor.
func ReadTimeBound(writer *statewriter.Writer, version ledger.Version) (time.Duration, error) {
	var record ledger.Record
	frame, err := writer.Chunks.ReadFrames(version, 1)
	if err == nil {
		err = record.DecodePrefix(frame[ledger.FrameHeaderBytes:])
	}
	if err != nil {
		return 0, fmt.Errorf("read the time bound of version %d: %w", version, err)
	}
	if record.Kind == ledger.KindGenesis {
		return writer.ReplayedTimeBound, nil
	}
	return record.TimeBound, nil
}

// WriteLog creates an intact log that starts after position. Without a syncMarker, the first start is that
// of a cluster after a power loss, which waits for every member. With one, it is a restart, for which a majority suffices.
func WriteLog(directory string, position cluster.LogPosition, syncMarker *rejoin.SyncMarker) (err error) {
	log, _, err := wal.Open(wal.Options{FS: vfs.Default, Directory: directory})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	if _, err := log.Reset(position); err != nil {
		return err
	}
	metadata := rejoin.Metadata{Disk: rejoin.DiskIntact}
	hardState := &raftpb.HardState{Term: new(uint64(position.Term)), Commit: new(uint64(position.Index))}
	sequence, err := log.Append([]wal.Update{{HardState: hardState, Metadata: metadata.Encode()}})
	if err != nil || syncMarker == nil {
		return err
	}
	return syncMarker.RecordSync(metadata.WriterID, sequence)
}
