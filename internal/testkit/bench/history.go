package bench

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"sync"

	"hubbard.example/ledgerkv/ledger"
)

// ErrCheckFailed marks a wrong answer or wrong files, as opposed to a run that could not finish.
var ErrCheckFailed = errors.New("check failed")

func newCheckError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrCheckFailed, fmt.Sprintf(format, arguments...))
}

// writerID identifies a transaction by session and request number. Each value
// carries its writer's ID. Zero stands for an absent key.
type writerID uint64

const (
	sessionBits = 20
	// anyWriter is the expected writer of an unconditional mutation.
	anyWriter writerID = math.MaxUint64
	// deletedAmount is the amount of a mutation that deletes its key.
	deletedAmount = math.MinInt32
)

func newWriterID(sessionIndex int, requestNumber uint64) writerID {
	return writerID(requestNumber<<sessionBits | uint64(sessionIndex))
}

func (w writerID) getSessionIndex() int     { return int(w & (1<<sessionBits - 1)) }
func (w writerID) getRequestNumber() uint64 { return uint64(w >> sessionBits) }

func (w writerID) String() string {
	if w == 0 {
		return "no value"
	}
	return fmt.Sprintf("request %d of terminal %d", w.getRequestNumber(), w.getSessionIndex())
}

// mutation is one write of an indexed key, and its condition. 16 bytes.
type mutation struct {
	expectedWriter writerID
	key            keyIndex
	amount         int32
}

// transactionRecord is a final outcome. 24 bytes.
type transactionRecord struct {
	version ledger.Version // 0 if refused
	// term exceeds 32 bits in a restored ledger.
	term ledger.Term
	// mutationEnd is the number of mutations through this transaction, modulo 2^32.
	mutationEnd uint32
}

// observation is what a read showed for one key. 32 bytes.
type observation struct {
	readAt  ledger.Version
	version ledger.Version // of the value; 0 if absent
	writer  writerID
	key     keyIndex
}

// session is one terminal's history. Its slices hold no pointers, so the garbage collector skips them.
type session struct {
	index    int
	clientID string
	// secret is empty unless the terminal sends its requests in a session of the API.
	secret string
	// principal is empty unless the terminal has its own.
	principal string
	// addsEvents is set if each transaction also adds a unique event key.
	addsEvents bool
	// answeredCount and observations belong to the terminal.
	answeredCount uint64
	observations  []observation

	// mutex lets a soak check and discard transactions while the terminal adds more.
	mutex sync.Mutex
	// transactions[n-1] is request number discardedCount+n.
	transactions   []transactionRecord
	mutations      []mutation
	discardedCount uint64
	// mutationStart is the mutationEnd of the last discarded transaction.
	mutationStart uint32
	// sums[n-1] is the answer to request number n, if the session sends additions.
	sums []int64
}

// recordSum precedes the recordOutcome of an addition.
func (s *session) recordSum(sum int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sums = append(s.sums, sum)
}

func (s *session) recordOutcome(id ledger.TransactionID, mutations []mutation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.answeredCount++
	s.mutations = append(s.mutations, mutations...)
	s.transactions = append(s.transactions, transactionRecord{version: id.Version, term: id.Term, mutationEnd: s.mutationStart + uint32(len(s.mutations))})
}

// takeOldestTransaction discards the oldest transaction and returns it, or false if there is none.
func (s *session) takeOldestTransaction() (recordedTransaction, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.transactions) == 0 {
		return recordedTransaction{}, false
	}
	oldest := s.getTransaction(0)
	s.discardedCount, s.mutationStart = s.discardedCount+1, s.transactions[0].mutationEnd
	s.transactions, s.mutations = s.transactions[1:], s.mutations[len(oldest.mutations):]
	return oldest, true
}

// drawCommitted returns the zero value if it finds no committed transaction. The terminal may be running.
func (s *session) drawCommitted(random *rand.Rand) recordedTransaction {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := random.IntN(max(len(s.transactions), 1)); index < len(s.transactions); index++ {
		if s.transactions[index].version != 0 {
			return s.getTransaction(index)
		}
	}
	return recordedTransaction{}
}

// recordedTransaction is a transactionRecord in expanded form.
type recordedTransaction struct {
	writer     writerID
	id         ledger.TransactionID // zero if refused
	mutations  []mutation
	addsEvent  bool
	isAddition bool
	sum        int64
	principal  string
}

func (s *session) getTransaction(index int) recordedTransaction {
	record, mutationStart := s.transactions[index], s.mutationStart
	if index > 0 {
		mutationStart = s.transactions[index-1].mutationEnd
	}
	recorded := recordedTransaction{
		writer:    newWriterID(s.index, s.discardedCount+uint64(index)+1),
		id:        ledger.TransactionID{Term: record.term, Version: record.version},
		mutations: s.mutations[mutationStart-s.mutationStart : record.mutationEnd-s.mutationStart],
		addsEvent: s.addsEvents,
		principal: s.principal,
	}
	if recorded.isAddition = s.sums != nil; recorded.isAddition {
		recorded.sum = s.sums[recorded.writer.getRequestNumber()-1]
	}
	return recorded
}

// history holds every answer of a run. It may be read only while no terminal runs.
type history struct {
	keys *keyspace
	// clientIDPrefix is unique to the run, so a used cluster takes no request for a retry.
	clientIDPrefix string
	sessions       []*session
	// hasPrincipals gives each new session its own principal.
	hasPrincipals bool
	// generateIdentity, unless nil, replaces the client IDs that start with clientIDPrefix.
	generateIdentity identityGenerator
}

func (h *history) addSession() *session {
	index := len(h.sessions)
	h.sessions = append(h.sessions, &session{index: index, clientID: fmt.Sprintf("%s-%d", h.clientIDPrefix, index)})
	if h.generateIdentity != nil {
		h.sessions[index].clientID, h.sessions[index].secret = h.generateIdentity()
	}
	if h.hasPrincipals {
		h.sessions[index].principal = getPrincipalName(index)
	}
	return h.sessions[index]
}

// findTransaction returns false if writer names no transaction of this run.
func (h *history) findTransaction(writer writerID) (recordedTransaction, bool) {
	index, number := writer.getSessionIndex(), writer.getRequestNumber()
	if index >= len(h.sessions) {
		return recordedTransaction{}, false
	}
	source := h.sessions[index]
	if number <= source.discardedCount || number > source.answeredCount {
		return recordedTransaction{}, false
	}
	return source.getTransaction(int(number - source.discardedCount - 1)), true
}

// describeWriter names a writer ID and its outcome, for error messages.
func (h *history) describeWriter(writer writerID) string {
	switch recorded, found := h.findTransaction(writer); {
	case writer == 0 || !found && h.isDiscarded(writer):
		return writer.String()
	case writer == datasetWriter:
		return "the dataset's value"
	case !found:
		return fmt.Sprintf("%s (never sent)", writer)
	default:
		return recorded.String()
	}
}

func (h *history) isDiscarded(writer writerID) bool {
	index, number := writer.getSessionIndex(), writer.getRequestNumber()
	return index < len(h.sessions) && number > 0 && number <= h.sessions[index].discardedCount
}

func (p recordedTransaction) String() string {
	if p.id.IsZero() {
		return fmt.Sprintf("%s (refused)", p.writer)
	}
	return fmt.Sprintf("%s (acknowledged as %s)", p.writer, p.id)
}

func iterateCommitted(sessions []*session) iter.Seq[recordedTransaction] {
	return func(yield func(recordedTransaction) bool) {
		for _, source := range sessions {
			for index, record := range source.transactions {
				if record.version != 0 && !yield(source.getTransaction(index)) {
					return
				}
			}
		}
	}
}
