//go:build ignore

// Command read_large_value reads the key "manifest" with the default timeouts of the Go client, and prints the outcome.
// Its arguments are a credentials directory, which is empty for an insecure cluster, and the endpoints.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"hubbard.example/ledgerkv/client"
)

func main() {
	var options client.Options
	var err error
	if os.Args[1] != "" {
		if options, err = client.LoadCredentials(os.Args[1]); err != nil {
			log.Fatal(err)
		}
	}
	options.Endpoints, options.DisableDiscovery, options.MembersFile = os.Args[2:], true, ""
	connection, err := client.New(options)
	if err != nil {
		log.Fatal(err)
	}
	defer connection.Close()
	startTime, outcome := time.Now(), "the value"
	if _, err := connection.Get(context.Background(), "manifest"); err != nil {
		outcome = err.Error()
	}
	fmt.Printf("%.50s after %.1f s", outcome, time.Since(startTime).Seconds())
}
