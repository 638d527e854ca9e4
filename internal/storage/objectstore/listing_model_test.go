package objectstore_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/testkit/s3test"
	"hubbard.example/ledgerkv/internal/testkit/tier"
)

// TestS3ListingsMatchAModelAfterDeletions deletes long runs of names in each kind of bucket of a real server.
func TestS3ListingsMatchAModelAfterDeletions(t *testing.T) {
	tier.SkipUnlessFull(t)
	t.Setenv("AWS_PROFILE", "")
	server := s3test.StartServer(t)
	options := objectstore.Options{CredentialsFile: s3test.WriteCredentialsFile(t, s3test.SecretAccessKey)}
	for _, kind := range []string{"unversioned", "versioned", "locked"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			ctx, random := t.Context(), rand.New(rand.NewPCG(385, uint64(len(kind))))
			require.NoError(t, server.Client.MakeBucket(ctx, kind, minio.MakeBucketOptions{ObjectLocking: kind == "locked"}))
			if kind == "versioned" {
				require.NoError(t, server.Client.EnableVersioning(ctx, kind))
			}
			bucket := openBucket(t, fmt.Sprintf("s3://%s/p?endpoint=http://%s&region=us-east-1", kind, server.Address), options)
			var changes errgroup.Group
			changes.SetLimit(4)
			names := map[string][]string{}
			// Deleting an absent name leaves a marker too.
			changeName := func(directory, name string, isCreated, isKept bool) {
				if isKept {
					names[directory] = append(names[directory], name)
				}
				changes.Go(func() (err error) {
					if isCreated || isKept {
						err = objectstore.CreateSmallObject(ctx, bucket, name, nil)
					}
					if err == nil && !isKept {
						err = bucket.DeleteObject(ctx, name)
					}
					return err
				})
			}
			for index := range 1300 {
				changeName("flat", fmt.Sprintf("flat/%04d.x", index), index%50 == 0, (index < 60 || index > 1200) && random.IntN(3) == 0)
			}
			for index := range 160 {
				changeName("tree", fmt.Sprintf("tree/%02d/%04d.x", index/8, index), true, index%8 == 7 && (index < 40 || index > 140))
			}
			require.NoError(t, changes.Wait())
			for range 60 {
				directory, limit := []string{"flat", "tree"}[random.IntN(2)], 1+random.IntN(1<<random.IntN(7))
				expected, startAfter := names[directory], ""
				if index := random.IntN(len(expected) + 1); index > 0 {
					expected, startAfter = expected[index:], expected[index-1]
				}
				objects, err := bucket.ListObjects(ctx, directory, startAfter, limit)
				require.NoError(t, err)
				var actual []string
				for _, object := range objects {
					actual = append(actual, object.Name)
				}
				require.True(t, slices.Equal(expected[:min(limit, len(expected))], actual), "the listing of %d names after %q is incomplete: %q", limit, startAfter, actual)
			}
			for _, startAfter := range []string{names["flat"][0], "flat/0100"} {
				if _, err := bucket.ListObjects(objectstore.WithStrictListings(ctx), "flat", startAfter, 1); kind == "unversioned" {
					require.NoError(t, err)
				} else {
					require.ErrorIs(t, err, objectstore.ErrNonconformingListing, "start_after=%q", startAfter)
				}
			}
		})
	}
}
