package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/internal/base/blocking"
	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// A node is not ready while a read of its disk has outlasted its request by readStallTimeout.
	readStallTimeout = 2 * time.Second
	// stageStallTimeout is far above the duration of a flush on a working disk.
	stageStallTimeout = 30 * time.Second
	// A remote read that fails after remoteStallTimeout has met a source that hangs.
	remoteStallTimeout = 10 * time.Second
)

// readGates runs the requests' reads that can block, so that each request ends at its deadline and releases its admission.
type readGates struct {
	store, chunks, remote *blocking.Gate
	remoteStallCount      atomic.Uint64
}

// newReadGates leaves room for as many abandoned reads of chunks as admitted ones.
func newReadGates(limits admission.Limits) *readGates {
	workerCount := limits.Capacities[admission.Workers]
	return &readGates{
		store:  blocking.NewGate(limits.Capacities[admission.StoreReads] + 2*workerCount),
		chunks: blocking.NewGate(2 * workerCount),
		remote: blocking.NewGate(2 * limits.Capacities[admission.RemoteReaders]),
	}
}

func convertAbandonment(err error, source string) error {
	if errors.Is(err, blocking.ErrAbandoned) {
		return fmt.Errorf("%w while waiting for %s", cluster.ErrTimeout, source)
	}
	return err
}

// readDiskUntilDone returns the result of read, which may outlive ctx and so must not use the request's memory.
func readDiskUntilDone[T any](ctx context.Context, gate *blocking.Gate, read func() (T, error)) (T, error) {
	result, err := blocking.GetResult(ctx, gate, read)
	return result, convertAbandonment(err, "the disk")
}

// queryStore is readStore under the rules of readDiskUntilDone.
func queryStore[T any](ctx context.Context, current *instance, read func(*store.Store) (T, error)) (T, error) {
	return readDiskUntilDone(ctx, current.gates.store, func() (result T, err error) {
		err = current.readStore(func(committed *store.Store) (err error) {
			result, err = read(committed)
			return err
		})
		return result, err
	})
}

// chunkRead is a client's read of the versions from first.
type chunkRead struct {
	first ledger.Version
	// slot covers the descriptors and buffers. freeBuffers precedes its release for another turn.
	slot        *admission.Slot
	freeBuffers func()
	// run and cleanUp are those of blocking.Gate.Run.
	run     func(*blocking.Call, *chunkstore.Store) error
	cleanUp func()
}

// runChunkRead admits and runs read. It reports whether read.cleanUp has become responsible for the buffers.
func (s *ledgerService) runChunkRead(ctx context.Context, current *instance, read chunkRead) (isAbandoned bool, err error) {
	if ctx.Err() != nil {
		return false, fmt.Errorf("%w while reading the ledger at version %d", cluster.ErrTimeout, read.first)
	}
	gates, stallCount := current.gates, current.gates.remoteStallCount.Load()
	resource, gate, source := admission.Workers, gates.chunks, "the disk"
	isRemote := read.first < current.replica.GetChunks().GetFirstLocalVersion()
	if isRemote {
		resource, gate, source = admission.RemoteReaders, gates.remote, "the archive or a peer"
	}
	if err := read.slot.Acquire(ctx, resource, read.freeBuffers); err != nil {
		return false, err
	}
	err = gate.Run(ctx, func(call *blocking.Call) error {
		run := func() error {
			return s.readChunks(current, func(chunks *chunkstore.Store) error { return read.run(call, chunks) })
		}
		if isRemote {
			return gates.runRemoteRead(stallCount, run)
		}
		return run()
	}, read.cleanUp)
	return errors.Is(err, blocking.ErrAbandoned), convertAbandonment(err, source)
}

// runRemoteRead fails at once if a source has hung since remoteStallCount was stallCount.
// Otherwise each group of the reads that waited meanwhile would meet a timeout of its own.
func (g *readGates) runRemoteRead(stallCount uint64, read func() error) error {
	if g.remoteStallCount.Load() != stallCount {
		return fmt.Errorf("%w: the read that this one waited for got no answer", chunkstore.ErrArchiveUnavailable)
	}
	startedAt := time.Now()
	err := read()
	if errors.Is(err, chunkstore.ErrArchiveUnavailable) && time.Since(startedAt) >= remoteStallTimeout {
		g.remoteStallCount.Add(1)
	}
	return err
}

// queryChunks returns the result of a client's read of the versions from first, under the rules of readDiskUntilDone.
func queryChunks[T any](ctx context.Context, s *ledgerService, current *instance, first ledger.Version, read func(*chunkstore.Store) (T, error)) (result T, err error) {
	var slot admission.Slot
	defer slot.Release()
	var value T
	isAbandoned, err := s.runChunkRead(ctx, current, chunkRead{first: first, slot: &slot, run: func(_ *blocking.Call, chunks *chunkstore.Store) (err error) {
		value, err = read(chunks)
		return err
	}})
	if !isAbandoned {
		result = value
	}
	return result, err
}

// describeStall is empty unless the open replica waits for its disk.
func (i *instance) describeStall() string {
	if max(i.gates.store.GetStallDuration(), i.gates.chunks.GetStallDuration()) > readStallTimeout {
		return "its disk is stalled: a read has outlasted its request"
	}
	return ""
}

// listStallAlarms describes the writes of the open replica that have not ended within timeout.
func (n *Node) listStallAlarms(timeout time.Duration) (alarms []string) {
	current := n.instance.Load()
	if current == nil {
		return nil
	}
	for _, watched := range []struct {
		stage stage.Stage
		task  string
	}{{stage.Flush, "a flush"}, {stage.Maintenance, "the writeback of its ledger or the trim of its WAL"}} {
		if duration := current.runner.GetTaskDuration(watched.stage); duration > timeout {
			alarms = append(alarms, fmt.Sprintf("its disk is stalled: %s has not ended after %v", watched.task, duration.Round(time.Second)))
		}
	}
	return alarms
}

func cloneScanRange(scan transaction.ScanRange) transaction.ScanRange {
	scan.Prefix, scan.StartAfter, scan.EndBefore = bytes.Clone(scan.Prefix), bytes.Clone(scan.StartAfter), bytes.Clone(scan.EndBefore)
	return scan
}

func cloneKeys(keys [][]byte) [][]byte {
	clones := make([][]byte, len(keys))
	for index, key := range keys {
		clones[index] = bytes.Clone(key)
	}
	return clones
}
