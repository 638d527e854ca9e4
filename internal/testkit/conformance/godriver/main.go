// Command godriver lets the conformance suite control the Go client.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/conformance"
	"hubbard.example/ledgerkv/ledger"
)

type driver struct {
	client        *client.Client
	outbox        *client.Outbox
	outputMutex   sync.Mutex
	updateFailure *client.Error
}

func main() {
	connection, err := createClient(os.Args[len(os.Args)-1])
	if err != nil {
		log.Fatal(err)
	}
	defer connection.Close()
	d := &driver{client: connection}
	for commands := json.NewDecoder(os.Stdin); ; {
		var command conformance.Command
		if commands.Decode(&command) != nil {
			return
		}
		d.printCompletion(d.executeCommand(context.Background(), command))
	}
}

func createClient(text string) (*client.Client, error) {
	var configuration conformance.Configuration
	var options client.Options
	err := json.Unmarshal([]byte(text), &configuration)
	if err == nil && configuration.Credentials != "" {
		options, err = client.LoadCredentials(configuration.Credentials)
	}
	if err != nil {
		return nil, err
	}
	if configuration.Endpoints != nil {
		options.Endpoints = configuration.Endpoints
	}
	if len(configuration.HostAddresses) > 0 {
		net.DefaultResolver = newMockResolver(configuration)
	}
	convertSeconds := func(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
	options.PreferredEndpoint, options.DiscoveryInterval = configuration.PreferredEndpoint, convertSeconds(configuration.DiscoveryIntervalSeconds)
	options.Timeout, options.AttemptTimeout = convertSeconds(configuration.TimeoutSeconds), convertSeconds(configuration.AttemptTimeoutSeconds)
	return client.New(options)
}

func (d *driver) printMessage(message conformance.Message) {
	d.outputMutex.Lock()
	defer d.outputMutex.Unlock()
	if err := json.NewEncoder(os.Stdout).Encode(message); err != nil {
		panic(err)
	}
}

func (d *driver) printCompletion(err error) {
	message := conformance.Message{Done: true}
	if err != nil {
		message.Error = err.Error()
	}
	if failure, isFailure := errors.AsType[*client.Error](err); isFailure {
		message.Code, message.Outcome = string(failure.Code), string(failure.Outcome)
		for index := 0; index < len(failure.Failures) && failure.AreFailuresComplete; index++ {
			check := failure.Failures[index]
			message.Failures = append(message.Failures, conformance.FailedCheck{Index: check.Index, Rule: check.Rule, Prefix: check.Prefix, Key: check.Key, Value: check.Value})
			if !check.TransactionID.IsZero() {
				message.Failures[index].TransactionID = check.TransactionID.String()
			}
		}
	}
	d.printMessage(message)
}

func (d *driver) printWrite(id client.TransactionID, write client.Write) {
	d.printMessage(conformance.Message{Key: write.Key, Value: write.Value, Delete: write.Delete, TransactionID: id.String()})
}

func (d *driver) printResult(result client.OutboxResult) error {
	message := conformance.Message{Sequence: result.Sequence, Reference: result.Reference}
	if result.Failure != nil {
		message.Code, message.Outcome = string(result.Failure.Code), string(result.Failure.Outcome)
	} else {
		message.TransactionID, message.Sums = result.TransactionID.String(), result.Sums
	}
	d.printMessage(message)
	return nil
}

func (d *driver) executeCommand(ctx context.Context, command conformance.Command) (err error) {
	entries := make([]client.OutboxEntry, len(command.Entries))
	for index, entry := range command.Entries {
		entries[index].Reference = entry.Reference
		if entries[index].Transaction, err = client.NewTransactionDecoder(strings.NewReader(string(entry.Transaction))).DecodeTransaction(); err != nil {
			return err
		}
	}
	switch command.Operation {
	case conformance.Commit:
		for _, entry := range entries {
			result, err := d.client.Commit(ctx, entry.Transaction)
			if err != nil {
				return err
			}
			d.printMessage(conformance.Message{TransactionID: result.TransactionID.String(), Sums: result.GetSums()})
		}
	case conformance.Update:
		var updates errgroup.Group
		for range command.Number {
			updates.Go(func() error {
				_, err := d.client.Update(ctx, []string{command.Key}, func(items map[string]client.Item) ([]client.Write, error) {
					return []client.Write{{Key: command.Key, Value: append(items[command.Key].Value, 'x')}}, nil
				})
				return err
			})
		}
		err = updates.Wait()
		d.updateFailure, _ = errors.AsType[*client.Error](err)
	case conformance.Resolve:
		if d.updateFailure == nil || d.updateFailure.Transaction == nil {
			return errors.New("the last update left no transaction to resolve")
		}
		result, err := d.client.Commit(ctx, *d.updateFailure.Transaction)
		d.printMessage(conformance.Message{TransactionID: result.TransactionID.String()})
		return err
	case conformance.GetUsage:
		usage, err := d.client.GetUsage(ctx, client.UsageOptions{By: client.UsageMetric(command.Key), Limit: int(command.Number)})
		if err != nil {
			return err
		}
		content, err := json.Marshal(usage)
		d.printMessage(conformance.Message{Value: content})
		return err
	case conformance.GetEndpoints:
		for _, url := range d.client.GetEndpoints() {
			d.printMessage(conformance.Message{Key: url})
		}
	case conformance.AddRule:
		return d.addRule(ctx, client.Rule{Name: command.Key, Write: command.Rule[0], RequiresAbsent: command.Rule[1]})
	case conformance.SetRetention:
		return d.setRetention(ctx, client.RetentionChange{Prefix: command.Key, Duration: time.Duration(command.Number) * time.Second, Confirm: command.Confirm})
	case conformance.DeletePrefix:
		through, _ := ledger.ParseTransactionID(command.Position) // The empty position gives the zero ID.
		selection := client.PrefixDelete{Prefix: command.Key, Confirm: command.Confirm, Through: through, StartAfter: command.Scan.StartAfter}
		// Each driver uses the method that returns only the count if the command has a position.
		var deleted client.PrefixDeleteResult
		if through.IsZero() {
			deleted, err = d.client.DeletePrefixWithResult(ctx, selection)
		} else {
			deleted.DeletedCount, err = d.client.DeletePrefix(ctx, selection)
		}
		if err != nil {
			return err
		}
		message := conformance.Message{Sequence: uint64(deleted.DeletedCount)}
		if deleted.IsLowerBound {
			message.Reference = "lower bound"
		}
		d.printMessage(message)
	case conformance.OpenOutbox:
		if d.outbox, err = d.client.OpenOutbox(command.Key); err != nil {
			return err
		}
		status := d.outbox.GetStatus()
		d.printMessage(conformance.Message{Sequence: status.LastSequence, Reference: status.LastReference})
	case conformance.Append:
		_, err = d.outbox.Append(entries...)
	case conformance.Flush:
		return d.outbox.Flush(ctx, d.printResult)
	case conformance.StartSender:
		go func() { d.printCompletion(d.outbox.Run(ctx, d.printResult)) }()
	case conformance.Abandon:
		return d.outbox.AbandonEntry(ctx, command.Number, d.printResult)
	default:
		return d.executeRead(ctx, command)
	}
	return err
}

func (d *driver) executeRead(ctx context.Context, command conformance.Command) (err error) {
	var position client.TransactionID
	instant, timeErr := time.Parse(time.RFC3339, command.Position)
	if command.Position != "" && timeErr != nil {
		if err := position.UnmarshalText([]byte(command.Position)); err != nil {
			return err
		}
	}
	scan := client.ScanOptions{Prefix: command.Key, AsOf: position, AsOfTime: instant,
		StartAfter: command.Scan.StartAfter, EndBefore: command.Scan.EndBefore, Reverse: command.Scan.Reverse, KeysOnly: command.Scan.KeysOnly}
	switch command.Operation {
	case conformance.CountKeys:
		keyCount, _, err := d.client.CountKeys(ctx, scan)
		d.printMessage(conformance.Message{Sequence: uint64(keyCount)})
		return err
	case conformance.Get:
		return d.printKey(ctx, command, position, instant)
	case conformance.Scan:
		for item, err := range d.client.ScanAll(ctx, scan) {
			if err != nil {
				return err
			}
			d.printWrite(item.TransactionID, client.Write{Key: item.Key, Value: item.Value})
		}
	case conformance.History:
		for entry, err := range d.client.IterateHistory(ctx, command.Key, client.HistoryOptions{Before: position, BeforeTime: instant}) {
			if err != nil {
				return err
			}
			d.printWrite(entry.TransactionID, entry.Write)
		}
	case conformance.Watch, conformance.GetCursor:
		return d.printEvents(ctx, command, client.WatchOptions{Prefix: command.Key, After: position, AfterTime: instant})
	case conformance.GetReceipt:
		receipt, err := d.client.GetReceipt(ctx, position)
		if err != nil {
			return err
		}
		content, err := json.Marshal(receipt)
		d.printMessage(conformance.Message{Value: content})
		return err
	default:
		return fmt.Errorf("unknown operation %q", command.Operation)
	}
	return nil
}

func (d *driver) printKey(ctx context.Context, command conformance.Command, position client.TransactionID, instant time.Time) (err error) {
	var item client.Item
	switch {
	case !instant.IsZero():
		item, err = d.client.GetAsOfTime(ctx, command.Key, instant)
	case command.Position != "":
		item, err = d.client.GetAsOf(ctx, command.Key, position)
	case command.Session:
		item, err = d.client.Get(ctx, command.Key, client.Session)
	default:
		item, err = d.client.Get(ctx, command.Key)
	}
	if err == nil {
		d.printWrite(item.TransactionID, client.Write{Key: item.Key, Value: item.Value})
	} else if !errors.Is(err, client.ErrNotFound) {
		return err
	}
	return nil
}

func (d *driver) printEvents(ctx context.Context, command conformance.Command, options client.WatchOptions) error {
	options.Prefixes, options.PartitionIndex, options.PartitionCount = command.Watch.Prefixes, command.Watch.PartitionIndex, command.Watch.PartitionCount
	if command.Watch.Cursor != "" {
		if err := options.Cursor.UnmarshalText([]byte(command.Watch.Cursor)); err != nil {
			return err
		}
	}
	for event, err := range d.client.Watch(ctx, options) {
		if command.Number--; command.Operation == conformance.Watch {
			for _, write := range event.Writes {
				d.printWrite(event.TransactionID, write)
			}
		} else if command.Number == 0 {
			d.printMessage(conformance.Message{Key: event.GetCursor().String()})
		}
		if command.Number == 0 || err != nil {
			return err
		}
	}
	return nil
}

func (d *driver) setRetention(ctx context.Context, change client.RetentionChange) error {
	current, err := d.client.GetRetention(ctx)
	if err != nil {
		return err
	}
	change.TransactionID = current.TransactionID
	if _, err = d.client.PutRetention(ctx, change); err != nil {
		return err
	}
	current, err = d.client.GetRetention(ctx)
	for _, policy := range current.Policies {
		d.printMessage(conformance.Message{Key: policy.Prefix, Sequence: uint64(policy.Seconds)})
	}
	return err
}

func (d *driver) addRule(ctx context.Context, added client.Rule) error {
	current, err := d.client.GetRules(ctx)
	if err != nil {
		return err
	}
	current.Rules = append(current.Rules, added)
	if _, err = d.client.PutRules(ctx, current); err != nil {
		return err
	}
	current, err = d.client.GetRules(ctx)
	for _, rule := range current.Rules {
		d.printMessage(conformance.Message{Key: rule.Name})
	}
	return err
}
