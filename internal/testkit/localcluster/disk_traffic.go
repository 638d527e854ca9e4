package localcluster

import (
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const sectorBytes = 512

// DeviceCounters holds the kernel's counts for a block device, which cover all processes of the host.
type DeviceCounters struct {
	ReadCount, ReadBytes, WriteBytes uint64
}

// Subtract returns the traffic since earlier.
func (c DeviceCounters) Subtract(earlier DeviceCounters) DeviceCounters {
	return DeviceCounters{ReadCount: c.ReadCount - earlier.ReadCount, ReadBytes: c.ReadBytes - earlier.ReadBytes, WriteBytes: c.WriteBytes - earlier.WriteBytes}
}

// GetDeviceWriteBytes returns the writes to the device that holds the cluster's directory.
func (c *Cluster) GetDeviceWriteBytes() uint64 {
	return ReadDeviceCounters(c.TrustPath).WriteBytes
}

// ReadDeviceCounters returns zeros unless path is on a block device of Linux.
func ReadDeviceCounters(path string) DeviceCounters {
	const readCountField, readSectorsField, writtenSectorsField = 0, 2, 6
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil {
		return DeviceCounters{}
	}
	device := uint64(stat.Dev) //nolint:unconvert // Dev is an int32 on macOS.
	content, _ := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(device), unix.Minor(device)))
	fields := strings.Fields(string(content))
	if len(fields) <= writtenSectorsField {
		return DeviceCounters{}
	}
	parseField := func(index int) uint64 {
		value, _ := strconv.ParseUint(fields[index], 10, 64)
		return value
	}
	return DeviceCounters{ReadCount: parseField(readCountField), ReadBytes: parseField(readSectorsField) * sectorBytes, WriteBytes: parseField(writtenSectorsField) * sectorBytes}
}
