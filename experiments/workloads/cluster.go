package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"hubbard.example/ledgerkv/client"
)

const nodeCount = 5

// cluster is a running `ledgerkv dev` and a client of it.
type cluster struct {
	*client.Client
	binary, directory string
	basePort          int
	endpoints         []string
	process           *exec.Cmd
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func newCluster(binary, parent string, basePort int) *cluster {
	directory, err := os.MkdirTemp(parent, "workloads")
	exitOnError(err)
	c := &cluster{binary: binary, directory: directory, basePort: basePort}
	for id := 1; id <= nodeCount; id++ {
		c.endpoints = append(c.endpoints, fmt.Sprintf("http://127.0.0.1:%d", basePort+id))
	}
	c.Client = c.newClient()
	c.startProcesses()
	return c
}

func (c *cluster) newClient() *client.Client {
	created, err := client.New(client.Options{Endpoints: c.endpoints})
	exitOnError(err)
	return created
}

// startProcesses returns once every node is ready.
func (c *cluster) startProcesses() {
	c.process = exec.Command(c.binary, "dev", "--data-dir", c.directory, "--base-port", strconv.Itoa(c.basePort))
	exitOnError(c.process.Start())
	deadline := time.Now().Add(2 * time.Minute)
	for _, endpoint := range c.endpoints {
		for sendGet(endpoint+"/readyz") != nil {
			if time.Now().After(deadline) {
				c.killProcesses()
				log.Fatalf("%s is not ready; see the logs in %s", endpoint, c.directory)
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
}

func (c *cluster) listNodeProcesses() (processIDs []int) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", c.process.Process.Pid))
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		for field := range strings.FieldsSeq(string(content)) {
			processID, _ := strconv.Atoi(field)
			processIDs = append(processIDs, processID)
		}
	}
	return processIDs
}

func (c *cluster) killProcesses() {
	processIDs := c.listNodeProcesses()
	for _, processID := range append(processIDs, c.process.Process.Pid) {
		_ = syscall.Kill(processID, syscall.SIGKILL)
	}
	_ = c.process.Wait()
	for _, processID := range processIDs {
		// A process releases its ports and locks when its last thread has exited.
		for {
			if threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", processID)); len(threads) <= 1 {
				break
			}
			time.Sleep(time.Millisecond)
		}
	}
}

func (c *cluster) removeCluster() {
	c.Close()
	c.killProcesses()
	exitOnError(os.RemoveAll(c.directory))
}

// takePeakMemory returns the highest resident size of any node since the last call.
func (c *cluster) takePeakMemory() (peakMiB int) {
	for _, processID := range c.listNodeProcesses() {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
		_, line, _ := strings.Cut(string(status), "VmHWM:")
		var sizeKiB int
		_, _ = fmt.Sscan(line, &sizeKiB)
		peakMiB = max(peakMiB, sizeKiB>>10)
		_ = os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", processID), []byte("5"), 0)
	}
	return peakMiB
}

func (c *cluster) getTerm() uint64 {
	status, _ := c.GetStatus(context.Background())
	return uint64(status.Term)
}

func sendGet(url string) error {
	response, err := http.Get(url)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err = io.Copy(io.Discard, response.Body); err == nil && response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: %s", url, response.Status)
	}
	return err
}

// runCommand runs the ledgerkv program and discards its standard output.
func (c *cluster) runCommand(arguments ...string) error {
	var stderr strings.Builder
	command := exec.Command(c.binary, arguments...)
	command.Env = append(os.Environ(), "LEDGERKV_ENDPOINTS="+strings.Join(c.endpoints, ","))
	command.Stdout, command.Stderr = io.Discard, &stderr
	if err := command.Run(); err != nil {
		return fmt.Errorf("%w: %s", err, &stderr)
	}
	return nil
}

// streamTransactions commits count transactions in order, and returns their IDs.
func (c *cluster) streamTransactions(count int, build func(index int) []client.Write) (ids []client.TransactionID, err error) {
	stream := c.NewStream(context.Background(), func(result client.Result, _ error) { ids = append(ids, result.TransactionID) })
	for index := 0; index < count && err == nil; index++ {
		err = stream.Send(client.Transaction{Writes: build(index)})
	}
	if closeErr := stream.Close(); err == nil {
		err = closeErr
	}
	return ids, err
}
