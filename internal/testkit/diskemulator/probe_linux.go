package diskemulator

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	probeFileBytes = 8 << 20
	// sampleBatchInterval is how long a probe holds a sample back.
	sampleBatchInterval = 100 * time.Millisecond

	capacityFileBytes = 256 << 20
	// Each limit is the best of capacityRoundCount rounds, since the replay already adds the stalls.
	capacityRoundCount    = 3
	capacityRoundDuration = 150 * time.Millisecond
)

// probeIntervals holds the mean pause after each operation. It keeps a probe to about 3% of an SSD's time.
var probeIntervals = [OperationCount]time.Duration{OperationRead: 2 * time.Millisecond, OperationWrite: 5 * time.Millisecond}

// directFile has no name, and bypasses the page cache. All of its blocks are written, so a later write changes no metadata.
type directFile struct {
	*os.File
	sizeBytes int64
	// content is aligned, and random.
	content []byte
}

func createDirectFile(directory string, sizeBytes int64) (*directFile, error) {
	file, err := os.OpenFile(directory, os.O_RDWR|unix.O_TMPFILE|unix.O_DIRECT, 0o600)
	if err != nil {
		return nil, fmt.Errorf("create a file with O_DIRECT: %w", err)
	}
	direct := &directFile{File: file, sizeBytes: sizeBytes}
	if direct.content, err = unix.Mmap(-1, 0, maxRequestBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	_, err = rand.Read(direct.content)
	for offset := int64(0); err == nil && offset < sizeBytes; offset += maxRequestBytes {
		_, err = file.WriteAt(direct.content, offset)
	}
	if err = cmp.Or(err, file.Sync()); err != nil {
		return nil, errors.Join(err, direct.Close())
	}
	return direct, nil
}

func (f *directFile) Close() error {
	return errors.Join(f.File.Close(), unix.Munmap(f.content))
}

// accessRandomOffset reads into or writes from the content at bufferOffset.
func (f *directFile) accessRandomOffset(operation Operation, bufferOffset, sizeBytes int) (err error) {
	buffer, offset := f.content[bufferOffset:][:sizeBytes], mathrand.Int64N(f.sizeBytes/int64(sizeBytes))*int64(sizeBytes)
	if operation == OperationRead {
		_, err = f.ReadAt(buffer, offset)
	} else {
		_, err = f.WriteAt(buffer, offset)
	}
	return err
}

// measureRate returns the requests per second of threadCount threads.
func (f *directFile) measureRate(operation Operation, sizeBytes, threadCount int) (bestRate float64, err error) {
	for range capacityRoundCount {
		var requestCount atomic.Int64
		var group errgroup.Group
		startTime := time.Now()
		for index := range threadCount {
			group.Go(func() (err error) {
				for ; err == nil && time.Since(startTime) < capacityRoundDuration; requestCount.Add(1) {
					err = f.accessRandomOffset(operation, index*sizeBytes%maxRequestBytes, sizeBytes)
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return 0, err
		}
		bestRate = max(bestRate, float64(requestCount.Load())/time.Since(startTime).Seconds())
	}
	return bestRate, nil
}

// measureCapacity measures the disk that holds directory.
func measureCapacity(directory string) (Capacity, error) {
	const smallThreadCount, largeThreadCount = 64, 4
	file, err := createDirectFile(directory, capacityFileBytes)
	if err != nil {
		return Capacity{}, err
	}
	writeRate, writeErr := file.measureRate(OperationWrite, maxRequestBytes, largeThreadCount)
	readRate, readErr := file.measureRate(OperationRead, maxRequestBytes, largeThreadCount)
	requestRate, requestErr := file.measureRate(OperationRead, ProbeBytes, smallThreadCount)
	capacity := Capacity{RequestsPerSecond: requestRate, ReadBytesPerSecond: readRate * maxRequestBytes, WriteBytesPerSecond: writeRate * maxRequestBytes}
	return capacity, errors.Join(writeErr, readErr, requestErr, file.Close())
}

// countWritesPerSync returns how many writes the idle device of directory receives for one OperationWrite of a probe.
func countWritesPerSync(directory, devicePath string) (count int, err error) {
	const syncCount = 20
	file, err := createDirectFile(directory, maxRequestBytes)
	if err != nil {
		return 0, err
	}
	startCount, err := readWriteCount(devicePath)
	for index := 0; index < syncCount && err == nil; index++ {
		time.Sleep(probeIntervals[OperationWrite])
		err = cmp.Or(file.accessRandomOffset(OperationWrite, 0, ProbeBytes), unix.Fdatasync(int(file.Fd())))
	}
	endCount, countErr := readWriteCount(devicePath)
	return (endCount - startCount + syncCount/2) / syncCount, errors.Join(err, countErr, file.Close())
}

// readWriteCount returns the completed writes of a block device without its flushes, which the kernel counts as writes too.
func readWriteCount(devicePath string) (int, error) {
	const writeField, flushField = 4, 15
	statistics, err := os.Open(filepath.Join("/sys/block", filepath.Base(devicePath), "stat"))
	if err != nil {
		return 0, err
	}
	var fields [flushField + 1]int
	for index := 0; index < len(fields) && err == nil; index++ {
		_, err = fmt.Fscan(statistics, &fields[index])
	}
	return fields[writeField] - fields[flushField], errors.Join(err, statistics.Close())
}

// probeDisk writes samples of the disk that holds directory to output, until ctx ends.
func probeDisk(ctx context.Context, directory string, output io.Writer) error {
	file, err := createDirectFile(directory, probeFileBytes)
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	writer, flushTime := bufio.NewWriter(output), readClock()
	sendSample := func(sample Sample) error {
		mutex.Lock()
		defer mutex.Unlock()
		if err := binary.Write(writer, byteOrder, sample); err != nil || sample.End < flushTime+sampleBatchInterval {
			return err
		}
		flushTime = sample.End
		return writer.Flush()
	}
	group, ctx := errgroup.WithContext(ctx)
	for operation, interval := range probeIntervals {
		group.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				// A random pause keeps the reads and the writes from meeting in a fixed pattern.
				_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(interval/2+mathrand.N(interval)))), nil)
				sample := Sample{Operation: Operation(operation), Start: readClock()}
				if err = file.accessRandomOffset(sample.Operation, operation*ProbeBytes, ProbeBytes); err == nil && sample.Operation == OperationWrite {
					err = unix.Fdatasync(int(file.Fd()))
				}
				sample.End = readClock()
				err = cmp.Or(err, sendSample(sample))
			}
			return err
		})
	}
	return errors.Join(group.Wait(), file.Close())
}

// readSamples calls visit for each sample of input, until its end.
func readSamples(input io.Reader, visit func(Sample)) {
	var sample Sample
	for reader := bufio.NewReader(input); binary.Read(reader, byteOrder, &sample) == nil; {
		visit(sample)
	}
}
