package store

import (
	"errors"
	"fmt"
	"strings"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/liverows"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// throttleUnitBytes is the amount of rows that is hashed between two Throttle calls.
	throttleUnitBytes = 64 << 10
	// throttleUnitsPerStep scales that amount down with Options.Shape.
	throttleUnitsPerStep = 256
)

// HashedState describes the rows at the flush point Index.
type HashedState struct {
	Index     cluster.LogIndex
	Statement ledger.StateStatement
}

// GetScrubbedState returns the result of the last VerifyDigest that succeeded, or nil.
func (s *Store) GetScrubbedState() *HashedState {
	return s.scrubbed.Load()
}

// endAtClose returns a Throttle that also fails once the store is closed or damaged.
func (s *Store) endAtClose(throttle pacing.Throttle) pacing.Throttle {
	return func(bytes int) error {
		if err := s.checkUsable(); err != nil {
			return err
		}
		return throttle.WaitForBytes(bytes)
	}
}

// addLiveRow adds a stored row to Digest and KeyCount, unless one of cuts has removed it.
func (p *Position) addLiveRow(key, value []byte, cuts ledger.Cuts) error {
	entry, err := liverows.DecodeEntry(value)
	if !cuts.IsExpired(key, entry.ID.Version) {
		p.Digest.AddHash(ledger.HashEntry(key, entry.ID.Version, entry.Value))
		p.KeyCount++
	}
	return engine.MarkDamage(err)
}

// addSum adds the Digest and the KeyCount of other rows.
func (p *Position) addSum(other Position) {
	p.Digest.AddHash(ledger.Hash(other.Digest))
	p.KeyCount += other.KeyCount
}

// VerifyDelta checks every block of the delta at path and describes it.
func VerifyDelta(options Options, path string) (Delta, error) {
	delta, err := verifyDeltaFile(options.applyDefaults(), path, nil)
	return delta.describeDelta(), err
}

// VerifyBase checks every block and the state digest of the base directory at
// path, which it does not modify, and returns its state hash.
func VerifyBase(options Options, path string, throttle pacing.Throttle) (HashedState, error) {
	options = options.applyDefaults()
	names, err := options.FS.List(path)
	if err != nil {
		return HashedState{}, fmt.Errorf("list base %s: %w", path, engine.ClassifyError(err))
	}
	throttle = throttle.SerializeCalls()
	err = options.RunTasks(len(names), func(index int) error { return VerifyTable(options, options.FS.PathJoin(path, names[index]), throttle) })
	if err != nil {
		return HashedState{}, err
	}
	return VerifyBaseDigest(options, path, throttle)
}

// VerifyBaseDigest is VerifyBase for a base whose tables have passed VerifyTable.
// throttle protects a disk, so it receives the stored size of the rows if they are compressed.
func VerifyBaseDigest(options Options, path string, throttle pacing.Throttle) (hashed HashedState, err error) {
	_, err = readBase(options.applyDefaults(), path, func(reader *StateReader) (err error) {
		hashed.Index = reader.point.Log.Index
		var rowBytes, chargedBytes uint64
		hashed.Statement, err = reader.ComputeStatementInParallel(func(bytes int) error {
			previousBytes := chargedBytes
			rowBytes += uint64(bytes)
			chargedBytes = min(rowBytes, reader.view.GetScanReadBytes())
			return throttle.WaitForBytes(int(chargedBytes - previousBytes))
		})
		return err
	})
	return hashed, err
}

// VerifyTable checks the block checksums of path if it names a table or a delta.
func VerifyTable(options Options, path string, throttle pacing.Throttle) error {
	if !strings.HasSuffix(path, engine.TableSuffix) && !strings.HasSuffix(path, snapshot.DeltaSuffix) {
		return nil
	}
	return engine.VerifyTable(options.applyDefaults().FS, path, throttle.WaitForBytes)
}

// readBase opens a base read-only, calls verify if it is not nil, and returns the metadata.
func readBase(options Options, path string, verify func(*StateReader) error) (metadata, error) {
	reader := &StateReader{options: options}
	err := reader.openFiles(path, nil)
	if err == nil && reader.point.retention.FlushOrdinal == 0 {
		err = fmt.Errorf("%w: no metadata row", ErrDamaged)
	}
	if err == nil && verify != nil {
		err = verify(reader)
	}
	if err = errors.Join(err, reader.Close()); err != nil {
		return metadata{}, fmt.Errorf("read base %s: %w", path, err)
	}
	return reader.point, nil
}
