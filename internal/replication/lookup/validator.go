package lookup

import (
	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// RecentWrites is the part of the leader's store that is in memory. Its methods are called in parallel, and never block.
type RecentWrites interface {
	// CheckKeyUnchanged reports whether key has no applied write after version. isKnown is false if some of those writes are only on the disk.
	CheckKeyUnchanged(key []byte, version ledger.Version) (isUnchanged, isKnown bool)
}

// Results holds what the evaluation of a request needs from the store. The caller sizes the slices.
type Results struct {
	// Conditions and LinkedWrites are parallel to the request's conditions and writes.
	Conditions   []ConditionResult
	LinkedWrites []ledger.Write
	// IsResolved has one element per condition and then one per write. It is set where a finding has supplied the result.
	IsResolved []bool
}

// Validator decides on the leader which findings are valid. Any goroutine may use it.
type Validator struct {
	History  *History
	Store    RecentWrites
	Counters *Counters
}

// ApplyFindings sets results.IsResolved, and the results that have a valid finding. It accepts any bytes as findings.
// The results are those of a lookup at or after the call, provided that the caller leads.
func (v *Validator) ApplyFindings(findings []byte, request *transaction.Request, results *Results) {
	outcome := Unmatched
	if len(findings) > 0 {
		outcome = v.decodeFindings(findings, request, results)
		v.Counters[outcome].Add(1)
	}
	if outcome != Accepted {
		clear(results.IsResolved)
	}
}

func (v *Validator) decodeFindings(findings []byte, request *transaction.Request, results *Results) Outcome {
	decoder := codec.NewDecoder(findings)
	bounds := readHeader(&decoder)
	if !v.History.containsState(bounds.endIndex, bounds.endFingerprint) {
		return Unmatched
	}
	outcome := Accepted
	isCurrent := func(key []byte) bool {
		isUnchanged, isKnown := v.Store.CheckKeyUnchanged(key, bounds.startVersion)
		if !isKnown {
			outcome = Outdated
		}
		return isUnchanged
	}
	for index := range request.Conditions {
		result, found := readConditionFinding(&decoder)
		results.Conditions[index], results.IsResolved[index] = result, found && isCurrent(request.Conditions[index].Key)
	}
	for index := range request.Writes {
		write, linked := &request.Writes[index], &results.LinkedWrites[index]
		*linked = linkWrite(write, transaction.Entry{})
		results.IsResolved[len(request.Conditions)+index] = readWriteFinding(&decoder, linked) && isCurrent(write.Key)
	}
	if decoder.Finish() != nil {
		return Unmatched
	}
	return outcome
}
