package simulation

import (
	"math"
	"slices"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/testkit/simulation/checker"
	"hubbard.example/ledgerkv/ledger"
)

// Add adds to a key that begins with checker.CounterPrefix.
func Add(key string, addition transaction.Addition) RequestPart {
	return addWrite(transaction.Write{Key: []byte(key), Add: &addition})
}

// supportsAdditions is the check of the service, which the simulation omits.
func (c *Cluster) supportsAdditions() bool {
	return slices.ContainsFunc(c.Nodes, func(node *Node) bool {
		return node.IsRunning() && node.GetStatus().ClusterVersion >= ledger.ClusterVersion2
	})
}

// drawCounterWrite usually returns an addition. Its other writes make additions fail in every way.
func (w *workload) drawCounterWrite() RequestPart {
	random := w.cluster.random
	key := checker.CounterPrefix + drawElement(random, "a", "a", "b")
	switch random.IntN(12) {
	case 0:
		return Delete(key)
	case 1:
		return Put(key, drawElement(random, "0", "3", "-2", "03", "9223372036854775806", "-9223372036854775808"))
	default:
		return Add(key, transaction.Addition{
			Delta: random.Int64N(7) - 3, Min: drawElement[int64](random, math.MinInt64, math.MinInt64, 0), Max: drawElement[int64](random, math.MaxInt64, math.MaxInt64, 4),
		})
	}
}
