// Command ledgerkv runs, uses, measures and audits a ledgerkv cluster.
package main

import (
	"os"

	"hubbard.example/ledgerkv/internal/cli"
)

func main() {
	os.Exit(cli.Run(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
