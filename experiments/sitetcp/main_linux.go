// Command sitetcp sends the same traffic through the proxies of `ledgerkv bench --sites`, and through the
// kernel's TCP in network namespaces of its own. It needs root, ip and tc. journal/decisions/180 has its results.
package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/internal/testkit/sitenet"
)

const (
	// logMessageBytes per millisecond are one copy of the log at 30,000 handoffs a second.
	logMessageBytes = 13_000
	pingBytes       = 100
	warmup          = 2 * time.Second
	stallDuration   = 100 * time.Millisecond
	stallInterval   = 3 * time.Second
)

// flow sends one message per interval, or without pause if that is 0.
type flow struct {
	name         string
	messageBytes int
	interval     time.Duration
}

var (
	pingFlow = flow{"ping", pingBytes, 10 * time.Millisecond}
	logFlow  = flow{"log", logMessageBytes, time.Millisecond}
	bulkFlow = flow{"bulk", logMessageBytes, 0}
)

type scenario struct {
	name  string
	flows []flow
	loss  float64
	// A stall of real packets holds them, or with dropsInStall loses them. The proxies have only one kind.
	hasStalls, dropsInStall bool
}

var scenarios = []scenario{
	{name: "idle", flows: []flow{pingFlow}},
	{name: "log", flows: []flow{logFlow, pingFlow}},
	{name: "two-logs", flows: []flow{logFlow, logFlow, pingFlow}},
	{name: "log-and-bulk", flows: []flow{logFlow, bulkFlow, pingFlow}},
	{name: "loss-0.1%", flows: []flow{logFlow, pingFlow}, loss: 0.001},
	{name: "loss-1%", flows: []flow{logFlow, pingFlow}, loss: 0.01},
	{name: "stall-holds", flows: []flow{logFlow, pingFlow}, hasStalls: true},
	{name: "stall-drops", flows: []flow{logFlow, pingFlow}, hasStalls: true, dropsInStall: true},
}

// link is one implementation of the conditions.
type link struct {
	listener   net.Listener
	dial       func() (net.Conn, error)
	startStall func()
	close      func()
}

var origin = time.Now()

func main() {
	duration := flag.Duration("duration", 9*time.Second, "measured time of each scenario and link")
	selection := flag.String("scenario", "", "run only the scenarios whose name has this prefix")
	flag.Parse()
	raiseTimerResolution()
	for _, current := range scenarios {
		conditions := sitenet.Conditions{RoundTrip: 10 * time.Millisecond, Jitter: time.Millisecond, Loss: current.loss, Mbit: 150, Queue: sitenet.DefaultQueue}
		for _, name := range []string{"proxy", "cubic", "bbr"} {
			if !strings.HasPrefix(current.name, *selection) {
				continue
			}
			measured := startProxyLink
			if name != "proxy" {
				measured = func(conditions sitenet.Conditions) link {
					return startKernelLink(conditions, name, current.dropsInStall)
				}
			}
			fmt.Printf("%-12s %-5s %s\n", current.name, name, measureScenario(current, measured(conditions), *duration))
		}
	}
}

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func requireValue[T any](value T, err error) T {
	checkError(err)
	return value
}

// raiseTimerResolution starts a periodic timerfd, which ends the runtime's sleeps of a whole millisecond.
func raiseTimerResolution() {
	descriptor, period := requireValue(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)), unix.NsecToTimespec(200_000)
	checkError(unix.TimerfdSettime(descriptor, 0, &unix.ItimerSpec{Interval: period, Value: period}, nil))
	go func() { requireValue(io.Copy(io.Discard, os.NewFile(uintptr(descriptor), "timerfd"))) }()
}

func startProxyLink(conditions sitenet.Conditions) link {
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	sites := sitenet.NewNetwork(sitenet.NewTopology([]int{1, 1}, conditions), 1)
	sites.ApplyConditions()
	network := &localcluster.Network{Sites: sites}
	address := requireValue(network.StartProxy(1, 2, listener.Addr().String()))
	return link{
		listener: listener, dial: func() (net.Conn, error) { return net.Dial("tcp", address) },
		startStall: func() { network.StallSites(stallDuration) }, close: network.CloseLinks,
	}
}

func measureScenario(current scenario, measured link, duration time.Duration) string {
	defer measured.close()
	defer measured.listener.Close()
	start := time.Since(origin) + warmup
	results := make([]string, len(current.flows))
	var group sync.WaitGroup
	for index, sent := range current.flows {
		sender := requireValue(measured.dial())
		receiver := requireValue(measured.listener.Accept())
		group.Go(func() { results[index] = measureFlow(sent, sender, receiver, start, start+duration) })
	}
	for due := start + time.Second; current.hasStalls && due < start+duration; due += stallInterval {
		time.Sleep(due - time.Since(origin))
		measured.startStall()
	}
	group.Wait()
	return strings.Join(results, " | ")
}

// measureFlow describes the messages that arrive between start and end: their rate, their one-way
// delay from the scheduled time, and the most bytes that were written but not yet received.
func measureFlow(sent flow, sender, receiver net.Conn, start, end time.Duration) string {
	defer sender.Close()
	defer receiver.Close()
	var bufferedBytes atomic.Int64
	go func() {
		message := make([]byte, sent.messageBytes)
		for due := time.Since(origin); ; due += sent.interval {
			if time.Sleep(due - time.Since(origin)); sent.interval == 0 {
				due = time.Since(origin)
			}
			binary.BigEndian.PutUint64(message, uint64(due))
			if _, err := sender.Write(message); err != nil {
				return
			}
			bufferedBytes.Add(int64(len(message)))
		}
	}()
	checkError(receiver.SetReadDeadline(origin.Add(end)))
	var delays []float64
	var maxBufferedBytes int64
	for message := make([]byte, sent.messageBytes); ; {
		if _, err := io.ReadFull(receiver, message); err != nil {
			break
		}
		maxBufferedBytes = max(maxBufferedBytes, bufferedBytes.Add(-int64(len(message))))
		if now := time.Since(origin); now >= start {
			delays = append(delays, float64(now-time.Duration(binary.BigEndian.Uint64(message)))/1e6)
		}
	}
	if slices.Sort(delays); len(delays) == 0 {
		return sent.name + " delivered nothing"
	}
	text := fmt.Sprintf("%s p50 %.1f p99 %.1f ms", sent.name, delays[len(delays)/2], delays[len(delays)*99/100])
	if sent != pingFlow {
		text += fmt.Sprintf(", %.0f Mbit/s, %d kB buffered", float64(len(delays)*sent.messageBytes)*8/1e6/(end-start).Seconds(), maxBufferedBytes/1000)
	}
	return text
}
