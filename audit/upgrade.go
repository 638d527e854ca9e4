package audit

import (
	"bytes"

	"hubbard.example/ledgerkv/ledger"
)

// upgradeChecker checks the upgrade records of consecutive records.
type upgradeChecker struct {
	// clusterVersion is that of the last upgrade record, or 0 if there is none.
	clusterVersion ledger.ClusterVersion
	firstPayload   []byte
	firstLocation  Location
}

func (c *upgradeChecker) addRecord(genesis *ledger.Genesis, record *ledger.Record, location Location) error {
	if c.clusterVersion == 0 {
		c.firstPayload, c.firstLocation = bytes.Clone(record.Payload), location
	}
	c.clusterVersion = max(c.clusterVersion, genesis.GetGenesisAt(record.ID.Version).GetClusterVersion())
	return c.clusterVersion.ApplyRecord(record)
}

// addChecker joins the checker of the next chunk, whose first upgrade record was checked without its predecessor.
func (c *upgradeChecker) addChecker(next upgradeChecker) error {
	if next.clusterVersion == 0 {
		return nil
	}
	if _, err := ledger.DecodeUpgrade(c.clusterVersion, next.firstPayload); err != nil {
		return &CheckError{Location: next.firstLocation, Err: err}
	}
	c.clusterVersion = next.clusterVersion
	return nil
}
