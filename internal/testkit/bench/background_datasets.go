package bench

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"strconv"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// backgroundDataset is written before the load, and never changes. buildWrites is a pure function.
type backgroundDataset struct {
	transactionCount int
	buildWrites      func(index int) []client.Write
}

const (
	largeValuePrefix = backgroundKeyPrefix + "large/"
	largeValueCount  = 100

	rowPrefix     = backgroundKeyPrefix + "row/"
	rowCount      = 100_000
	rowValueBytes = 128
	// hotKey is written with every hotKeyInterval-th row, so each of its entries is in another block of the ledger.
	hotKey         = backgroundKeyPrefix + "counter"
	hotKeyInterval = 100
)

var (
	// largeValues has a small transaction at each odd index.
	largeValues = &backgroundDataset{2 * largeValueCount, func(index int) []client.Write {
		if index%2 == 1 {
			return []client.Write{newSeededWrite(backgroundKeyPrefix+"note/"+strconv.Itoa(index), index, rowValueBytes)}
		}
		return []client.Write{newSeededWrite(getLargeValueKey(index/2), index, transaction.MaxValueBytes)}
	}}
	smallRows = &backgroundDataset{rowCount, func(index int) []client.Write {
		writes := []client.Write{newSeededWrite(getRowKey(index), index, rowValueBytes)}
		if index%hotKeyInterval == 0 {
			writes = append(writes, newSeededWrite(hotKey, index, rowValueBytes))
		}
		return writes
	}}
)

func getLargeValueKey(index int) string {
	return fmt.Sprintf("%s%02d", largeValuePrefix, index)
}

func getRowKey(index int) string {
	return fmt.Sprintf("%s%05d", rowPrefix, index)
}

// newSeededWrite returns a value that does not compress, and that follows from the arguments.
func newSeededWrite(key string, transactionIndex, valueBytes int) client.Write {
	write := client.Write{Key: key, Value: make([]byte, valueBytes)}
	_, _ = rand.NewChaCha8(sha256.Sum256(fmt.Appendln(nil, key, transactionIndex))).Read(write.Value) // It never fails.
	return write
}

func (d *backgroundDataset) writeTransactions(ctx context.Context, cluster client.Options) (ids []ledger.TransactionID, err error) {
	connection, err := client.New(cluster)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	var resultErr error
	stream := connection.NewStream(ctx, func(result client.Result, err error) {
		ids, resultErr = append(ids, result.TransactionID), cmp.Or(resultErr, err)
	})
	for index := 0; index < d.transactionCount && err == nil; index++ {
		err = stream.Send(client.Transaction{Writes: d.buildWrites(index)})
	}
	closeErr := stream.Close()
	return ids, cmp.Or(err, closeErr, resultErr)
}
