package localcluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const cgroupMountDirectory = "/sys/fs/cgroup"

// cgroupFiles names what differs between the two versions of the memory controller.
type cgroupFiles struct {
	usage, limit string
	// cacheField is the line of memory.stat that counts the page cache.
	cacheField string
}

var (
	cgroupV1Files = cgroupFiles{usage: "memory.usage_in_bytes", limit: "memory.limit_in_bytes", cacheField: "cache"}
	// memory.high reclaims, and never kills.
	cgroupV2Files = cgroupFiles{usage: "memory.current", limit: "memory.high", cacheField: "file"}
)

// MemoryGroup is the memory cgroup of one node. A cached page is charged to the group
// that first read or wrote it, and stays there across the restarts of the node.
type MemoryGroup struct {
	directory string
	files     cgroupFiles
}

// MemoryGroups are children of this process's cgroup, so its limits still apply to the nodes.
type MemoryGroups struct {
	// Nodes is in ID order.
	Nodes     []*MemoryGroup
	undoSteps []func() error
}

// CreateMemoryGroups needs Linux, and the right to create cgroups. The caller must call Remove.
func CreateMemoryGroups(nodeCount int) (*MemoryGroups, error) {
	memberships, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return nil, err
	}
	parent, files, err := findMemoryCgroup(string(memberships))
	if err != nil {
		return nil, err
	}
	groups := &MemoryGroups{}
	if err := groups.createChildren(parent, files, nodeCount); err != nil {
		return nil, errors.Join(err, groups.Remove())
	}
	return groups, nil
}

// findMemoryCgroup takes the content of /proc/self/cgroup.
func findMemoryCgroup(memberships string) (directory string, files cgroupFiles, err error) {
	err = errors.New("/proc/self/cgroup lists no memory controller")
	for line := range strings.Lines(memberships) {
		switch fields := strings.SplitN(strings.TrimSpace(line), ":", 3); {
		case len(fields) < 3:
		case slices.Contains(strings.Split(fields[1], ","), "memory"):
			return filepath.Join(cgroupMountDirectory, "memory", fields[2]), cgroupV1Files, nil
		case fields[0] == "0":
			directory, files, err = filepath.Join(cgroupMountDirectory, fields[2]), cgroupV2Files, nil
		}
	}
	return directory, files, err
}

func (g *MemoryGroups) createChildren(parent string, files cgroupFiles, nodeCount int) error {
	if files == cgroupV2Files {
		if err := g.enableController(parent); err != nil {
			return fmt.Errorf("%w; run the command under `systemd-run --user --scope -p Delegate=yes`", err)
		}
	}
	for range nodeCount {
		directory, err := g.createChild(parent)
		if err != nil {
			return err
		}
		group := &MemoryGroup{directory: directory, files: files}
		if _, _, err := group.ReadUsage(); err != nil {
			return err
		}
		if files == cgroupV1Files {
			// A node that outgrows its limit then waits for the next adjustment, and is not killed.
			if err := writeControlFile(directory, "memory.oom_control", "1"); err != nil {
				return err
			}
		}
		g.Nodes = append(g.Nodes, group)
	}
	return nil
}

func (g *MemoryGroups) createChild(parent string) (string, error) {
	directory, err := os.MkdirTemp(parent, "ledgerkv-bench-")
	if err == nil {
		g.undoSteps = append(g.undoSteps, func() error { return removeCgroup(directory) })
	}
	return directory, err
}

// removeCgroup waits for the process that frees the memory of a node after its exit.
func removeCgroup(directory string) error {
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		if err := os.Remove(directory); !errors.Is(err, syscall.EBUSY) || time.Now().After(deadline) {
			return err
		}
	}
}

// enableController moves this process to a child, since version 2 gives controllers only to the children of an empty cgroup.
func (g *MemoryGroups) enableController(parent string) error {
	const controlName, processesName = "cgroup.subtree_control", "cgroup.procs"
	enabled, err := os.ReadFile(filepath.Join(parent, controlName))
	if err != nil || slices.Contains(strings.Fields(string(enabled)), "memory") {
		return err
	}
	own, err := g.createChild(parent)
	if err != nil {
		return err
	}
	processID := strconv.Itoa(os.Getpid())
	if err := writeControlFile(own, processesName, processID); err != nil {
		return err
	}
	g.undoSteps = append(g.undoSteps, func() error { return writeControlFile(parent, processesName, processID) })
	if err := writeControlFile(parent, controlName, "+memory"); err != nil {
		return err
	}
	g.undoSteps = append(g.undoSteps, func() error { return writeControlFile(parent, controlName, "-memory") })
	return nil
}

// Remove needs every node to have exited.
func (g *MemoryGroups) Remove() (err error) {
	for _, undo := range slices.Backward(g.undoSteps) {
		err = errors.Join(err, undo())
	}
	return err
}

func writeControlFile(directory, name, value string) error {
	return os.WriteFile(filepath.Join(directory, name), []byte(value), 0o600)
}

// ReadUsage returns the group's page cache, and the rest: anonymous and kernel memory.
func (g *MemoryGroup) ReadUsage() (cacheBytes, otherBytes int64, err error) {
	statistics, statisticsErr := os.ReadFile(filepath.Join(g.directory, "memory.stat"))
	usage, usageErr := os.ReadFile(filepath.Join(g.directory, g.files.usage))
	if err := errors.Join(statisticsErr, usageErr); err != nil {
		return 0, 0, err
	}
	var usageBytes int64
	_, cacheText, _ := strings.Cut("\n"+string(statistics), "\n"+g.files.cacheField+" ")
	if _, err := fmt.Sscan(string(usage)+" "+cacheText, &usageBytes, &cacheBytes); err != nil {
		return 0, 0, fmt.Errorf("parse %s and field %s of memory.stat in %s: %w", g.files.usage, g.files.cacheField, g.directory, err)
	}
	return cacheBytes, max(usageBytes-cacheBytes, 0), nil
}

// LimitPageCache shrinks the group's page cache to maxCacheBytes, lets the group grow by headroomBytes
// until the next call, and returns the page cache that it found. The caller therefore does the work of
// kswapd. At a fixed limit, the node's own threads would reclaim pages, and wait for their writeback.
func (g *MemoryGroup) LimitPageCache(maxCacheBytes, headroomBytes int64) (cacheBytes int64, err error) {
	cacheBytes, otherBytes, err := g.ReadUsage()
	if err != nil {
		return 0, err
	}
	for _, limitBytes := range []int64{otherBytes + maxCacheBytes, otherBytes + maxCacheBytes + headroomBytes} {
		// After EBUSY, dirty pages cannot be reclaimed yet.
		if err := writeControlFile(g.directory, g.files.limit, strconv.FormatInt(limitBytes, 10)); err != nil && !errors.Is(err, syscall.EBUSY) {
			return cacheBytes, err
		}
	}
	return cacheBytes, nil
}
