package deletionindex

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path"

	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// descriptionName is written after the parts of its run, and sorts before them.
	descriptionName     = "description.json"
	maxDescriptionBytes = 1 << 10
	directoryFormat     = "%020d-%020d"
	listPageObjects     = 64
)

// Location holds one directory per run.
type Location struct {
	Bucket objectstore.Bucket
	Prefix string
	// LastVersion, unless 0, ends the records that the owner of the location shares with this ledger.
	LastVersion ledger.Version
}

func (l Location) mayHoldRange(versions versionRange) bool {
	return l.LastVersion == 0 || versions.Last <= l.LastVersion
}

func (l Location) getPath(versions versionRange, name string) string {
	return path.Join(l.Prefix, fmt.Sprintf(directoryFormat, versions.First, versions.Last), name)
}

func formatPartName(part uint32) string {
	return fmt.Sprintf("part-%010d", part)
}

// listRuns reports for each directory whether it has a description. Its cost does not grow with the parts.
func (l Location) listRuns(ctx context.Context) (map[versionRange]bool, error) {
	isComplete := map[versionRange]bool{}
	for startAfter := ""; ; {
		page, err := l.Bucket.ListObjects(ctx, l.Prefix, startAfter, listPageObjects)
		for _, object := range page {
			var versions versionRange
			directory := path.Dir(object.Name)
			startAfter = max(startAfter, object.Name)
			if _, err := fmt.Sscanf(path.Base(directory), "%d-%d", &versions.First, &versions.Last); err == nil &&
				directory == l.getPath(versions, "") && versions.First <= versions.Last {
				isComplete[versions] = isComplete[versions] || path.Base(object.Name) == descriptionName
				startAfter = max(startAfter, directory+"/~")
			}
		}
		if err != nil || len(page) < listPageObjects {
			return isComplete, err
		}
	}
}

// writeObject replaces an object with other content, which is damaged: the ledger decides the content of each name.
func (l Location) writeObject(ctx context.Context, name string, content []byte) error {
	err := objectstore.CreateSmallObject(ctx, l.Bucket, name, content)
	if !errors.Is(err, objectstore.ErrExists) {
		return err
	}
	var stored bytes.Buffer
	if err := l.Bucket.ReadObject(ctx, name, 0, int64(len(content))+1, &stored); err == nil && bytes.Equal(stored.Bytes(), content) {
		return nil
	}
	if err := l.Bucket.DeleteObject(ctx, name); err != nil {
		return err
	}
	return objectstore.CreateSmallObject(ctx, l.Bucket, name, content)
}

// readDescription returns a run that nothing authenticates.
func (l Location) readDescription(ctx context.Context, versions versionRange) (described run, err error) {
	var content bytes.Buffer
	if err := l.Bucket.ReadObject(ctx, l.getPath(versions, descriptionName), 0, maxDescriptionBytes, &content); err != nil {
		return run{}, err
	}
	if json.Unmarshal(content.Bytes(), &described) != nil || described.versionRange != versions {
		return run{}, fmt.Errorf("%w: %s does not describe those versions", errDamaged, l.getPath(versions, descriptionName))
	}
	return described, nil
}

// markIncomplete makes the run due for a rebuild. Its intact blocks stay readable.
func (l Location) markIncomplete(ctx context.Context, versions versionRange) error {
	return l.Bucket.DeleteObject(ctx, l.getPath(versions, descriptionName))
}

func (l Location) removeRun(ctx context.Context, versions versionRange) error {
	directory := l.getPath(versions, "")
	for object, err := range objectstore.IterateObjects(ctx, l.Bucket, directory, "") {
		if err == nil {
			err = l.Bucket.DeleteObject(ctx, object.Name)
		}
		if err != nil {
			return err
		}
	}
	// A file system would keep the empty directory.
	return l.Bucket.DeleteObject(ctx, directory)
}
