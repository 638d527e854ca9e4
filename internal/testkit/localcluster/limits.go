package localcluster

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"

	"hubbard.example/ledgerkv/internal/server/config"
)

// newServeCommand lowers the hard limit on open files, since a Go program raises its soft limit to that.
func (n *Node) newServeCommand() *exec.Cmd {
	if n.descriptorLimit == 0 {
		return exec.Command(n.binary, n.arguments...)
	}
	return exec.Command("sh", append([]string{"-c", `ulimit -n "$0" && exec "$@"`, strconv.Itoa(n.descriptorLimit), n.binary}, n.arguments...)...)
}

func (c *Cluster) setMemoryBudget(configDirectory, budget string) error {
	if budget == "" {
		return nil
	}
	for _, node := range c.Nodes {
		path := config.GetConfigPath(configDirectory, node.ID)
		content, err := os.ReadFile(path)
		if err == nil {
			err = os.WriteFile(path, fmt.Appendf(nil, "memory_budget = %q\n%s", budget, content), 0o600)
		}
		if err != nil {
			return fmt.Errorf("set memory_budget: %w", err)
		}
	}
	return nil
}
