// Porttransfer passes a container between the clusters of two ports, which share no transaction.
// The receiving port trusts only the sender's trust.json, and accepts each departure once.
//
//	porttransfer -credentials rotterdam/admin depart MSCU1234566 yard hull > receipt.json
//	porttransfer -credentials hull/admin arrive MSCU1234566 hull rotterdam/trust.json receipt.json
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/ledger"
)

const usage = `usage: porttransfer -credentials DIR depart CONTAINER HOLDER DESTINATION
       porttransfer -credentials DIR arrive CONTAINER DESTINATION ORIGIN_TRUST_FILE RECEIPT_FILE`

func main() {
	credentialsDirectory := flag.String("credentials", "", "credentials `directory` of this port's cluster")
	flag.Parse()
	log.SetFlags(0)
	if err := runCommand(context.Background(), *credentialsDirectory, flag.Args()); err != nil {
		log.Fatal(err)
	}
}

func runCommand(ctx context.Context, credentialsDirectory string, arguments []string) error {
	isDeparture := len(arguments) == 4 && arguments[0] == "depart"
	isArrival := len(arguments) == 5 && arguments[0] == "arrive"
	if credentialsDirectory == "" || !isDeparture && !isArrival {
		return errors.New(usage)
	}
	options, err := client.LoadCredentials(credentialsDirectory)
	if err != nil {
		return err
	}
	c, err := client.New(options)
	if err != nil {
		return err
	}
	defer c.Close()
	key := "container/" + arguments[1]
	if isDeparture {
		return recordDeparture(ctx, c, key, arguments[2], arguments[3])
	}
	return recordArrival(ctx, c, key, arguments[2], arguments[3], arguments[4])
}

func formatDeparture(destination string) string { return "departed to " + destination }

// recordDeparture prints the receipt of the departure. A repeated call prints the receipt of the same transaction.
func recordDeparture(ctx context.Context, c *client.Client, key, holder, destination string) error {
	departure := formatDeparture(destination)
	_, err := c.Put(ctx, key, []byte(departure), client.RequireValue(key, []byte(holder)))
	if err != nil && !errors.Is(err, client.ErrConditionFailed) {
		return err
	}
	item, err := c.Get(ctx, key)
	if err != nil {
		return err
	}
	if string(item.Value) != departure {
		return fmt.Errorf("%s is %q, expected %q", key, item.Value, holder)
	}
	receipt, err := c.GetReceipt(ctx, item.TransactionID)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(receipt)
}

// recordArrival stores the receipt under a key that names the departure, so that a second use of it is refused.
func recordArrival(ctx context.Context, c *client.Client, key, destination, trustPath, receiptPath string) error {
	trustContent, trustErr := os.ReadFile(trustPath)
	receiptContent, receiptErr := os.ReadFile(receiptPath)
	if err := errors.Join(trustErr, receiptErr); err != nil {
		return err
	}
	origin, err := ledger.ParseGenesis(trustContent)
	if err != nil {
		return err
	}
	departureID, err := verifyDeparture(origin, receiptContent, key, destination)
	if err != nil {
		return err
	}
	// A restore gives the origin a new ledger ID, but keeps its name and the IDs of its transactions.
	arrivalKey := fmt.Sprintf("arrival/%s/%s/%s", origin.Name, departureID, key)
	result, err := c.Commit(ctx, client.Transaction{
		Conditions: []client.Condition{client.RequireAbsent(arrivalKey)},
		Writes:     []client.Write{{Key: arrivalKey, Value: receiptContent}, {Key: key, Value: []byte("quay")}},
	})
	if errors.Is(err, client.ErrConditionFailed) {
		return fmt.Errorf("departure %s of %s has already arrived", departureID, origin.Name)
	} else if err != nil {
		return err
	}
	fmt.Println("arrived as", result.TransactionID)
	return nil
}

// verifyDeparture returns the ID of a transaction that a majority of origin has signed, and that sent key to destination.
func verifyDeparture(origin *ledger.Genesis, receiptContent []byte, key, destination string) (ledger.TransactionID, error) {
	receipt, err := ledger.ParseReceipt(receiptContent)
	if err != nil {
		return ledger.TransactionID{}, err
	}
	record, _, err := receipt.Verify(origin)
	if err != nil {
		return ledger.TransactionID{}, fmt.Errorf("the receipt is not from %s: %w", origin.Name, err)
	}
	// A valid receipt can prove any record of that ledger, so its content must be checked too.
	isDeparture := func(write ledger.Write) bool {
		return string(write.Key) == key && string(write.Value) == formatDeparture(destination)
	}
	if !slices.ContainsFunc(record.Writes, isDeparture) {
		return ledger.TransactionID{}, fmt.Errorf("transaction %s did not send %s to %s", record.ID, key, destination)
	}
	return record.ID, nil
}
