package localcluster

import (
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"
	"time"
)

const (
	// MaxListenDelay is far above the time from a start to the listeners, also on a busy machine.
	MaxListenDelay = 10 * time.Second
	dumpTimeout    = 5 * time.Second
)

// DumpSilentNodes ends each node that has run for minUptime and does not listen, with a
// goroutine dump. The result holds their logs, since a test removes its directory.
func (c *Cluster) DumpSilentNodes(minUptime time.Duration) error {
	var failures []error
	for _, node := range c.Nodes {
		if !node.hasRunFor(minUptime) {
			continue
		}
		if connection, err := net.DialTimeout("tcp", node.clientAddress, statusTimeout); err == nil {
			_ = connection.Close()
		} else if errors.Is(err, syscall.ECONNREFUSED) {
			failures = append(failures, node.dumpGoroutines())
		}
	}
	return errors.Join(failures...)
}

func (n *Node) hasRunFor(minUptime time.Duration) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.process != nil && !n.process.paused && n.process.stopSignal == 0 && time.Since(n.process.startedAt) >= minUptime
}

func (n *Node) dumpGoroutines() error {
	const maxLogBytes = 256 << 10
	exited, err := n.sendSignal(syscall.SIGQUIT)
	if exited == nil {
		return err
	}
	select {
	case <-exited:
	case <-time.After(dumpTimeout):
		err = fmt.Errorf("node %d did not exit within %v of SIGQUIT", n.ID, dumpTimeout)
	}
	log, readErr := os.ReadFile(n.LogPath)
	return errors.Join(err, readErr, fmt.Errorf("node %d runs, but does not listen on %s; log after SIGQUIT:\n%s", n.ID, n.clientAddress, log[max(len(log)-maxLogBytes, 0):]))
}
