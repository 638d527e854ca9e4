package main

import (
	"cmp"
	"fmt"
	"iter"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/client"
)

func checkIterator[Item any](items iter.Seq2[Item, error], expectedCount int) error {
	itemCount := 0
	for _, err := range items {
		if err != nil {
			return err
		}
		itemCount++
	}
	return checkCount(itemCount, expectedCount)
}

func (c *cluster) scanPage(prefix string, limit, expectedCount int) error {
	page, err := c.Scan(ctx, client.ScanOptions{Prefix: prefix, Limit: limit})
	return cmp.Or(err, checkCount(len(page.Items), expectedCount))
}

// writeKeys puts keyCount keys or, without a value, deletes them, width to a transaction.
func (c *cluster) writeKeys(prefix string, keyCount, width int, value []byte) error {
	return discardResult(c.streamTransactions(keyCount/width, func(index int) (writes []client.Write) {
		for offset := range width {
			writes = append(writes, client.Write{Key: formatKey(prefix, index*width+offset), Value: value, Delete: value == nil})
		}
		return writes
	}))
}

func runScans(c *cluster) {
	for _, keyCount := range []int{10_000, 1_000_000} {
		prefix, name := fmt.Sprintf("%d/", keyCount), fmt.Sprintf(" %d keys", keyCount)
		scanSmallPrefix := func(index int) error {
			key := formatKey(prefix, index*7919%keyCount)
			return c.scanPage(key[:len(key)-1], 100, 10)
		}
		c.measureOnce("load"+name, func() error { return c.writeKeys(prefix, keyCount, 10, smallValue) })
		c.measureLoad("scan 10 of"+name, briefLoad, scanSmallPrefix)
		c.measureOnce("ScanAll"+name, func() error { return checkIterator(c.ScanAll(ctx, client.ScanOptions{Prefix: prefix}), keyCount) })
		c.measureCommand("scan"+name, "scan", prefix)
		c.measureCommand("scan --json"+name, "scan", prefix, "--json")

		var writer sync.WaitGroup
		var isDone atomic.Bool
		writer.Go(func() {
			for !isDone.Load() {
				exitOnError(c.writeKeys("other/", 50_000, 1, smallValue))
			}
		})
		c.measureLoad("scan 10 beside a stream,"+name, briefLoad, scanSmallPrefix)
		isDone.Store(true)
		writer.Wait()

		c.measureOnce("delete"+name, func() error { return c.writeKeys(prefix, keyCount, 10, nil) })
		for range 2 {
			c.measureLoad("scan after deleting"+name, load{duration: 2 * time.Second}, func(int) error { return c.scanPage(prefix, 100, 0) })
		}
	}
}

// runQueue times a consumer that scans for the first key and deletes it.
func runQueue(c *cluster) {
	const keyCount = 1_100_000
	c.measureOnce("load", func() error { return c.writeKeys("queue/", keyCount, 10, smallValue) })
	for _, consumedCount := range []int{0, 10_000, 40_000, 100_000, 1_000_000} {
		exitOnError(c.writeKeys("queue/", consumedCount, 1, nil))
		c.measureLoad(fmt.Sprintf("scan and delete the head, after %d", consumedCount), load{duration: 2 * time.Second}, func(int) error {
			page, err := c.Scan(ctx, client.ScanOptions{Prefix: "queue/", Limit: 1})
			if err = cmp.Or(err, checkCount(len(page.Items), 1)); err != nil {
				return err
			}
			return discardResult(c.Delete(ctx, page.Items[0].Key))
		})
	}
}

func runHistory(c *cluster) {
	ledgerDirectory, trustPath := filepath.Join(c.directory, "node-1/data/ledger"), filepath.Join(c.directory, "trust.json")
	for _, count := range []int{10_000, 1_000_000} {
		key, name := fmt.Sprintf("hot/%d/", count), fmt.Sprintf(", %d writes", count)
		var ids []client.TransactionID
		c.measureOnce("write one key"+name, func() (err error) {
			ids, err = c.streamTransactions(count, func(int) []client.Write { return []client.Write{{Key: key, Value: smallValue}} })
			return err
		})
		pickID := func(index int) client.TransactionID { return ids[index*7919%count] }
		c.measureLoad("history page"+name, briefLoad, func(index int) error {
			return discardResult(c.GetHistory(ctx, key, client.HistoryOptions{Before: pickID(index)}))
		})
		c.measureLoad("as_of"+name, briefLoad, func(index int) error { return discardResult(c.GetAsOf(ctx, key, pickID(index))) })
		c.measureLoad("receipt"+name, briefLoad, func(index int) error { return discardResult(c.GetReceipt(ctx, pickID(index))) })
		c.measureLoad("transaction status"+name, briefLoad, func(index int) error { return discardResult(c.GetTransactionStatus(ctx, pickID(index))) })
		c.measureOnce("IterateHistory"+name, func() error { return checkIterator(c.IterateHistory(ctx, key, client.HistoryOptions{}), count) })
		c.measureCommand("history"+name, "history", key, "--limit", strconv.Itoa(count))
		c.measureCommand("watch"+name, "watch", key, "--after", "1.1", "--limit", strconv.Itoa(count))
		exitOnError(discardResult(c.Put(ctx, "rare/"+key, smallValue)))
		c.measureCommand("watch of a rare prefix"+name, "watch", "rare/"+key, "--after", "1.1", "--limit", "1")
		c.measureCommand("audit export"+name, "audit", "export", ledgerDirectory)
		c.measureCommand("audit verify"+name, "audit", "verify", ledgerDirectory, "--trust", trustPath)

		// The worst case of as_of: a long ledger without the key before the ID, and many writes after it.
		last := ids[count-1]
		exitOnError(discardResult(c.streamTransactions(count/2, func(int) []client.Write { return []client.Write{{Key: "late/" + key, Value: smallValue}} })))
		c.measureLoad("as_of before the first write"+name, briefLoad, func(int) error {
			return discardResult(c.GetHistory(ctx, "late/"+key, client.HistoryOptions{Before: last}))
		})
	}
}

// runPaging times the iterators of the Go client with their default page sizes.
func runPaging(c *cluster) {
	const count = 200_000
	exitOnError(c.writeKeys("k/", count, 10, smallValue))
	exitOnError(discardResult(c.streamTransactions(count, func(int) []client.Write { return []client.Write{{Key: "hot", Value: smallValue}} })))
	c.measureOnce("ScanAll, 200000 keys", func() error { return checkIterator(c.ScanAll(ctx, client.ScanOptions{Prefix: "k/"}), count) })
	c.measureOnce("IterateHistory, 200000 writes", func() error { return checkIterator(c.IterateHistory(ctx, "hot", client.HistoryOptions{}), count) })
	c.measureLoad("HTTP history page of 10000", load{count: 50}, func(int) error { return sendGet(c.endpoints[0] + "/v1/history/hot?limit=10000") })
}
