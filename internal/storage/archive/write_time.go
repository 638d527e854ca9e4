package archive

import (
	"context"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/storage/objectstore"
)

// ReadLastWriteTime returns when the last records were stored, or the zero time if nothing shows that.
// It is the later reading of two clocks: that of the storage, and that of the last backup's host.
func (a *Archive) ReadLastWriteTime(ctx context.Context) (time.Time, error) {
	run, err := a.ReadLastRun(ctx)
	if err != nil {
		return time.Time{}, err
	}
	last := run.CompletedAt
	for _, directory := range []string{tailDirectory, incrementDirectory} {
		objects, err := a.listObjects(ctx, directory)
		if err != nil {
			return time.Time{}, err
		}
		// The names ascend with the last version, and the layout marker is empty.
		objects = slices.DeleteFunc(objects, func(object objectstore.Object) bool { return object.SizeBytes == 0 })
		if count := len(objects); count > 0 && objects[count-1].ModifiedAt.After(last) {
			last = objects[count-1].ModifiedAt
		}
	}
	return last, nil
}
