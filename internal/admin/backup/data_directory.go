package backup

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

const chunkSuffix = ".chunk"

// immutableExtensions are those of the files that no node rewrites.
var immutableExtensions = []string{chunkSuffix, ".sst", snapshot.DeltaSuffix}

// ledgerStarter writes the records of a new ledger's first term on top of its parent's state.
type ledgerStarter struct {
	*stateWriter
	genesis *ledger.Genesis
	signers []*ledger.Signer
	// timeBound is that of the parent's last record, whose time the first term repeats.
	timeBound time.Duration
}

// writeDataDirectory completes a data directory that holds the parent's chunks. It closes the parent's store, and moves it there.
func (s ledgerStarter) writeDataDirectory(directory string, changes []PrincipalChange) (err error) {
	if s.chunks != nil {
		if err := s.chunks.Close(); err != nil {
			return err
		}
	}
	if s.chunks, err = chunkstore.Open(vfs.Default, filepath.Join(directory, datadir.LedgerDirectoryName), s.genesis); err != nil {
		return err
	}
	if s.timeBound, err = s.readParentTimeBound(); err != nil {
		return err
	}
	if err := s.writeFirstTerm(changes); err != nil {
		return err
	}
	if err := s.store.ExportDigestOffset(directory); err != nil {
		return err
	}
	if err := errors.Join(writeLog(filepath.Join(directory, datadir.WALDirectoryName), s.store.GetPosition().Log), s.close()); err != nil {
		return err
	}
	for _, name := range []string{datadir.StoreDirectoryName, datadir.SnapshotsDirectoryName} {
		if err := os.Rename(filepath.Join(s.store.GetDataDirectory(), name), filepath.Join(directory, name)); err != nil {
			return err
		}
	}
	return durable.SyncDirectory(vfs.Default, directory)
}

// readParentTimeBound returns the bound of the parent's last record. The genesis record of an earlier restore has none,
// and the new nodes may lack the chunk before it. No snapshot is at such a record, so the replay has passed its predecessor.
func (s ledgerStarter) readParentTimeBound() (time.Duration, error) {
	var record ledger.Record
	version := s.genesis.Parent.TransactionID.Version
	frame, err := s.chunks.ReadFrames(version, 1)
	if err == nil {
		err = record.DecodePrefix(frame[ledger.FrameHeaderBytes:])
	}
	if err != nil {
		return 0, fmt.Errorf("read the time bound of version %d: %w", version, err)
	}
	if record.Kind == ledger.KindGenesis {
		return s.replayedTimeBound, nil
	}
	return record.TimeBound, nil
}

// writeFirstTerm ends with a checkpoint, so the output can be audited before any node starts.
func (s ledgerStarter) writeFirstTerm(changes []PrincipalChange) error {
	if err := s.appendRecord(s.genesis.GetRecord()); err != nil {
		return err
	}
	for _, change := range changes {
		if change.IsReduced {
			if err := s.appendPrincipal(&change.record); err != nil {
				return err
			}
		}
	}
	if err := s.appendCheckpoint(); err != nil {
		return err
	}
	return s.flushState()
}

// appendRecord applies record at the next version, and then a snapshot record if one is due.
func (s ledgerStarter) appendRecord(record ledger.Record) error {
	record.ID = ledger.TransactionID{Term: s.genesis.Parent.FirstTerm, Version: s.store.GetPosition().LastID.Version + 1}
	record.Time = s.genesis.CreatedAt
	// A read by time checks only the bound of its last record. That is never the genesis record, which a snapshot record follows at the same time.
	if record.Kind != ledger.KindGenesis {
		record.TimeBound = s.timeBound
	}
	if err := s.addFrame(record.AppendFrame(nil)); err != nil {
		return err
	}
	if err := s.applyPending(); err != nil || !s.genesis.IsSnapshotVersion(record.ID.Version+1) {
		return err
	}
	digest := s.store.GetPosition().Digest
	return s.appendRecord(ledger.Record{Kind: ledger.KindSnapshot, Payload: digest[:]})
}

func (s ledgerStarter) appendPrincipal(principal *access.Record) error {
	var salt [8]byte
	_, _ = rand.Read(salt[:]) // It never returns an error.
	record := ledger.Record{Kind: ledger.KindTransaction, Principal: []byte(ledger.RestorePrincipal), Salt: binary.LittleEndian.Uint64(salt[:])}
	for _, requested := range access.ListRecordWrites(principal) {
		previous, err := s.store.GetEntry(requested.Key)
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

func (s ledgerStarter) appendCheckpoint() error {
	verifier, err := ledger.NewVerifier(s.genesis)
	if err != nil {
		return err
	}
	checkpoint := ledger.Checkpoint{Version: s.chunks.GetLastID().Version}
	if checkpoint.Root, err = s.chunks.GetRootHash(checkpoint.Version); err != nil {
		return err
	}
	signatures := map[ledger.NodeID][]byte{}
	for _, signer := range s.signers {
		signatures[signer.GetNodeID()] = signer.SignCheckpoint(checkpoint)
	}
	return s.appendRecord(ledger.Record{Kind: ledger.KindCheckpoint, Payload: verifier.EncodeNote(checkpoint, signatures)})
}

// writeLog creates an intact log that starts after position. The first start is
// then that of a cluster after a power loss.
func writeLog(directory string, position cluster.LogPosition) (err error) {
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
	_, err = log.Append([]wal.Update{{HardState: hardState, Metadata: metadata.Encode()}})
	return err
}
