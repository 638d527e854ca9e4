package lookup

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/ledger"
)

var errLargeValue = errors.New("the leader reads large values, since it paces them")

// group is some submissions whose keys one task of the entry node reads together.
type group struct {
	// The loop owns these fields. submissions is empty once they are forwarded.
	submissions []*forward.Submission
	// startedAt is a time of the loop, and timerStartedAt one of Options.Timer.
	startedAt, timerStartedAt time.Time

	store EntryStore
	// contents has the content of each request of the submissions.
	contents   [][]byte
	completion stage.Event
	// isAbandoned tells the task that its submissions have left without it.
	isAbandoned atomic.Bool

	// The task owns these fields until its completion.
	reader       Reader
	requests     []transaction.Request
	startVersion ledger.Version
	// encoded holds the findings of all requests without their headers, and ends[i] is the end of those of request i.
	encoded []byte
	ends    []int
	// findings is parallel to contents, or empty if the reads have failed.
	findings [][]byte
}

// IsDiscarded implements Job.
func (g *group) IsDiscarded() bool { return g.isAbandoned.Load() }

// CountBlockingRead implements Job.
func (g *group) CountBlockingRead() {}

// UseLargeEntry implements Job.
func (g *group) UseLargeEntry([]byte, func(transaction.Entry)) error { return errLargeValue }

// isDelegated is false for system keys, so that no peer takes part in a decision on rights or on replicated settings.
func isDelegated(key []byte) bool {
	return !transaction.IsSystemKey(key)
}

// isWriteDelegated is false for an addition, whose sum needs the stored value.
func isWriteDelegated(write *transaction.Write) bool {
	return write.Add == nil && isDelegated(write.Key)
}

func (g *group) startReads() stage.Event {
	g.startVersion = g.store.GetState().LastVersion
	g.requests = slices.Grow(g.requests[:0], len(g.contents))[:len(g.contents)]
	for index := range g.requests {
		request := &g.requests[index]
		if request.DecodeContent(g.contents[index]) != nil {
			return g.completion
		}
		for _, condition := range request.Conditions {
			if isDelegated(condition.Key) {
				g.reader.AnnounceKey(condition.Key, condition.Value)
			}
		}
		for index := range request.Writes {
			if write := &request.Writes[index]; isWriteDelegated(write) {
				g.reader.AnnounceKey(write.Key, nil)
			}
		}
	}
	return g.reader.StartReads(g.buildFindings)
}

// buildFindings reports no error. The leader then reads for itself, and the store keeps its damage for the node's repair.
func (g *group) buildFindings() stage.Event {
	g.encoded, g.ends = g.encoded[:0], g.ends[:0]
	for index := range g.requests {
		if g.encodeRequestFindings(&g.requests[index]) != nil {
			return g.completion
		}
		g.ends = append(g.ends, len(g.encoded))
	}
	const maxHeaderBytes = 28
	end := g.store.GetState()
	bounds := header{startVersion: g.startVersion, endIndex: end.Log.Index, endFingerprint: end.computeFingerprint()}
	// The submissions retain this buffer.
	buffer, startOffset := make([]byte, 0, len(g.encoded)+len(g.ends)*maxHeaderBytes), 0
	for _, endOffset := range g.ends {
		buffer = append(bounds.appendEncoding(buffer[len(buffer):]), g.encoded[startOffset:endOffset]...)
		g.findings, startOffset = append(g.findings, buffer), endOffset
	}
	return g.completion
}

func (g *group) encodeRequestFindings(request *transaction.Request) error {
	for index := range request.Conditions {
		condition := &request.Conditions[index]
		if !isDelegated(condition.Key) {
			g.encoded = append(g.encoded, byte(findingNone))
		} else if result, err := g.reader.TestCondition(condition); err == nil {
			g.encoded = appendConditionFinding(g.encoded, result)
		} else if err := g.skipLargeValue(err); err != nil {
			return err
		}
	}
	for index := range request.Writes {
		write := &request.Writes[index]
		if !isWriteDelegated(write) {
			g.encoded = append(g.encoded, byte(findingNone))
		} else if linked, err := g.reader.LinkWrite(write); err == nil {
			g.encoded = appendWriteFinding(g.encoded, &linked)
		} else if err := g.skipLargeValue(err); err != nil {
			return err
		}
	}
	return nil
}

// skipLargeValue encodes an empty finding if err is errLargeValue, and returns any other error.
func (g *group) skipLargeValue(err error) error {
	if !errors.Is(err, errLargeValue) {
		return err
	}
	g.encoded = append(g.encoded, byte(findingNone))
	return nil
}
