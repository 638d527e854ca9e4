// Command holds times conditions on a prefix, rules and refusals on a running cluster without
// authentication, such as that of "ledgerkv dev". journal/decisions/220-prefix-conditions.md has its results.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"hubbard.example/ledgerkv/client"
)

type driver struct {
	*client.Client
	ctx context.Context
}

func requireSuccess[Result any](result Result, err error) Result {
	if err != nil {
		log.Fatal(err)
	}
	return result
}

func (d driver) writeKeys(format string, count int, isDelete bool) {
	stream := d.NewStream(d.ctx, func(result client.Result, err error) { requireSuccess(result, err) })
	for first := 0; first < count; first += 1000 {
		var writes []client.Write
		for index := first; index < min(first+1000, count); index++ {
			writes = append(writes, client.Write{Key: fmt.Sprintf(format, index), Delete: isDelete})
		}
		requireSuccess(0, stream.Send(client.Transaction{Writes: writes}))
	}
	requireSuccess(0, stream.Close())
}

// timeCommits prints the first, the median and the longest time of count transactions, and the failures of the last.
func (d driver) timeCommits(name string, count int, build func() client.Transaction) {
	var durations []time.Duration
	summary := "committed"
	for range count {
		transaction, startTime := build(), time.Now()
		_, err := d.Commit(d.ctx, transaction)
		durations = append(durations, time.Since(startTime).Round(10*time.Microsecond))
		if refusal, isFailure := errors.AsType[*client.Error](err); isFailure {
			summary = fmt.Sprintf("%s with %d failures, complete=%t", refusal.Code, len(refusal.Failures), refusal.AreFailuresComplete)
		}
	}
	first := durations[0]
	slices.Sort(durations)
	fmt.Printf("%-48s first %-9s median %-9s max %-9s %s\n", name, first, durations[count/2], durations[count-1], summary)
}

func newPut(key string, conditions ...client.Condition) client.Transaction {
	return client.Transaction{Conditions: conditions, Writes: []client.Write{{Key: key}}}
}

func main() {
	endpoints := flag.String("endpoints", "http://127.0.0.1:7401", "the nodes, separated by commas")
	holdCount := flag.Int("holds", 100_000, "containers with a hold")
	deletedCount := flag.Int("deleted", 1_000_000, "deleted keys under one prefix")
	flag.Parse()
	d := driver{requireSuccess(client.New(client.Options{Endpoints: strings.Split(*endpoints, ",")})), context.Background()}
	defer d.Close()
	d.writeKeys("hold/C%07d/customs", *holdCount, false)
	d.writeKeys("queue/1/%07d", *deletedCount, false)
	d.writeKeys("queue/1/%07d", *deletedCount, true)
	d.writeKeys("container/D%07d", 1000, false)

	drawFreeKey := func() string { return fmt.Sprintf("container/C%07dx", rand.IntN(*holdCount)) }
	d.timeCommits("put", 500, func() client.Transaction { return newPut(drawFreeKey()) })
	d.timeCommits("condition on a prefix of deleted keys", 500, func() client.Transaction { return newPut("k", client.RequirePrefixAbsent("queue/1/")) })
	requireSuccess(d.PutRules(d.ctx, client.RuleSet{Rules: []client.Rule{{Name: "hold", Write: "container/{id}", RequiresAbsent: "hold/{id}/"}}}))
	d.timeCommits("put under a rule", 1000, func() client.Transaction { return newPut(drawFreeKey()) })
	d.timeCommits("refusal by a value", 500, func() client.Transaction { return newPut("k", client.RequireValue("container/D0000001", []byte("x"))) })
	d.timeCommits("refusal by a rule", 500, func() client.Transaction { return newPut(fmt.Sprintf("container/C%07d", rand.IntN(*holdCount))) })
	for name, heldCount := range map[string]int{"1,000 puts under a rule": 0, "1,000 puts, of which 50 are held": 50} {
		d.timeCommits(name, 10, func() (discharge client.Transaction) {
			for index, first := 0, rand.IntN(*holdCount-1000); index < 1000; index++ {
				key := fmt.Sprintf("container/C%07d", first+index)
				if index%20 != 0 || heldCount == 0 {
					key += "x"
				}
				discharge.Writes = append(discharge.Writes, client.Write{Key: key})
			}
			return discharge
		})
	}
	d.timeCommits("999 conditions, of which 50 fail", 10, func() client.Transaction {
		discharge := newPut("k")
		for index := range 999 {
			discharge.Conditions = append(discharge.Conditions, client.RequireValue(fmt.Sprintf("container/D%07d", index), make([]byte, 1-min(index%20, 1))))
		}
		return discharge
	})
}
