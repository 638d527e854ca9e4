package bench

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/model/transaction"
)

// Workload names a traffic pattern.
type Workload string

// The workloads.
const (
	// WorkloadHandoff updates a container on condition of its value and adds an event key.
	WorkloadHandoff Workload = "handoff"
	// WorkloadHandoffStream pipelines handoffs through the stream endpoint.
	WorkloadHandoffStream Workload = "handoff-stream"
	// WorkloadMixed has conflicts, deletes, large values, reads, scans and bursts.
	WorkloadMixed Workload = "mixed"
	// WorkloadHotKey puts one key from every terminal.
	WorkloadHotKey Workload = "hot-key"
	// WorkloadCounter adds 1 to one key from every terminal.
	WorkloadCounter Workload = "counter"
	// WorkloadGet sends linearizable gets only.
	WorkloadGet Workload = "get"
)

// Workloads lists every workload.
var Workloads = []Workload{WorkloadHandoff, WorkloadHandoffStream, WorkloadMixed, WorkloadHotKey, WorkloadCounter, WorkloadGet}

// Distribution names the popularity of containers.
type Distribution string

// The distributions.
const (
	DistributionZipf    Distribution = "zipf"
	DistributionUniform Distribution = "uniform"
)

// ValueSet names the content of containers and events.
type ValueSet string

// The value sets.
const (
	// ValuesRandom is Options.ValueBytes that no compressor can shrink.
	ValuesRandom ValueSet = "random"
	// ValuesJSON is custody events of varying length.
	ValuesJSON ValueSet = "json"
	// ValuesPadded is Options.ValueBytes that are mostly zeros, so that a large state fits a small disk.
	ValuesPadded ValueSet = "padded"
)

const (
	// MaxPipelineDepth is the number of outcomes that the server retains per client.
	MaxPipelineDepth = transaction.RetainedOutcomeCount

	maxTerminalCount = 100_000
	maxKeyCount      = 2_000_000_000
	maxValueBytes    = transaction.MaxValueBytes
	maxRate          = 10_000_000
	maxDuration      = 7 * 24 * time.Hour
)

var keyPrefixPattern = regexp.MustCompile(`^[A-Za-z0-9/_-]{0,64}$`)

// Options describes the load. Start from GetDefaultOptions.
type Options struct {
	Workload      Workload `json:"workload"`
	TerminalCount int      `json:"terminals"`
	// Rate is the operations per second of all terminals together. With 0,
	// each terminal sends as soon as it has an answer (closed loop).
	Rate int `json:"rate"`
	// FinalRate, unless 0, is the rate at the end of the window, to which Rate changes linearly.
	FinalRate int `json:"final_rate,omitempty"`
	// HasBursts gives any workload the bursts of WorkloadMixed.
	HasBursts bool `json:"bursts,omitempty"`
	// ReadRate adds linearizable gets from ReadTerminalCount more terminals.
	ReadRate          int `json:"read_rate"`
	ReadTerminalCount int `json:"read_terminals"`
	// PipelineDepth is the unanswered transactions per terminal in WorkloadHandoffStream.
	PipelineDepth int `json:"pipeline"`

	// Warmup precedes Duration. Its answers are checked but not measured.
	Warmup   time.Duration `json:"warmup_ns"`
	Duration time.Duration `json:"duration_ns"`
	// DrainTimeout bounds the wait for outstanding requests after Duration.
	DrainTimeout time.Duration `json:"drain_timeout_ns"`

	KeyCount     int          `json:"keys"`
	Distribution Distribution `json:"distribution"`
	ValueBytes   int          `json:"value_size"`
	Values       ValueSet     `json:"values"`
	// DeletesEvents makes half of KeyCount events, of which each handoff deletes the oldest. Only the production profile sets it.
	DeletesEvents bool `json:"deletes_events"`
	// EventRetention, unless 0, replaces those deletes with a retention policy.
	EventRetention time.Duration `json:"event_retention_ns"`
	// EventKeyCount makes handoffs overwrite that many event keys, so that the
	// state stays bounded. With 0, each handoff adds a key.
	EventKeyCount int `json:"event_keys"`
	// KeyPrefix starts every key. The store must hold no other key with this prefix.
	KeyPrefix string `json:"key_prefix"`
	// UsesDataset keeps the containers under KeyPrefix for later runs, and reuses
	// those of an earlier one. Only the keys that the run writes are checked.
	UsesDataset bool `json:"dataset"`
	// Partition lets several calls of RunPrebuilt use one cluster. Its containers are drawn uniformly.
	Partition Partition `json:"partition,omitzero"`
	// Seed determines the arrivals, the key choices and the values.
	Seed uint64 `json:"seed"`
}

// GetDefaultOptions returns the main job: 30,000 handoffs per second from 4,000 terminals.
func GetDefaultOptions() Options {
	return Options{
		Workload: WorkloadHandoff, TerminalCount: 4000, Rate: 30_000, ReadTerminalCount: 1000, PipelineDepth: 256,
		Warmup: 5 * time.Second, Duration: time.Minute, DrainTimeout: 10 * time.Second,
		KeyCount: 1_000_000, Distribution: DistributionZipf, ValueBytes: 128, Values: ValuesRandom,
	}
}

// Validate reports every option that is out of range, under its flag name.
func (o Options) Validate() error {
	err := errors.Join(
		checkChoice("workload", o.Workload, Workloads),
		checkChoice("distribution", o.Distribution, []Distribution{DistributionZipf, DistributionUniform}),
		checkChoice("values", o.Values, []ValueSet{ValuesRandom, ValuesJSON, ValuesPadded}),
		CheckRange("terminals", o.TerminalCount, 1, maxTerminalCount),
		CheckRange("rate", o.Rate, 0, maxRate),
		CheckRange("final-rate", o.FinalRate, 0, maxRate),
		CheckRange("read-rate", o.ReadRate, 0, maxRate),
		CheckRange("read-terminals", o.ReadTerminalCount, 1, maxTerminalCount),
		CheckRange("pipeline", o.PipelineDepth, 1, MaxPipelineDepth),
		CheckRange("warmup", o.Warmup, 0, maxDuration),
		CheckRange("duration", o.Duration, time.Millisecond, maxDuration),
		CheckRange("drain-timeout", o.DrainTimeout, time.Millisecond, maxDuration),
		CheckRange("keys", o.KeyCount, 1, maxKeyCount),
		CheckRange("value-size", o.ValueBytes, minValueBytes, maxValueBytes),
		CheckRange("partition", o.Partition.Index, 0, max(o.Partition.Count, 1)-1),
		CheckRange("event-keys", o.EventKeyCount, 0, maxKeyCount),
	)
	if err != nil {
		return err
	}
	if !keyPrefixPattern.MatchString(o.KeyPrefix) {
		return fmt.Errorf("key prefix %.80q does not match %s", o.KeyPrefix, keyPrefixPattern)
	}
	if o.UsesDataset && (!o.isHandoff() && o.Workload != WorkloadGet || o.EventKeyCount > 0) {
		return fmt.Errorf("dataset needs a handoff workload or get, and event-keys 0; workload is %s and event-keys is %d", o.Workload, o.EventKeyCount)
	}
	if o.Values == ValuesJSON && (o.Workload == WorkloadMixed || o.UsesDataset) {
		return fmt.Errorf("values is %s, which supports neither workload %s nor dataset", o.Values, WorkloadMixed)
	}
	inFlightCount := o.TerminalCount * o.getPipelineDepth()
	minKeyCount := 2 * inFlightCount
	if o.DeletesEvents {
		minKeyCount *= 2
	}
	minKeyCount *= max(o.Partition.Count, 1)
	if o.isHandoff() && o.KeyCount < minKeyCount {
		return fmt.Errorf("keys is %d, expected at least %d: each of %d handoffs in flight needs its own container",
			o.KeyCount, minKeyCount, inFlightCount)
	}
	return nil
}

// getRateFactor returns the rate at elapsed, which includes the warm-up, as a multiple of Rate.
func (o Options) getRateFactor(elapsed time.Duration) float64 {
	progress := min(max(float64(elapsed-o.Warmup)/float64(o.Duration), 0), 1)
	return 1 + progress*(float64(o.FinalRate)/float64(o.Rate)-1)
}

func (o Options) isHandoff() bool {
	return o.Workload == WorkloadHandoff || o.Workload == WorkloadHandoffStream
}

func (o Options) getPipelineDepth() int {
	if o.Workload == WorkloadHandoffStream {
		return o.PipelineDepth
	}
	return 1
}

// CheckRange reports a value outside its bounds, or NaN, under a flag's name.
func CheckRange[T int | float64 | time.Duration](name string, value, minimum, maximum T) error {
	if isInRange := value >= minimum && value <= maximum; !isInRange {
		return fmt.Errorf("%s is %v, expected %v to %v", name, value, minimum, maximum)
	}
	return nil
}

func checkChoice[T ~string](name string, value T, choices []T) error {
	if !slices.Contains(choices, value) {
		return fmt.Errorf("%s is %.64q, expected one of %q", name, value, choices)
	}
	return nil
}
