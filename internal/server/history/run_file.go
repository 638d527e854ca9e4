package history

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"sort"
	"sync"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// A block of a run is blockSizeFactor times larger than its runBlock, which bounds the memory of a file.
	blockSizeFactor       = 256
	runBlockOverheadBytes = 64
)

// TemporaryFile is a file whose space Close releases.
type TemporaryFile interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
}

// runFile holds sorted runs of undoIndex entries. It does not outlive the process.
type runFile struct {
	budget    *indexBudget
	sizeBytes int64
	runs      [][]runBlock

	// mutex orders the calls of file, which can outlast their page on a stalled disk.
	mutex sync.Mutex
	// file is nil until the first call.
	file     TemporaryFile
	isClosed bool
}

// diskCaller returns the result of call, or cluster.ErrTimeout while call may still be running.
type diskCaller func(call func() error) error

// runBlock locates and authenticates a part of a run.
type runBlock struct {
	lastKey   string
	offset    int64
	sizeBytes int
	digest    ledger.Hash
}

func (f *runFile) useFile(callDisk diskCaller, use func(TemporaryFile) error) error {
	return callDisk(func() error {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if f.isClosed {
			return newRunFileError(fs.ErrClosed)
		}
		if f.file == nil {
			created, err := f.budget.options.CreateFile()
			if err != nil {
				return newRunFileError(err)
			}
			f.file = created
		}
		if err := use(f.file); err != nil {
			return newRunFileError(err)
		}
		return nil
	})
}

// newRunFileError hides cause, which is no failure of the replica's files.
func newRunFileError(cause error) error {
	return fmt.Errorf("%w: the temporary file of a scan with as_of failed: %s", cluster.ErrUnavailable, cause.Error())
}

// closeFile does not wait for the disk, because its caller may hold the lock of all sessions.
func (f *runFile) closeFile() {
	f.budget.closings.Go(func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if f.isClosed = true; f.file != nil {
			_ = f.file.Close() // The content is discarded.
		}
	})
	f.budget.fileBytes.Add(-f.sizeBytes)
}

func (f *runFile) appendRun(callDisk diskCaller, entries iter.Seq2[string, ledger.Version]) (err error) {
	if f.budget.options.IsDiskLow() {
		return newRunFileError(errors.New("the disk is almost full"))
	}
	// The next attempt overwrites an incomplete run.
	defer func(startBytes int64) {
		if err != nil {
			f.budget.fileBytes.Add(startBytes - f.sizeBytes)
			f.sizeBytes = startBytes
		}
	}(f.sizeBytes)
	var run []runBlock
	var content []byte
	var lastKey string
	writeBlock := func() error {
		if err := f.budget.reserveFileBytes(f.sizeBytes, int64(len(content))); err != nil {
			return err
		}
		run = append(run, runBlock{lastKey: lastKey, offset: f.sizeBytes, sizeBytes: len(content), digest: sha256.Sum256(content)})
		block, offset := content, f.sizeBytes
		f.sizeBytes, content = f.sizeBytes+int64(len(content)), content[:0]
		return f.useFile(callDisk, func(file TemporaryFile) error {
			_, err := file.WriteAt(block, offset)
			return err
		})
	}
	for key, version := range entries {
		if len(content) >= blockSizeFactor*(len(lastKey)+runBlockOverheadBytes) {
			if err := writeBlock(); err != nil {
				return err
			}
		}
		content, lastKey = codec.AppendUvarint(codec.AppendBytes(content, key), version), key
	}
	// The scan may have passed all entries.
	if len(content) == 0 {
		return nil
	}
	if err := writeBlock(); err != nil {
		return err
	}
	f.runs = append(f.runs, run)
	return nil
}

// openRuns returns a reader of each run's entries after keys.StartAfter. The runs have the order of keys.
func (f *runFile) openRuns(callDisk diskCaller, keys *transaction.ScanRange) (readers []itemReader) {
	for _, blocks := range f.runs {
		blocks = blocks[sort.Search(len(blocks), func(index int) bool { return keys.IsAfterStart([]byte(blocks[index].lastKey)) }):]
		var unread []byte
		readers = append(readers, func() (item transaction.Item, err error) {
			for len(unread) > 0 || len(blocks) > 0 {
				if len(unread) == 0 {
					if unread, err = f.readBlock(callDisk, &blocks[0]); err != nil {
						return item, err
					}
					blocks = blocks[1:]
				}
				decoder := codec.NewDecoder(unread)
				key, version := decoder.ReadBytes(), ledger.Version(decoder.ReadUvarint())
				if unread = decoder.ReadRemainder(); keys.IsAfterStart(key) {
					return newUnloadedItem(bytes.Clone(key), version), nil
				}
			}
			return item, nil
		})
	}
	return readers
}

func (f *runFile) readBlock(callDisk diskCaller, block *runBlock) ([]byte, error) {
	content := make([]byte, block.sizeBytes)
	if err := f.useFile(callDisk, func(file TemporaryFile) error {
		if count, err := file.ReadAt(content, block.offset); count < len(content) {
			return err
		}
		return nil
	}); err != nil {
		return nil, err
	}
	if sha256.Sum256(content) != block.digest {
		return nil, newRunFileError(fmt.Errorf("the block at offset %d has changed", block.offset))
	}
	return content, nil
}
