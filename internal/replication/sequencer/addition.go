package sequencer

import (
	"strconv"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// preparedAddition is the result of an addition as of the committed state.
type preparedAddition struct {
	writeIndex int
	sum        int64
	failure    transaction.WriteFailure
	// version is that of the entry that gave the result.
	version ledger.Version
}

// loadAdditions runs on the Prefetch stage. An omitted large value is empty, and thus no integer.
func (p *preparedRequest) loadAdditions(reader *entryReader) error {
	for index := range p.Writes {
		if write := &p.Writes[index]; write.Add != nil {
			entry, _, err := reader.GetSmallEntry(write.Key)
			if err != nil {
				return err
			}
			sum, failure := write.Add.ComputeSum(entry)
			p.additions = append(p.additions, preparedAddition{writeIndex: index, sum: sum, failure: failure, version: entry.ID.Version})
		}
	}
	return nil
}

// resolveAdditions turns each addition into a put of its sum in the speculative state.
// It returns the condition index of the first that fails, or -1. It changes only request.
func (s *speculation) resolveAdditions(request *preparedRequest) int {
	var sums []byte
	for _, addition := range request.additions {
		write := &request.Writes[addition.writeIndex]
		if latest := s.writes.findEntry(layerKey{write.Key, request.writeHashes[addition.writeIndex]}); latest != nil {
			addition.sum, addition.failure = write.Add.ComputeSum(latest.value.entry)
		}
		if addition.failure != 0 {
			return addition.failure.GetConditionIndex(addition.writeIndex)
		}
		request.recordWrites[addition.writeIndex].Value = strconv.AppendInt(nil, addition.sum, 10)
		sums = transaction.AppendSum(sums, addition.sum)
	}
	request.sums = transaction.Sums(sums)
	return -1
}
