package ledger

import (
	"fmt"
	"strings"
)

// Cursor is a position in one ledger. A transaction ID alone is also valid in almost every other ledger.
type Cursor struct {
	TransactionID TransactionID
	// LedgerID is empty if the ledger is unknown. Every ledger then accepts the cursor.
	LedgerID string
}

// String returns ID@LEDGER_ID, or only the ID if the ledger is unknown.
func (c Cursor) String() string {
	if c.LedgerID == "" {
		return c.TransactionID.String()
	}
	return c.TransactionID.String() + "@" + c.LedgerID
}

// MarshalText returns the result of String.
func (c Cursor) MarshalText() ([]byte, error) {
	return []byte(c.String()), nil
}

// UnmarshalText parses the result of String.
func (c *Cursor) UnmarshalText(text []byte) error {
	id, ledgerID, hasLedgerID := strings.Cut(string(text), "@")
	if hasLedgerID && !ledgerIDPattern.MatchString(ledgerID) {
		return fmt.Errorf("ledger ID after @ is %.40q, expected 32 lowercase hexadecimal digits", ledgerID)
	}
	c.LedgerID = ledgerID
	return c.TransactionID.UnmarshalText([]byte(id))
}

// CheckCursor returns an error unless the cursor is of this ledger, or of an ancestor and within the history that every restore since has kept.
// It does not check that the ID is committed.
func (g *Genesis) CheckCursor(cursor Cursor) error {
	if cursor.LedgerID == "" || cursor.LedgerID == g.LedgerID {
		return nil
	}
	for child := g; child != nil && child.Parent != nil; child = child.Parent.Genesis {
		// A ledger that release 0.1.0 restored has none of its parent's records.
		if child.Parent.Genesis == nil || cursor.TransactionID.Version > child.Parent.TransactionID.Version {
			break
		}
		if child.Parent.LedgerID == cursor.LedgerID {
			return nil
		}
	}
	if g.FindLink(cursor.LedgerID) != nil {
		return fmt.Errorf("cursor %s is in a part of its ledger that the restore of ledger %s did not keep", cursor, g.LedgerID)
	}
	return fmt.Errorf("cursor %s belongs to another ledger; this node serves ledger %s", cursor, g.LedgerID)
}
