package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
)

// runBench accepts a run that could not send every scheduled request: bench prints a result only if its checks pass.
func (r *faultRun) runBench(ctx context.Context) error {
	// With its default of four processors, the generator cannot clear the backlog of the faults. See journal/decisions/346.
	err := r.runCommand(ctx, "bench.json", "env", "GOMAXPROCS=16", r.binary, "bench", "--json", "--credentials", r.cluster.AdminDirectory, "--rate", fmt.Sprint(r.rate),
		"--terminals", fmt.Sprint(max(r.rate*2/15, 10)), "--duration", r.duration.String(), "--keys", "100000", "--event-keys", "400000", "--drain-timeout", "20s")
	var result struct {
		Writes struct {
			Rate      float64 `json:"success_per_second"`
			Succeeded int     `json:"succeeded"`
			Unknown   int     `json:"unknown"`
			Unsent    int     `json:"unsent"`
		} `json:"writes"`
		Checks []string `json:"checks"`
	}
	content, readErr := os.ReadFile(r.getPath("bench.json"))
	if readErr != nil || json.Unmarshal(content, &result) != nil || len(result.Checks) == 0 {
		return errors.Join(errors.New("bench printed no checks"), err, readErr)
	}
	r.achievedRate = result.Writes.Rate
	log.Printf("bench: writes=%+v checks=%q error=%v", result.Writes, result.Checks, err)
	return nil
}

// stopConvergedCluster also fails if a node has an alarm, or has exited by itself.
func (r *faultRun) stopConvergedCluster(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	committed, err := r.cluster.WaitUntilConverged(ctx)
	for _, node := range r.cluster.Nodes {
		status, statusErr := node.GetStatus(ctx)
		for statusErr == nil && status.CheckpointVersion+1 < committed.Version {
			timing.SleepContext(ctx, faultGap)
			status, statusErr = node.GetStatus(ctx)
		}
		if err = errors.Join(err, statusErr); len(status.Alarms) > 0 {
			err = errors.Join(err, fmt.Errorf("node %d has the alarms %q", node.ID, status.Alarms))
		}
	}
	return errors.Join(err, r.cluster.Stop(ctx))
}

// checkFiles checks the history against the ledger of the first node, and the replicas against each other and the archive.
func (r *faultRun) checkFiles(ctx context.Context) error {
	var directories []string
	for _, node := range r.cluster.Nodes {
		directories = append(directories, node.GetLedgerDirectory())
	}
	runAudit := func(outputName string, arguments ...string) error {
		return r.runCommand(ctx, outputName, r.binary, slices.Concat([]string{"audit"}, arguments, []string{"--trust", r.cluster.TrustPath, "--archive", r.getPath("archive")})...)
	}
	results := make(chan error)
	go func() { results <- runAudit("verify.txt", "verify", directories[0]) }()
	// A node whose disk was lost attests only the chunks that it holds afterwards.
	go func() {
		results <- runAudit("compare.txt", slices.Concat([]string{"compare", "--allow-missing-attestations"}, directories)...)
	}()
	// No --prefix selects both the recorder's keys and the system keys.
	err := r.runCommand(ctx, "export.jsonl", "bash", "-c", `set -o pipefail; "$@" | grep -F -e '"key":"k/' -e '"system_key":"'`, "export",
		r.binary, "audit", "export", directories[0], "--trust", r.cluster.TrustPath, "--archive", r.getPath("archive"))
	isExported := err == nil
	go func() {
		if !isExported || r.standby == nil {
			results <- nil
			return
		}
		results <- r.checkFailover(ctx)
	}()
	if isExported {
		// The faults stop the archive's uploader too, so its lag has no limit.
		err = r.runCommand(ctx, "check.txt", r.getPath("promisecheck"), append([]string{
			"check", "-trust", r.cluster.TrustPath, "-history", r.getPath("history.jsonl"), "-export", r.getPath("export.jsonl"), "-min-terms", "8", "-max-archive-lag", "0",
		}, r.isolationFlags...)...)
	}
	err = errors.Join(err, <-results, <-results, <-results, r.compareManifests())
	if log.Printf("compared %d pairs of snapshot manifests", r.manifestPairCount); r.manifestPairCount == 0 {
		err = errors.Join(err, errors.New("no two nodes had a snapshot manifest with the same name"))
	}
	outputNames := []string{"check.txt", "verify.txt", "compare.txt"}
	if r.standby != nil {
		outputNames = append(outputNames, "restored.txt")
	}
	for _, name := range outputNames {
		content, readErr := os.ReadFile(r.getPath(name))
		fmt.Printf("%s", content)
		err = errors.Join(err, readErr)
	}
	return err
}

// checkFailover promotes the standby of the stopped cluster. It has answered the recorder's final scan, so it must keep every recorded write.
func (r *faultRun) checkFailover(ctx context.Context) error {
	directory, admin := r.standby.GetConfigDirectory(), r.cluster.AdminDirectory
	keyPath := filepath.Join(r.cluster.GetConfigDirectory(), "succession.key")
	if err := r.runCommand(ctx, "promote.txt", r.binary, "standby", "promote", directory, "--succession-key", keyPath, "--accept-loss"); err != nil {
		return err
	}
	err := r.runCommand(ctx, "restored.txt", r.getPath("promisecheck"), "restored", "-endpoints", strings.Join(r.standby.GetEndpoints(), ","),
		"-ca-file", filepath.Join(admin, "ca.crt"), "-token-file", filepath.Join(admin, "token"), "-trust", filepath.Join(directory, "trust.json"),
		"-history", r.getPath("history.jsonl"), "-export", r.getPath("export.jsonl"), "-kept-before", fmt.Sprint(time.Now().Unix()+1))
	return errors.Join(err, r.standby.Stop(ctx))
}

// compareManifests requires equal bytes in the snapshot manifests that have the same name. The nodes may be running.
func (r *faultRun) compareManifests() error {
	contents := map[string][]byte{}
	for _, node := range r.cluster.Nodes {
		paths, err := filepath.Glob(filepath.Join(node.GetSnapshotDirectory(), "*.manifest"))
		if err != nil {
			return err
		}
		for _, path := range paths {
			content, err := os.ReadFile(path)
			if errors.Is(err, os.ErrNotExist) {
				continue
			} else if err != nil {
				return err
			}
			if other, exists := contents[filepath.Base(path)]; !exists {
				contents[filepath.Base(path)] = content
			} else if r.manifestPairCount++; !bytes.Equal(content, other) {
				return fmt.Errorf("%s differs from the manifest of an earlier node", path)
			}
		}
	}
	return nil
}
