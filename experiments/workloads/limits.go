package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"strings"

	"hubbard.example/ledgerkv/client"
)

func checkTooLarge[Result any](_ Result, err error) error {
	if !errors.Is(err, client.ErrTooLarge) {
		return errors.Join(errors.New("expected too_large"), err)
	}
	return nil
}

// runLimits times the refusal of input that exceeds a limit.
func runLimits(c *cluster) {
	for _, sizeMiB := range []int{10, 1000} {
		name, value := fmt.Sprintf(" of %d MiB", sizeMiB), make([]byte, sizeMiB<<20)
		c.measureOnce("Put of a value"+name, func() error { return checkTooLarge(c.Put(ctx, "k", value)) })
		c.measureOnce("stream of a value"+name, func() error {
			var refusal error
			stream := c.NewStream(ctx, func(_ client.Result, err error) { refusal = err })
			sendErr := stream.Send(client.Transaction{Writes: []client.Write{{Key: "k", Value: value}}})
			closeErr := stream.Close()
			return checkTooLarge(0, errors.Join(sendErr, closeErr, refusal))
		})
		key := strings.Repeat("k", sizeMiB<<20)
		c.measureOnce("Get of a key"+name, func() error { return checkTooLarge(c.Get(ctx, key)) })
	}
	for _, count := range []int{20_000, 2_000_000} {
		keys, writes := make([]string, count), make([]client.Write, count)
		for index := range count {
			keys[index] = formatKey("k/", index)
			writes[index].Key = keys[index]
		}
		c.measureOnce(fmt.Sprintf("Commit of %d writes", count), func() error { return checkTooLarge(c.Commit(ctx, client.Transaction{Writes: writes})) })
		c.measureOnce(fmt.Sprintf("GetMany of %d keys", count), func() error { return checkTooLarge(c.GetMany(ctx, keys)) })
	}
}

// runLargeRecords times small requests that touch large values.
func runLargeRecords(c *cluster) {
	const count = 500
	value := make([]byte, 1<<20)
	_, _ = rand.Read(value)
	var ids []client.TransactionID
	c.measureOnce("stream 500 values of 1 MiB", func() (err error) {
		ids, err = c.streamTransactions(count, func(index int) []client.Write { return []client.Write{{Key: formatKey("k/", index), Value: value}} })
		return err
	})
	pickIndex := func(index int) int { return index * 7919 % count }
	c.measureLoad("as_of", briefLoad, func(index int) error {
		return discardResult(c.GetAsOf(ctx, formatKey("k/", pickIndex(index)), ids[count-1]))
	})
	c.measureLoad("receipt", briefLoad, func(index int) error { return discardResult(c.GetReceipt(ctx, ids[pickIndex(index)])) })
	c.measureCommand("watch", "watch", "--after", "1.1", "--limit", "100", "--json")
	c.measureCommand("scan", "scan", "--limit", "100")
	c.measureCommand("scan --json", "scan", "--limit", "100", "--json")
	c.measureOnce("delete them in one transaction", func() error { return c.writeKeys("k/", count, count, nil) })
}
