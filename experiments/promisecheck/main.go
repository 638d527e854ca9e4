// Promisecheck records what clients send to a cluster and receive, and checks that history against the
// promises in docs/reference/guarantees.md. It imports nothing from the product, so that it shares none of its mistakes.
package main

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"
)

const minReportedCommitGap = 400 * time.Millisecond

var commands = map[string]func(flags *flag.FlagSet, arguments []string, output io.Writer) error{
	"record": runRecord, "heavy": runHeavy, "check": runCheck, "restored": runRestored,
}

func main() {
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		fmt.Fprintln(os.Stderr, "usage: promisecheck record|heavy|check|restored [FLAG...]")
		os.Exit(2)
	}
	if err := commands[os.Args[1]](flag.NewFlagSet(os.Args[1], flag.ExitOnError), os.Args[2:], os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// addConnectionFlags returns a function to call after parsing.
func addConnectionFlags(flags *flag.FlagSet) (createRecorder func() (*recorder, error)) {
	endpoints := flags.String("endpoints", "", "`URL,URL` with the client port of every node (required)")
	standbyEndpoints := flags.String("standby-endpoints", "", "`URL,URL` with the client ports of standby nodes, which get reads, watches and writes to refuse")
	authorityPath := flags.String("ca-file", "", "`file` with the cluster's CA certificate (required)")
	tokenPath := flags.String("token-file", "", "`file` with a token that has all rights (required)")
	return func() (*recorder, error) {
		standbyURLs := strings.FieldsFunc(*standbyEndpoints, func(character rune) bool { return character == ',' })
		urls := append(strings.Split(*endpoints, ","), standbyURLs...)
		for _, url := range urls {
			if !strings.HasPrefix(url, "https://") {
				return nil, fmt.Errorf("-endpoints has %q, expected https://HOST:PORT", url)
			}
		}
		token, err := os.ReadFile(*tokenPath)
		if err != nil {
			return nil, fmt.Errorf("-token-file: %w", err)
		}
		authorities := x509.NewCertPool()
		if content, err := os.ReadFile(*authorityPath); err != nil || !authorities.AppendCertsFromPEM(content) {
			return nil, errors.Join(fmt.Errorf("-ca-file %q has no certificate", *authorityPath), err)
		}
		r := newRecorder(urls, strings.TrimSpace(string(token)), &tls.Config{RootCAs: authorities})
		r.standbyCount = len(standbyURLs)
		return r, nil
	}
}

type checkInput struct {
	operations []*operation
	records    []*transaction
	memberKeys []ed25519.PublicKey
}

// addInputFlags returns a function to call after parsing.
func addInputFlags(flags *flag.FlagSet) (readInput func() (checkInput, error)) {
	historyPath := flags.String("history", "history.jsonl", "`file` that record wrote")
	exportPath := flags.String("export", "export.jsonl", "`file` with the lines of ledgerkv audit export that have a system key, or a key with the prefix "+keyPrefix)
	trustPath := flags.String("trust", "", "the cluster's trust.json `file` (required)")
	return func() (input checkInput, err error) {
		if input.memberKeys, err = readMemberKeys(*trustPath); err != nil {
			return input, err
		}
		if input.records, err = readJSONLines[transaction](*exportPath); err != nil {
			return input, err
		}
		if index := slices.IndexFunc(input.records, func(record *transaction) bool { return len(record.Writes) == 0 }); index >= 0 {
			return input, fmt.Errorf("-export %s: line %d has no writes", *exportPath, index+1)
		}
		input.operations, err = readJSONLines[operation](*historyPath)
		return input, err
	}
}

func parseFlags(flags *flag.FlagSet, arguments []string) error {
	if err := flags.Parse(arguments); err != nil || flags.NArg() == 0 {
		return err
	}
	return fmt.Errorf("unexpected argument %q", flags.Arg(0))
}

func runRecord(flags *flag.FlagSet, arguments []string, _ io.Writer) (err error) {
	createRecorder := addConnectionFlags(flags)
	historyPath := flags.String("history", "history.jsonl", "`file` to write")
	duration := flags.Duration("duration", time.Minute, "duration of the workload")
	writerCount := flags.Int("writers", 32, "number of writers; there are half as many readers, and half as many further writers that need cluster version 3")
	recoveryTimeout := flags.Duration("recovery-timeout", time.Minute, "time after the workload within which every node must serve")
	if err := parseFlags(flags, arguments); err != nil {
		return err
	}
	r, err := createRecorder()
	if err != nil {
		return err
	}
	file, err := os.Create(*historyPath)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), *duration)
	defer cancel()
	return errors.Join(r.recordWorkload(ctx, *writerCount, *recoveryTimeout), writeOperations(file, r.listOperations()), file.Close())
}

func runHeavy(flags *flag.FlagSet, arguments []string, output io.Writer) error {
	createRecorder := addConnectionFlags(flags)
	duration := flags.Duration("duration", 15*time.Second, "duration of the load")
	if err := parseFlags(flags, arguments); err != nil {
		return err
	}
	r, err := createRecorder()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), *duration)
	defer cancel()
	fmt.Fprintln(output, "responses by kind and status code:", r.sendHeavyRequests(ctx))
	return nil
}

func convertUnixSeconds(seconds float64) time.Time {
	return time.UnixMicro(int64(seconds * 1e6))
}

func runCheck(flags *flag.FlagSet, arguments []string, output io.Writer) error {
	readInput := addInputFlags(flags)
	var options checkOptions
	flags.StringVar(&options.adminName, "admin", "admin", "`name` of the principal whose token record used")
	flags.IntVar(&options.minTermCount, "min-terms", 2, "least number of terms with a leader in the history, which shows that it overlaps the faults")
	flags.DurationVar(&options.maxArchiveLag, "max-archive-lag", 10*time.Second, "limit of the archive lag in the leader's status; 0 turns the rule off")
	flags.BoolVar(&options.allowsFirstRelease, "mixed-versions", false, "exempt stale transaction statuses and refusals of as_of on the nodes that run release 0.1.0")
	flags.Func("isolated", "`INDEX:START:END`: the endpoint with this index, from 0, reached no majority between these Unix times; repeatable", func(text string) error {
		var nodeIndex int
		var startSeconds, endSeconds float64
		_, err := fmt.Sscanf(text, "%d:%f:%f\n", &nodeIndex, &startSeconds, &endSeconds)
		options.isolations = append(options.isolations, isolation{nodeIndex, convertUnixSeconds(startSeconds), convertUnixSeconds(endSeconds)})
		return err
	})
	if err := parseFlags(flags, arguments); err != nil {
		return err
	}
	input, err := readInput()
	if err != nil {
		return err
	}
	for index, record := range input.records[1:] {
		if previous := input.records[index]; record.Time.Sub(previous.Time) >= minReportedCommitGap {
			fmt.Fprintf(output, "no commit for %.1f s at %.0f s\n", record.Time.Sub(previous.Time).Seconds(), previous.Time.Sub(input.records[0].Time).Seconds())
		}
	}
	options.memberKeys = input.memberKeys
	return checkHistory(input.operations, input.records, options).printResults(output, scopeCheck)
}

func runRestored(flags *flag.FlagSet, arguments []string, output io.Writer) error {
	createRecorder, readInput := addConnectionFlags(flags), addInputFlags(flags)
	keptBefore := flags.Float64("kept-before", 0, "Unix `time` before which every acknowledged write must be kept (required)")
	timeout := flags.Duration("timeout", 5*time.Minute, "time within which every request must be answered")
	if err := parseFlags(flags, arguments); err != nil {
		return err
	}
	r, connectionErr := createRecorder()
	input, err := readInput()
	if err = errors.Join(connectionErr, err); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), *timeout)
	defer cancel()
	observed, err := r.probeRestoredCluster(ctx, input.operations, input.records, convertUnixSeconds(*keptBefore))
	return errors.Join(err, checkRestoration(observed, input.memberKeys).printResults(output, scopeRestored))
}
