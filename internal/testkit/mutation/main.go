// Command mutation shows that the tests can fail. For each entry of a table it
// compiles the source with one safety mechanism removed, through go test
// -overlay, and requires a named test to fail with a given message.
//
//	go run ./internal/testkit/mutation [-run REGEXP] [-parallel COUNT] [-verbose]
//
// A mutation that does not apply, does not compile, survives or fails with
// another message makes the command exit with status 1.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"regexp"
	"runtime"
	"text/tabwriter"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/testkit/overlay"
)

type options struct {
	namePattern   string
	parallelCount int
	isVerbose     bool
}

func main() {
	var parsed options
	flag.StringVar(&parsed.namePattern, "run", "", "run only the mutations whose name matches this regular expression")
	flag.IntVar(&parsed.parallelCount, "parallel", max(1, runtime.GOMAXPROCS(0)/2), "number of mutations that run at once")
	flag.BoolVar(&parsed.isVerbose, "verbose", false, "also print the test output of killed mutations")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := checkMutations(ctx, mutations, parsed, os.Stdout)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "mutation:", err)
		os.Exit(1)
	}
}

func checkMutations(ctx context.Context, table []mutation, parsed options, output io.Writer) error {
	if parsed.parallelCount < 1 {
		return fmt.Errorf("-parallel is %d, expected at least 1", parsed.parallelCount)
	}
	selected, err := selectMutations(table, parsed.namePattern)
	if err != nil {
		return err
	}
	moduleRoot, err := overlay.FindModuleRoot(ctx)
	if err != nil {
		return err
	}
	byPackage := map[string][]mutation{}
	for _, m := range selected {
		byPackage[m.packagePath] = append(byPackage[m.packagePath], m)
	}

	var group errgroup.Group
	group.SetLimit(parsed.parallelCount)
	for packagePath, packageMutations := range byPackage {
		group.Go(func() error { return checkBaseline(ctx, moduleRoot, packagePath, packageMutations) })
	}
	// The baseline also fills the build cache, which the mutations then share.
	if err := group.Wait(); err != nil {
		return err
	}
	results := make([]result, len(selected))
	for index, m := range selected {
		group.Go(func() error {
			results[index] = runMutation(ctx, moduleRoot, m)
			return ctx.Err()
		})
	}
	return errors.Join(group.Wait(), reportResults(output, selected, results, parsed.isVerbose))
}

func selectMutations(table []mutation, namePattern string) ([]mutation, error) {
	pattern, err := regexp.Compile(namePattern)
	if err != nil {
		return nil, fmt.Errorf("parse -run: %w", err)
	}
	var selected []mutation
	for _, m := range table {
		if pattern.MatchString(m.name) {
			selected = append(selected, m)
		}
	}
	if len(selected) == 0 {
		return nil, fmt.Errorf("-run %q matches none of %d mutations", namePattern, len(table))
	}
	return selected, nil
}

// reportResults prints the results and returns an error unless every mutation was killed.
func reportResults(output io.Writer, selected []mutation, results []result, isVerbose bool) error {
	failureCount := 0
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for index, m := range selected {
		isKilled := results[index].verdict == verdictKilled
		if !isKilled {
			failureCount++
		}
		if !isKilled || isVerbose {
			fmt.Fprintf(output, "== %s: %s, expected %s to fail with %q\n%s\n", m.name, results[index].verdict, m.test, m.expectedFailure, results[index].output)
		}
	}
	fmt.Fprintln(table, "MUTATION\tVERDICT\tSECONDS\tTEST")
	for index, m := range selected {
		fmt.Fprintf(table, "%s\t%s\t%.1f\t%s\n", m.name, results[index].verdict, results[index].duration.Seconds(), m.test)
	}
	if err := table.Flush(); err != nil {
		return fmt.Errorf("print the results: %w", err)
	}
	if failureCount > 0 {
		return fmt.Errorf("%d of %d mutations were not killed", failureCount, len(selected))
	}
	return nil
}
