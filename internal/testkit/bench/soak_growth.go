package bench

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// ResourceSample holds the nodes in ID order, and then the soak's own process.
type ResourceSample []ProcessSample

// ProcessSample has only Name and DiskBytes while its node is stopped.
type ProcessSample struct {
	Name         string `json:"name"`
	PrivateBytes uint64 `json:"private_bytes"`
	FileCount    int    `json:"files"`
	SocketCount  int    `json:"sockets"`
	// DiskBytes is a node's data directory or, for the soak, the archive.
	DiskBytes uint64 `json:"disk_bytes"`
}

func sampleProcess(name string, processID int, directory string) (sample ProcessSample, err error) {
	sample.Name = name
	// A process that cannot be read has exited.
	if memory, err := localcluster.ReadMemory(processID); err == nil {
		sample.PrivateBytes = memory.PrivateBytes
		sample.SocketCount, sample.FileCount, _ = localcluster.CountDescriptors(processID)
	}
	sample.DiskBytes, err = localcluster.MeasureDiskBytes(directory)
	return sample, err
}

func sampleResources(cluster *localcluster.Cluster) (ResourceSample, error) {
	var sample ResourceSample
	for _, node := range cluster.Nodes {
		processID, _ := node.GetProcessID()
		process, err := sampleProcess(fmt.Sprintf("node-%d", node.ID), processID, node.DataDirectory)
		if err != nil {
			return nil, err
		}
		sample = append(sample, process)
	}
	own, err := sampleProcess("soak", os.Getpid(), cluster.Archive.Location.Directory)
	return append(sample, own), err
}

// resource is a sampled quantity. It may grow by resourceGrowthFactor plus slack.
type resource struct {
	name     string
	slack    float64
	getValue func(ProcessSample) float64
}

const (
	resourceGrowthFactor = 1.2
	latencyGrowthFactor  = 1.5
	latencySlack         = Milliseconds(1)
)

var (
	memoryResource = resource{"Private memory, MiB", 64, func(p ProcessSample) float64 { return float64(p.PrivateBytes >> 20) }}
	fileResource   = resource{"Open files", 32, func(p ProcessSample) float64 { return float64(p.FileCount) }}
	socketResource = resource{"Open sockets", 32, func(p ProcessSample) float64 { return float64(p.SocketCount) }}
	diskResource   = resource{"Disk, MiB", 512, func(p ProcessSample) float64 { return float64(p.DiskBytes >> 20) }}
	resources      = []resource{memoryResource, fileResource, socketResource, diskResource}
)

func (r resource) sumValues(processes []ProcessSample) (sum float64) {
	for _, process := range processes {
		sum += r.getValue(process)
	}
	return sum
}

// Growth compares the second quarter of a soak with its last quarter.
type Growth struct {
	Name  string  `json:"name"`
	Early float64 `json:"early"`
	Late  float64 `json:"late"`
	Limit float64 `json:"limit"`
}

func (g Growth) String() string {
	return fmt.Sprintf("%s: %.5g, then %.5g; limit %.5g", g.Name, g.Early, g.Late, g.Limit)
}

// computeGrowth compares medians of samples, of which there are at least four, and percentiles of writes.
//
// The memory and the files of a node that restarts follow the age of its process, so
// they count only without restarts. Terminals move between nodes, so the nodes' sockets count as a sum.
func computeGrowth(samples []ResourceSample, writes *Recorder, hasRestarts bool) (growths []Growth) {
	count, nodeCount := len(samples), len(samples[0])-1
	addGrowth := func(name string, measured resource, first, end int) {
		getMedian := func(part []ResourceSample) float64 {
			values := make([]float64, len(part))
			for index, sample := range part {
				values[index] = measured.sumValues(sample[first:end])
			}
			slices.Sort(values)
			return values[len(values)/2]
		}
		early := getMedian(samples[count/4 : count/2])
		growths = append(growths, Growth{name + ", " + measured.name, early, getMedian(samples[count-count/4:]), early*resourceGrowthFactor + measured.slack})
	}
	for index, process := range samples[0] {
		if index == 0 || index == nodeCount || !hasRestarts {
			addGrowth(process.Name, memoryResource, index, index+1)
			addGrowth(process.Name, fileResource, index, index+1)
		}
		addGrowth(process.Name, diskResource, index, index+1)
	}
	addGrowth("all nodes", socketResource, 0, nodeCount)
	addGrowth(samples[0][nodeCount].Name, socketResource, nodeCount, nodeCount+1)

	quarter := (writes.end - writes.start) / 4
	early, late := writes.getLatencyBetween(quarter, 2*quarter-time.Nanosecond), writes.getLatencyBetween(3*quarter, 4*quarter)
	addLatency := func(name string, early, late Milliseconds) {
		growths = append(growths, Growth{name, float64(early), float64(late), float64(early*latencyGrowthFactor + latencySlack)})
	}
	addLatency("write wait p50, ms", early.P50, late.P50)
	addLatency("write wait p99, ms", early.P99, late.P99)
	return growths
}

// CheckGrowth reports each quantity of a soak that exceeded its limit. It is
// separate from the other checks, because the figures explain such a failure.
func (r *Result) CheckGrowth() (err error) {
	if r.Soak == nil || !r.Soak.IsGrowthChecked {
		return nil
	}
	for _, growth := range r.Soak.Growths {
		if growth.Late > growth.Limit {
			err = errors.Join(err, newCheckError("growth of %s", growth))
		}
	}
	return err
}
