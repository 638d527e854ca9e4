package sequencer

import (
	"slices"
	"sync"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/internal/replication/lookup"
	"hubbard.example/ledgerkv/ledger"
)

// prefetchBuffers is the memory of one prefetch, which another reuses once its last request is evaluated.
// Nothing in the speculative layer or in a batch may point into it.
type prefetchBuffers struct {
	requests []preparedRequest
	tasks    []prefetchTask
}

// prefetchBufferPools are separate because the sizes of the priorities differ widely.
var prefetchBufferPools [priorityCount]sync.Pool

// acquirePrefetchBuffers leaves clearing the elements to their tasks.
func acquirePrefetchBuffers(job *job, taskCount int) *prefetchBuffers {
	buffers, isReused := prefetchBufferPools[job.priority].Get().(*prefetchBuffers)
	if !isReused {
		buffers = &prefetchBuffers{}
	}
	resizeBuffer(&buffers.requests, len(job.requests))
	resizeBuffer(&buffers.tasks, taskCount)
	return buffers
}

// resizeBuffer clears only the elements that it removes, which would retain their messages.
func resizeBuffer[Element any](buffer *[]Element, length int) []Element {
	clear((*buffer)[min(length, len(*buffer)):])
	*buffer = slices.Grow(*buffer, max(length-len(*buffer), 0))[:length]
	return *buffer
}

// requestArrays are shared by the requests of one task.
type requestArrays struct {
	sizes            []transaction.ContentSize
	conditions       []transaction.Condition
	conditionResults []lookup.ConditionResult
	writes           []transaction.Write
	recordWrites     []ledger.Write
	hashes           []uint64
	isResolved       []bool
}

// resetRequests gives each prepared request its key and its part of the arrays.
func (a *requestArrays) resetRequests(requests []forward.Request, prepared []preparedRequest, version ledger.ClusterVersion) {
	var conditionCount, writeCount, keyBytes int
	for index := range resizeBuffer(&a.sizes, len(requests)) {
		size := transaction.MeasureContent(requests[index].Content)
		a.sizes[index], conditionCount, writeCount = size, conditionCount+size.ConditionCount, writeCount+size.WriteCount
		keyBytes += len(requests[index].Principal) + 1 + len(requests[index].ClientID) + requestNumberBytes
	}
	conditions, conditionResults := resizeBuffer(&a.conditions, conditionCount), resizeBuffer(&a.conditionResults, conditionCount)
	writes, recordWrites := resizeBuffer(&a.writes, writeCount), resizeBuffer(&a.recordWrites, writeCount)
	hashes, isResolved := resizeBuffer(&a.hashes, conditionCount+writeCount), resizeBuffer(&a.isResolved, conditionCount+writeCount)
	// The speculative layer retains the keys.
	keys := make([]byte, 0, 2*keyBytes)
	for index, size := range a.sizes {
		keys = appendRequestKey(keys[len(keys):], &requests[index], version)
		prepared[index] = preparedRequest{
			// Only a new request is decoded.
			Request: transaction.Request{Conditions: cutPrefix(&conditions, size.ConditionCount)[:0], Writes: cutPrefix(&writes, size.WriteCount)[:0]},
			key:     newLayerKey(keys), keyNumber: requests[index].Number, cost: size.GetCost(),
			conditionResults: cutPrefix(&conditionResults, size.ConditionCount), conditionHashes: cutPrefix(&hashes, size.ConditionCount),
			recordWrites: cutPrefix(&recordWrites, size.WriteCount), writeHashes: cutPrefix(&hashes, size.WriteCount),
			isResolved: cutPrefix(&isResolved, size.ConditionCount+size.WriteCount),
		}
		if !requests[index].Reserved {
			keys = appendLastNumberKey(keys[len(keys):], keys)
			prepared[index].lastNumberKey = newLayerKey(keys)
		}
	}
}

func cutPrefix[Element any](array *[]Element, length int) (prefix []Element) {
	prefix, *array = (*array)[:length:length], (*array)[length:]
	return prefix
}
