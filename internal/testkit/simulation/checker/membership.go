package checker

import (
	"fmt"

	"hubbard.example/ledgerkv/ledger"
)

// followSignatures checks a membership or checkpoint record as an auditor does.
func (c *Checker) followSignatures(record *ledger.Record) error {
	if record.Kind == ledger.KindMembership {
		if c.IsMembershipSettling() {
			return fmt.Errorf("the voters of version %d have not signed a checkpoint", c.GetMembership().Version)
		}
		next, err := c.verifier.AddMembershipRecord(record.AppendFrame(nil)[ledger.FrameHeaderBytes:])
		if err == nil {
			c.verifier = next
		}
		return err
	}
	if record.Kind != ledger.KindCheckpoint {
		return nil
	}
	next, checkpoint, err := c.verifier.AddCheckpointRecord(record.Payload)
	if err != nil {
		return err
	}
	if checkpoint.Version < c.checkpointVersion || checkpoint.Version >= record.ID.Version || checkpoint.Root != c.GetCheckpoint(checkpoint.Version).Root {
		return fmt.Errorf("P3: checkpoint of version %d does not match the ledger", checkpoint.Version)
	}
	if next != c.verifier {
		c.memberships = append(c.memberships, next.GetMembership())
	}
	c.verifier, c.checkpointVersion = next, checkpoint.Version
	return nil
}

// GetMembership returns the newest membership whose handover is in the agreed ledger.
func (c *Checker) GetMembership() *ledger.Membership {
	return c.verifier.GetMembership()
}

// GetMemberships returns that membership and all earlier ones, oldest first.
func (c *Checker) GetMemberships() []*ledger.Membership {
	return c.memberships
}

// IsMembershipSettling reports whether the newest voters have yet to sign a checkpoint.
func (c *Checker) IsMembershipSettling() bool {
	return len(c.memberships) > 1 && c.checkpointVersion <= c.GetMembership().Version
}
