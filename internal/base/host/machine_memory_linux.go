package host

import (
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
)

func readMachineMemory() machineMemory {
	return readMemoryFiles(os.DirFS("/"))
}

// readMemoryFiles takes the root directory.
func readMemoryFiles(root fs.FS) (memory machineMemory) {
	content, _ := fs.ReadFile(root, "proc/meminfo") // Without it, the result is zero.
	for line := range strings.Lines(string(content)) {
		name, value, _ := strings.Cut(line, ":")
		kibibytes, _ := strconv.ParseInt(strings.TrimSpace(strings.TrimSuffix(value, "kB\n")), 10, 64)
		switch name {
		case "MemTotal":
			memory.totalBytes = kibibytes << 10
		case "MemAvailable":
			memory.availableBytes = kibibytes << 10
		}
	}
	content, _ = fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(content)) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		switch {
		case len(fields) < 3:
		case fields[1] == "":
			memory.applyGroupLimits(root, "sys/fs/cgroup", fields[2], "memory.max", "memory.high")
		case slices.Contains(strings.Split(fields[1], ","), "memory"):
			memory.applyGroupLimits(root, "sys/fs/cgroup/memory", fields[2], "memory.limit_in_bytes")
		}
	}
	return memory
}

// applyGroupLimits lowers totalBytes to the limits of a cgroup and its ancestors. In a container, mountPath may be the group itself.
func (m *machineMemory) applyGroupLimits(root fs.FS, mountPath, group string, fileNames ...string) {
	for group = path.Join("/", group); ; group = path.Dir(group) {
		for _, name := range fileNames {
			content, _ := fs.ReadFile(root, path.Join(mountPath, group, name))
			if limitBytes, err := strconv.ParseInt(strings.TrimSpace(string(content)), 10, 64); err == nil {
				m.totalBytes = min(m.totalBytes, limitBytes)
			}
		}
		if group == "/" {
			return
		}
	}
}
