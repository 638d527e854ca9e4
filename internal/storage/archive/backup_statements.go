package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path"

	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// statementDirectory holds the later statements of a backup's snapshots. A description cannot
// be replaced in one step, and is needed until the location has the new signers' handovers.
const statementDirectory = "statements"

type statementObject struct {
	FormatVersion int    `json:"format_version"`
	Statement     string `json:"statement"`
}

func getStatementDirectory(stored Snapshot) string {
	return path.Join(statementDirectory, fmt.Sprintf("%020d", stored.GetVersion()))
}

// AddStatement stores signed.Statement beside the description of that snapshot.
func (d Destination) AddStatement(ctx context.Context, signed Snapshot) error {
	name := d.GetObjectName(getStatementDirectory(signed), fmt.Sprintf("%x.json", sha256.Sum256([]byte(signed.Statement))))
	return d.replaceDamaged(ctx, name, func() error { return d.createVerifiedJSON(ctx, name, statementObject{FormatVersion, signed.Statement}) })
}

// SelectStatement returns stored with a statement that verifier accepts, or unchanged if the location has none.
func (a *Archive) SelectStatement(ctx context.Context, stored Snapshot, verifier *ledger.Verifier) (Snapshot, error) {
	if _, err := stored.OpenStatement(verifier); err == nil {
		return stored, nil
	}
	objects, err := a.listObjects(ctx, getStatementDirectory(stored))
	for _, object := range objects {
		var added statementObject
		if err := a.readJSON(ctx, object.Name, &added); objectstore.IsRequestFailure(err) {
			return stored, err
		}
		signed := stored
		signed.Statement = added.Statement
		if _, err := signed.OpenStatement(verifier); err == nil {
			return signed, nil
		}
	}
	return stored, errors.Join(err, ctx.Err())
}
