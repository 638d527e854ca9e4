package localcluster

import (
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const sectorBytes = 512

// DiskTraffic holds the kernel's counters. Zero means not available.
type DiskTraffic struct {
	// NodeWriteBytes charges a whole page cache folio for each small write, which can be several times what reaches the device.
	NodeReadBytes, NodeWriteBytes uint64
	// The device holds the cluster's directory. Its counters cover all processes of the host.
	DeviceReadBytes, DeviceWriteBytes uint64
}

// Subtract returns the traffic since earlier.
func (t DiskTraffic) Subtract(earlier DiskTraffic) DiskTraffic {
	return DiskTraffic{
		NodeReadBytes: t.NodeReadBytes - earlier.NodeReadBytes, NodeWriteBytes: t.NodeWriteBytes - earlier.NodeWriteBytes,
		DeviceReadBytes: t.DeviceReadBytes - earlier.DeviceReadBytes, DeviceWriteBytes: t.DeviceWriteBytes - earlier.DeviceWriteBytes,
	}
}

// GetDiskTraffic covers every process that the nodes have had.
func (c *Cluster) GetDiskTraffic() (traffic DiskTraffic) {
	for _, node := range c.Nodes {
		usage := node.GetUsage()
		traffic.NodeReadBytes, traffic.NodeWriteBytes = traffic.NodeReadBytes+usage.readBytes, traffic.NodeWriteBytes+usage.writeBytes
	}
	traffic.DeviceReadBytes, traffic.DeviceWriteBytes = c.readDeviceCounters()
	return traffic
}

// GetDeviceWriteBytes returns DiskTraffic.DeviceWriteBytes.
func (c *Cluster) GetDeviceWriteBytes() uint64 {
	_, writeBytes := c.readDeviceCounters()
	return writeBytes
}

func (c *Cluster) readDeviceCounters() (readBytes, writeBytes uint64) {
	const readSectorsField, writtenSectorsField = 2, 6
	var stat unix.Stat_t
	if err := unix.Stat(c.TrustPath, &stat); err != nil {
		return 0, 0
	}
	device := uint64(stat.Dev) //nolint:unconvert // Dev is an int32 on macOS.
	content, _ := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(device), unix.Minor(device)))
	fields := strings.Fields(string(content))
	if len(fields) <= writtenSectorsField {
		return 0, 0
	}
	readSectors, _ := strconv.ParseUint(fields[readSectorsField], 10, 64)
	writtenSectors, _ := strconv.ParseUint(fields[writtenSectorsField], 10, 64)
	return readSectors * sectorBytes, writtenSectors * sectorBytes
}
