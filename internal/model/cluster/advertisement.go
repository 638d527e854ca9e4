package cluster

import (
	"fmt"
	"hash/crc32"
	"regexp"
	"strconv"
	"strings"

	"hubbard.example/ledgerkv/ledger"
)

const (
	// AdvertisementHeader holds a Tag in a request, and an Advertisement in the response if the node has another Tag.
	AdvertisementHeader = "Ledger-Members"
	// MaxAdvertisedAddresses is well above the limit on members.
	MaxAdvertisedAddresses = 64
	// MaxRemovedIDs keeps the header within the 4 KiB that nginx accepts by default.
	MaxRemovedIDs = 256

	removedIDsPrefix = " removed="
)

var advertisementPattern = regexp.MustCompile(`^([0-9]{1,19})\.[0-9a-z]{1,32}(?: (?:[\w.-]+|\[[0-9A-Fa-f:.]+\]):[0-9]{1,5})+(?: removed=([1-9][0-9]{0,8}(?:,[1-9][0-9]{0,8})*))?$`)

// Advertisement is the list of client addresses that a node gives to clients.
type Advertisement struct {
	// Revision increases with each membership change. An edit of config.toml changes only the rest of Tag.
	Revision uint64
	// Tag is Revision, a dot and a hash of Addresses.
	Tag       string
	Addresses []string
	// RemovedIDs are former members, whose certificates a client must refuse. Revision determines them.
	RemovedIDs []ledger.NodeID
	// Succession, unless empty, accompanies the advertisement as succession.AnnouncementHeader. Tag then covers it too.
	Succession string
}

// NewAdvertisement computes the Tag.
func NewAdvertisement(revision uint64, addresses []string) Advertisement {
	tag := fmt.Sprintf("%d.%08x", revision, crc32.ChecksumIEEE([]byte(strings.Join(addresses, " "))))
	return Advertisement{Revision: revision, Tag: tag, Addresses: addresses}
}

// FormatHeader returns the value of the response header.
func (a Advertisement) FormatHeader() string {
	header, separator := []byte(a.Tag+" "+strings.Join(a.Addresses, " ")), removedIDsPrefix
	for _, id := range a.RemovedIDs {
		header, separator = fmt.Append(header, separator, id), ","
	}
	return string(header)
}

// ParseAdvertisement reverses FormatHeader.
func ParseAdvertisement(header string) (advertisement Advertisement, isValid bool) {
	match := advertisementPattern.FindStringSubmatch(header)
	header, _, _ = strings.Cut(header, removedIDsPrefix)
	if match == nil || strings.Count(header, " ") > MaxAdvertisedAddresses || strings.Count(match[2], ",") >= MaxRemovedIDs {
		return Advertisement{}, false
	}
	revision, _ := strconv.ParseUint(match[1], 10, 64) // Nineteen digits always fit.
	fields := strings.Fields(header)
	advertisement = Advertisement{Revision: revision, Tag: fields[0], Addresses: fields[1:]}
	for text := range strings.SplitSeq(match[2], ",") {
		if id, err := strconv.ParseUint(text, 10, 32); err == nil {
			advertisement.RemovedIDs = append(advertisement.RemovedIDs, ledger.NodeID(id))
		}
	}
	return advertisement, true
}
