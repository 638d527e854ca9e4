package objectstore_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/testkit/s3test"
)

func openBucket(t *testing.T, text string, options objectstore.Options) objectstore.Bucket {
	t.Helper()
	location, err := objectstore.ParseLocation(text)
	require.NoError(t, err)
	bucket, err := objectstore.Open(location, options)
	require.NoError(t, err)
	return bucket
}

func TestDirectoryBucket(t *testing.T) {
	directory := t.TempDir()
	checkBucketContract(t, openBucket(t, directory, objectstore.Options{}))

	t.Run("missing directory is an outage", func(t *testing.T) {
		missing := filepath.Join(directory, "unmounted")
		checkOutage(t, openBucket(t, missing, objectstore.Options{}), "no such file")
		require.NoDirExists(t, missing)
	})
	t.Run("blocked system call is abandoned", func(t *testing.T) {
		// Opening a named pipe blocks, as every call does on a hard mount whose server is down.
		pipePath := filepath.Join(directory, "pipe")
		require.NoError(t, syscall.Mkfifo(pipePath, 0o600))
		bucket := openBucket(t, directory, objectstore.Options{StallTimeout: 20 * time.Millisecond})
		require.ErrorContains(t, bucket.ReadObject(t.Context(), "pipe", 0, 1, io.Discard), "no progress for 20ms")
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		defer cancel()
		require.ErrorIs(t, openBucket(t, directory, objectstore.Options{}).ReadObject(ctx, "pipe", 0, 1, io.Discard), context.DeadlineExceeded)
		writer, err := os.OpenFile(pipePath, os.O_RDWR, 0)
		require.NoError(t, err)
		require.NoError(t, writer.Close())
	})
}

func TestS3Bucket(t *testing.T) {
	t.Setenv("AWS_PROFILE", "")
	server := s3test.StartServer(t)
	options := objectstore.Options{CredentialsFile: s3test.WriteCredentialsFile(t, s3test.SecretAccessKey)}
	checkBucketContract(t, openBucket(t, server.GetLocation("some/prefix"), options))

	t.Run("server honours conditional puts", func(t *testing.T) {
		putOptions := minio.PutObjectOptions{DisableContentSha256: true}
		putOptions.SetMatchETagExcept("*")
		putText := func(key, text string) error {
			digest := sha256.Sum256([]byte(text))
			_, err := server.Client.PutObject(t.Context(), s3test.BucketName, key, strings.NewReader(text), int64(len(text)), "", hex.EncodeToString(digest[:]), putOptions)
			return err
		}
		require.NoError(t, putText("conditional", "first"))
		require.Equal(t, http.StatusPreconditionFailed, minio.ToErrorResponse(putText("conditional", "second")).StatusCode)
	})
	t.Run("credentials from the environment", func(t *testing.T) {
		t.Setenv("AWS_ACCESS_KEY_ID", s3test.AccessKeyID)
		t.Setenv("AWS_SECRET_ACCESS_KEY", s3test.SecretAccessKey)
		t.Setenv("AWS_SESSION_TOKEN", "")
		_, err := openBucket(t, server.GetLocation(""), objectstore.Options{}).GetObjectSize(t.Context(), "ready")
		require.NoError(t, err)
	})
	t.Run("wrong credentials are an outage", func(t *testing.T) {
		checkOutage(t, openBucket(t, server.GetLocation("p"), objectstore.Options{CredentialsFile: s3test.WriteCredentialsFile(t, "wrong")}), "HTTP status 403")
	})
	t.Run("paused server is an outage", func(t *testing.T) {
		require.NoError(t, server.Process.Signal(syscall.SIGSTOP))
		var status syscall.WaitStatus
		_, err := syscall.Wait4(server.Process.Pid, &status, syscall.WUNTRACED, nil)
		require.NoError(t, err)
		options.StallTimeout = 50 * time.Millisecond
		checkOutage(t, openBucket(t, server.GetLocation("p"), options), "no progress")
	})
}

func checkOutage(t *testing.T, bucket objectstore.Bucket, expectedText string) {
	t.Helper()
	_, sizeErr := bucket.GetObjectSize(t.Context(), "a/b")
	_, listErr := bucket.ListObjects(t.Context(), "a", "", 1)
	for _, err := range []error{
		sizeErr, listErr, bucket.ReadObject(t.Context(), "a/b", 0, 1, io.Discard),
		objectstore.CreateSmallObject(t.Context(), bucket, "a/b", []byte("x")), bucket.DeleteObject(t.Context(), "a/b"),
	} {
		require.ErrorContains(t, err, expectedText)
		require.NotErrorIs(t, err, objectstore.ErrNotFound)
	}
}

func checkBucketContract(t *testing.T, bucket objectstore.Bucket) {
	ctx := t.Context()
	content := make([]byte, 300_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)

	t.Run("ranges", func(t *testing.T) {
		require.NoError(t, objectstore.CreateSmallObject(ctx, bucket, "r/object", content))
		require.NoError(t, objectstore.CreateSmallObject(ctx, bucket, "r/empty", nil))
		for _, section := range [][2]int64{{0, objectstore.ToEnd}, {7, objectstore.ToEnd}, {0, 1}, {1000, 200_000}, {299_990, 100}, {300_000, 5}} {
			var actual bytes.Buffer
			require.NoError(t, bucket.ReadObject(ctx, "r/object", section[0], section[1], &actual))
			expected := content[section[0]:]
			if section[1] != objectstore.ToEnd {
				expected = expected[:min(section[1], int64(len(expected)))]
			}
			require.True(t, bytes.Equal(expected, actual.Bytes()), "section %v", section)
		}
		empty, err := objectstore.ReadSmallObject(ctx, bucket, "r/empty", 10)
		require.NoError(t, err)
		require.Empty(t, empty)
		_, err = objectstore.ReadSmallObject(ctx, bucket, "r/object", 10)
		require.ErrorContains(t, err, "exceeds the limit")
		require.ErrorIs(t, bucket.ReadObject(ctx, "r/missing", 0, 1, io.Discard), objectstore.ErrNotFound)
		require.ErrorContains(t, bucket.ReadObject(ctx, "../r/object", 0, 1, io.Discard), "not a relative path")
	})
	t.Run("one of concurrent writers succeeds", func(t *testing.T) {
		for round := range 2 {
			name, errs := fmt.Sprintf("c/%d", round), make([]error, 3)
			var writers sync.WaitGroup
			for index := range errs {
				writers.Go(func() { errs[index] = objectstore.CreateSmallObject(ctx, bucket, name, content[index:]) })
			}
			writers.Wait()
			winner := slices.Index(errs, nil)
			require.NotEqual(t, -1, winner, "%v", errs)
			for _, err := range slices.Delete(errs, winner, winner+1) {
				require.ErrorIs(t, err, objectstore.ErrExists)
			}
			actual, err := objectstore.ReadSmallObject(ctx, bucket, name, int64(len(content)))
			require.NoError(t, err)
			require.True(t, bytes.Equal(content[winner:], actual))
		}
	})
	t.Run("wrong content creates nothing", func(t *testing.T) {
		digest := objectstore.Digest{SizeBytes: int64(len(content)), SHA256: sha256.Sum256(content)}
		for _, wrong := range [][]byte{content[:100], append(bytes.Clone(content[1:]), 0)} {
			require.ErrorIs(t, bucket.CreateObject(ctx, "w/object", bytes.NewReader(wrong), digest), objectstore.ErrContentMismatch)
			_, err := bucket.GetObjectSize(ctx, "w/object")
			require.ErrorIs(t, err, objectstore.ErrNotFound)
		}
	})
	t.Run("listings match a model", func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		newName := func() string { return fmt.Sprintf("l/%d/%d/%02d.x", random.IntN(4), random.IntN(4), random.IntN(30)) }
		var names []string
		for range 60 {
			name := newName()
			if err := objectstore.CreateSmallObject(ctx, bucket, name, content[:3]); !errors.Is(err, objectstore.ErrExists) {
				require.NoError(t, err)
				names = append(names, name)
			}
		}
		require.NoError(t, bucket.DeleteObject(ctx, names[0]))
		require.NoError(t, bucket.DeleteObject(ctx, names[0]))
		names = slices.Sorted(slices.Values(names[1:]))
		for _, startAfter := range append([]string{"", "l/9/9/9"}, names...) {
			if startAfter != "" && random.IntN(2) == 0 {
				startAfter = strings.TrimSuffix(newName(), ".x")
			}
			limit := 1 + random.IntN(20)
			var expected []objectstore.Object
			for _, name := range names {
				if name > startAfter && len(expected) < limit {
					expected = append(expected, objectstore.Object{Name: name, SizeBytes: 3})
				}
			}
			actual, err := bucket.ListObjects(ctx, "l", startAfter, limit)
			require.NoError(t, err)
			for index := range actual {
				require.NotZero(t, actual[index].ModifiedAt)
				actual[index].ModifiedAt, actual[index].Revision = time.Time{}, ""
			}
			require.Equal(t, expected, actual, "start_after=%q limit=%d", startAfter, limit)
		}
		actual, err := bucket.ListObjects(ctx, "absent", "", 5)
		require.NoError(t, err)
		require.Empty(t, actual)
		actual, err = bucket.ListObjects(ctx, "", "", 1)
		require.NoError(t, err)
		require.Equal(t, "c/0", actual[0].Name)
	})
}

func TestParseLocationRefusesInvalidURLs(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                  "location is empty",
		"gs://bucket":                       "neither a directory nor a URL",
		"s3://key:secret@bucket":            "holds credentials",
		"s3://":                             "bucket",
		"s3://bucket--usw2-az1--x-s3":       "directory bucket",
		"s3://bucket/a/../b":                "prefix",
		"s3://bucket?key=secret":            `parameter "key" is unknown`,
		"s3://bucket?endpoint=host":         "endpoint is not of the form",
		"s3://bucket?endpoint=http://h/sub": "endpoint is not of the form",
	} {
		_, err := objectstore.ParseLocation(text)
		require.ErrorContains(t, err, expected, text)
		require.NotContains(t, err.Error(), "secret")
	}
}

func FuzzParseLocation(f *testing.F) {
	f.Add("s3://bucket/a/b/?endpoint=http://127.0.0.1:1&region=r")
	f.Add("/mnt/archive")
	f.Fuzz(func(t *testing.T, text string) {
		if location, err := objectstore.ParseLocation(text); err == nil {
			require.NotEqual(t, location.Directory == "", location.Bucket == "")
			require.NotContains(t, strings.Split(location.Prefix, "/"), "..")
		}
	})
}
