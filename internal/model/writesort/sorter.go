// Package writesort is an external merge sort of the writes of a ledger by key and version, on several cores.
package writesort

import (
	"bufio"
	"container/heap"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sort"

	"hubbard.example/ledgerkv/internal/base/pipeline"
)

const (
	// maxMergeRunCount bounds the open files and the read buffers of one merge.
	maxMergeRunCount = 256
	// More workers would make the runs too short for their memory.
	maxSortWorkerCount, minWorkerMemoryBytes = 16, 32 << 20
	// A job holds its input, the encoded writes and their index, which is about jobMemoryPercent of the input.
	jobMemoryPercent = 230
)

// Sorter is an external merge sort of writes by key and version, on several cores.
type Sorter struct {
	directory   string
	WorkerCount int
	// JobBytes is the input of one job, and so the size of a new run.
	JobBytes int
	Runs     []RunFile
}

type RunFile struct {
	path      string
	sizeBytes int64
}

// NewSorter returns a sorter that stores its runs in directory, which the caller removes.
func NewSorter(directory string, memoryBytes int) *Sorter {
	workerCount := max(min(runtime.GOMAXPROCS(0), maxSortWorkerCount, memoryBytes/minWorkerMemoryBytes), 1)
	return &Sorter{directory: directory, WorkerCount: workerCount, JobBytes: max(memoryBytes/workerCount*100/jobMemoryPercent, 1)}
}

// WriteSortedRun stores the consecutive writes of content as a run, which the caller adds to runs. It is safe for concurrent use.
func (s *Sorter) WriteSortedRun(content []byte) (RunFile, error) {
	writes, err := splitWrites(nil, content)
	if err != nil {
		return RunFile{}, err
	}
	return s.WriteRun(func(output *RunWriter) error { return addWrites(output, orderWrites(writes)) })
}

func addWrites(output *RunWriter, writes []Write) error {
	for _, write := range writes {
		if err := output.AddWrite(write); err != nil {
			return err
		}
	}
	return nil
}

func (s *Sorter) WriteRun(fillRun func(*RunWriter) error) (RunFile, error) {
	file, err := os.CreateTemp(s.directory, "*.run")
	if err != nil {
		return RunFile{}, fmt.Errorf("create sorted run: %w", err)
	}
	output := NewRunWriter(file)
	if err = fillRun(output); err == nil {
		err = output.FinishRun()
	}
	info, statErr := file.Stat()
	if err := errors.Join(err, statErr, file.Close()); err != nil {
		return RunFile{}, fmt.Errorf("write sorted run: %w", err)
	}
	return RunFile{file.Name(), info.Size()}, nil
}

// ReduceRuns merges runs until one more merge can read all of them. reportBytes receives the size of each merged run.
func (s *Sorter) ReduceRuns(ctx context.Context, reportBytes func(int64)) error {
	for len(s.Runs) > maxMergeRunCount {
		inputs := s.Runs[:min(maxMergeRunCount, len(s.Runs)-maxMergeRunCount+1)]
		merged, err := s.WriteRun(func(output *RunWriter) error {
			return MergeRuns(ctx, s, inputs, nil, func(job *MergeJob) (*MergeJob, error) { return job, nil }, func(job *MergeJob) error {
				reportBytes(job.InputBytes)
				return addWrites(output, job.Writes)
			})
		})
		if err != nil {
			return err
		}
		s.Runs = append(s.Runs[len(inputs):], merged)
	}
	return nil
}

// CountMergedBytes returns what ReduceRuns and the last merge will read.
func (s *Sorter) CountMergedBytes() (totalBytes int64) {
	for runs := slices.Clone(s.Runs); ; {
		count := len(runs)
		if count > maxMergeRunCount {
			count = min(maxMergeRunCount, count-maxMergeRunCount+1)
		}
		var merged RunFile
		for _, run := range runs[:count] {
			merged.sizeBytes += run.sizeBytes
		}
		if totalBytes += merged.sizeBytes; count == len(runs) {
			return totalBytes
		}
		runs = append(runs[count:], merged)
	}
}

// MergeJob is the writes after lower through upper. A nil lower precedes every write.
type MergeJob struct {
	lower, upper Write
	// blocks includes the current block of every run, which other jobs share.
	blocks     [][]Write
	InputBytes int64
	// Writes is the result of sortWrites.
	Writes []Write
}

func (j *MergeJob) sortWrites() {
	countThrough := func(block []Write, bound Write) int {
		return sort.Search(len(block), func(index int) bool { return bound == nil || compareWrites(block[index], bound) > 0 })
	}
	for index, block := range j.blocks {
		block = block[:countThrough(block, j.upper)]
		j.blocks[index] = block[countThrough(block, j.lower):]
	}
	j.Writes, j.blocks = orderWrites(slices.Concat(j.blocks...)), nil
}

// MergeRuns divides the writes of runs and of base, which may be nil, into consecutive jobs. It passes them to process
// concurrently, and the results to consume in order. It removes the files of runs.
func MergeRuns[Result any](ctx context.Context, sorter *Sorter, runs []RunFile, base *RunReader, process func(*MergeJob) (Result, error), consume func(Result) error) (err error) {
	var readers runHeap
	if base != nil {
		readers = append(readers, base)
	}
	for _, run := range runs {
		file, openErr := os.Open(run.path)
		if openErr != nil {
			return fmt.Errorf("open sorted run: %w", openErr)
		}
		defer func() { err = errors.Join(err, file.Close(), os.Remove(run.path)) }()
		readers = append(readers, &RunReader{Name: run.path, Input: bufio.NewReaderSize(file, RunBufferBytes)})
	}
	return pipeline.RunLimited(ctx, sorter.WorkerCount,
		func(submit func(*MergeJob) error) error { return readers.submitJobs(int64(sorter.JobBytes), submit) },
		func(_ context.Context, job *MergeJob) (Result, error) {
			job.sortWrites()
			return process(job)
		}, consume)
}

// runHeap implements heap.Interface, ordered by the last write of each run's current block.
type runHeap []*RunReader

// submitJobs takes blocks in the order of their last writes. Every write through the last one taken is then
// in a taken block or in a current one, provided that no current block ends with an equal write.
func (h *runHeap) submitJobs(jobBytes int64, submit func(*MergeJob) error) error {
	for _, reader := range *h {
		if err := reader.ReadNextBlock(); err != nil {
			return err
		}
	}
	*h = slices.DeleteFunc(*h, func(reader *RunReader) bool { return len(reader.Writes) == 0 })
	heap.Init(h)
	for job := new(MergeJob); len(*h) > 0; {
		first := (*h)[0]
		job.blocks, job.upper, job.InputBytes = append(job.blocks, first.Writes), first.getLastWrite(), job.InputBytes+int64(first.sizeBytes)
		switch err := first.ReadNextBlock(); {
		case err != nil:
			return err
		case len(first.Writes) == 0:
			heap.Pop(h)
		case compareWrites(first.getLastWrite(), job.upper) < 0:
			return fmt.Errorf("read %s: %w", first.Name, ErrRunDamaged)
		default:
			heap.Fix(h, 0)
		}
		if len(*h) > 0 && (job.InputBytes < jobBytes || compareWrites((*h)[0].getLastWrite(), job.upper) == 0) {
			continue
		}
		for _, reader := range *h {
			job.blocks = append(job.blocks, reader.Writes)
		}
		next := &MergeJob{lower: job.upper}
		if err := submit(job); err != nil {
			return err
		}
		job = next
	}
	return nil
}

func (h runHeap) Len() int { return len(h) }
func (h runHeap) Less(i, j int) bool {
	return compareWrites(h[i].getLastWrite(), h[j].getLastWrite()) < 0
}
func (h runHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *runHeap) Push(run any) { *h = append(*h, run.(*RunReader)) }

func (h *runHeap) Pop() any {
	run := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return run
}
