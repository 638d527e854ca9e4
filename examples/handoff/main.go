// Handoff transfers the custody of a container exactly once, and proves it with a receipt.
//
//	go run ./examples/handoff    # beside a running `ledgerkv dev`
//	go run ./examples/handoff -credentials cluster/admin -trust cluster/trust.json
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/ledger"
)

func main() {
	endpoints := flag.String("endpoints", os.Getenv("LEDGERKV_ENDPOINTS"), "comma-separated `URLs` (default: those of -credentials, or of ledgerkv dev)")
	credentialsDirectory := flag.String("credentials", os.Getenv("LEDGERKV_CREDENTIALS"), "credentials `directory` of a cluster with TLS")
	trustPath := flag.String("trust", "ledgerkv-dev/trust.json", "the cluster's trust.json `file`")
	flag.Parse()
	log.SetFlags(0)

	genesis, err := readGenesis(*trustPath)
	if err != nil {
		log.Fatalf("read -trust: %v", err)
	}
	c, err := createClient(*endpoints, *credentialsDirectory)
	if err != nil {
		log.Fatal(err)
	}
	err = runHandoff(context.Background(), c, genesis)
	c.Close()
	if err != nil {
		log.Fatal(err)
	}
}

func readGenesis(trustPath string) (*ledger.Genesis, error) {
	content, err := os.ReadFile(trustPath)
	if err != nil {
		return nil, err
	}
	return ledger.ParseGenesis(content)
}

func createClient(endpoints, credentialsDirectory string) (_ *client.Client, err error) {
	options := client.Options{Endpoints: []string{"http://127.0.0.1:7401", "http://127.0.0.1:7402", "http://127.0.0.1:7403"}}
	if credentialsDirectory != "" {
		if options, err = client.LoadCredentials(credentialsDirectory); err != nil {
			return nil, err
		}
	}
	if endpoints != "" {
		options.Endpoints = strings.Split(endpoints, ",")
	}
	options.ClientID = "gate-17"
	return client.New(options)
}

// newHandoff returns a transaction that commits only while from holds the container.
func newHandoff(key, from, to string) client.Transaction {
	return client.Transaction{
		Conditions: []client.Condition{client.RequireValue(key, []byte(from))},
		Writes:     []client.Write{{Key: key, Value: []byte(to)}},
	}
}

func runHandoff(ctx context.Context, c *client.Client, genesis *ledger.Genesis) error {
	key := fmt.Sprintf("container/MSCU%07d", rand.IntN(10_000_000))
	if _, err := c.Put(ctx, key, []byte("ship"), client.RequireAbsent(key)); err != nil {
		return fmt.Errorf("register %s: %w", key, err)
	}

	// The client assigns a request ID, and retries on other nodes by itself.
	handoff := newHandoff(key, "ship", "yard")
	first, err := c.Commit(ctx, handoff)
	if err != nil {
		return fmt.Errorf("hand over %s: %w", key, err)
	}
	fmt.Println("ship to yard: committed as", first.TransactionID)

	// After client.OutcomeUnknown, the same request ID returns the first outcome.
	handoff.RequestID = first.RequestID
	repeated, err := c.Commit(ctx, handoff)
	if err != nil {
		return fmt.Errorf("repeat the handoff: %w", err)
	}
	fmt.Println("the same request again: committed as", repeated.TransactionID)

	if _, err = c.Commit(ctx, newHandoff(key, "ship", "truck")); !errors.Is(err, client.ErrConditionFailed) {
		return errors.Join(errors.New("expected condition_failed for the stale handoff"), err)
	}
	fmt.Println("ship to truck:", client.GetOutcome(err))

	fmt.Printf("custody of %s, newest first:\n", key)
	for entry, err := range c.IterateHistory(ctx, key, client.HistoryOptions{}) {
		if err != nil {
			return fmt.Errorf("read the history: %w", err)
		}
		fmt.Printf("  %s %s %s\n", entry.TransactionID, entry.Time.Format(time.RFC3339), entry.Value)
	}

	receipt, err := c.GetReceipt(ctx, first.TransactionID)
	if err != nil {
		return fmt.Errorf("get the receipt: %w", err)
	}
	record, checkpoint, err := receipt.Verify(genesis)
	if err != nil {
		return fmt.Errorf("verify the receipt: %w", err)
	}
	fmt.Printf("receipt verified: %s is in the signed ledger of %d records\n", record.ID, checkpoint.Version)
	return nil
}
