package audit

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
)

const (
	// maxMergeRunCount bounds the open files and the read buffers of one merge.
	maxMergeRunCount = 256
	// More workers would make the runs too short for their memory.
	maxSortWorkerCount, minWorkerMemoryBytes = 16, 32 << 20
	// A job holds its input, the encoded writes and their index, which is about jobMemoryPercent of the input.
	jobMemoryPercent = 230
)

// writeSorter is an external merge sort of writes by key and version, on several cores.
type writeSorter struct {
	directory   string
	workerCount int
	// jobBytes is the input of one job, and so the size of a new run.
	jobBytes int
	runs     []runFile
}

type runFile struct {
	path      string
	sizeBytes int64
}

// newWriteSorter returns a sorter that stores its runs in directory, which the caller removes.
func newWriteSorter(directory string, memoryBytes int) *writeSorter {
	workerCount := max(min(runtime.GOMAXPROCS(0), maxSortWorkerCount, memoryBytes/minWorkerMemoryBytes), 1)
	return &writeSorter{directory: directory, workerCount: workerCount, jobBytes: max(memoryBytes/workerCount*100/jobMemoryPercent, 1)}
}

// writeSortedRun stores the consecutive writes of content as a run, which the caller adds to runs. It is safe for concurrent use.
func (s *writeSorter) writeSortedRun(content []byte) (runFile, error) {
	writes, err := splitWrites(nil, content)
	if err != nil {
		return runFile{}, err
	}
	return s.writeRun(func(output *runWriter) error { return addWrites(output, orderWrites(writes)) })
}

func addWrites(output *runWriter, writes []sortedWrite) error {
	for _, write := range writes {
		if err := output.addWrite(write); err != nil {
			return err
		}
	}
	return nil
}

func (s *writeSorter) writeRun(fillRun func(*runWriter) error) (runFile, error) {
	file, err := os.CreateTemp(s.directory, "*.run")
	if err != nil {
		return runFile{}, fmt.Errorf("create sorted run: %w", err)
	}
	output := newRunWriter(file)
	if err = fillRun(output); err == nil {
		err = output.finishRun()
	}
	info, statErr := file.Stat()
	if err := errors.Join(err, statErr, file.Close()); err != nil {
		return runFile{}, fmt.Errorf("write sorted run: %w", err)
	}
	return runFile{file.Name(), info.Size()}, nil
}

// reduceRuns merges runs until one more merge can read all of them. reportBytes receives the size of each merged run.
func (s *writeSorter) reduceRuns(ctx context.Context, reportBytes func(int64)) error {
	for len(s.runs) > maxMergeRunCount {
		inputs := s.runs[:min(maxMergeRunCount, len(s.runs)-maxMergeRunCount+1)]
		merged, err := s.writeRun(func(output *runWriter) error {
			return mergeRuns(ctx, s, inputs, nil, func(job *mergeJob) (*mergeJob, error) { return job, nil }, func(job *mergeJob) error {
				reportBytes(job.inputBytes)
				return addWrites(output, job.writes)
			})
		})
		if err != nil {
			return err
		}
		s.runs = append(s.runs[len(inputs):], merged)
	}
	return nil
}

// countMergedBytes returns what reduceRuns and the last merge will read.
func (s *writeSorter) countMergedBytes() (totalBytes int64) {
	for runs := slices.Clone(s.runs); ; {
		count := len(runs)
		if count > maxMergeRunCount {
			count = min(maxMergeRunCount, count-maxMergeRunCount+1)
		}
		var merged runFile
		for _, run := range runs[:count] {
			merged.sizeBytes += run.sizeBytes
		}
		if totalBytes += merged.sizeBytes; count == len(runs) {
			return totalBytes
		}
		runs = append(runs[count:], merged)
	}
}

// mergeJob is the writes after lower through upper. A nil lower precedes every write.
type mergeJob struct {
	lower, upper sortedWrite
	// blocks includes the current block of every run, which other jobs share.
	blocks     [][]sortedWrite
	inputBytes int64
	// writes is the result of sortWrites.
	writes []sortedWrite
}

func (j *mergeJob) sortWrites() {
	countThrough := func(block []sortedWrite, bound sortedWrite) int {
		return sort.Search(len(block), func(index int) bool { return bound == nil || compareWrites(block[index], bound) > 0 })
	}
	for index, block := range j.blocks {
		block = block[:countThrough(block, j.upper)]
		j.blocks[index] = block[countThrough(block, j.lower):]
	}
	j.writes, j.blocks = orderWrites(slices.Concat(j.blocks...)), nil
}

// mergeRuns divides the writes of runs and of base, which may be nil, into consecutive jobs. It passes them to process
// concurrently, and the results to consume in order. It removes the files of runs.
func mergeRuns[Result any](ctx context.Context, sorter *writeSorter, runs []runFile, base *runReader, process func(*mergeJob) (Result, error), consume func(Result) error) (err error) {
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
		readers = append(readers, &runReader{name: run.path, input: bufio.NewReaderSize(file, runBufferBytes)})
	}
	return runLimitedPipeline(ctx, sorter.workerCount,
		func(submit func(*mergeJob) error) error { return readers.submitJobs(int64(sorter.jobBytes), submit) },
		func(_ context.Context, job *mergeJob) (Result, error) {
			job.sortWrites()
			return process(job)
		}, consume)
}

// runHeap implements heap.Interface, ordered by the last write of each run's current block.
type runHeap []*runReader

// submitJobs takes blocks in the order of their last writes. Every write through the last one taken is then
// in a taken block or in a current one, provided that no current block ends with an equal write.
func (h *runHeap) submitJobs(jobBytes int64, submit func(*mergeJob) error) error {
	for _, reader := range *h {
		if err := reader.readNextBlock(); err != nil {
			return err
		}
	}
	*h = slices.DeleteFunc(*h, func(reader *runReader) bool { return len(reader.writes) == 0 })
	heap.Init(h)
	for job := new(mergeJob); len(*h) > 0; {
		first := (*h)[0]
		job.blocks, job.upper, job.inputBytes = append(job.blocks, first.writes), first.getLastWrite(), job.inputBytes+int64(first.sizeBytes)
		switch err := first.readNextBlock(); {
		case err != nil:
			return err
		case len(first.writes) == 0:
			heap.Pop(h)
		case compareWrites(first.getLastWrite(), job.upper) < 0:
			return fmt.Errorf("read %s: %w", first.name, errRunDamaged)
		default:
			heap.Fix(h, 0)
		}
		if len(*h) > 0 && (job.inputBytes < jobBytes || compareWrites((*h)[0].getLastWrite(), job.upper) == 0) {
			continue
		}
		for _, reader := range *h {
			job.blocks = append(job.blocks, reader.writes)
		}
		next := &mergeJob{lower: job.upper}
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
func (h *runHeap) Push(run any) { *h = append(*h, run.(*runReader)) }

func (h *runHeap) Pop() any {
	run := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return run
}
