package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"strconv"
	"strings"
	"time"

	"hubbard.example/ledgerkv/client"
)

var (
	ctx        = context.Background()
	smallValue = []byte(strings.Repeat("v", 100))
	briefLoad  = load{duration: time.Second}
)

func formatKey(prefix string, index int) string { return fmt.Sprintf("%s%09d", prefix, index) }

func runSequential(c *cluster) {
	put := func(index int) error { return discardResult(c.Put(ctx, formatKey("k/", index), smallValue)) }
	get := func(int) error { return discardResult(c.Get(ctx, formatKey("k/", 0))) }
	c.measureLoad("put", briefLoad, put)
	c.measureLoad("get", briefLoad, get)
	c.measureLoad("HTTP get", briefLoad, func(int) error { return sendGet(c.endpoints[1] + "/v1/kv/" + formatKey("k/", 0)) })
	c.measureLoad("put, then receipt", load{count: 4}, func(int) error {
		result, err := c.Put(ctx, "k", smallValue)
		if err != nil {
			return err
		}
		return discardResult(c.GetReceipt(ctx, result.TransactionID))
	})
	c.measureLoad("CLI put", briefLoad, func(int) error { return c.runCommand("put", "k", "v") })
	c.measureLoad("CLI get", briefLoad, func(int) error { return c.runCommand("get", "k") })
	c.measureLoad("CLI status", briefLoad, func(int) error { return c.runCommand("status") })
	c.measureLoad("CLI help", briefLoad, func(int) error { return c.runCommand("--help") })
	time.Sleep(8 * time.Second)
	c.measureLoad("get after 8 s idle", load{count: 2}, get)
	c.measureLoad("put after 8 s idle", load{count: 2}, put)
	time.Sleep(8 * time.Second)
	c.measureLoad("burst of 1000 writers after 8 s idle", load{workerCount: 1000, count: 10_000}, put)
}

func runValues(c *cluster) {
	for _, shape := range []struct{ sizeKiB, workerCount, count int }{
		{1, 256, 100_000}, {64, 1, 500}, {64, 256, 5000}, {1024, 1, 50}, {1024, 16, 300}, {1024, 256, 600},
	} {
		value := make([]byte, shape.sizeKiB<<10)
		_, _ = rand.Read(value)
		name, prefix := fmt.Sprintf("%d KiB, %d callers", shape.sizeKiB, shape.workerCount), fmt.Sprintf("%d/", shape.sizeKiB)
		l := load{workerCount: shape.workerCount, count: shape.count}
		c.measureLoad("put "+name, l, func(index int) error { return discardResult(c.Put(ctx, formatKey(prefix, index), value)) })
		c.measureLoad("get "+name, l, func(index int) error { return discardResult(c.Get(ctx, formatKey(prefix, index))) })
	}
	c.measureCommand("scan of 600 MiB", "scan", "1024/", "--json")
}

func runWideTransactions(c *cluster) {
	for _, shape := range []struct{ width, workerCount int }{{10, 1}, {100, 1}, {1000, 1}, {10, 64}, {100, 64}, {1000, 64}} {
		name := fmt.Sprintf("%d conditions and writes, %d callers", shape.width, shape.workerCount)
		c.measureLoad(name, load{workerCount: shape.workerCount, duration: 1500 * time.Millisecond}, func(int) error {
			var transaction client.Transaction
			for range shape.width / 2 {
				key := rand.Text()
				transaction.Conditions = append(transaction.Conditions, client.RequireAbsent(key))
				transaction.Writes = append(transaction.Writes, client.Write{Key: key, Value: smallValue})
			}
			return discardResult(c.Commit(ctx, transaction))
		})
	}
}

func runLongKeys(c *cluster) {
	for _, keyBytes := range []int{100, 1024} {
		prefix := strings.Repeat("p", keyBytes-9)
		l := load{workerCount: 256, count: 150_000}
		getKey := func(index int) string { return formatKey(prefix, index*7919%l.count) }
		name := fmt.Sprintf(" keys of %d bytes", keyBytes)
		c.measureLoad("put"+name, l, func(index int) error { return discardResult(c.Put(ctx, getKey(index), smallValue)) })
		c.measureLoad("get"+name, l, func(index int) error { return discardResult(c.Get(ctx, getKey(index))) })
		c.measureOnce("scan"+name, func() error { return checkIterator(c.ScanAll(ctx, client.ScanOptions{Prefix: prefix}), l.count) })
	}
}

func runNewClients(c *cluster) {
	for round := range 4 {
		c.measureLoad("new client_id for each request", load{workerCount: 512, count: 150_000}, func(index int) error {
			key := formatKey(strconv.Itoa(round), index)
			return discardResult(c.Commit(ctx, client.Transaction{
				RequestID: client.RequestID{ClientID: rand.Text(), Number: 1}, Writes: []client.Write{{Key: key, Value: smallValue}},
			}))
		})
	}
	c.measureLoad("new Client for each request", load{workerCount: 16, count: 5000}, func(int) error {
		created := c.newClient()
		defer created.Close()
		return discardResult(created.Put(ctx, "k", smallValue))
	})
}

func runUpdates(c *cluster) {
	for _, workerCount := range []int{1, 10, 100, 1000} {
		key := fmt.Sprintf("counter/%d", workerCount)
		c.measureLoad(fmt.Sprintf("Update of one key, %d callers", workerCount), load{workerCount: workerCount, duration: 3 * time.Second}, func(int) error {
			return discardResult(c.Update(ctx, []string{key}, func(items map[string]client.Item) ([]client.Write, error) {
				counter, _ := strconv.Atoi(string(items[key].Value))
				return []client.Write{{Key: key, Value: []byte(strconv.Itoa(counter + 1))}}, nil
			}))
		})
	}
}
