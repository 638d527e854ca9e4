// Command restart times a one-node cluster from its start to its first commit, after
// SIGKILL and with an empty page cache. Each workload is killed at several
// distances from the last flush point. journal/decisions/91 has the results.
//
//	go run ./experiments/restart -binary ./ledgerkv bulk wide large clients outcomes chunks
package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"regexp"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// workload is a number of clients, each of which streams transactionCount transactions.
type workload struct {
	// initialClientCount clients precede the first restart, and addedClientCount each later one.
	initialClientCount, addedClientCount     int
	transactionCount, writeCount, valueBytes int
	// hasClientPerTransaction gives each transaction a client ID of its own.
	hasClientPerTransaction bool
	chunkSizeBytes          uint64
}

var workloads = map[string]workload{
	"bulk":     {initialClientCount: 64, addedClientCount: 4, transactionCount: 48, writeCount: 500, valueBytes: 128},
	"wide":     {initialClientCount: 16, addedClientCount: 8, transactionCount: 90, writeCount: 1000, valueBytes: 1},
	"large":    {initialClientCount: 40, addedClientCount: 3, transactionCount: 5, writeCount: 1, valueBytes: 1 << 20},
	"clients":  {initialClientCount: 250, addedClientCount: 12, transactionCount: 1000, writeCount: 1, valueBytes: 1, hasClientPerTransaction: true},
	"outcomes": {initialClientCount: 4000, addedClientCount: 12, transactionCount: 1024, writeCount: 1, valueBytes: 1},
	"chunks":   {initialClientCount: 50, addedClientCount: 0, transactionCount: 1000, writeCount: 1, valueBytes: 600, chunkSizeBytes: 1 << 10},
}

var openLogPattern = regexp.MustCompile(`opened the data directory"(.*)`)

func main() {
	binary := flag.String("binary", "ledgerkv", "executable of the node")
	restartCount := flag.Int("restarts", 5, "restarts per workload")
	flag.Parse()
	for _, name := range flag.Args() {
		load, found := workloads[name]
		if !found {
			log.Fatalf("workload %q is unknown", name)
		}
		if err := load.measureRestarts(context.Background(), name, *binary, *restartCount); err != nil {
			log.Fatalf("workload %s: %v", name, err)
		}
	}
}

func (w workload) measureRestarts(ctx context.Context, name, binary string, restartCount int) (err error) {
	directory, err := os.MkdirTemp("", "restart-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	cluster, err := localcluster.StartCluster(ctx, localcluster.Options{Binary: binary, Directory: directory, NodeCount: 1, ChunkSizeBytes: w.chunkSizeBytes})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	node := cluster.Nodes[0]
	for first, end := 0, w.initialClientCount; restartCount > 0; first, end, restartCount = end, end+w.addedClientCount, restartCount-1 {
		var writers errgroup.Group
		writers.SetLimit(16)
		for index := first; index < end; index++ {
			writers.Go(func() error { return w.runClient(ctx, node, index) })
		}
		if err := cmp.Or(writers.Wait(), node.Kill(), cluster.EvictFiles()); err != nil {
			return err
		}
		startTime := time.Now()
		if err := startAndCommit(ctx, node); err != nil {
			return err
		}
		duration, steps := time.Since(startTime), ""
		for _, match := range openLogPattern.FindAllStringSubmatch(node.ReadLogTail(), -1) {
			steps = match[1]
		}
		fmt.Printf("%-8s %5d ms%s\n", name, duration.Milliseconds(), steps)
	}
	return nil
}

// startAndCommit polls, since a client's backoff would add to the measured time.
func startAndCommit(ctx context.Context, node *localcluster.Node) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if err := node.Start(); err != nil {
		return err
	}
	for status, _ := node.GetStatus(ctx); !status.Ready && ctx.Err() == nil; status, _ = node.GetStatus(ctx) {
		time.Sleep(5 * time.Millisecond)
	}
	return workload{transactionCount: 1, writeCount: 1, valueBytes: 1}.runClient(ctx, node, 0)
}

func (w workload) runClient(ctx context.Context, node *localcluster.Node, clientIndex int) error {
	writer, err := client.New(node.GetClientOptions())
	if err != nil {
		return err
	}
	defer writer.Close()
	var resultErr error
	stream := writer.NewStream(ctx, func(_ client.Result, err error) { resultErr = cmp.Or(resultErr, err) })
	for index := clientIndex * w.transactionCount; index < (clientIndex+1)*w.transactionCount && err == nil; index++ {
		values := make([]byte, w.writeCount*w.valueBytes)
		_, _ = rand.Read(values)
		var transaction client.Transaction
		for writeIndex := range w.writeCount {
			// The odd multiplier scatters the keys.
			key := strconv.FormatUint(uint64(uint32(index*w.writeCount+writeIndex)*2654435761), 36)
			transaction.Writes = append(transaction.Writes, client.Write{Key: key, Value: values[writeIndex*w.valueBytes:][:w.valueBytes]})
		}
		if w.hasClientPerTransaction {
			transaction.RequestID = client.RequestID{ClientID: fmt.Sprint("client-", index), Number: 1}
		}
		err = stream.Send(transaction)
	}
	closeErr := stream.Close()
	return cmp.Or(err, closeErr, resultErr)
}
