package instance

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
	// StageStallTimeout is far above the duration of a flush on a working disk.
	StageStallTimeout = 30 * time.Second
	// A remote read that fails after remoteStallTimeout has met a source that hangs.
	remoteStallTimeout = 10 * time.Second
)

// ReadGates runs the requests' reads that can block, so that each request ends at its deadline and releases its admission.
type ReadGates struct {
	Store, Chunks, remote *blocking.Gate
	remoteStallCount      atomic.Uint64
}

// newReadGates leaves room for as many abandoned reads of chunks as admitted ones.
func newReadGates(limits admission.Limits) *ReadGates {
	workerCount := limits.Capacities[admission.Workers]
	return &ReadGates{
		Store:  blocking.NewGate(limits.Capacities[admission.StoreReads] + 2*workerCount),
		Chunks: blocking.NewGate(2 * workerCount),
		remote: blocking.NewGate(2 * limits.Capacities[admission.RemoteReaders]),
	}
}

// ConvertAbandonment turns blocking.ErrAbandoned into a timeout that names source.
func ConvertAbandonment(err error, source string) error {
	if errors.Is(err, blocking.ErrAbandoned) {
		return fmt.Errorf("%w while waiting for %s", cluster.ErrTimeout, source)
	}
	return err
}

// ReadDiskUntilDone returns the result of read, which may outlive ctx and so must not use the request's memory.
func ReadDiskUntilDone[T any](ctx context.Context, gate *blocking.Gate, read func() (T, error)) (T, error) {
	result, err := blocking.GetResult(ctx, gate, read)
	return result, ConvertAbandonment(err, "the disk")
}

// QueryStore is ReadStore under the rules of ReadDiskUntilDone.
func QueryStore[T any](ctx context.Context, current *Instance, read func(*store.Store) (T, error)) (T, error) {
	return ReadDiskUntilDone(ctx, current.Gates.Store, func() (result T, err error) {
		err = current.ReadStore(func(committed *store.Store) (err error) {
			result, err = read(committed)
			return err
		})
		return result, err
	})
}

// ChunkRead is a client's read of the versions from first.
type ChunkRead struct {
	First ledger.Version
	// Slot covers the descriptors and buffers. FreeBuffers precedes its release for another turn.
	Slot        *admission.Slot
	FreeBuffers func()
	// Run and CleanUp are those of blocking.Gate.Run.
	Run     func(*blocking.Call, *chunkstore.Store) error
	CleanUp func()
}

// RunChunkRead admits and runs read. It reports whether read.CleanUp has become responsible for the buffers.
func (i *Instance) RunChunkRead(ctx context.Context, read ChunkRead) (isAbandoned bool, err error) {
	if ctx.Err() != nil {
		return false, fmt.Errorf("%w while reading the ledger at version %d", cluster.ErrTimeout, read.First)
	}
	gates, stallCount := i.Gates, i.Gates.remoteStallCount.Load()
	resource, gate, source := admission.Workers, gates.Chunks, "the disk"
	isRemote := read.First < i.Replica.GetChunks().GetFirstLocalVersion()
	if isRemote {
		resource, gate, source = admission.RemoteReaders, gates.remote, "the archive or a peer"
	}
	if err := read.Slot.Acquire(ctx, resource, read.FreeBuffers); err != nil {
		return false, err
	}
	err = gate.Run(ctx, func(call *blocking.Call) error {
		run := func() error {
			return i.ReadChunks(func(chunks *chunkstore.Store) error { return read.Run(call, chunks) })
		}
		if isRemote {
			return gates.runRemoteRead(stallCount, run)
		}
		return run()
	}, read.CleanUp)
	return errors.Is(err, blocking.ErrAbandoned), ConvertAbandonment(err, source)
}

// runRemoteRead fails at once if a source has hung since remoteStallCount was stallCount.
// Otherwise each group of the reads that waited meanwhile would meet a timeout of its own.
func (g *ReadGates) runRemoteRead(stallCount uint64, read func() error) error {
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

// QueryChunks returns the result of a client's read of the versions from first, under the rules of ReadDiskUntilDone.
func QueryChunks[T any](ctx context.Context, current *Instance, first ledger.Version, read func(*chunkstore.Store) (T, error)) (result T, err error) {
	var slot admission.Slot
	defer slot.Release()
	var value T
	isAbandoned, err := current.RunChunkRead(ctx, ChunkRead{First: first, Slot: &slot, Run: func(_ *blocking.Call, chunks *chunkstore.Store) (err error) {
		value, err = read(chunks)
		return err
	}})
	if !isAbandoned {
		result = value
	}
	return result, err
}

// DescribeStall is empty unless the open replica waits for its disk.
func (i *Instance) DescribeStall() string {
	if max(i.Gates.Store.GetStallDuration(), i.Gates.Chunks.GetStallDuration()) > readStallTimeout {
		return "its disk is stalled: a read has outlasted its request"
	}
	return ""
}

// ListStallAlarms describes the writes of the open replica that have not ended within timeout.
func (i *Instance) ListStallAlarms(timeout time.Duration) (alarms []string) {
	for _, watched := range []struct {
		stage stage.Stage
		task  string
	}{{stage.Flush, "a flush"}, {stage.Maintenance, "the writeback of its ledger or the trim of its WAL"}} {
		if duration := i.Runner.GetTaskDuration(watched.stage); duration > timeout {
			alarms = append(alarms, fmt.Sprintf("its disk is stalled: %s has not ended after %v", watched.task, duration.Round(time.Second)))
		}
	}
	return alarms
}

func cloneKeys(keys [][]byte) [][]byte {
	clones := make([][]byte, len(keys))
	for index, key := range keys {
		clones[index] = bytes.Clone(key)
	}
	return clones
}

// CloneScanRange copies the keys of scan, for a read that may outlive its request.
func CloneScanRange(scan transaction.ScanRange) transaction.ScanRange {
	scan.Prefix, scan.StartAfter, scan.EndBefore = bytes.Clone(scan.Prefix), bytes.Clone(scan.StartAfter), bytes.Clone(scan.EndBefore)
	return scan
}

// ReadStore calls read with the store. Damage that it finds stops the replica for repair.
func (i *Instance) ReadStore(read func(*store.Store) error) error {
	err := i.UseReplica(func() error { return read(i.Replica.GetStore()) })
	if errors.Is(err, store.ErrDamaged) {
		i.StopWithError(err)
		return fmt.Errorf("%w: its store is damaged and will be repaired", cluster.ErrUnavailable)
	}
	return err
}

// ReadChunks calls read while the replica is open. Another node can answer in place of a damaged one.
func (i *Instance) ReadChunks(read func(*chunkstore.Store) error) error {
	err := i.UseReplica(func() error { return read(i.Replica.GetChunks()) })
	if damage, isDamaged := errors.AsType[*chunkstore.DamageError](err); isDamaged {
		select {
		case i.DamageReports <- damage:
		default:
		}
		return fmt.Errorf("%w: its chunk %s is damaged and will be repaired", cluster.ErrUnavailable, damage.FileName)
	}
	return err
}
