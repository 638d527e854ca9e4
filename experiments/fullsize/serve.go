package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/shirou/gopsutil/v4/cpu"
	"github.com/shirou/gopsutil/v4/disk"
	"github.com/spf13/cobra"

	"hubbard.example/ledgerkv/internal/base/child"
	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

const (
	pollInterval   = 100 * time.Millisecond
	sampleInterval = 5 * time.Second
	// killDelay lets every supervisor learn whether its node leads before the kill, so that the successor is not killed too.
	killDelay = time.Second
	// outageDuration lies between a kill and the next start.
	outageDuration = time.Second
	// cachedTableAge is how long a full-size node's page cache would keep a new table.
	cachedTableAge = time.Minute
)

// supervisor runs one node, injects its faults, and prints a JSON line for each event and each sample.
type supervisor struct {
	measured      window
	killInterval  time.Duration
	wipeOffset    time.Duration
	evictsTables  bool
	commandLine   []string
	dataDirectory string
	logPath       string
	endpoint      string
	httpClient    *http.Client
	output        io.Writer

	command *exec.Cmd
	exited  chan struct{}
	// startTime is zero once the process has been ready.
	startTime time.Time
}

func newServeCommand() *cobra.Command {
	command := &cobra.Command{Use: "serve CLUSTER_DIRECTORY NODE_ID DATA_DIRECTORY LOG_FILE [-- NODE_FLAG...]", Short: "Run one node until SIGTERM, with faults and samples", Args: cobra.MinimumNArgs(4)}
	flags, s := command.Flags(), &supervisor{}
	s.measured.addFlags(flags)
	binary := flags.String("binary", "ledgerkv", "executable of the node")
	flags.DurationVar(&s.killInterval, "kill-interval", 0, "send SIGKILL at each multiple of this time into the window, if the node leads")
	flags.DurationVar(&s.wipeOffset, "wipe-at", 0, "kill the node at this time into the window, and delete its data directory")
	flags.BoolVar(&s.evictsTables, "evict-tables", false, "keep tables that are older than a minute out of the page cache, since padded values would fit into it")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		settings, err := loadNodeConfig(arguments[0], arguments[1])
		if err != nil {
			return err
		}
		credentials, err := loadAdminCredentials(arguments[0])
		if err != nil {
			return err
		}
		member, _ := settings.GetMember(settings.NodeID)
		s.dataDirectory, s.logPath, s.output = arguments[2], arguments[3], command.OutOrStdout()
		s.commandLine = append([]string{*binary, "serve", "--config", filepath.Join(settings.Directory, settings.FileName), "--data-dir", s.dataDirectory}, arguments[4:]...)
		s.endpoint, s.httpClient = "https://"+member.ClientAddress, localcluster.NewHTTPClient(credentials, true)
		s.httpClient.Timeout = time.Second
		return s.superviseNode(command.Context())
	}
	return command
}

func (s *supervisor) superviseNode(ctx context.Context) error {
	if err := s.startNode(); err != nil {
		return err
	}
	defer s.stopNode(syscall.SIGTERM)
	killTime, wipeTime, sampleTime := s.measured.getStart().Add(s.killInterval), s.measured.getStart().Add(s.wipeOffset), time.Now()
	for timing.SleepContext(ctx, pollInterval) {
		select {
		case <-s.exited:
			return fmt.Errorf("the node exited; see %s", s.logPath)
		default:
		}
		var err error
		switch now := time.Now(); {
		case s.wipeOffset > 0 && now.After(wipeTime):
			s.wipeOffset = 0
			err = s.crashNode("wipe", func() error { return os.RemoveAll(s.dataDirectory) })
		case s.killInterval > 0 && now.After(killTime) && killTime.Before(s.measured.getEnd()):
			if s.readMetrics()["ledgerkv_leader"] == 1 && time.Since(killTime) < killDelay {
				time.Sleep(time.Until(killTime.Add(killDelay)))
				err = s.crashNode("kill", func() error { return nil })
			}
			killTime = killTime.Add(s.killInterval)
		case now.After(sampleTime):
			sampleTime = now.Truncate(sampleInterval).Add(sampleInterval)
			s.printEvent("sample", s.readSample())
			err = s.evictOldTables()
		case !s.startTime.IsZero() && s.isReady():
			s.printEvent("ready", map[string]float64{"after_seconds": time.Since(s.startTime).Seconds()})
			s.startTime = time.Time{}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *supervisor) startNode() error {
	command, exited := exec.Command(s.commandLine[0], s.commandLine[1:]...), make(chan struct{})
	s.startTime = time.Now()
	if _, err := child.StartWithLog(command, s.logPath, func() { close(exited) }); err != nil {
		return err
	}
	s.command, s.exited = command, exited
	return nil
}

func (s *supervisor) stopNode(signal syscall.Signal) {
	signalTime := time.Now()
	_ = s.command.Process.Signal(signal) // It may have exited.
	<-s.exited
	values := map[string]float64{"after_seconds": time.Since(signalTime).Seconds()}
	if usage, found := s.command.ProcessState.SysUsage().(*syscall.Rusage); found {
		values["peak_resident_bytes"] = float64(usage.Maxrss << 10) // Linux counts KiB.
	}
	s.printEvent("exit", values)
}

// crashNode kills the node, calls damage, and starts the node again.
func (s *supervisor) crashNode(event string, damage func() error) error {
	s.printEvent(event, s.readSample())
	killTime := time.Now()
	s.stopNode(syscall.SIGKILL)
	if err := damage(); err != nil {
		return err
	}
	time.Sleep(time.Until(killTime.Add(outageDuration)))
	return s.startNode()
}

func (s *supervisor) isReady() bool {
	response, err := s.httpClient.Get(s.endpoint + "/readyz")
	if err != nil {
		return false
	}
	_, err = io.Copy(io.Discard, response.Body)
	return errors.Join(err, response.Body.Close()) == nil && response.StatusCode == http.StatusOK
}

// readMetrics returns the sum of the series of each counter and gauge. It is empty if the node does not answer.
func (s *supervisor) readMetrics() map[string]float64 {
	values := map[string]float64{}
	response, err := s.httpClient.Get(s.endpoint + "/metrics")
	if err != nil {
		return values
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, _ := parser.TextToMetricFamilies(response.Body) // A truncated answer gives a partial sample.
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			// JSON has no infinity, which stands for an absent limit.
			if value := metric.GetCounter().GetValue() + metric.GetGauge().GetValue(); !math.IsInf(value, 0) {
				values[name] += value
			}
		}
	}
	return values
}

// readSample adds the kernel's figures to the node's metrics.
func (s *supervisor) readSample() map[string]float64 {
	values, device := s.readMetrics(), localcluster.ReadDeviceCounters(filepath.Dir(s.dataDirectory))
	values["device_reads"], values["device_read_bytes"], values["device_written_bytes"] = float64(device.ReadCount), float64(device.ReadBytes), float64(device.WriteBytes)
	if times, err := cpu.Times(false); err == nil {
		values["host_idle_seconds"], values["host_steal_seconds"] = times[0].Idle+times[0].Iowait, times[0].Steal
	}
	if usage, err := disk.Usage(filepath.Dir(s.dataDirectory)); err == nil {
		values["host_free_disk_bytes"] = float64(usage.Free)
	}
	return values
}

func (s *supervisor) evictOldTables() error {
	if !s.evictsTables {
		return nil
	}
	paths, err := filepath.Glob(filepath.Join(s.dataDirectory, datadir.StoreDirectoryName, "*"+engine.TableSuffix))
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			continue // A compaction has removed it.
		}
		if info, err := file.Stat(); err == nil && time.Since(info.ModTime()) > cachedTableAge {
			host.EvictPages(file.Fd(), 0, info.Size())
		}
		if err := file.Close(); err != nil {
			return err
		}
	}
	return err
}

func (s *supervisor) printEvent(event string, values map[string]float64) {
	line := map[string]any{"event": event, "seconds": time.Since(s.measured.getStart()).Seconds(), "values": values}
	if err := json.NewEncoder(s.output).Encode(line); err != nil {
		fmt.Fprintf(os.Stderr, "print the event %s: %v\n", event, err)
	}
}
