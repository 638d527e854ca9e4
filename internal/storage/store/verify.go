package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/ledger"
)

// throttleUnitBytes is the amount of rows that is hashed between two Throttle calls.
const throttleUnitBytes = 64 << 10

// Throttle paces a verification. It is called with each amount read, and its
// error ends the verification. A nil Throttle does not pace.
type Throttle func(bytes int) error

func (t Throttle) waitForBytes(bytes int) error {
	if t == nil {
		return nil
	}
	return t(bytes)
}

// VerifyDigest recomputes the state digest and the key count of the on-disk
// store at its flush point. A mismatch wraps ErrDamaged.
func (s *Store) VerifyDigest(throttle Throttle) error {
	s.scrubMutex.Lock()
	defer s.scrubMutex.Unlock()
	if err := s.checkUsable(); err != nil {
		return err
	}
	disk := s.database.NewSnapshot()
	defer func() { _ = disk.Close() }() // It performs no I/O and returns nil.
	return s.database.verifyDigest(disk, nil, s.options, s.endAtClose(throttle))
}

// endAtClose returns a Throttle that also fails once the store is closed or damaged.
func (s *Store) endAtClose(throttle Throttle) Throttle {
	return func(bytes int) error {
		if err := s.checkUsable(); err != nil {
			return err
		}
		return throttle.waitForBytes(bytes)
	}
}

// verifyDigest hashes the ranges between boundaries, which are keys of the live keyspace in order, as separate tasks.
func (d *database) verifyDigest(reader pebble.Reader, boundaries [][]byte, options Options, throttle Throttle) error {
	expected, err := d.readMetadata(reader)
	if err != nil {
		return err
	}
	boundaries = slices.Concat([][]byte{keyspaceLive.encodeKey(nil)}, boundaries, [][]byte{(keyspaceLive + 1).encodeKey(nil)})
	parts := make([]Position, len(boundaries)-1)
	err = options.RunTasks(len(parts), func(index int) (err error) {
		parts[index], err = d.hashRows(reader, boundaries[index], boundaries[index+1], throttle)
		return err
	})
	var actual Position
	for _, part := range parts {
		actual.Digest.AddHash(ledger.Hash(part.Digest))
		actual.KeyCount += part.KeyCount
	}
	if err == nil && (actual.Digest != expected.Digest || actual.KeyCount != expected.KeyCount) {
		err = d.reportIfInvalid(fmt.Errorf("computed digest=%s key_count=%d, expected digest=%s key_count=%d", actual.Digest, actual.KeyCount, expected.Digest, expected.KeyCount))
	}
	if err != nil {
		return fmt.Errorf("verify state at %s: %w", expected.LastID, err)
	}
	return nil
}

// hashRows returns the Digest and the KeyCount of the live rows from start up to end.
func (d *database) hashRows(reader pebble.Reader, start, end []byte, throttle Throttle) (part Position, err error) {
	var pendingBytes int
	err = d.scanRows(reader, start, end, func(key, value []byte) error {
		entry, err := decodeEntry(value)
		if err != nil {
			return d.reportIfInvalid(err)
		}
		part.Digest.AddHash(ledger.HashEntry(key, entry.ID.Version, entry.Value))
		part.KeyCount++
		if pendingBytes += len(key) + len(value); pendingBytes >= throttleUnitBytes {
			err, pendingBytes = throttle.waitForBytes(pendingBytes), 0
		}
		return err
	})
	if err == nil {
		err = throttle.waitForBytes(pendingBytes)
	}
	return part, err
}

// VerifyDelta checks every block of the delta at path and describes it.
func VerifyDelta(options Options, path string) (Delta, error) {
	delta, err := verifyDeltaFile(options.applyDefaults(), path, nil)
	return delta.describeDelta(), err
}

// VerifyBase checks every block and the state digest of the base directory at
// path, which it does not modify, and returns its position.
func VerifyBase(options Options, path string, throttle Throttle) (Position, error) {
	options = options.applyDefaults()
	names, err := options.FS.List(path)
	if err != nil {
		return Position{}, fmt.Errorf("list base %s: %w", path, classifyError(err))
	}
	throttle = throttle.serializeCalls()
	err = options.RunTasks(len(names), func(index int) error { return VerifyTable(options, options.FS.PathJoin(path, names[index]), throttle) })
	if err != nil {
		return Position{}, err
	}
	return VerifyBaseDigest(options, path, throttle)
}

// VerifyBaseDigest is VerifyBase for a base whose tables have passed VerifyTable.
func VerifyBaseDigest(options Options, path string, throttle Throttle) (Position, error) {
	options = options.applyDefaults()
	base, err := readBase(options, path, func(base *database) error {
		boundaries, err := base.partitionLiveRows(minPartitionBytes)
		if err != nil {
			return err
		}
		return base.verifyDigest(base.DB, boundaries, options, throttle.serializeCalls())
	})
	return base.Position, err
}

// VerifyTable checks the block checksums of path if it names a table or a delta.
func VerifyTable(options Options, path string, throttle Throttle) error {
	if !strings.HasSuffix(path, tableSuffix) && !strings.HasSuffix(path, snapshot.DeltaSuffix) {
		return nil
	}
	return readTable(options.applyDefaults().FS, path, throttle, (*sstable.Reader).ValidateBlockChecksums)
}

// readBase opens a base read-only, calls verify if it is not nil, and returns the metadata.
func readBase(options Options, path string, verify func(*database) error) (metadata, error) {
	base, err := openDatabase(options, path, true)
	if err != nil {
		return metadata{}, err
	}
	stored, err := base.readMetadata(base.DB)
	if err == nil && stored.retention.FlushOrdinal == 0 {
		err = fmt.Errorf("%w: no metadata row", ErrDamaged)
	}
	if err == nil && verify != nil {
		err = verify(base)
	}
	if err = errors.Join(err, base.Close()); err != nil {
		return metadata{}, fmt.Errorf("read base %s: %w", path, err)
	}
	return stored, nil
}
