package transaction

import (
	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/ledger"
)

// Cost estimates the memory and the processor time that requests take on their way
// into the log. Its unit is one byte of a key or a value.
type Cost int

const (
	// OperationCost is that of one condition or write, besides its key and value.
	OperationCost Cost = 512
	// PrefixCheckCost is that of the leader's lookup of one prefix, for a condition or for one rule of one write.
	PrefixCheckCost Cost = 128
	// maxSmallCost covers a transaction of about 25 operations, or of one 15 KiB value.
	maxSmallCost Cost = 16 << 10
)

// IsBulk reports whether a submission of this cost yields to small ones.
func (c Cost) IsBulk() bool {
	return c > maxSmallCost
}

// EstimateCost is at least ComputeContentCost of the request's content.
func (r *Request) EstimateCost() Cost {
	return Cost(r.EstimateSizeBytes()) + OperationCost*Cost(len(r.Conditions)+len(r.Writes))
}

// EstimatePrefixCost is at least what the leader charges for the request's prefixes under rules.
func (r *Request) EstimatePrefixCost(rules []ledger.Rule) (cost Cost) {
	for index := range r.Conditions {
		if r.Conditions[index].IsOnPrefix() {
			cost += PrefixCheckCost
		}
	}
	for ruleIndex := range rules {
		for index := range r.Writes {
			if rules[ruleIndex].MatchesKey(r.Writes[index].Key) {
				cost += PrefixCheckCost
			}
		}
	}
	return cost
}

// ComputeContentCost returns the cost of the output of AppendContent, without allocating.
func ComputeContentCost(content []byte) Cost {
	return MeasureContent(content).GetCost()
}

// ContentSize describes the output of AppendContent.
type ContentSize struct {
	Bytes, ConditionCount, WriteCount int
}

// MeasureContent allocates nothing. The counts of invalid content are still bounded by its size.
func MeasureContent(content []byte) ContentSize {
	decoder := codec.NewDecoder(content)
	conditionCount := decoder.ReadCount(minOperationBytes)
	for range conditionCount {
		readCondition(&decoder)
	}
	return ContentSize{len(content), conditionCount, decoder.ReadCount(minOperationBytes)}
}

// GetCost returns the cost of the content.
func (s ContentSize) GetCost() Cost {
	return Cost(s.Bytes) + OperationCost*Cost(s.ConditionCount+s.WriteCount)
}
