package node

import (
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/storage/datadir"
)

// countingFileSystem counts the traffic of the WAL and the ledger. The store counts its own.
type countingFileSystem struct {
	vfs.FS
	// counters has the path of a directory as its key.
	counters   map[string]fileCounters
	collectors []prometheus.Collector
}

type fileCounters struct {
	readBytes, writtenBytes prometheus.Counter
}

func (c fileCounters) getWrittenBytes() float64 {
	var sample dto.Metric
	_ = c.writtenBytes.Write(&sample) // It cannot fail for a counter.
	return sample.GetCounter().GetValue()
}

func newCountingFileSystem(base vfs.FS, dataDirectory string) *countingFileSystem {
	describeCounter := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Namespace: "ledgerkv", Name: name, Help: help}
	}
	f := &countingFileSystem{FS: base, counters: map[string]fileCounters{}, collectors: []prometheus.Collector{
		prometheus.NewCounterFunc(describeCounter("page_cache_misses_total", "Random reads of the store that waited for the disk, on Linux."),
			func() float64 { return float64(host.PageCacheMissCount.Load()) }),
	}}
	for _, name := range []string{datadir.WALDirectoryName, datadir.LedgerDirectoryName} {
		counters := fileCounters{
			readBytes:    prometheus.NewCounter(describeCounter(name+"_read_bytes_total", "Bytes read from the directory "+name+", also from the page cache.")),
			writtenBytes: prometheus.NewCounter(describeCounter(name+"_written_bytes_total", "Bytes written to the directory "+name+".")),
		}
		f.counters[filepath.Join(dataDirectory, name)] = counters
		f.collectors = append(f.collectors, counters.readBytes, counters.writtenBytes)
	}
	return f
}

func (f *countingFileSystem) wrapFile(path string, file vfs.File, err error) (vfs.File, error) {
	if counters, found := f.counters[filepath.Dir(path)]; found && err == nil {
		return countingFile{file, counters}, nil
	}
	return file, err
}

func (f *countingFileSystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	return f.wrapFile(path, file, err)
}

func (f *countingFileSystem) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	return f.wrapFile(path, file, err)
}

func (f *countingFileSystem) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	return f.wrapFile(path, file, err)
}

type countingFile struct {
	vfs.File
	fileCounters
}

func (f countingFile) Read(buffer []byte) (int, error) {
	count, err := f.File.Read(buffer)
	f.readBytes.Add(float64(count))
	return count, err
}

func (f countingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	f.readBytes.Add(float64(count))
	return count, err
}

func (f countingFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	f.writtenBytes.Add(float64(count))
	return count, err
}

func (f countingFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.File.WriteAt(data, offset)
	f.writtenBytes.Add(float64(count))
	return count, err
}
