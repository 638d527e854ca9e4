package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/bench"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

const (
	memberCount           = 5
	heartbeatsPerElection = 10
	recoveryTimeout       = time.Minute
	pollInterval          = 20 * time.Millisecond
)

// tuningFlags leave durability at etcd's default: every commit follows an fsync.
var tuningFlags = []string{
	"--quota-backend-bytes=8589934592",
	// At the default level, overload logs one warning per slow request.
	"--log-level=error",
	// The default of 5,000 makes a member that was down for a second receive the whole database.
	"--snapshot-catchup-entries=100000",
	"--snapshot-count=100000",
}

type clusterOptions struct {
	binary, parentDirectory string
	electionTimeout         time.Duration
}

type cluster struct {
	directory    string
	members      []*member
	releasePorts func()
}

// startCluster starts the processes in a new directory. The caller must call Close.
func startCluster(options clusterOptions) (*cluster, error) {
	addresses, releasePorts, err := localcluster.ReserveAddresses(3 * memberCount)
	if err != nil {
		return nil, err
	}
	c := &cluster{releasePorts: releasePorts}
	if c.directory, err = os.MkdirTemp(options.parentDirectory, "etcd-bench-"); err != nil {
		releasePorts()
		return nil, fmt.Errorf("create the cluster directory: %w", err)
	}
	var peers []string
	for index := range memberCount {
		m := &member{name: fmt.Sprint("member-", index+1), clientAddress: addresses[3*index], httpAddress: addresses[3*index+1], peerAddress: addresses[3*index+2]}
		if m.channel, err = newChannel(m.clientAddress); err != nil {
			return nil, errors.Join(err, c.Close())
		}
		c.members, peers = append(c.members, m), append(peers, m.name+"=http://"+m.peerAddress)
	}
	for _, m := range c.members {
		m.logPath = filepath.Join(c.directory, m.name+".log")
		m.commandLine = append([]string{
			options.binary, "--name=" + m.name, "--data-dir=" + filepath.Join(c.directory, m.name),
			"--listen-client-urls=http://" + m.clientAddress, "--advertise-client-urls=http://" + m.clientAddress,
			// A separate HTTP port leaves the client port to the gRPC server alone.
			"--listen-client-http-urls=http://" + m.httpAddress,
			"--listen-peer-urls=http://" + m.peerAddress, "--initial-advertise-peer-urls=http://" + m.peerAddress,
			"--initial-cluster=" + strings.Join(peers, ","),
			fmt.Sprint("--election-timeout=", options.electionTimeout.Milliseconds()),
			fmt.Sprint("--heartbeat-interval=", options.electionTimeout.Milliseconds()/heartbeatsPerElection),
		}, tuningFlags...)
		if err := m.startProcess(); err != nil {
			return nil, errors.Join(err, c.Close())
		}
	}
	return c, nil
}

// Close kills the members and removes their files.
func (c *cluster) Close() (err error) {
	for _, m := range c.members {
		err = errors.Join(err, m.stopProcess(syscall.SIGKILL), m.channel.Close())
	}
	c.releasePorts()
	return errors.Join(err, os.RemoveAll(c.directory))
}

func (c *cluster) getClientAddresses() (addresses []string) {
	for _, m := range c.members {
		addresses = append(addresses, m.clientAddress)
	}
	return addresses
}

func (c *cluster) checkExits() (err error) {
	for _, m := range c.members {
		err = errors.Join(err, m.checkExit())
	}
	return err
}

// newUsageSource also fails once a member has exited unexpectedly.
func (c *cluster) newUsageSource() func(context.Context) (bench.Usage, error) {
	var endpoints []string
	for _, m := range c.members {
		endpoints = append(endpoints, "http://"+m.httpAddress)
	}
	getUsage := bench.NewMetricsUsageSource(client.Options{Endpoints: endpoints})
	return func(ctx context.Context) (bench.Usage, error) {
		usage, err := getUsage(ctx)
		return usage, errors.Join(err, c.checkExits())
	}
}

// waitUntil polls until check returns nil, a member exits unexpectedly or recoveryTimeout passes.
func (c *cluster) waitUntil(ctx context.Context, description string, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for ; ; time.Sleep(pollInterval) {
		err := check(ctx)
		if err == nil {
			return nil
		}
		if finalErr := errors.Join(c.checkExits(), ctx.Err()); finalErr != nil {
			return fmt.Errorf("wait until %s: %w; last poll: %w", description, finalErr, err)
		}
	}
}

// waitForLeader waits for all members, not for a majority. A restarted member
// first rebuilds its key index, and faults in that time would end the quorum.
func (c *cluster) waitForLeader(ctx context.Context) (leader *member, err error) {
	err = c.waitUntil(ctx, "every member follows one leader", func(ctx context.Context) (err error) {
		for _, m := range c.members {
			if m.status, err = pb.NewMaintenanceClient(m.channel).Status(ctx, &pb.StatusRequest{}); err != nil {
				return fmt.Errorf("get the status of %s: %w", m.name, err)
			}
			if expected := c.members[0].status.Leader; expected == 0 || m.status.Leader != expected {
				return fmt.Errorf("%s follows %x and %s follows %x", c.members[0].name, expected, m.name, m.status.Leader)
			}
			if m.status.Leader == m.status.Header.MemberId {
				leader = m
			}
		}
		return nil
	})
	return leader, err
}

// newLeaderFault returns nil for bench.FaultNone.
func (c *cluster) newLeaderFault(kind bench.FaultKind) bench.Fault {
	if kind == bench.FaultNone {
		return nil
	}
	return func(ctx context.Context, _ bench.Controls) (bench.Injection, error) {
		leader, err := c.waitForLeader(ctx)
		if err != nil {
			return bench.Injection{}, err
		}
		injection := bench.Injection{Description: fmt.Sprint(kind, " ", leader.name), Undo: leader.startProcess}
		switch kind {
		case bench.FaultLeaderKill:
			injection.Inject = func() error { return leader.stopProcess(syscall.SIGKILL) }
		case bench.FaultLeaderTerm:
			injection.Inject = func() error { return leader.stopProcess(syscall.SIGTERM) }
		case bench.FaultLeaderPause:
			injection.Inject = func() error { return leader.process.Signal(syscall.SIGSTOP) }
			injection.Undo = func() error { return leader.process.Signal(syscall.SIGCONT) }
		}
		return injection, nil
	}
}

// compareReplicas compares the members' hashes of all revisions up to the leader's last.
func (c *cluster) compareReplicas(ctx context.Context) error {
	leader, err := c.waitForLeader(ctx)
	if err != nil {
		return err
	}
	request := &pb.HashKVRequest{Revision: leader.status.Header.Revision}
	hashes := make([]uint32, len(c.members))
	for index, m := range c.members {
		err := c.waitUntil(ctx, fmt.Sprintf("%s has revision %d", m.name, request.Revision), func(ctx context.Context) error {
			response, err := pb.NewMaintenanceClient(m.channel).HashKV(ctx, request)
			hashes[index] = response.GetHash()
			return err
		})
		if err != nil {
			return err
		}
		if hashes[index] != hashes[0] {
			return fmt.Errorf("%w: at revision %d, %s has hash %x and %s has hash %x",
				bench.ErrCheckFailed, request.Revision, c.members[0].name, hashes[0], m.name, hashes[index])
		}
	}
	return nil
}
