// Package logqueue keeps a log's reader from stopping the program that writes it.
package logqueue

import (
	"bytes"
	"io"
	"sync"
	"time"
)

// maxQueuedBytes holds thousands of lines, which outlasts a restart of the log's reader.
const maxQueuedBytes = 1 << 20

// Writer passes lines to its output in order, on a goroutine of its own. Write never
// blocks: it drops a whole line if the queue is full.
type Writer struct {
	output io.Writer
	// OnDropped is called with the number of lost lines once the output accepts data again.
	// It may call Write. It must be set before the first Write.
	OnDropped func(lineCount int)

	mutex        sync.Mutex
	queue        [][]byte
	queuedBytes  int
	droppedCount int
	// drained is nil unless the goroutine runs, and is closed when it ends.
	drained chan struct{}
}

// NewWriter returns a Writer with an empty queue.
func NewWriter(output io.Writer) *Writer {
	return &Writer{output: output}
}

// Write queues one line. It never fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queuedBytes >= maxQueuedBytes {
		w.droppedCount++
		return len(line), nil
	}
	w.queue, w.queuedBytes = append(w.queue, bytes.Clone(line)), w.queuedBytes+len(line)
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.drainQueue()
	}
	return len(line), nil
}

func (w *Writer) drainQueue() {
	for {
		w.mutex.Lock()
		lines, droppedCount := w.queue, w.droppedCount
		w.queue, w.queuedBytes, w.droppedCount = nil, 0, 0
		if len(lines) == 0 {
			close(w.drained)
			w.drained = nil
			w.mutex.Unlock()
			return
		}
		w.mutex.Unlock()
		for _, line := range lines {
			_, _ = w.output.Write(line) // The log is the only place to report its failure.
		}
		if droppedCount > 0 {
			w.OnDropped(droppedCount)
		}
	}
}

// WaitUntilDrained reports whether the output accepted every queued line within timeout.
func (w *Writer) WaitUntilDrained(timeout time.Duration) bool {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained == nil {
		return true
	}
	select {
	case <-drained:
		return true
	case <-time.After(timeout):
		return false
	}
}
