package audit_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"os"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/ledger"
)

func ExampleSource_Verify() {
	trust, err := os.ReadFile("testdata/trust.json")
	if err != nil {
		log.Fatal(err)
	}
	genesis, err := ledger.ParseGenesis(trust)
	if err != nil {
		log.Fatal(err)
	}
	source := audit.Source{Directory: "testdata/ledger"}
	result, err := source.Verify(context.Background(), audit.VerifyOptions{Genesis: genesis})
	if failure, isCheckError := errors.AsType[*audit.CheckError](err); isCheckError {
		log.Fatalf("version %d in %s is invalid: %v", failure.Version, failure.File, failure.Err)
	} else if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%d transactions, %d of them unsigned\n", result.TransactionCount, result.UnsignedTransactionCount)
	// Output: 4 transactions, 0 of them unsigned
}

func ExampleSource_Export() {
	source := audit.Source{Directory: "testdata/ledger"}
	if err := source.Export(context.Background(), audit.ExportOptions{Prefix: "container/TGHU"}, os.Stdout); err != nil {
		log.Fatal(err)
	}
	// Output:
	// {"transaction_id":"2.8","time":"2027-01-08T04:28:10.165905Z","principal":"admin","client_id":"gate-4","request_number":1,"request_number_string":"1","writes":[{"key":"container/TGHU7654321","value":"held by C"}]}
}

func ExampleSource_ReadRecords() {
	source := audit.Source{Directory: "testdata/ledger"}
	err := source.ReadRecords(context.Background(), audit.Range{From: 4}, func(record *ledger.Record) error {
		for _, write := range record.Writes {
			fmt.Printf("%s %s: %s = %q\n", record.ID, record.ClientID, write.Key, write.Value)
		}
		return nil
	})
	if err != nil {
		log.Fatal(err)
	}
	// Output:
	// 2.4 gate-17: container/MSCU1234566 = "held by A"
	// 2.6 gate-17: container/MSCU1234566 = "held by B"
	// 2.8 gate-4: container/TGHU7654321 = "held by C"
}

func ExampleSource_Replay() {
	source := audit.Source{Directory: "testdata/ledger"}
	_, err := source.Replay(context.Background(), audit.ReplayOptions{To: 5, MemoryBytes: 1 << 20}, func(entry *audit.Entry) error {
		if !bytes.HasPrefix(entry.Key, []byte(ledger.SystemKeyPrefix)) {
			fmt.Printf("%s = %q since %s\n", entry.Key, entry.Value, entry.TransactionID)
		}
		return nil
	})
	if err != nil {
		log.Fatal(err)
	}
	// Output: container/MSCU1234566 = "held by A" since 2.4
}
