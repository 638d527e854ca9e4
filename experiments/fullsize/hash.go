package main

import (
	"errors"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/internal/storage/statewriter"
	"hubbard.example/ledgerkv/internal/storage/store"
)

func newHashCommand() *cobra.Command {
	command := &cobra.Command{Use: "hash CLUSTER_DIRECTORY NODE_ID DATA_DIRECTORY", Short: "Time a voter's state hash of a stopped node, without a rate limit", Args: cobra.ExactArgs(3)}
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		settings, err := loadNodeConfig(arguments[0], arguments[1])
		if err != nil {
			return err
		}
		committed, err := store.Open(statewriter.GetStoreOptions(arguments[2], settings.Genesis))
		if err != nil {
			return err
		}
		index := committed.GetDurableIndex()
		defer func() { err = errors.Join(err, committed.RemoveResumableState(index), committed.Close()) }()
		startTime, startCPUTime := time.Now(), getCPUTime()
		reader, err := committed.OpenResumableState(index)
		if err != nil {
			return err
		}
		var rowBytes float64
		statement, err := reader.ComputeStatement(func(bytes int) error {
			rowBytes += float64(bytes)
			return nil
		})
		seconds := time.Since(startTime).Seconds()
		command.Printf("hashed %.0f MB in %.1f s and %.1f s of CPU time: %.0f MB/s, hash %.16s\n",
			rowBytes/1e6, seconds, (getCPUTime() - startCPUTime).Seconds(), rowBytes/1e6/seconds, statement.StateHash)
		return errors.Join(err, reader.Close())
	}
	return command
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
