package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/client"
)

const (
	handoffsPerSecond = 30_000
	scanKeysPerSecond = 50_000
	writerCount       = 8
)

var asOfKeyCount = flag.Int("as-of-keys", 1_280_000, "keys of the scenario as-of, a multiple of 32; a sixteenth are containers")

// formatScatteredKey spreads consecutive indexes over the key range.
func formatScatteredKey(index int) string {
	prefix := "event"
	if index < *asOfKeyCount/16 {
		prefix = "container"
	}
	return fmt.Sprintf("%s/%016x", prefix, uint64(index)*0x9e3779b97f4a7c15)
}

func formatLoadedValue(key string) []byte {
	return bytes.Repeat([]byte(key[len(key)-16:]), 8)
}

// runAsOf scans the loaded state while handoffs overwrite its containers and delete its events.
func runAsOf(c *cluster) {
	const writesPerTransaction = 4
	var workers sync.WaitGroup
	for writer := range writerCount {
		workers.Go(func() {
			_, err := c.streamTransactions(*asOfKeyCount/writesPerTransaction/writerCount, func(index int) (writes []client.Write) {
				for offset := range writesPerTransaction {
					key := formatScatteredKey((index*writerCount+writer)*writesPerTransaction + offset)
					writes = append(writes, client.Write{Key: key, Value: formatLoadedValue(key)})
				}
				return writes
			})
			exitOnError(err)
		})
	}
	workers.Wait()
	asOf := c.GetSessionToken()
	defer c.startHandoffs()()

	log.Printf("peak memory of a node after the load: %d MiB", c.takePeakMemory())
	workers.Go(func() { c.scanLoadedState("one node", asOf, c.endpoints[:1]) })
	workers.Go(func() { c.scanLoadedState("a new node for each quarter", asOf, c.endpoints[1:]) })
	workers.Wait()
	log.Printf("peak memory of a node during the scans: %d MiB", c.takePeakMemory())
	for _, keyCount := range []int{1, 100, 10_000} {
		keys := make([]string, keyCount)
		for index := range keys {
			keys[index] = formatScatteredKey(index)
		}
		c.measureOnce(fmt.Sprintf("GetManyAsOf, the %d hottest keys", keyCount), func() error {
			page, err := c.GetManyAsOf(context.Background(), keys, asOf)
			if err == nil && len(page.Items) != keyCount {
				err = fmt.Errorf("read %d items, expected %d", len(page.Items), keyCount)
			}
			checkLoadedValues(page.Items)
			return err
		})
	}
}

func (c *cluster) startHandoffs() (stopHandoffs func()) {
	var writers sync.WaitGroup
	var isStopped atomic.Bool
	var handoffCount atomic.Int64
	startTime, containerCount := time.Now(), *asOfKeyCount/16
	for writer := range writerCount {
		writers.Go(func() {
			stream := c.NewStream(context.Background(), func(_ client.Result, err error) { exitOnError(err) })
			zipf, value := rand.NewZipf(rand.New(rand.NewPCG(uint64(writer), 1)), 1.01, 1, uint64(containerCount-1)), bytes.Repeat([]byte("v"), 128)
			for !isStopped.Load() {
				index := int(handoffCount.Add(1))
				time.Sleep(time.Until(startTime.Add(time.Duration(index) * time.Second / handoffsPerSecond)))
				exitOnError(stream.Send(client.Transaction{Writes: []client.Write{
					{Key: formatScatteredKey(int(zipf.Uint64())), Value: value},
					{Key: formatScatteredKey(*asOfKeyCount + index), Value: value},
					{Key: formatScatteredKey(containerCount + index), Delete: true},
				}}))
			}
			exitOnError(stream.Close())
		})
	}
	return func() {
		isStopped.Store(true)
		writers.Wait()
		log.Printf("%d handoffs, %.0f a second", handoffCount.Load(), float64(handoffCount.Load())/time.Since(startTime).Seconds())
	}
}

// scanLoadedState reads an equal share of the keys from each of endpoints, at scanKeysPerSecond while it is not behind.
func (c *cluster) scanLoadedState(name string, asOf client.TransactionID, endpoints []string) {
	options, hasMore := client.ScanOptions{AsOf: asOf, Limit: 4000}, true
	startTime, itemCount, lastKey := time.Now(), 0, ""
	for index, endpoint := range endpoints {
		reader, err := client.New(client.Options{Endpoints: []string{endpoint}, DisableDiscovery: true})
		exitOnError(err)
		age, firstCount := time.Since(startTime), itemCount
		var firstItemTime, busyTime time.Duration
		for hasMore && (index == len(endpoints)-1 || itemCount < *asOfKeyCount*(index+1)/len(endpoints)) {
			time.Sleep(time.Until(startTime.Add(time.Duration(itemCount) * time.Second / scanKeysPerSecond)))
			sendTime := time.Now()
			page, err := reader.Scan(context.Background(), options)
			exitOnError(err)
			if busyTime += time.Since(sendTime); itemCount == firstCount {
				firstItemTime = busyTime
			}
			checkLoadedValues(page.Items)
			for _, item := range page.Items {
				if item.Key <= lastKey || item.TransactionID.Version > asOf.Version {
					log.Fatalf("key %q of transaction %s follows key %q in a scan as of %s", item.Key, item.TransactionID, lastKey, asOf)
				}
				lastKey = item.Key
			}
			itemCount, options.StartAfter, hasMore = itemCount+len(page.Items), page.NextStartAfter, page.HasMore
		}
		reader.Close()
		log.Printf("%s, part %d: as_of was %.0f s old, first item after %.2f s, %.0f keys per second of requests",
			name, index+1, age.Seconds(), firstItemTime.Seconds(), float64(itemCount-firstCount)/busyTime.Seconds())
	}
	if itemCount != *asOfKeyCount {
		log.Fatalf("scanned %d keys, expected %d", itemCount, *asOfKeyCount)
	}
	log.Printf("%s: %d keys in %.1f s", name, itemCount, time.Since(startTime).Seconds())
}

func checkLoadedValues(items []client.Item) {
	for _, item := range items {
		if expected := formatLoadedValue(item.Key); !bytes.Equal(item.Value, expected) {
			log.Fatalf("key %q has value %q, expected %q", item.Key, item.Value, expected)
		}
	}
}
