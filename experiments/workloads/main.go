// Command workloads times workloads other than the handoff, as a user would:
// through the Go client, HTTP and the command line, on `ledgerkv dev`. It needs Linux.
//
//	go run ./experiments/workloads -binary ./ledgerkv [SCENARIO...]
//
// Each scenario gets a new cluster, and ends with a crash and restart of all nodes.
package main

import (
	"flag"
	"log"
	"maps"
	"slices"
)

var scenarios = map[string]func(*cluster){
	"sequential":    runSequential,
	"values":        runValues,
	"limits":        runLimits,
	"large-records": runLargeRecords,
	"paging":        runPaging,
	"wide":          runWideTransactions,
	"long-keys":     runLongKeys,
	"scan":          runScans,
	"queue":         runQueue,
	"as-of":         runAsOf,
	"history":       runHistory,
	"clients":       runNewClients,
	"update":        runUpdates,
}

func main() {
	binary := flag.String("binary", "./ledgerkv", "path of the ledgerkv program")
	parent := flag.String("data-dir", "", "parent of the clusters' directories (default: the temporary directory)")
	basePort := flag.Int("base-port", 9400, "as for ledgerkv dev")
	flag.Parse()
	log.SetFlags(0)
	names := flag.Args()
	if len(names) == 0 {
		names = slices.Sorted(maps.Keys(scenarios))
	}
	for _, name := range names {
		if scenarios[name] == nil {
			log.Fatalf("scenario %q is unknown, expected one of %v", name, slices.Sorted(maps.Keys(scenarios)))
		}
	}
	for _, name := range names {
		log.Println("==", name)
		c := newCluster(*binary, *parent, *basePort)
		scenarios[name](c)
		c.measureOnce("restart after SIGKILL", func() error { c.killProcesses(); c.startProcesses(); return nil })
		c.removeCluster()
	}
}
