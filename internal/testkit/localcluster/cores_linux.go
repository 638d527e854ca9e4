package localcluster

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// ReserveCores returns coresPerNode of this process's cores for each node, as
// Options.CoreLists, and confines the process to the remaining ones.
func ReserveCores(nodeCount, coresPerNode int) (coreLists []string, err error) {
	var remaining unix.CPUSet
	if err := unix.SchedGetaffinity(0, &remaining); err != nil {
		return nil, fmt.Errorf("read the CPU affinity: %w", err)
	}
	if required := nodeCount*coresPerNode + 1; remaining.Count() < required {
		return nil, fmt.Errorf("%d nodes with %d cores each and the generator need %d cores, but %d are available", nodeCount, coresPerNode, required, remaining.Count())
	}
	for core, reservedCount := 0, 0; reservedCount < nodeCount*coresPerNode; core++ {
		if !remaining.IsSet(core) {
			continue
		}
		if remaining.Clear(core); reservedCount%coresPerNode == 0 {
			coreLists = append(coreLists, strconv.Itoa(core))
		} else {
			coreLists[len(coreLists)-1] += "," + strconv.Itoa(core)
		}
		reservedCount++
	}
	threads, err := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if pinErr := unix.SchedSetaffinity(id, &remaining); pinErr != nil && !errors.Is(pinErr, unix.ESRCH) {
			return nil, fmt.Errorf("set the CPU affinity of thread %d: %w", id, pinErr)
		}
	}
	return coreLists, err
}
