package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

const (
	databaseFormat       = pebble.FormatValueSeparation
	tableSuffix          = ".sst"
	walSuffix            = ".log"
	manifestPrefix       = "MANIFEST-"
	manifestMarkerPrefix = "marker.manifest."
	// writebackBytes is the unit of sync_file_range for deltas and compactions.
	// A larger burst of writeback delays WAL syncs on the same disk.
	writebackBytes = 256 << 10
	// iteratorLifetimeBytes is how much a long scan reads before it replaces its
	// iterator, which would otherwise retain every table compacted meanwhile.
	iteratorLifetimeBytes = 16 << 20
	// smallCacheBytes is the block cache of the simulator, and of a base, whose scan reads each block once.
	smallCacheBytes = 8 << 20
	// maxBaseOpenFiles suffices for a scan, and leaves the descriptors to the store.
	maxBaseOpenFiles = 256
)

// database is Pebble with its failures recorded, where its defaults would exit the process.
type database struct {
	*pebble.DB
	ledgerID string
	genesis  metadata
	logger   *slog.Logger
	damage   firstError
	// writeFailure is a failed compaction or MANIFEST write. It ends all flushes.
	writeFailure firstError

	tables *tableCatalog
	// isClosing aborts the running compactions, which Close would wait for.
	isClosing atomic.Bool
	// isBehind is set while L0 is at l0Limits.urgent or deeper.
	isBehind atomic.Bool
}

func openDatabase(options Options, path string, isReadOnly bool) (*database, error) {
	opened := &database{ledgerID: options.Genesis.LedgerID, genesis: newGenesisMetadata(options.Genesis), logger: options.Logger}
	pebbleOptions := newPebbleOptions(options.Deterministic || isReadOnly)
	if options.sizeDivisor > 0 {
		pebbleOptions.LBaseMaxBytes /= options.sizeDivisor
		for level := range pebbleOptions.TargetFileSizes {
			pebbleOptions.TargetFileSizes[level] /= options.sizeDivisor
		}
	}
	pebbleOptions.FS = &guardedFS{FS: options.DatabaseFS, unpaced: options.UnpacedFS, database: opened, isReadOnly: isReadOnly}
	pebbleOptions.Logger, pebbleOptions.ReadOnly = opened, isReadOnly
	pebbleOptions.Experimental.CompactionScheduler = newCompactionScheduler()
	cacheBytes := getBlockCacheBytes(options.CacheBytes)
	if options.Deterministic || isReadOnly {
		cacheBytes = smallCacheBytes
	}
	if isReadOnly {
		pebbleOptions.MaxOpenFiles = maxBaseOpenFiles
	}
	pebbleOptions.Cache = pebble.NewCache(cacheBytes)
	defer pebbleOptions.Cache.Unref()
	pebbleOptions.EventListener = &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			opened.recordFailure(markDamage(fmt.Errorf("%s: %w", info.Path, info.Details)))
		},
		BackgroundError: opened.recordFailure,
		TableDeleted:    func(pebble.TableDeleteInfo) { opened.tables.queueRefresh() },
	}
	// Without its MANIFEST marker, Pebble would start empty and delete the tables.
	names, _ := options.DatabaseFS.List(path) // Open reports an unreadable directory.
	pebbleOptions.ErrorIfNotExists = slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, tableSuffix) })

	// Pebble creates empty WAL files even without a WAL. Replaying one makes Open
	// flush, and Open repeats a failed flush forever, as on a full disk.
	for _, name := range names {
		if strings.HasSuffix(name, walSuffix) && !isReadOnly {
			if err := options.DatabaseFS.Remove(options.DatabaseFS.PathJoin(path, name)); err != nil {
				return nil, fmt.Errorf("open database %s: %w", path, err)
			}
		}
	}

	var err error
	opened.tables = newTableCatalog(options, path, pebbleOptions.Cache, opened.recordFailure)
	if opened.DB, err = pebble.Open(path, pebbleOptions); err != nil {
		err = errors.Join(err, opened.tables.closeCatalog())
		return nil, fmt.Errorf("open database %s: %w", path, classifyParseError(cmp.Or(opened.writeFailure.getError(), err)))
	}
	if !isReadOnly {
		// A checkpoint is valid only after this process has written a MANIFEST. Excising
		// a span outside every keyspace writes one, and unlike a flush it can fail.
		err = opened.Excise(context.Background(), pebble.KeyRange{Start: []byte{0}, End: []byte{0, 0}})
		if err == nil {
			err = opened.tables.startCatalog(opened.DB)
		}
	}
	if err := cmp.Or(opened.writeFailure.getError(), opened.checkError(err)); err != nil {
		return nil, fmt.Errorf("open database %s: %w", path, errors.Join(err, opened.Close()))
	}
	return opened, nil
}

// Close closes the tables of the current view, and Pebble.
func (d *database) Close() error {
	err := d.tables.closeCatalog()
	d.isClosing.Store(true)
	return errors.Join(err, d.DB.Close())
}

// Infof implements pebble.Logger.
func (d *database) Infof(format string, arguments ...any) {
	d.logger.Debug("pebble", "message", fmt.Sprintf(format, arguments...))
}

// Errorf implements pebble.Logger.
func (d *database) Errorf(format string, arguments ...any) {
	d.logger.Error("pebble", "message", fmt.Sprintf(format, arguments...))
}

// Fatalf implements pebble.Logger. Pebble passes an error if a MANIFEST write
// failed. Any other call is a violated invariant, after which no read is trusted.
func (d *database) Fatalf(format string, arguments ...any) {
	for _, argument := range arguments {
		if err, isError := argument.(error); isError {
			d.recordFailure(err)
			return
		}
	}
	d.recordFailure(markDamage(fmt.Errorf(format, arguments...)))
}

func (d *database) recordFailure(err error) {
	if errors.Is(err, errCompactionAborted) {
		return
	}
	if err = d.checkError(err); !errors.Is(err, ErrDamaged) && d.writeFailure.setError(err) {
		d.logger.Error("store write failed", "error", err.Error())
	}
}

// checkError classifies an error from Pebble and records it if it is damage.
func (d *database) checkError(err error) error {
	if err == nil {
		return nil
	}
	if err = classifyError(err); errors.Is(err, ErrDamaged) && d.damage.setError(err) {
		d.logger.Error("store is damaged", "error", err.Error())
	}
	return err
}

// reportIfInvalid records the error of a row decoder as damage.
func (d *database) reportIfInvalid(err error) error {
	return d.checkError(markDamage(err))
}

func (d *database) readMetadata(reader pebble.Reader) (metadata, error) {
	value, closer, err := reader.Get(keyspaceMetadata.encodeKey(nil))
	if errors.Is(err, pebble.ErrNotFound) {
		return d.genesis, nil
	}
	if err != nil {
		return metadata{}, fmt.Errorf("read metadata row: %w", d.checkError(err))
	}
	stored, err := decodeMetadata(value, d.ledgerID)
	return stored, d.checkError(cmp.Or(err, closer.Close()))
}

// scanKeyspace visits the rows of a keyspace in order, without the prefix byte.
// The content of reader must not change during the scan.
func (d *database) scanKeyspace(reader pebble.Reader, space keyspace, visit func(key, value []byte) error) error {
	return d.scanRows(reader, space.encodeKey(nil), (space + 1).encodeKey(nil), visit)
}

// scanRows is scanKeyspace for the rows from start up to end.
func (d *database) scanRows(reader pebble.Reader, start, end []byte, visit func(key, value []byte) error) error {
	for start != nil {
		iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
		if err != nil {
			return d.checkError(err)
		}
		start = nil
		for isValid, readBytes := iterator.First(), 0; isValid && err == nil; isValid = iterator.Next() {
			if readBytes >= iteratorLifetimeBytes {
				start = bytes.Clone(iterator.Key())
				break
			}
			key, value := iterator.Key(), iterator.Value()
			readBytes += len(key) + len(value)
			err = visit(key[1:], value)
		}
		if err = cmp.Or(d.checkError(iterator.Close()), err); err != nil {
			return err
		}
	}
	return nil
}
