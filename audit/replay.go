package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"hubbard.example/ledgerkv/ledger"
)

// DefaultReplayMemoryBytes is the default size of the sort buffer of Replay.
const DefaultReplayMemoryBytes = 256 << 20

// Entry is a key of the replayed state.
type Entry struct {
	Key           []byte
	Value         []byte
	TransactionID ledger.TransactionID
}

// ReplayOptions configures Replay.
type ReplayOptions struct {
	// To is the version of the state; zero selects the last signed version.
	To ledger.Version
	// TemporaryDirectory needs space for all replayed writes. It defaults to os.TempDir.
	TemporaryDirectory string
	// MemoryBytes is the size of the sort buffer. It defaults to DefaultReplayMemoryBytes.
	MemoryBytes int
}

// ReplayResult describes the replayed state.
type ReplayResult struct {
	LastID      ledger.TransactionID
	KeyCount    uint64
	StateDigest ledger.StateDigest
}

// Replay calls visit with each entry of the state at a version, in key order. The
// entry is valid only during the call.
//
// It checks each snapshot's digest, and each write's previous version and replaced
// hash against the key's preceding write. Together these imply that the digests
// are those of the real states. It also checks that no transaction violates a ledger.Rule.
// The writes are checked in key order, so entries
// can be visited before an error is returned.
func (s Source) Replay(ctx context.Context, options ReplayOptions, visit func(*Entry) error) (result ReplayResult, err error) {
	runDirectory, err := os.MkdirTemp(options.TemporaryDirectory, "ledgerkv-replay-")
	if err != nil {
		return ReplayResult{}, fmt.Errorf("create temporary directory: %w", err)
	}
	defer func() { err = errors.Join(err, os.RemoveAll(runDirectory)) }()

	sorter := newWriteSorter(runDirectory, cmp.Or(max(options.MemoryBytes, 0), DefaultReplayMemoryBytes))
	var horizons horizonList
	var rules ruleChecker
	if result, err = sortWrites(ctx, s, options.To, sorter, &horizons, &rules); err != nil {
		return ReplayResult{}, err
	}
	var state keyState
	checkRules := func(lastVersion ledger.Version) error {
		if version, err := rules.findViolation(state.Key, lastVersion); err != nil {
			return locateError(ctx, s, version, err)
		}
		return nil
	}
	visitLiveEntry := func() error {
		if !state.exists {
			return nil
		}
		if err := checkRules(result.LastID.Version); err != nil {
			return err
		}
		result.KeyCount++
		return visit(&state.Entry)
	}
	err = sorter.visitWrites(ctx, func(id ledger.TransactionID, write *ledger.Write) error {
		if !bytes.Equal(write.Key, state.Key) {
			if err := visitLiveEntry(); err != nil {
				return err
			}
			state = keyState{Entry: Entry{Key: append(state.Key[:0], write.Key...), Value: state.Value[:0]}}
		}
		switch {
		case rules.isProbe(write.Key):
			rules.addProbe(write.Key, id.Version)
			return nil
		case !state.exists:
			rules.createdAt = id.Version
		case write.Delete:
			if err := checkRules(id.Version); err != nil {
				return err
			}
		}
		if err := state.applyWrite(id, write, horizons); err != nil {
			return locateError(ctx, s, id.Version, fmt.Errorf("write of key %.200q: %w", write.Key, err))
		}
		return nil
	})
	if err != nil {
		return ReplayResult{}, err
	}
	err = visitLiveEntry()
	return result, err
}

// sortWrites adds the writes through version to to sorter, horizons and rules, and checks the snapshots.
func sortWrites(ctx context.Context, source Source, to ledger.Version, sorter *writeSorter, horizons *horizonList, rules *ruleChecker) (result ReplayResult, err error) {
	var copiedParent *ledger.Parent
	var transactionCount uint64
	coverage, err := source.readSignedRecords(ctx, recordSelector{versions: Range{To: to}}, func(record *ledger.Record, location Location) (err error) {
		if record.ID == ledger.GenesisID {
			if copiedParent, err = parseCopiedParent(record); err != nil {
				return &CheckError{Location: location, Err: err}
			}
		} else if record.Kind == ledger.KindTransaction {
			transactionCount++
		}
		result.LastID = record.ID
		result.StateDigest.ApplyRecord(record)
		if err := horizons.addRecord(record); err != nil {
			return &CheckError{Location: location, Err: err}
		}
		if record.Kind != ledger.KindSnapshot {
			probes, err := rules.listProbes(record)
			if err != nil {
				return &CheckError{Location: location, Err: err}
			}
			return errors.Join(sorter.addWrites(record), sorter.addWrites(&ledger.Record{ID: record.ID, Writes: probes}))
		}
		recorded, err := parseStateDigest(record)
		if err == nil {
			err = checkStateDigest(recorded, result.StateDigest)
		}
		if err != nil {
			return &CheckError{Location: location, Err: err}
		}
		return nil
	})
	switch {
	case err != nil:
	case coverage.lastVersion < to:
		err = fmt.Errorf("cannot replay to version %d: ledger ends at version %d", to, coverage.lastVersion)
	case result.LastID.Version < to && coverage.UnsignedCount > 0:
		err = fmt.Errorf("%w: cannot replay to version %d: the checkpoints cover version %d", ErrUnsigned, to, coverage.SignedVersion)
	case copiedParent != nil && transactionCount < copiedParent.KeyCount:
		err = fmt.Errorf("%w: at version %d, the restore that created this ledger had copied %d of %d keys", ErrHistoryUnavailable, result.LastID.Version, transactionCount, copiedParent.KeyCount)
	}
	return result, err
}

// locateError attributes cause to the record of version.
func locateError(ctx context.Context, source Source, version ledger.Version, cause error) error {
	failure := &CheckError{Location: Location{File: source.String(), Version: version}, Err: cause}
	err := readRange(ctx, source, Range{From: version, To: version}, func(_ *ledger.Record, location Location) error {
		failure.Location = location
		return nil
	})
	return errors.Join(failure, err)
}

// keyState is the result of the writes of one key so far.
type keyState struct {
	Entry
	exists bool
}

func (s *keyState) applyWrite(id ledger.TransactionID, write *ledger.Write, horizons horizonList) error {
	previousVersion := s.TransactionID.Version
	isLinkExpired := write.PreviousVersion == 0 && !s.exists && previousVersion <= horizons.getHorizonBefore(id.Version)
	switch {
	case previousVersion == id.Version:
		return errors.New("record writes the key more than once")
	case write.PreviousVersion != previousVersion && !isLinkExpired:
		return fmt.Errorf("previous version is %d, replay computed %d", write.PreviousVersion, previousVersion)
	case write.Replaces != s.exists:
		return fmt.Errorf("replaces flag is %t, replay computed %t", write.Replaces, s.exists)
	case s.exists:
		if expected := ledger.HashEntry(s.Key, previousVersion, s.Value); write.ReplacedHash != expected {
			return fmt.Errorf("replaced hash is %s, replay computed %s", write.ReplacedHash, expected)
		}
	}
	s.TransactionID, s.Value, s.exists = id, append(s.Value[:0], write.Value...), !write.Delete
	return nil
}
