package service

import (
	"bytes"
	"context"
	"runtime"
	"runtime/pprof"
	"runtime/trace"
	"sync"
	"time"
)

const (
	// maxTraceBytes ends a trace early. The runtime then adds what it has buffered.
	maxTraceBytes = 8 << 20
	// profileMemoryBytes covers a profile, the growth of its buffer and its copy in the response.
	profileMemoryBytes = 4 * maxTraceBytes
	// profileGraceTime is added to a profile's duration to give the timeout of its call.
	profileGraceTime = 10 * time.Second
	heapSampleBytes  = 512 << 10
)

// profileMutex is global because the runtime's profilers are.
var profileMutex sync.Mutex

// profilers holds a function for each kind, which records until ctx ends.
var profilers = map[string]func(ctx context.Context, output *bytes.Buffer) error{
	"cpu": recordCPUProfile, "heap": recordHeapProfile, "goroutine": recordGoroutineProfile, "trace": recordTrace,
}

// RecordProfile returns a profile of this process, in the format of go tool pprof or go tool trace. It holds no key or value.
func (s *Service) RecordProfile(call *Call, kind string, duration time.Duration) ([]byte, *Error) {
	record, found := profilers[kind]
	if !found {
		return nil, NewError(CodeInvalidRequest, "kind is %.40q, expected cpu, heap, goroutine or trace", kind)
	}
	if !profileMutex.TryLock() {
		return nil, NewError(CodeOverloaded, "this node is recording another profile")
	}
	defer profileMutex.Unlock()
	if failure := call.ReserveMemory(profileMemoryBytes); failure != nil {
		return nil, failure
	}
	call.RestartTimeout(duration + profileGraceTime)
	ctx, cancel := context.WithTimeout(call, duration)
	defer cancel()
	var output bytes.Buffer
	err := record(ctx, &output)
	return output.Bytes(), s.ConvertError(err)
}

func recordCPUProfile(ctx context.Context, output *bytes.Buffer) error {
	if err := pprof.StartCPUProfile(output); err != nil {
		return err
	}
	<-ctx.Done()
	pprof.StopCPUProfile()
	return nil
}

// recordHeapProfile waits only if it turns sampling on, which then stays on. A node starts without, to save its table.
func recordHeapProfile(ctx context.Context, output *bytes.Buffer) error {
	if runtime.MemProfileRate == 0 {
		runtime.MemProfileRate = heapSampleBytes
		<-ctx.Done()
	}
	runtime.GC()
	return pprof.WriteHeapProfile(output)
}

func recordGoroutineProfile(_ context.Context, output *bytes.Buffer) error {
	return pprof.Lookup("goroutine").WriteTo(output, 0)
}

func recordTrace(ctx context.Context, output *bytes.Buffer) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if err := trace.Start(&traceWriter{output, stop}); err != nil {
		return err
	}
	<-ctx.Done()
	trace.Stop()
	return nil
}

// traceWriter accepts every write, since a truncated trace cannot be parsed.
type traceWriter struct {
	output *bytes.Buffer
	stop   func()
}

func (w *traceWriter) Write(data []byte) (int, error) {
	if w.output.Len()+len(data) >= maxTraceBytes {
		w.stop()
	}
	return w.output.Write(data)
}
