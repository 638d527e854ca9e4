package ledger_test

import (
	"fmt"
	"log"
	"os"

	"hubbard.example/ledgerkv/ledger"
)

func ExampleReceipt_Verify() {
	trust, err := os.ReadFile("testdata/trust.json")
	if err != nil {
		log.Fatal(err)
	}
	genesis, err := ledger.ParseGenesis(trust)
	if err != nil {
		log.Fatal(err)
	}
	content, err := os.ReadFile("testdata/receipt.json")
	if err != nil {
		log.Fatal(err)
	}
	receipt, err := ledger.ParseReceipt(content)
	if err != nil {
		log.Fatal(err)
	}
	record, checkpoint, err := receipt.Verify(genesis)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%s set %s to %q\n", record.ID, record.Writes[0].Key, record.Writes[0].Value)
	fmt.Println("signed by a majority through version", checkpoint.Version)
	// Output:
	// 2.6 set container/MSCU1234566 to "held by B"
	// signed by a majority through version 6
}

func ExampleParseTransactionID() {
	id, err := ledger.ParseTransactionID("3.1052")
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(id.Term, id.Version, id.IsAfter(ledger.GenesisID))
	// Output: 3 1052 true
}
