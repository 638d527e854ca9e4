package fingerprint

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/base/keyedhash"
)

const (
	fileSuffix    = ".fingerprints"
	directoryMode = 0o750
	// BufferBytes is the size of each read and write of a file.
	BufferBytes = 256 << 10
	// The files are a cache, so they grow only to the free space divided by growthDivisor, and shrink to it divided by retentionDivisor.
	growthDivisor, retentionDivisor = 4, 2
)

// Directory keeps one Set per table number. Any of its files may be missing, incomplete, damaged or
// of another table: ReadSet authenticates each, so a crash needs no recovery. One goroutine at a time uses it.
type Directory struct {
	fs     vfs.FS
	path   string
	secret []byte
	key    *keyedhash.Key
	// fileBytes has the size of each file by its table's number, and totalBytes their sum.
	fileBytes  map[uint64]int64
	totalBytes int64
}

// OpenDirectory lists the files at path, which WriteSet creates if necessary. An unreadable directory counts as empty.
func OpenDirectory(fs vfs.FS, path string, secret []byte) *Directory {
	d := &Directory{fs: fs, path: path, secret: secret, key: keyedhash.NewKey(deriveKey(secret, "hash", nil)), fileBytes: map[uint64]int64{}}
	names, _ := fs.List(path)
	for _, name := range names {
		if number, err := strconv.ParseUint(strings.TrimSuffix(name, fileSuffix), 10, 64); err == nil {
			d.measureFile(number)
		}
	}
	return d
}

func (d *Directory) getPath(number uint64) string {
	return d.fs.PathJoin(d.path, fmt.Sprintf("%06d%s", number, fileSuffix))
}

func (d *Directory) measureFile(number uint64) {
	if info, err := d.fs.Stat(d.getPath(number)); err == nil {
		d.totalBytes += info.Size() - d.fileBytes[number]
		d.fileBytes[number] = info.Size()
	}
}

// GetHashKey returns the key that each argument of WriteSet must have. A nil Directory returns that of the process.
func (d *Directory) GetHashKey() *keyedhash.Key {
	if d == nil {
		return keyedhash.ProcessKey
	}
	return d.key
}

// GetFileBytes returns an upper bound on the memory that ReadSet would take.
func (d *Directory) GetFileBytes(number uint64) (sizeBytes int64, exists bool) {
	sizeBytes, exists = d.fileBytes[number]
	return sizeBytes, exists
}

// ReadSet calls throttle before each read. After any error but that of throttle, it removes the file.
func (d *Directory) ReadSet(number uint64, tableHash []byte, throttle func() error) (set *Set, err error) {
	file, err := host.BypassPageCache(d.fs).Open(d.getPath(number))
	input := &throttledReader{Reader: io.NewSectionReader(file, 0, d.fileBytes[number]), throttle: throttle}
	if err == nil {
		set, err = decodeSet(bufio.NewReaderSize(input, BufferBytes), d.key, d.secret, tableHash)
		_ = file.Close() // The file is only read.
	}
	if err != nil && input.throttleErr == nil {
		d.removeFile(number)
		return nil, fmt.Errorf("read %s: %w", d.getPath(number), err)
	}
	return set, err
}

type throttledReader struct {
	io.Reader
	throttle    func() error
	throttleErr error
}

func (r *throttledReader) Read(buffer []byte) (int, error) {
	if r.throttleErr = r.throttle(); r.throttleErr != nil {
		return 0, r.throttleErr
	}
	return r.Reader.Read(buffer)
}

// GetSpareBytes returns by how much the files may grow.
func (d *Directory) GetSpareBytes() int64 {
	return d.getFreeBytes()/growthDivisor - d.totalBytes
}

// getFreeBytes returns 0 if the free space is unknown.
func (d *Directory) getFreeBytes() int64 {
	usage, err := d.fs.GetDiskUsage(d.fs.PathDir(d.path))
	if err != nil {
		return 0
	}
	return int64(usage.AvailBytes)
}

// WriteSet replaces the file of a table. After an error the table has none.
func (d *Directory) WriteSet(number uint64, tableHash []byte, set *Set) error {
	if err := d.writeFile(d.getPath(number), tableHash, set); err != nil {
		d.removeFile(number)
		return fmt.Errorf("write %s: %w", d.getPath(number), err)
	}
	d.measureFile(number)
	return nil
}

func (d *Directory) writeFile(path string, tableHash []byte, set *Set) error {
	if set.key != d.key {
		return errors.New("set has another hash key than the directory")
	}
	if err := d.fs.MkdirAll(d.path, directoryMode); err != nil {
		return err
	}
	file, err := d.fs.Create(path, host.TableCategory)
	if err != nil {
		return err
	}
	output := bufio.NewWriterSize(file, BufferBytes)
	if err = errors.Join(encodeSet(output, set, d.secret, tableHash), output.Flush()); err == nil {
		// Only clean pages can be evicted, and nothing reads these before the next start.
		err = file.Sync()
		host.EvictPages(file.Fd(), 0, 0)
	}
	return errors.Join(err, file.Close())
}

// RemoveExcessFiles removes the files of the tables that are not listed, and then those of the oldest tables while the disk lacks space.
func (d *Directory) RemoveExcessFiles(isListed func(number uint64) bool) {
	for number := range d.fileBytes {
		if !isListed(number) {
			d.removeFile(number)
		}
	}
	if d.totalBytes == 0 {
		return
	}
	if limitBytes := d.getFreeBytes() / retentionDivisor; d.totalBytes > limitBytes {
		for numbers := slices.Sorted(maps.Keys(d.fileBytes)); d.totalBytes > limitBytes; numbers = numbers[1:] {
			d.removeFile(numbers[0])
		}
	}
}

// removeFile ignores an error, since the next OpenDirectory finds the file again.
func (d *Directory) removeFile(number uint64) {
	_ = d.fs.Remove(d.getPath(number))
	d.totalBytes -= d.fileBytes[number]
	delete(d.fileBytes, number)
}
