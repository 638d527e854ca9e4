// Command expiry shows the store and the memory of one archiving node under steady deletes
// and new client IDs, and then checks the histories of deleted keys. journal/decisions/84 has its results.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"time"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

const (
	transactionsPerSecond = 2000
	deletesPerTransaction = 25
	liveKeyCount          = 500_000
	reportSeconds         = 30
	historyCount          = 2000
)

func main() {
	options := localcluster.Options{NodeCount: 1}
	flag.StringVar(&options.Binary, "binary", "./ledgerkv", "ledgerkv executable")
	seconds := flag.Int("seconds", 600, "duration of the load")
	keepsRows := flag.Bool("keep-rows", false, "expire nothing, for comparison")
	flag.Parse()
	if err := runExperiment(context.Background(), options, *seconds*transactionsPerSecond, *keepsRows); err != nil {
		log.Fatal(err)
	}
}

func formatKey(index int) string {
	return fmt.Sprintf("event/%016x", uint64(index)*0x9e3779b97f4a7c15)
}

func runExperiment(ctx context.Context, options localcluster.Options, transactionCount int, keepsRows bool) (err error) {
	directory, err := os.MkdirTemp("", "expiry-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	options.Directory, options.Archive = filepath.Join(directory, "cluster"), config.ArchiveOptions{Location: filepath.Join(directory, "archive"), LocalRetention: "256MiB"}
	if keepsRows {
		options.TombstoneLimit = 2_000_000_000
	}
	cluster, err := localcluster.StartCluster(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	connection, err := client.New(cluster.GetClientOptions())
	if err != nil {
		return err
	}
	defer connection.Close()
	var refusal error
	stream, startTime := connection.NewStream(ctx, func(_ client.Result, err error) {
		if err != nil {
			refusal = err
		}
	}), time.Now()
	for number := 1; number <= transactionCount && err == nil; number++ {
		time.Sleep(time.Until(startTime.Add(time.Duration(number) * time.Second / transactionsPerSecond)))
		if err = stream.Send(newTransaction(number, keepsRows)); err == nil && number%(reportSeconds*transactionsPerSecond) == 0 {
			fmt.Printf("%4.0f s, %8d deletes, %7d client IDs:", time.Since(startTime).Seconds(), number*deletesPerTransaction, number)
			err = printUsage(cluster.Nodes[0], options.Archive.Location)
		}
	}
	if err = errors.Join(err, stream.Close()); err != nil || refusal != nil {
		return errors.Join(err, refusal)
	}
	return checkHistories(ctx, connection, transactionCount*deletesPerTransaction)
}

func newTransaction(number int, keepsRows bool) client.Transaction {
	transaction := client.Transaction{RequestID: client.RequestID{ClientID: formatKey(number), Number: 1}}
	if !keepsRows {
		// The ID is dated so that its lifetime ends within the run.
		transaction.RequestID.ClientID += ledger.FormatClientDate(time.Now().Add(time.Minute - ledger.DatedClientLifetime))
	}
	for index := (number - 1) * deletesPerTransaction; index < number*deletesPerTransaction; index++ {
		transaction.Writes = append(transaction.Writes, client.Write{Key: formatKey(index + liveKeyCount), Value: []byte("held")}, client.Write{Key: formatKey(index), Delete: true})
	}
	return transaction
}

func printUsage(node *localcluster.Node, archive string) error {
	indexes, err := filepath.Glob(filepath.Join(archive, "*", "deletions"))
	if err != nil {
		return err
	}
	for _, path := range append([]string{node.DataDirectory, filepath.Join(node.DataDirectory, "store")}, indexes...) {
		sizeBytes, err := localcluster.MeasureDiskBytes(path)
		if err != nil {
			return err
		}
		fmt.Printf(" %s %4d MiB,", filepath.Base(path), sizeBytes>>20)
	}
	memory, err := node.GetMemory()
	fmt.Printf(" resident %4d MiB\n", memory.ResidentBytes>>20)
	return err
}

func checkHistories(ctx context.Context, connection *client.Client, deleteCount int) error {
	for sample := range historyCount {
		key := formatKey(liveKeyCount + sample*(deleteCount-liveKeyCount)/historyCount)
		page, err := connection.GetHistory(ctx, key, client.HistoryOptions{})
		if err != nil || len(page.Entries) != 2 || page.HasMore {
			return errors.Join(err, fmt.Errorf("history of %s is %+v, expected a delete and a put", key, page))
		}
	}
	fmt.Println(historyCount, "histories of deleted keys are complete")
	return nil
}
