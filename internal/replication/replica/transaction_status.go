package replica

import (
	"math"
	"sort"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/ledger"
)

// GetTransactionStatus returns this node's knowledge of id. Any goroutine may call it until Close.
func (r *Replica) GetTransactionStatus(id ledger.TransactionID) (transaction.Status, error) {
	// The log is read first: an entry leaves it only after the store has it.
	isLogged := r.log != nil && r.isInLog(id)
	status, err := r.store.GetTransactionStatus(id)
	if status == transaction.StatusUnknown && isLogged {
		status = transaction.StatusPending
	}
	return status, err
}

// isInLog reports whether the WAL holds a batch with id. The log may change
// meanwhile, which can only confuse the two statuses that are not final.
func (r *Replica) isInLog(id ledger.TransactionID) bool {
	firstIndex, _ := r.log.FirstIndex()
	lastIndex, _ := r.log.LastIndex()
	// Entries ascend by term and first version; a term's empty entry is its first.
	var candidate transaction.BatchHeader
	sort.Search(int(lastIndex+1-firstIndex), func(offset int) bool {
		index := firstIndex + uint64(offset)
		if term, err := r.log.Term(index); err != nil || ledger.Term(term) != id.Term {
			return ledger.Term(term) > id.Term
		}
		var batch transaction.Batch
		entries, err := r.log.ReadAvailableEntries(index, index+1, math.MaxUint64)
		if err != nil {
			return false
		}
		if payload, err := consensus.GetPayload(entries[0]); err != nil || batch.Decode(payload) != nil {
			return false
		}
		if batch.FirstVersion > id.Version {
			return true
		}
		candidate = batch.BatchHeader
		return false
	})
	return id.Version < candidate.FirstVersion+ledger.Version(candidate.RecordCount)
}
