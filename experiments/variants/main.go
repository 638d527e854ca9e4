// Command variants builds ledgerkv with alternative designs applied through a
// source overlay, for use with ledgerkv bench --local --binary.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"

	"hubbard.example/ledgerkv/internal/testkit/overlay"
)

func main() {
	outputPath := flag.String("output", "", "`FILE` to write the executable to (required)")
	flag.Usage = printUsage
	flag.Parse()
	if *outputPath == "" || flag.NArg() == 0 {
		printUsage()
		os.Exit(2)
	}
	if err := buildBinary(context.Background(), *outputPath, flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func printUsage() {
	fmt.Fprint(os.Stderr, "Usage: go run ./experiments/variants --output FILE VARIANT...\n\nVariants:\n")
	for _, candidate := range variants {
		fmt.Fprintf(os.Stderr, "  %-15s %s\n", candidate.name, candidate.description)
	}
}

func buildBinary(ctx context.Context, outputPath string, names []string) error {
	patch, err := combineVariants(names)
	if err != nil {
		return err
	}
	moduleRoot, err := overlay.FindModuleRoot(ctx)
	if err != nil {
		return err
	}
	absolutePath, err := filepath.Abs(outputPath)
	if err != nil {
		return fmt.Errorf("resolve output %q: %w", outputPath, err)
	}
	if output, err := patch.RunGo(ctx, moduleRoot, "build", "-o", absolutePath, "./cmd/ledgerkv"); err != nil {
		return fmt.Errorf("build variants %q: %w\n%s", names, err, output)
	}
	return nil
}
