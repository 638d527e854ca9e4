package localcluster

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"

	"hubbard.example/ledgerkv/internal/server/config"
)

// newServeCommand applies the node's limits in shells that then execute it, so they hold from its first instruction.
func (n *Node) newServeCommand() *exec.Cmd {
	arguments := append([]string{n.binary}, n.arguments...)
	if n.descriptorLimit != 0 {
		// This lowers the hard limit too, since a Go program raises its soft limit to that.
		arguments = append([]string{"sh", "-c", `ulimit -n "$0" && exec "$@"`, strconv.Itoa(n.descriptorLimit)}, arguments...)
	}
	if n.coreList != "" {
		arguments = append([]string{"taskset", "--cpu-list", n.coreList}, arguments...)
	}
	if n.memoryGroup != nil {
		arguments = append([]string{"sh", "-c", `echo $$ >"$0/cgroup.procs" && exec "$@"`, n.memoryGroup.directory}, arguments...)
	}
	return exec.Command(arguments[0], arguments[1:]...)
}

func (c *Cluster) setLimits(options Options) (err error) {
	if options.MemoryBudget != "" {
		err = c.AddSetting("memory_budget", options.MemoryBudget)
	}
	if err == nil && options.WALRetention != "" {
		err = c.AddSetting("wal_retention", options.WALRetention)
	}
	if err == nil && options.TombstoneLimit != 0 {
		err = c.AddSetting("tombstone_limit", options.TombstoneLimit)
	}
	return err
}

// AddSetting adds a string or an int to the config.toml of each node, for its next start.
func (c *Cluster) AddSetting(key string, value any) error {
	for _, node := range c.Nodes {
		path := config.GetConfigPath(c.GetConfigDirectory(), node.ID)
		content, err := os.ReadFile(path)
		if err == nil {
			err = os.WriteFile(path, fmt.Appendf(nil, "%s = %#v\n%s", key, value, content), 0o600)
		}
		if err != nil {
			return fmt.Errorf("set %s: %w", key, err)
		}
	}
	return nil
}
